#pragma once

#include <boost/endian/arithmetic.hpp>
#include <cstring>

#include "base/time.h"
#include "net/queue_secrets.h"
#include "tag/mac.h"

namespace zanmere {

/// The first byte of a tagged datagram. Its high nibble is the format version, 2.
enum class DatagramType : std::uint8_t {
  kData = 0x20,             ///< Stamped packets, an optional acknowledgement and optional padding.
  kAcknowledgement = 0x21,  ///< Not acknowledged, unless it is a poll, which has no payload.
  kProbe = 0x22,            ///< Probes a path. The receiver ignores the payload.
  kFragment = 0x23,         ///< A part of one stamped packet that exceeds the path MTU.
};
/// The bits in which all types agree.
constexpr std::uint8_t kDatagramTypeMask = 0xfc;

/// Returns the receive queue of a datagram that has the queue secret.
[[nodiscard]] constexpr QueueClass get_queue_class(DatagramType type) noexcept {
  return type == DatagramType::kAcknowledgement ? QueueClass::kAcknowledgement : QueueClass::kData;
}

constexpr std::size_t kMaxWorkerCount = 64;

/// A stream identifier is the sending worker's index, the receiver's worker count as the sender
/// knows it, and these random bits.
constexpr std::uint64_t kStreamNumberMask = (std::uint64_t{1} << 48) - 1;

[[nodiscard]] constexpr std::uint64_t make_stream_id(std::uint64_t sender_worker_index,
                                                     std::uint64_t receiver_worker_count,
                                                     std::uint64_t stream_number) noexcept {
  return sender_worker_index << 56 | receiver_worker_count << 48 |
         (stream_number & kStreamNumberMask);
}

/// The start of a tagged datagram, as on the wire (docs/protocol.md).
struct TagHeader {
  /// The receiver is the edge of the alliance that it shares with the sender. A border needs this
  /// flag because its two alliances assign identifiers independently.
  static constexpr std::uint8_t kForEdge = 1 << 0;
  /// The tag is made with the data key for the receiver's nonce, and not with the epoch key.
  static constexpr std::uint8_t kHasDataKey = 1 << 2;

  DatagramType type{};
  /// Modulo the receiver's worker count, the only worker that accepts the datagram.
  std::uint8_t queue_index = 0;
  /// The sender's seed selector in the high nibble, and the receiver's in the low one.
  std::uint8_t seed_selectors = 0;
  std::uint8_t flags = 0;
  boost::endian::big_uint32_t sender_id = 0;
  /// Nanoseconds since 1970-01-01 UTC on the sender's clock.
  boost::endian::big_int64_t timestamp_ns = 0;
  /// This field and the next are the nonce.
  boost::endian::big_uint64_t stream_id = 0;
  boost::endian::big_uint32_t sequence = 0;
  MacTag tag{};

  [[nodiscard]] bool has_flag(std::uint8_t flag) const noexcept { return (flags & flag) != 0; }
  [[nodiscard]] WallTime get_timestamp() const noexcept { return WallTime(Duration(timestamp_ns)); }

  [[nodiscard]] std::uint8_t get_sender_worker_index() const noexcept {
    return stream_id.data()[0];
  }
  /// Returns 0 if the sender assumes nothing, because `queue_index` is the lane of every packet.
  [[nodiscard]] std::uint8_t get_assumed_worker_count() const noexcept {
    return stream_id.data()[1];
  }
  [[nodiscard]] bool carries_packets() const noexcept {
    return type == DatagramType::kData || type == DatagramType::kFragment;
  }
};

constexpr std::size_t kTagHeaderSize = kMacPayloadOffset;
static_assert(sizeof(TagHeader) == kTagHeaderSize);

[[nodiscard]] inline bool is_tagged_datagram(ByteView datagram) noexcept {
  return datagram.size() >= kTagHeaderSize &&
         static_cast<DatagramType>(datagram[0] & kDatagramTypeMask) == DatagramType::kData;
}

[[nodiscard]] inline bool is_acknowledgement(ByteView datagram) noexcept {
  return !datagram.empty() && DatagramType{datagram[0]} == DatagramType::kAcknowledgement;
}

/// Requires `datagram.size() >= kTagHeaderSize`, like the following functions.
[[nodiscard]] inline const TagHeader& load_tag_header(ByteView datagram) noexcept {
  static_assert(alignof(TagHeader) == 1);
  return *reinterpret_cast<const TagHeader*>(datagram.data());
}

/// Returns the only worker that accepts `datagram`.
[[nodiscard]] inline std::uint32_t select_worker(ByteView datagram,
                                                 std::uint32_t worker_count) noexcept {
  const std::uint32_t queue_index = datagram[offsetof(TagHeader, queue_index)];
  return queue_index < worker_count ? queue_index : queue_index % worker_count;
}

/// Returns the job that stores in `tag` the MAC of every byte of `datagram` except its tag field.
[[nodiscard]] inline MacJob make_mac_job(const MacKey& key, ByteView datagram,
                                         std::uint8_t* tag) noexcept {
  return {.key = &key, .message = datagram, .tag = tag};
}

}  // namespace zanmere
