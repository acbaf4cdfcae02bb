#pragma once

#include <utility>

#include "path/stream/growing_ring.h"
#include "tag/payload.h"

namespace zanmere {

/// The recent datagrams of one stream that timed out after later ones had arrived. A link with
/// several queues may only have delayed them, and they then still use its capacity.
class ReportedLosses {
 public:
  /// `position` must exceed that of the previous call.
  void record_loss(std::uint64_t position, std::uint32_t packet_count) {
    if (entries_.size() == ReplayWindow::kSize) entries_.pop_front();
    entries_.append_item({position, packet_count});
  }

  /// Returns how many of their packets `acknowledgement` is the first to confirm. It covers the
  /// positions from `lowest_position` to `highest_position`.
  [[nodiscard]] std::uint32_t take_late_packets(const StreamAcknowledgement& acknowledgement,
                                                std::uint64_t lowest_position,
                                                std::uint64_t highest_position) noexcept {
    std::uint32_t packet_count = 0;
    for (std::size_t index = entries_.size(); index > 0; --index) {
      Entry& entry = entries_[index - 1];
      if (entry.position < lowest_position) break;
      if (entry.position <= highest_position && acknowledgement.contains(entry.position))
        packet_count += std::exchange(entry.packet_count, 0);
    }
    return packet_count;
  }

  /// Discards the entries that preceded the previous call. Call it every second.
  void expire_entries() {
    const std::uint64_t end = std::exchange(expiry_position_, entries_.get_end_position());
    entries_.pop_until(std::max(end, entries_.get_begin_position()));
    entries_.shrink_if_sparse();
  }

 private:
  struct Entry {
    std::uint64_t position = 0;
    std::uint32_t packet_count = 0;
  };

  GrowingRing<Entry> entries_;
  std::uint64_t expiry_position_ = 0;
};

}  // namespace zanmere
