#include "path/delivery/slot_history.h"

#include <algorithm>

namespace zanmere {

void SlotHistory::insert_slot(TimeSlot slot, BootTime expiry_time) {
  highest_slot_ = std::max(highest_slot_, slot);
  BootTime& stored_time = expiry_times_.try_emplace(slot, expiry_time).first->second;
  stored_time = std::max(stored_time, expiry_time);
}

void SlotHistory::erase_expired_slots(BootTime now) {
  erase_if(expiry_times_, [&](const auto& entry) {
    if (entry.second > now) return false;
    if (is_permanent_) archive_slot(entry.first);
    return true;
  });
}

void SlotHistory::set_permanent(bool is_permanent) {
  is_permanent_ = is_permanent;
  if (!is_permanent) intervals_.clear();
}

bool SlotHistory::find_slot(TimeSlot slot, BootTime now) const noexcept {
  const auto entry = expiry_times_.find(slot);
  return (entry != expiry_times_.end() && (is_permanent_ || now < entry->second)) ||
         is_in_interval(slot);
}

bool SlotHistory::is_in_interval(TimeSlot slot) const noexcept {
  const auto next = intervals_.upper_bound(slot);
  return next != intervals_.begin() && slot <= std::prev(next)->second;
}

void SlotHistory::archive_slot(TimeSlot slot) {
  if (is_in_interval(slot)) return;
  intervals_.emplace(slot, slot);
  if (intervals_.size() <= kMaxIntervalCount) return;
  const auto get_gap = [](auto interval) { return std::next(interval)->first - interval->second; };
  auto nearest = intervals_.begin();
  for (auto interval = nearest; std::next(interval) != intervals_.end(); ++interval) {
    if (get_gap(interval) < get_gap(nearest)) nearest = interval;
  }
  nearest->second = std::next(nearest)->second;
  intervals_.erase(std::next(nearest));
}

}  // namespace zanmere
