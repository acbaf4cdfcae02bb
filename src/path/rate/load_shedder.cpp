#include "path/rate/load_shedder.h"

#include <algorithm>
#include <cmath>
#include <utility>

namespace zanmere {
namespace {

using namespace std::chrono_literals;
using Seconds = std::chrono::duration<float>;

/// A window ends when it has both this duration and this many samples.
constexpr Duration kWindow = 100ms;
constexpr std::uint32_t kMinSampleCount = 3;
constexpr float kAveragedWindowCount = 8;
constexpr Duration kLoadLifetime = 500ms;
/// A standing queue of this duration, plus an eighth of min_rtt, counts as a load of 1.
constexpr Duration kFullQueueDelay = 8ms;
constexpr float kMaxLoad = 1.25;
constexpr float kUrgentLoad = 0.97;

/// The target is the higher of this value and the mean load. No flow moves while the load is
/// within the two margins of the target.
constexpr float kMinTargetLoad = 0.8;
constexpr float kShedMargin = 0.05;
constexpr float kRestoreMargin = 0.1;

/// The loss of a full link lowers the peer's weight for this time. Applying that weight as soon as
/// the queue is empty would move all flows, and overload the other routers.
constexpr Duration kActiveHoldTime = 4s;
constexpr int kHashCount = 1 << 16;
/// The remaining flows keep the samples coming.
constexpr int kMaxShedThreshold = kHashCount / 32 * 31;
constexpr Seconds kRestoreDuration = 20s;

/// Flows return slowly at first, because the peer's capacity is then probably unchanged.
int compute_restored_count(float progress) {
  return std::lround(kHashCount * progress * progress * progress);
}

}  // namespace

void LoadShedder::record_sample(float utilization, Duration round_trip, Duration min_rtt,
                                BootTime now) noexcept {
  if (now >= window_start_time_ + kLoadLifetime) {
    loads_ = {};
    queue_delays_ = {};
  }
  if (sample_count_++ == 0) {
    utilization_ = 0;
    queue_delay_ = Duration::max();
  }
  utilization_ = std::max(utilization_, utilization);
  queue_delay_ = std::min(queue_delay_, round_trip - min_rtt);
  if (round_trip > min_rtt + kFullQueueDelay) queue_end_time_ = now + kLoadLifetime;
  if (sample_count_ < kMinSampleCount || now < window_start_time_ + kWindow) return;
  if (!is_active(now)) overflow_delay_ = Duration::max();
  const float queue_load =
      Seconds(queue_delay_) / std::min(kFullQueueDelay + min_rtt / 8, overflow_delay_);
  loads_ = {std::max(utilization_, std::min(queue_load, kMaxLoad)), loads_[0]};
  queue_delays_ = {queue_delay_, queue_delays_[0]};
  average_load_ += (loads_[0] - average_load_) / kAveragedWindowCount;
  window_start_time_ = now;
  if (get_load(now) > kMinTargetLoad + kShedMargin) active_end_time_ = now + kActiveHoldTime;
  sample_count_ = 0;
}

// A burst or a stall raises the load of only one window, so it moves no flows.
float LoadShedder::get_load(BootTime now) const noexcept {
  return now < window_start_time_ + kLoadLifetime ? std::ranges::min(loads_) : 0;
}

bool LoadShedder::is_active(BootTime now) const noexcept {
  return shed_threshold_ > 0 || now < active_end_time_ ||
         get_load(now) > kMinTargetLoad + kShedMargin;
}

void LoadShedder::update_shed_flows(float mean_load, bool has_new_loss, Duration round_trip,
                                    BootTime now) noexcept {
  const Seconds elapsed_time = now - std::exchange(update_time_, now);
  const float target_load = std::max(kMinTargetLoad, mean_load);
  // The queue of a long link can overflow below the delay that counts as full.
  if (has_new_loss && std::ranges::min(queue_delays_) > kFullQueueDelay) {
    overflow_delay_ = std::ranges::max(queue_delays_);
    active_end_time_ = now + kActiveHoldTime;
  }
  // Moving flows cannot end the loss if the siblings are full too.
  const bool is_overflowing = has_new_loss && is_active(now) && mean_load < 1 - kShedMargin;
  const float load = is_overflowing ? kMaxLoad : get_load(now);
  // A peer below its capacity can wait until the average confirms its load.
  const float confirmed_load = load >= kUrgentLoad ? load : std::min(load, average_load_);
  if (confirmed_load > target_load + kShedMargin) {
    if (now < next_shed_time_) return;
    // The samples show the effect one round trip and two windows later.
    next_shed_time_ = now + round_trip + 2 * kWindow;
    restore_progress_ = 0;
    const int step = std::lround((kHashCount - shed_threshold_) * (load - target_load) / 2);
    shed_threshold_ = std::min(shed_threshold_ + step, kMaxShedThreshold);
  } else if (shed_threshold_ > 0 && std::max(load, average_load_) < target_load - kRestoreMargin) {
    const int previous_count = compute_restored_count(restore_progress_);
    restore_progress_ = std::min(restore_progress_ + elapsed_time / kRestoreDuration, 1.0F);
    const int step =
        std::min<int>(compute_restored_count(restore_progress_) - previous_count, shed_threshold_);
    shed_threshold_ -= step;
  }
}

}  // namespace zanmere
