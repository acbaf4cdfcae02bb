#include "path/slot_history.h"

#include <algorithm>
#include <cstdlib>
#include <ranges>

namespace zanmere {

void SlotHistory::insert_slot(TimeSlot slot) {
  if (may_contain(slot)) return;
  highest_slot_ = std::max(highest_slot_, slot);
  intervals_.insert(std::ranges::lower_bound(intervals_, slot, {}, &Interval::last), {slot, slot});
  if (intervals_.size() <= kMaxIntervalCount) return;

  const auto compute_relative_gap = [&](std::size_t index) {
    const TimeSlot end = intervals_[index + 1].first;
    return static_cast<double>(end - intervals_[index].last - 1) / (std::abs(slot - end) + 1);
  };
  const std::size_t index =
      std::ranges::min(std::views::iota(0UL, kMaxIntervalCount), {}, compute_relative_gap);
  intervals_[index].last = intervals_[index + 1].last;
  intervals_.erase(intervals_.begin() + index + 1);
}

bool SlotHistory::has_interval_with(TimeSlot slot) const noexcept {
  const auto interval = std::ranges::lower_bound(intervals_, slot, {}, &Interval::last);
  return interval != intervals_.end() && interval->first <= slot;
}

}  // namespace zanmere
