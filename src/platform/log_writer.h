#pragma once

#include <string_view>

namespace zanmere {

/// Writes `text`, of at most `PIPE_BUF` bytes, to standard error. Returns false, and writes
/// nothing, if that output is stalled. The start of a stall blocks the caller for at most 20 ms.
/// Not thread-safe.
[[nodiscard]] bool try_write_log(std::string_view text);

}  // namespace zanmere
