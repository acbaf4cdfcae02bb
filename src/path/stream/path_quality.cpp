#include "path/stream/path_quality.h"

#include <algorithm>
#include <cmath>
#include <utility>

namespace zanmere {
namespace {

using namespace std::chrono_literals;

/// A window of the min_rtt ends when it has both this duration and this many samples.
constexpr Duration kMinRttWindow = 2s;
constexpr std::uint32_t kMinRttSampleCount = 6;
/// With fewer samples, scheduling delays can be part of the lowest one.
constexpr std::uint32_t kPreciseSampleCount = 32;
constexpr Duration kPreciseMinRttMargin = 750us;
constexpr Duration kImpreciseMinRttMargin = 4ms;
/// The margin is at least this multiple of the jitter. A smaller difference does not show in the
/// packets' delay, and would leave borders of the same site unused.
constexpr int kJitterMarginFactor = 8;
/// An unused peer has only a few samples, whose lowest exceeds that of a used one by milliseconds
/// on a busy host. Half of this margin must cover that, or the peer would stay unused.
constexpr Duration kMaxJitterMargin = 8ms;
constexpr std::uint32_t kJitterSampleCount = 16;

/// A rate limit keeps a queue far shorter.
constexpr Duration kLongQueueDelay = 50ms;

constexpr Duration kLossHalfLife = 500ms;
constexpr float kMaxLossRatio = 0.004;
constexpr float kHeavyLossRatio = 0.15;
/// Single losses move no flows.
constexpr float kMinLostCount = 2.5;
constexpr float kPriorDeliveredCount = 10;
constexpr Duration kWeightHoldTime = 1s;
constexpr Duration kWeightStepInterval = 375ms;

}  // namespace

void PathQuality::record_round_trip(Duration sample, float utilization, BootTime now) noexcept {
  if (!round_trip_) window_start_time_ = now;
  round_trip_ = (round_trip_.value_or(sample) + sample) / 2;
  const Duration difference = std::chrono::abs(sample - recent_samples_[0].round_trip);
  // One step of the round trip must not pass for jitter.
  sample_variation_ +=
      (std::min(difference, 4 * sample_variation_ + 1ms) - sample_variation_) / kJitterSampleCount;
  recent_samples_ = {Sample{sample, now}, recent_samples_[0], recent_samples_[1]};
  // The queue of an overloaded peer would otherwise pass for distance, and cause futile detours.
  if (window_sample_count_ >= kMinRttSampleCount && now >= window_start_time_ + kMinRttWindow &&
      get_weight(now) > 0) {
    min_round_trips_ = {sample, min_round_trips_[0]};
    window_start_time_ = now;
    previous_sample_count_ = std::exchange(window_sample_count_, 0);
  }
  ++window_sample_count_;
  min_round_trips_[0] = std::min(min_round_trips_[0], sample);
  // The first samples weigh more, because they decide whether the peer gets any further traffic.
  jitter_ += (std::min(sample - get_min_rtt(), kImpreciseMinRttMargin) - jitter_) /
             std::min(previous_sample_count_ + window_sample_count_, kJitterSampleCount);
  // A path that has become longer and narrower differs only in that it loses no small datagram.
  has_full_queue_ = now < small_loss_time_ + kMinRttWindow &&
                    get_loss_ratio(now) > kHeavyLossRatio &&
                    find_recent_round_trip() > get_min_rtt() + kMaxJitterMargin;
  // While the own worker lacks CPU time, round trips measure the scheduler and not a queue.
  shedder_.record_sample(utilization, is_own_worker_starved_ ? get_min_rtt() : sample,
                         get_min_rtt(), now);
}

void PathQuality::update_shed_flows(float mean_load, BootTime now) noexcept {
  const bool has_new_loss = reduced_weight_ < kFullWeight && now < reduction_time_ + get_timeout();
  shedder_.update_shed_flows(mean_load, has_new_loss, round_trip_.value_or(Duration()), now);
}

void PathQuality::record_deliveries(std::uint32_t datagram_count, BootTime now) noexcept {
  decay_counts(now);
  delivered_count_ += datagram_count;
}

void PathQuality::record_loss(bool is_unexpected, BootTime now) noexcept {
  decay_counts(now);
  ++lost_count_;
  if (!is_unexpected ||
      ++unexpected_loss_count_ < std::max(kMinLostCount, kMaxLossRatio * delivered_count_))
    return;
  // The effect of the previous reduction shows after one timeout.
  if (now < reduction_time_ + get_timeout()) return;
  reduced_weight_ = get_weight(now) / 2;
  reduction_time_ = now;
}

bool PathQuality::clear_weight(BootTime now) noexcept {
  const bool had_weight = get_weight(now) > 0;
  reduced_weight_ = 0;
  reduction_time_ = now;
  return had_weight;
}

Duration PathQuality::get_min_rtt() const noexcept { return std::ranges::min(min_round_trips_); }

std::optional<Duration> PathQuality::find_recent_round_trip(BootTime start_time) const noexcept {
  std::optional<Duration> lowest;
  for (const auto& [round_trip, time] : recent_samples_) {
    if (time >= start_time) lowest = std::min(round_trip, lowest.value_or(round_trip));
  }
  return lowest;
}

bool PathQuality::has_growing_queue() const noexcept {
  const auto& [newest, middle, oldest] = recent_samples_;
  return !is_own_worker_starved_ && oldest.round_trip - get_min_rtt() > kLongQueueDelay &&
         middle.round_trip > oldest.round_trip + kMaxJitterMargin &&
         newest.round_trip > middle.round_trip + kMaxJitterMargin;
}

bool PathQuality::is_min_rtt_known() const noexcept {
  return previous_sample_count_ + window_sample_count_ >= kMinRttSampleCount;
}

bool PathQuality::is_farther_than(Duration other_min_rtt, bool was_farther) const noexcept {
  if (is_own_worker_starved_) return false;
  const bool is_precise =
      was_farther || previous_sample_count_ + window_sample_count_ >= kPreciseSampleCount;
  const Duration min_margin = is_precise ? kPreciseMinRttMargin : kImpreciseMinRttMargin;
  const Duration margin =
      other_min_rtt / 20 + std::clamp(kJitterMarginFactor * jitter_, min_margin, kMaxJitterMargin);
  return get_min_rtt() - other_min_rtt > (was_farther ? margin / 2 : margin);
}

unsigned PathQuality::get_weight(BootTime now) const noexcept {
  const Duration recovery_time =
      std::max(now - reduction_time_ - kWeightHoldTime, Duration::zero());
  return std::min<std::int64_t>(reduced_weight_ + recovery_time / kWeightStepInterval, kFullWeight);
}

float PathQuality::get_loss_ratio(BootTime now) const noexcept {
  const float factor = get_decay_factor(now);
  return factor * lost_count_ / (factor * (lost_count_ + delivered_count_) + kPriorDeliveredCount);
}

bool PathQuality::has_heavy_loss(BootTime now) const noexcept {
  return get_loss_ratio(now) * reported_loss_count_ > kHeavyLossRatio * lost_count_;
}

float PathQuality::get_decay_factor(BootTime now) const noexcept {
  return std::exp2(-std::chrono::duration<float>(now - decay_time_) / kLossHalfLife);
}

void PathQuality::decay_counts(BootTime now) noexcept {
  const float factor = get_decay_factor(now);
  decay_time_ = now;
  unexpected_loss_count_ *= factor;
  delivered_count_ *= factor;
  lost_count_ *= factor;
  reported_loss_count_ *= factor;
}

}  // namespace zanmere
