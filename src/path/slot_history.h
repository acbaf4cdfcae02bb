#pragma once

#include <boost/container/static_vector.hpp>

#include "tag/stamp.h"

namespace zanmere {

/// A superset of the inserted time slots, in constant memory. It is most exact near the latest
/// insertion. Unlike a maximum, it thus omits the time that a clock has skipped by a forward step.
class SlotHistory {
 public:
  void insert_slot(TimeSlot slot);
  [[nodiscard]] bool may_contain(TimeSlot slot) const noexcept {
    return slot <= highest_slot_ && has_interval_with(slot);
  }

 private:
  static constexpr std::size_t kMaxIntervalCount = 32;

  struct Interval {
    TimeSlot first;
    TimeSlot last;
  };

  [[nodiscard]] bool has_interval_with(TimeSlot slot) const noexcept;

  TimeSlot highest_slot_ = 0;
  /// Sorted and disjoint.
  boost::container::static_vector<Interval, kMaxIntervalCount + 1> intervals_;
};

}  // namespace zanmere
