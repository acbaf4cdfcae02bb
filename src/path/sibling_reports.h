#pragma once

#include <algorithm>
#include <vector>

#include "tag/constants.h"
#include "tag/payload.h"

namespace zanmere {

/// A fence covers the stamps from the timestamp of its report until this much later.
constexpr Duration kFenceDuration = kTimestampTolerance;

/// What one worker of a peer has reported about this router's siblings.
class SiblingReports {
 public:
  /// `timestamp` is that of the report's datagram. Requires that `report` names a sibling, which
  /// bounds the memory.
  void record_report(const SiblingReport& report, WallTime timestamp, BootTime now) {
    auto entry = std::ranges::find(entries_, report.key_prefix.value(), &Entry::key_prefix);
    if (entry == entries_.end()) entry = entries_.insert(entry, {report.key_prefix});
    if (report.min_rtt != SiblingReport::kFenced) {
      entry->min_rtt = report.min_rtt.value() * SiblingReport::kMinRttUnit;
      entry->min_rtt_time = now;
      return;
    }
    if (timestamp > entry->fence_end) entry->fence_start = timestamp;
    entry->fence_end = std::max(entry->fence_end, timestamp + kFenceDuration);
  }

  /// Returns the peer's round trip to the sibling, if it has reported one after `min_time`.
  [[nodiscard]] std::optional<Duration> find_min_rtt(std::uint32_t key_prefix,
                                                     BootTime min_time) const noexcept {
    const auto entry = std::ranges::find(entries_, key_prefix, &Entry::key_prefix);
    if (entry == entries_.end() || entry->min_rtt_time <= min_time) return std::nullopt;
    return entry->min_rtt;
  }

  /// Returns whether the reported fences of the sibling cover all of `slot`.
  [[nodiscard]] bool is_fenced(std::uint32_t key_prefix, TimeSlot slot) const noexcept {
    return std::ranges::any_of(entries_, [&](const Entry& entry) {
      return entry.key_prefix == key_prefix && compute_time_slot(entry.fence_start) < slot &&
             slot < compute_time_slot(entry.fence_end);
    });
  }

 private:
  struct Entry {
    std::uint32_t key_prefix = 0;
    Duration min_rtt{};
    BootTime min_rtt_time = BootTime::min();
    WallTime fence_start;
    WallTime fence_end;
  };

  std::vector<Entry> entries_;
};

}  // namespace zanmere
