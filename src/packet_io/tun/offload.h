#pragma once

#include <array>
#include <cstddef>
#include <cstdint>
#include <span>

#include "base/bytes.h"

// Converts between ordinary IP packets and those that a kernel exchanges with a device that has
// checksum and TCP segmentation offload.

namespace zanmere {

constexpr std::size_t kMaxOffloadedPacketSize = 65'535;
constexpr std::size_t kMaxCoalescedPacketCount = 64;
/// An IPv6 header and the longest TCP header.
constexpr std::size_t kMaxCoalescedHeaderSize = 100;

/// The work that remains to be done on a packet.
struct Offload {
  /// If not 0, the offset of a transport header whose checksum covers only the pseudo-header.
  std::uint16_t transport_offset = 0;
  /// The offset of that checksum within the transport header.
  std::uint16_t checksum_offset = 0;
  /// If not 0, the packet stands for TCP segments with this many payload bytes each.
  std::uint16_t segment_size = 0;
};

/// Produces the ordinary packets that one offloaded packet stands for.
class PacketSegmenter {
 public:
  PacketSegmenter() = default;
  /// Keeps a view of `packet`. If `offload` does not fit it, the only result is an empty packet,
  /// which forwarding counts as malformed.
  PacketSegmenter(ByteView packet, const Offload& offload) noexcept;

  [[nodiscard]] bool has_next_packet() const noexcept { return next_index_ < packet_count_; }

  /// Returns the next packet, written to `output`. Requires `has_next_packet()` and space for the
  /// size of the offloaded packet.
  ByteView write_next_packet(std::uint8_t* output) noexcept;

 private:
  ByteView write_whole_packet(std::uint8_t* output) const noexcept;
  ByteView write_segment(std::size_t index, std::uint8_t* output) const noexcept;

  ByteView packet_;
  Offload offload_;
  std::size_t packet_count_ = 0;
  std::size_t next_index_ = 0;
};

/// An offloaded packet that consists of `header_size` bytes of `header`, followed by each of
/// `packet_count` packets without its first `header_size` bytes.
struct CoalescedPacket {
  std::size_t packet_count = 1;
  std::size_t header_size = 0;
  std::array<std::uint8_t, kMaxCoalescedHeaderSize> header{};
  Offload offload;
};

/// Joins as many of the leading `packets` as segmentation would reproduce byte for byte. A packet
/// with a wrong checksum is therefore never joined. Requires that `packets` is not empty.
[[nodiscard]] CoalescedPacket coalesce_packets(std::span<const ByteView> packets) noexcept;

}  // namespace zanmere
