#pragma once

#include <boost/unordered/unordered_flat_map.hpp>

#include "tag/stamp.h"

namespace zanmere {

/// A set of time slots, each until a boot time. Unlike a maximum, it blocks no slot for as long as
/// the wall clock was ahead.
class SlotHistory {
 public:
  void insert_slot(TimeSlot slot, BootTime expiry_time);
  [[nodiscard]] bool contains(TimeSlot slot, BootTime now) const noexcept {
    return slot <= highest_slot_ && find_slot(slot, now);
  }
  void erase_expired_slots(BootTime now);

 private:
  [[nodiscard]] bool find_slot(TimeSlot slot, BootTime now) const noexcept;

  TimeSlot highest_slot_ = 0;
  boost::unordered_flat_map<TimeSlot, BootTime> expiry_times_;
};

}  // namespace zanmere
