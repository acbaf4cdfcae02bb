#pragma once

#include <vector>

#include "tag/mac.h"

namespace zanmere {

/// One implementation of `tag/mac.h`. All produce the same tags, each from keys that it prepared.
struct MacBackend {
  const char* name;
  MacKey (*prepare_key)(std::span<const std::uint8_t, kMacKeySize> secret) noexcept;
  PrefetchCursor (*compute_tags)(std::span<const MacJob> jobs, PrefetchCursor cursor) noexcept;
};

extern const MacBackend kOpenSslMacBackend;
/// x86-64 only, by the width in bits of the carry-less multiplication.
extern const MacBackend kClmul128MacBackend;
extern const MacBackend kClmul256MacBackend;
extern const MacBackend kClmul512MacBackend;

/// Returns the backends that this processor can run, fastest first. `tag/mac.h` uses the first.
[[nodiscard]] std::vector<MacBackend> list_mac_backends();

}  // namespace zanmere
