#include "router/wake_pacer.h"

#include <algorithm>

namespace zanmere {
namespace {

using namespace std::chrono_literals;

constexpr Duration kSampleInterval = 50ms;
/// The mean covers at least this many passes, so that a single long wait has little effect.
constexpr std::int64_t kMinAveragedPassCount = 16;
/// A worker waits about this long if it shares its CPU with one other busy thread. A pause would
/// then only delay packets.
constexpr Duration kUsualWaitTime = 1ms;
/// The worker sleeps for this multiple of its scheduling delay.
constexpr int kSleepFactor = 16;
/// A pause also delays acknowledgements, and the peers' timeouts have a margin of 45 ms.
constexpr Duration kMaxPause = 20ms;

}  // namespace

bool WakePacer::record_pass(BootTime now) noexcept {
  ++pass_count_;
  return now >= start_time_ + kSampleInterval;
}

void WakePacer::record_times(SchedulingTimes times, BootTime now) noexcept {
  const Duration wait_time = times.wait_time - start_times_.wait_time;
  const Duration sleep_time =
      now - start_time_ - wait_time - (times.run_time - start_times_.run_time);
  mean_wait_time_ +=
      (wait_time - pass_count_ * mean_wait_time_) / std::max(pass_count_, kMinAveragedPassCount);
  // A worker with sparse input sleeps long enough by itself, and a pause would add a wake-up.
  const Duration idle_time = std::max(sleep_time / pass_count_ - pause_, Duration());
  pause_ = std::clamp(kSleepFactor * get_scheduling_delay() - idle_time, Duration(), kMaxPause);
  start_time_ = now;
  start_times_ = times;
  pass_count_ = 0;
}

Duration WakePacer::get_scheduling_delay() const noexcept {
  return std::max(mean_wait_time_ - kUsualWaitTime, Duration());
}

}  // namespace zanmere
