#pragma once

#include "path/rate/queue_delay_estimator.h"

namespace zanmere {

/// Measures how long the workers at the two ends of a channel are repeatedly kept from running.
///
/// A queue must cover those stalls, or the receiver is idle whenever the sender waits for a CPU.
class StallMeter {
 public:
  void record_stall(Duration duration, BootTime now) noexcept;
  /// Returns the recent peak, as of the latest `record_stall`.
  [[nodiscard]] Duration get_duration() const noexcept { return duration_; }

 private:
  Duration duration_{};
  BootTime time_;
};

}  // namespace zanmere
