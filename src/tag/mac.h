#pragma once

#include <array>
#include <boost/endian/conversion.hpp>
#include <cstddef>
#include <cstdint>
#include <span>

#include "base/prefetcher.h"

namespace zanmere {

constexpr std::size_t kMacKeySize = 16;
constexpr std::size_t kMacNonceSize = 12;
/// A tag is the first 96 bits of the GMAC value.
constexpr std::size_t kMacTagSize = 12;
constexpr std::size_t kMacHeaderSize = 16;
constexpr std::size_t kMacPayloadOffset = kMacHeaderSize + kMacNonceSize + kMacTagSize;

using MacTag = std::array<std::uint8_t, kMacTagSize>;

/// A prepared AES-128-GMAC key. It owns no heap memory, and threads may share it.
struct alignas(64) MacKey {
  using Block = std::array<std::uint8_t, 16>;

  /// With this many powers, a datagram of up to 1,500 bytes needs a single reduction.
  static constexpr std::size_t kPowerCount = 96;

  /// Descending powers of the hash key, down to the first. Zeros follow, so that a 64-byte vector
  /// can start at each power.
  std::array<Block, kPowerCount + 4> hash_powers{};
  /// The AES key schedule, which starts with the secret.
  std::array<Block, 11> round_keys{};
};

[[nodiscard]] MacKey prepare_mac_key(std::span<const std::uint8_t, kMacKeySize> secret) noexcept;

/// One tag to compute.
struct MacJob {
  /// The offset of the payload in `copy`.
  static constexpr std::size_t kCopyOffset = 32;

  const MacKey* key = nullptr;
  /// A header, a nonce, space for a tag, and a payload. The header and the payload are the
  /// authenticated data. A sender must never repeat a nonce under one key.
  ByteView message;
  /// Receives `kMacTagSize` bytes. It may be the space in `message`.
  std::uint8_t* tag = nullptr;
  /// Null, or whole cache lines that receive the payload without being cached. Only this thread may
  /// read them.
  std::uint8_t* copy = nullptr;
};

/// Computes the AES-128-GMAC tag (NIST SP 800-38D) of each job. It advances `cursor` by about one
/// cache line for each line that it reads, and returns the result. Thread-safe.
PrefetchCursor compute_tags(std::span<const MacJob> jobs, PrefetchCursor cursor = {}) noexcept;

/// Compares two tags of `kMacTagSize` bytes in constant time.
[[nodiscard]] inline bool are_tags_equal(const std::uint8_t* left,
                                         const std::uint8_t* right) noexcept {
  using boost::endian::load_little_u32, boost::endian::load_little_u64;
  static_assert(kMacTagSize == 8 + 4);
  return ((load_little_u64(left) ^ load_little_u64(right)) |
          (load_little_u32(left + 8) ^ load_little_u32(right + 8))) == 0;
}

}  // namespace zanmere
