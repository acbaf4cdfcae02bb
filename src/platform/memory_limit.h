#pragma once

#include <cstdint>

namespace zanmere {

/// Returns how many bytes this process may use: the least of the host's memory, the process's
/// resource limits, and the limits of its control groups.
[[nodiscard]] std::uint64_t read_memory_limit();

}  // namespace zanmere
