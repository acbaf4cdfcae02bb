#pragma once

#include <array>
#include <boost/endian/conversion.hpp>
#include <cstddef>
#include <cstdint>
#include <span>

#include "base/bytes.h"

namespace zanmere {

constexpr std::size_t kMacKeySize = 16;
constexpr std::size_t kMacNonceSize = 12;
/// A tag is the first 96 bits of the GMAC value.
constexpr std::size_t kMacTagSize = 12;
constexpr std::size_t kMacHeaderSize = 16;

using MacTag = std::array<std::uint8_t, kMacTagSize>;

/// A prepared AES-128-GMAC key. It owns no heap memory, and threads may share it.
struct alignas(64) MacKey {
  using Block = std::array<std::uint8_t, 16>;

  /// Descending powers of the hash key, down to the first. Their count trades memory for fewer
  /// reductions (journal/mac.md).
  std::array<Block, 32> hash_powers{};
  /// The AES key schedule, which starts with the secret.
  std::array<Block, 11> round_keys{};
};

[[nodiscard]] MacKey prepare_mac_key(std::span<const std::uint8_t, kMacKeySize> secret) noexcept;

/// One tag to compute. The authenticated data is `header` followed by `payload`.
struct MacJob {
  const MacKey* key = nullptr;
  /// `kMacNonceSize` bytes. A sender must never repeat a nonce under one key.
  const std::uint8_t* nonce = nullptr;
  /// `kMacHeaderSize` bytes.
  const std::uint8_t* header = nullptr;
  ByteView payload;
  /// Receives `kMacTagSize` bytes. Must not overlap the input of any job of the same call.
  std::uint8_t* tag = nullptr;
};

/// Computes the AES-128-GMAC tag (NIST SP 800-38D) of each job. Thread-safe.
void compute_tags(std::span<const MacJob> jobs) noexcept;

/// Compares two tags of `kMacTagSize` bytes in constant time.
[[nodiscard]] inline bool are_tags_equal(const std::uint8_t* left,
                                         const std::uint8_t* right) noexcept {
  using boost::endian::load_little_u32, boost::endian::load_little_u64;
  static_assert(kMacTagSize == 8 + 4);
  return ((load_little_u64(left) ^ load_little_u64(right)) |
          (load_little_u32(left + 8) ^ load_little_u32(right + 8))) == 0;
}

}  // namespace zanmere
