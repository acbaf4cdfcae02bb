#pragma once

#include <boost/endian/arithmetic.hpp>
#include <cstring>

#include "base/time.h"
#include "tag/mac.h"

namespace zanmere {

/// The first byte of a tagged datagram. Its high nibble is the format version, 1.
enum class DatagramType : std::uint8_t {
  kData = 0x10,   ///< One or more IP packets, and optional padding.
  kProbe = 0x11,  ///< A liveness message.
};

/// The start of a tagged datagram, as on the wire (docs/protocol.md).
struct TagHeader {
  DatagramType type{};
  /// The sending worker's index, and so constant within a flow and within a stream.
  std::uint8_t queue_index = 0;
  /// The sender's seed selector in the high nibble, and the receiver's in the low one.
  std::uint8_t seed_selectors = 0;
  /// 1 if the receiver is the edge of the alliance that it shares with the sender, and 0 otherwise.
  /// A border needs it because its two alliances assign identifiers independently.
  std::uint8_t is_for_edge = 0;
  boost::endian::big_uint32_t sender_id = 0;
  /// Nanoseconds since 1970-01-01 UTC on the sender's clock.
  boost::endian::big_int64_t timestamp_ns = 0;
  /// This field and the next are the nonce.
  boost::endian::big_uint64_t stream_id = 0;
  boost::endian::big_uint32_t sequence = 0;
  MacTag tag{};

  [[nodiscard]] WallTime get_timestamp() const noexcept { return WallTime(Duration(timestamp_ns)); }

  /// Returns the only worker that accepts this data datagram.
  [[nodiscard]] std::size_t get_worker_index(std::uint32_t worker_count) const noexcept {
    return (sender_id + queue_index) % worker_count;
  }
};

constexpr std::size_t kTagHeaderSize = kMacHeaderSize + kMacNonceSize + kMacTagSize;
static_assert(sizeof(TagHeader) == kTagHeaderSize);

/// Requires `datagram.size() >= kTagHeaderSize`, like the following functions.
[[nodiscard]] inline TagHeader load_tag_header(ByteView datagram) noexcept {
  TagHeader header;
  std::memcpy(&header, datagram.data(), kTagHeaderSize);
  return header;
}

/// Returns whether two datagrams agree in all fields before the nonce, which select their key.
[[nodiscard]] inline bool have_equal_context(ByteView left, ByteView right) noexcept {
  return std::memcmp(left.data(), right.data(), kMacHeaderSize) == 0;
}

/// Returns the job that stores in `tag` the MAC of every byte of `datagram` except its tag field.
[[nodiscard]] inline MacJob make_mac_job(const MacKey& key, ByteView datagram,
                                         std::uint8_t* tag) noexcept {
  return {.key = &key,
          .nonce = datagram.data() + kMacHeaderSize,
          .header = datagram.data(),
          .payload = datagram.subspan(kTagHeaderSize),
          .tag = tag};
}

}  // namespace zanmere
