#pragma once

#include <boost/unordered/unordered_flat_map.hpp>
#include <map>

#include "tag/stamp.h"

namespace zanmere {

/// A set of time slots, each until a boot time. Unlike a maximum, it blocks no slot for as long as
/// the wall clock was ahead.
class SlotHistory {
 public:
  static constexpr std::size_t kMaxIntervalCount = 256;

  void insert_slot(TimeSlot slot, BootTime expiry_time);
  [[nodiscard]] bool contains(TimeSlot slot, BootTime now) const noexcept {
    return slot <= highest_slot_ && find_slot(slot, now);
  }
  void erase_expired_slots(BootTime now);
  /// A permanent history still contains its expired slots. It stores them as at most
  /// `kMaxIntervalCount` intervals, so it can also contain slots between them.
  void set_permanent(bool is_permanent);

 private:
  [[nodiscard]] bool find_slot(TimeSlot slot, BootTime now) const noexcept;
  [[nodiscard]] bool is_in_interval(TimeSlot slot) const noexcept;
  void archive_slot(TimeSlot slot);

  TimeSlot highest_slot_ = 0;
  bool is_permanent_ = false;
  boost::unordered_flat_map<TimeSlot, BootTime> expiry_times_;
  /// The last slot of each interval, by its first slot.
  std::map<TimeSlot, TimeSlot> intervals_;
};

}  // namespace zanmere
