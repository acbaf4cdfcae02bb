#pragma once

#include <cstdint>

#include "base/bytes.h"

// The Internet checksum (RFC 1071) is the complement of these sums, which are in host byte order.

namespace zanmere {

/// Reduces an ordinary sum of 16-bit words to their one's complement sum.
[[nodiscard]] constexpr std::uint16_t fold_sum(std::uint64_t sum) noexcept {
  return sum == 0 ? 0 : (sum - 1) % 0xffff + 1;
}

/// Returns the one's complement sum of the big-endian 16-bit words of `bytes`, padded with zero.
[[nodiscard]] std::uint16_t sum_words(ByteView bytes) noexcept;

}  // namespace zanmere
