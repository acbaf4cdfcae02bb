#pragma once

#include "packet_io/dpdk/memif/ring.h"

namespace zanmere {

/// The server's end of a memif ring, for several threads. It trusts the client.
class CardRing {
 public:
  /// Both arguments must outlive the object.
  CardRing(const MemifRing& ring, const MemifRegions& regions)
      : ring_(ring), header_(ring.header), regions_(regions) {}

  [[nodiscard]] std::size_t get_size() const noexcept { return ring_.get_size(); }

  /// For a ring to the client: copies the frames that fit into its buffers, and drops the others.
  /// Threads of several processes may call it at once. It reads up to `kCacheLineSize` bytes beyond
  /// each frame.
  void push_frames(std::span<const ByteView> frames) const noexcept;

  // The following are for a ring from the client.

  [[nodiscard]] MemifSlot get_begin_slot() const noexcept { return header_->tail; }
  [[nodiscard]] MemifSlot get_end_slot() const noexcept { return header_->head; }
  [[nodiscard]] std::span<std::uint8_t> get_frame(MemifSlot slot) const noexcept {
    const MemifDescriptor& descriptor = ring_.get_descriptor(slot);
    return {regions_[descriptor.region_index].data() + descriptor.offset, descriptor.size};
  }
  /// Returns the buffers before `slot` to the client.
  void release_frames(MemifSlot slot) const noexcept { header_->tail = slot; }

 private:
  const MemifRing& ring_;
  MemifRingHeader* header_;
  std::span<const std::span<std::uint8_t>> regions_;
};

}  // namespace zanmere
