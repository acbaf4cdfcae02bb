#include "platform/scheduling_times.h"

#include <fcntl.h>

#include <array>
#include <cstdlib>

namespace zanmere {

SchedulingTimesReader::SchedulingTimesReader()
    : file_(open("/proc/thread-self/schedstat", O_RDONLY | O_CLOEXEC)) {}

// The file starts with both times, in nanoseconds (Linux, scheduler/sched-stats.rst).
SchedulingTimes SchedulingTimesReader::read_times() const noexcept {
  std::array<char, 64> text{};
  if (pread(file_.get(), text.data(), text.size() - 1, 0) < 0) return {};
  char* run_time_end = nullptr;
  const Duration run_time(std::strtoll(text.data(), &run_time_end, 10));
  return {run_time, Duration(std::strtoll(run_time_end, nullptr, 10))};
}

}  // namespace zanmere
