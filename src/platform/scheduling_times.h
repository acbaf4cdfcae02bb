#pragma once

#include "base/time.h"
#include "platform/file_descriptor.h"

namespace zanmere {

/// The totals of one thread since it started. It has spent the rest of that time asleep.
struct SchedulingTimes {
  Duration run_time{};
  /// The time for which the thread was runnable, but had no CPU.
  Duration wait_time{};
};

/// Reads the scheduler's statistics of the thread that has constructed it.
class SchedulingTimesReader {
 public:
  SchedulingTimesReader();

  /// Does not allocate. Returns zeros if the kernel keeps no such statistics.
  [[nodiscard]] SchedulingTimes read_times() const noexcept;

 private:
  FileDescriptor file_;
};

}  // namespace zanmere
