#pragma once

#include "platform/scheduling_times.h"

namespace zanmere {

/// Makes a worker wake up less often while its host lacks CPU time
/// (journal/design/starved-hosts.md).
///
/// A wake-up costs as much as dozens of packets. Workers that wake for every few packets therefore
/// use up any CPU time, and the scheduler leaves a busy worker no more than each of them. A worker
/// that waits long for a CPU thus pauses after each pass over its queues, in proportion to that
/// wait.
class WakePacer {
 public:
  /// Follows each pass. Returns whether `record_times` is due.
  [[nodiscard]] bool record_pass(BootTime now) noexcept;
  void record_times(SchedulingTimes times, BootTime now) noexcept;

  /// Returns by how much the recent passes' mean wait for a CPU exceeds that of a host with spare
  /// CPU time.
  [[nodiscard]] Duration get_scheduling_delay() const noexcept;
  /// Returns how long to sleep after a pass that has emptied the queues.
  [[nodiscard]] Duration get_pause() const noexcept { return pause_; }

 private:
  /// These three describe the start of the current interval, and the passes since.
  BootTime start_time_;
  SchedulingTimes start_times_;
  std::int64_t pass_count_ = 0;
  Duration mean_wait_time_{};
  Duration pause_{};
};

}  // namespace zanmere
