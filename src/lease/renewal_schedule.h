#pragma once

#include "alliance/state.h"
#include "base/time.h"

namespace zanmere {

/// When one node renews its lease. An idle replica's CPU time follows its wake-ups, so the nodes of
/// an alliance share one slot per second. Each node draws one of the slots in its interval.
class RenewalSchedule {
 public:
  RenewalSchedule(const AllianceId& alliance, std::uint16_t random_number);

  /// Returns the node's next slot after `now`. `clock_offset` is the wall time of a replica minus
  /// the local boot time. `interval` is a whole number of seconds.
  [[nodiscard]] BootTime get_next_time(BootTime now, Duration clock_offset,
                                       Duration interval) const;

 private:
  Duration phase_;
};

}  // namespace zanmere
