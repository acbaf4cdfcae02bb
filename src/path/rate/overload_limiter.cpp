#include "path/rate/overload_limiter.h"

#include <cmath>

namespace zanmere {
namespace {

using namespace std::chrono_literals;

constexpr Duration kInterval = 100ms;
constexpr Duration kIdleTimeout = 2s;
/// The smoothed rates cover about this many intervals.
constexpr int kSmoothedIntervalCount = 4;
constexpr Duration kSmoothingTime = kSmoothedIntervalCount * kInterval;
constexpr double kPeakDecayFactor = 0.94;
constexpr Duration kMaxMinRttIncrease = 1ms;

/// The limit rises while the queue is below half of its full length, within these bounds.
constexpr Duration kMinTargetQueueDelay = 2ms;
constexpr Duration kMaxTargetQueueDelay = 5ms;
/// The window holds the packets of this time beyond the round trip. While it is full, only
/// `kFullWindowRatio` of the limit applies, which is left for the light origins.
constexpr Duration kWindowDelay = 50ms;
constexpr double kFullWindowRatio = 0.25;
constexpr double kRecentPacketCount = 64;
/// The window drains any longer queue within this time. A delay that outlasts it is distance.
constexpr Duration kMaxDrainTime = 2s;
/// A longer queue or a higher loss means congestion.
constexpr Duration kMaxQueueDelay = 2 * kWindowDelay;
/// Between clocks that differ by 800 ms, datagrams expire in a slightly longer queue.
constexpr Duration kMaxUnlimitedQueueDelay = kTimestampTolerance - 850ms;
/// Fewer packets give no reliable estimate of that queue.
constexpr std::int64_t kMinBoundedCount = 512;
constexpr double kMaxLossRatio = 0.005;
/// The token bucket holds, and may owe, the packets of this time.
constexpr Duration kBurstTime = 10ms;

/// The limit starts after one `kHalvingTime` of overload for each halving that leads from this cost
/// per second to that of the heaviest origin. Among the senders that share a bottleneck, that of
/// the heaviest origin therefore starts first, which ends the overload before the others start.
constexpr double kMaxOriginCostRate = 16e9;
constexpr Duration kHalvingTime = 200ms;
constexpr Duration kLastingOverloadTime = 1500ms;
constexpr Duration kMaxRecoveryTime = 3s;
constexpr double kMaxOverloadFactor = 32;
/// A sender that delivers fewer packets per second cannot be the cause of an overload.
constexpr double kMinLimitedRate = 200;

/// The part of the unlimited rate that the limit preserves until the congestion has ended.
constexpr double kReducedRatio = 0.94;
/// It preserves less while a further reduction is likely to end the loss. The unlimited rate
/// includes what a heavy sender has displaced of the light ones, which can be more than 6% of it.
constexpr double kSlightLossRatio = 0.15;
constexpr double kSlightLossReducedRatio = 0.9;
/// Afterwards it yields down to this part. The unlimited rate is measured again if no limit reaches
/// that part, or if the congestion lasts for `kMaxCongestionTime`.
constexpr double kMinTrackedRatio = 0.75;
constexpr Duration kMaxCongestionTime = 8s;
/// A new limit on mostly marked packets does not rise for this time and two round trips.
constexpr Duration kClassDrainTime = 600ms;

/// A sender that offers less than this multiple of its limit yields to a queue last.
constexpr double kMaxLightExcess = 1.5;

constexpr double kCongestionDecreaseFactor = 0.95;
/// A rate below this part of an earlier one shows such a decrease.
constexpr double kBackoffRatio = 0.97;
/// Each further interval with a queue applies this factor once more.
constexpr double kQueueDecreaseFactor = 0.99;
/// A queue of this sender cannot last for this many intervals and down to this part of the
/// unlimited rate.
constexpr int kMinDelayedCount = 4;
constexpr double kUnsaturatedRatio = 0.83;
/// Below this part, the queue of other limited senders drains too. A delay that remains is
/// distance.
constexpr double kDrainingRatio = 0.5;
/// A delay or a loss counts only beyond these multiples of its usual variation.
constexpr int kJitterFactor = 3;
constexpr int kJitterIntervalCount = 8;
/// With more jitter, the growing queue of an overload could pass for a constant delay.
constexpr Duration kMaxDistanceJitter = 10ms;
constexpr double kLossDeviationCount = 4;
/// An increase is this part of the unlimited rate at first, and grows in each following interval.
constexpr double kMinIncreaseRatio = 0.005;
constexpr double kIncreaseFactor = 1.2;
/// A long round trip means few intervals. The limit therefore takes larger steps there, except near
/// the known capacity. Above that, each further `kInterval` multiplies the step by the factor.
constexpr double kNewCapacityRatio = 1.01;
constexpr double kFastIncreaseFactor = 1.6;
constexpr double kMaxIncreaseIntervalCount = 5;

double to_seconds(Duration duration) { return std::chrono::duration<double>(duration).count(); }

}  // namespace

void OverloadLimiter::activate(BootTime now) {
  if (!is_active(now)) {
    enter_phase(Phase::kMeasuring, now);
    origins_ = {};
    activation_time_ = now;
    has_dropped_ = false;
    classes_ = {};
    counts_ = smoothed_rates_ = {};
    interval_start_time_ = now;
  }
  idle_time_ = now + kIdleTimeout;
}

bool OverloadLimiter::admit_packet(OriginKey origin, std::size_t size, bool is_resend, BootTime now,
                                   std::uint8_t traffic_class) {
  if (now != refill_time_) refill_tokens(now);
  // A queue may be that of any class.
  const bool is_exempt = classes_.is_unaffected(traffic_class) && queue_delay_ < kWindowDelay;
  // The loss that a heavy origin causes must not make a light one heavy too.
  const bool is_admitted = is_exempt || (is_resend && !origins_.is_heavy(origin)) ||
                           origins_.admit_packet(origin, size, token_count_ > 0);
  if (is_admitted) {
    classes_.record_transmission(traffic_class);
    const double cost = OriginScheduler::compute_cost(size);
    token_count_ -= cost / mean_cost_;
    admitted_cost_ += cost;
    ++admitted_count_;
    recent_cost_ += (cost - recent_cost_) / kRecentPacketCount;
  }
  counts_.offered += !is_resend;
  has_dropped_ |= !is_admitted;
  return is_admitted;
}

void OverloadLimiter::refill_tokens(BootTime now) noexcept {
  if (is_limiting()) {
    // The window counts packets, so it must follow at once when they become smaller.
    const double packet_rate = limit_ * std::max(mean_cost_ / recent_cost_, 1.0);
    const bool is_window_full = has_queue(packet_rate, tolerated_delay_ + kWindowDelay);
    const double rate = is_window_full ? kFullWindowRatio * limit_ : limit_;
    const double burst_count = 1 + limit_ * to_seconds(kBurstTime);
    token_count_ = std::max(token_count_, -burst_count) + rate * to_seconds(now - refill_time_);
    token_count_ = std::min(token_count_, burst_count);
  } else {
    // Until the limit starts, the queue must only stay so short that no datagram expires in it.
    // Stalls lengthen a queue only briefly, so it counts only while acknowledgements are regular.
    const bool is_regular = interval_start_time_ >= stall_time_ + kSmoothingTime &&
                            now < interval_start_time_ + 2 * kInterval;
    // The rate lags behind flows that have just moved here, so a growing round trip must confirm a
    // queue.
    const bool is_too_long = queue_delay_ > 2 * kMaxQueueDelay && constant_count_ == 0 &&
                             unacknowledged_count_ > kMinBoundedCount &&
                             has_queue(peak_rate_, kMaxUnlimitedQueueDelay);
    // A longer path or a draining queue delivers all that is offered.
    token_count_ = is_regular && is_too_long && has_deficit() ? 0 : HUGE_VAL;
  }
  refill_time_ = now;
}

bool OverloadLimiter::has_queue(double rate, Duration delay) const noexcept {
  return unacknowledged_count_ > rate * to_seconds(min_rtt_ + delay);
}

bool OverloadLimiter::has_lasting_overload(BootTime now) const noexcept {
  return is_active(now) && now > activation_time_ + kMaxRecoveryTime;
}

bool OverloadLimiter::has_deficit() const noexcept {
  return smoothed_rates_.delivered < kCongestionDecreaseFactor * smoothed_rates_.offered;
}

bool OverloadLimiter::record_deliveries(std::uint32_t packet_count, const PathQuality& quality,
                                        BootTime now) {
  unacknowledged_count_ -= packet_count;
  counts_.delivered += packet_count;
  const std::optional<Duration> round_trip = quality.find_recent_round_trip();
  if (!round_trip) return false;
  min_rtt_ = std::min(min_rtt_, *round_trip);
  if (!is_active(now) && quality.get_round_trip() > quality.get_min_rtt() + kMaxQueueDelay)
    activate(now);
  // Most of an interval must show the effect of the previous adjustment.
  const Duration elapsed = now - interval_start_time_;
  if (elapsed < kInterval + (has_limit(now) ? min_rtt_ + *round_trip : 0s)) return false;
  interval_start_time_ = now;
  const bool has_timeout = std::exchange(has_timeout_, false);
  // The packets of a false timeout have arrived, but count as no deliveries.
  if (std::exchange(has_unreported_timeout_, false)) timeout_time_ = now;
  const bool is_distorted = now < timeout_time_ + *round_trip + kInterval;
  if (quality.is_own_worker_starved() || elapsed > 2 * kInterval || is_distorted) stall_time_ = now;
  // In an overload, the min_rtt of `quality` can include a standing queue.
  const Duration max_increase = !is_active(now) ? Duration(kTimestampTolerance)
                                : is_limiting() ? Duration()
                                                : kMaxMinRttIncrease;
  min_rtt_ = std::clamp(quality.get_min_rtt(), min_rtt_, min_rtt_ + max_increase);
  previous_queue_delay_ = std::exchange(queue_delay_, *round_trip - min_rtt_);
  // An estimate that is briefly too low would make the jitter pass for a queue.
  jitter_ = std::max(quality.get_sample_variation(),
                     jitter_ + (quality.get_sample_variation() - jitter_) / kJitterIntervalCount);
  peak_rate_ = std::max(kPeakDecayFactor * peak_rate_,
                        (counts_.delivered + counts_.lost) / to_seconds(elapsed));
  if (!is_active(now)) {
    counts_ = {};
    has_dropped_ = false;
    return false;
  }

  Counts rates;
  const double weight =
      smoothed_rates_.offered == 0 || is_distorted ? 1 : 1.0 / kSmoothedIntervalCount;
  for (const auto count : {&Counts::offered, &Counts::delivered, &Counts::lost}) {
    rates.*count = counts_.*count / to_seconds(elapsed);
    smoothed_rates_.*count = std::lerp(smoothed_rates_.*count, rates.*count, weight);
  }
  counts_ = {};
  classes_.compare_classes();
  const double origin_cost_rate = origins_.finish_interval() / to_seconds(elapsed);
  update_mean_cost();
  if (is_limiting()) {
    adjust_limit(rates, elapsed, now);
  } else {
    detect_longer_path(has_timeout);
    measure_overload(rates, origin_cost_rate, elapsed, now);
  }
  const bool is_overloaded = has_dropped_ || congestion_start_time_ != now;
  has_dropped_ = false;
  return is_overloaded;
}

void OverloadLimiter::update_mean_cost() noexcept {
  if (admitted_count_ == 0) return;
  const double mean_cost = std::exchange(admitted_cost_, 0) / std::exchange(admitted_count_, 0);
  const double factor = std::exchange(mean_cost_, mean_cost) / mean_cost;
  if (!is_limiting()) return;
  for (double* rate : {&limit_, &limit_increase_, &saturated_rate_, &congested_sent_rate_,
                       &smoothed_rates_.delivered}) {
    *rate *= factor;
  }
  // The bottleneck may limit either bytes or packets, so only the lower rate is certain.
  unlimited_rate_ = std::min(unlimited_packet_rate_, unlimited_cost_rate_ / mean_cost);
}

void OverloadLimiter::update_constant_count() noexcept {
  const bool is_constant =
      std::chrono::abs(queue_delay_ - constant_delay_) <= kMinTargetQueueDelay / 2 + jitter_;
  constant_count_ = is_constant ? constant_count_ + 1 : 0;
  if (!is_constant) constant_delay_ = queue_delay_;
}

void OverloadLimiter::detect_longer_path(bool has_timeout) noexcept {
  update_constant_count();
  // Only a loss or a drop keeps the length of a queue constant.
  if (has_dropped_ || has_timeout || queue_delay_ <= kMaxQueueDelay || jitter_ > kMaxDistanceJitter)
    constant_count_ = 0;
  if (constant_count_ < kMinDelayedCount) return;
  min_rtt_ += std::exchange(queue_delay_, {});
  has_longer_path_ = true;
}

void OverloadLimiter::measure_overload(const Counts& rates, double origin_cost_rate,
                                       Duration elapsed, BootTime now) noexcept {
  // While the budget covers the resends, the loss costs no packet, and a limit would.
  const bool is_lossy = has_dropped_ || (rates.lost > kMaxLossRatio * rates.delivered &&
                                         now < exhaustion_time_ + kLastingOverloadTime);
  const bool is_congested = is_lossy || has_queue(smoothed_rates_.delivered, kMaxQueueDelay);
  // Congestion is no overload while the resends or the queue keep up with the offered packets. A
  // lasting overload ends only with its loss, because the limits of other senders can reduce it.
  const bool has_lasting_loss = is_lossy && now > congestion_start_time_ + kLastingOverloadTime;
  if (!is_congested || (!has_deficit() && !has_lasting_loss)) {
    congestion_start_time_ = now;
    return;
  }
  idle_time_ = now + kIdleTimeout;
  unlimited_rate_ = std::lerp(unlimited_rate_, rates.delivered,
                              to_seconds(elapsed) / to_seconds(now - congestion_start_time_));
  const double halving_count = std::log2(kMaxOriginCostRate / (1 + origin_cost_rate));
  if (!is_lossy || now < congestion_start_time_ + halving_count * kHalvingTime) return;
  // A peer that answers probes but takes hardly any packet has failed, and its rate says nothing.
  if (unlimited_rate_ <= std::max(smoothed_rates_.offered / kMaxOverloadFactor, kMinLimitedRate))
    return enter_phase(Phase::kMeasuring, now);
  enter_phase(Phase::kReducing, now);
  unlimited_packet_rate_ = unlimited_rate_;
  unlimited_cost_rate_ = unlimited_rate_ * mean_cost_;
  full_queue_delay_ = queue_delay_;
  saturated_rate_ = unlimited_rate_;
  delayed_count_ = 0;
  congested_sent_rate_ = 0;
  random_loss_ratio_ = 0;
  long_delay_start_time_ = now;
  limit_ = kReducedRatio * unlimited_rate_;
  limit_increase_ = 0;
}

bool OverloadLimiter::check_queue_delay(const Counts& rates) noexcept {
  // A light sender can start a limit too. It must outgrow that beside the queue of a heavy one.
  // While the window is full, the limit can far exceed the deliveries.
  const bool is_light =
      smoothed_rates_.offered <
      kMaxLightExcess * std::min(limit_, std::max(rates.delivered, smoothed_rates_.delivered));
  const Duration target_delay = std::clamp(full_queue_delay_ / 2, kMinTargetQueueDelay,
                                           is_light ? kWindowDelay : kMaxTargetQueueDelay);
  // Jitter does not explain a heavy sender's deliveries that fall short of the limit, beyond
  // the packets that it moves across the two ends of an interval.
  const double max_delivered_rate =
      rates.delivered * to_seconds(kInterval + 2 * jitter_) / to_seconds(kInterval);
  const Duration jitter_margin = !is_light && max_delivered_rate < kSlightLossReducedRatio * limit_
                                     ? Duration()
                                     : kJitterFactor * jitter_;
  tolerated_delay_ = std::min(tolerated_delay_, queue_delay_ + jitter_);
  update_constant_count();
  if (queue_delay_ <= tolerated_delay_ + std::max(target_delay, jitter_margin)) {
    delayed_count_ = 0;
    return false;
  }
  delayed_count_ += queue_delay_ > previous_queue_delay_ - kMinTargetQueueDelay;
  if (delayed_count_ > 1) tolerated_delay_ = {};
  // A delay that a far lower rate does not change is no queue of this sender.
  if (rates.lost > kSlightLossRatio * rates.delivered ||
      std::chrono::abs(queue_delay_ - previous_queue_delay_) > kMinTargetQueueDelay / 2 + jitter_) {
    return true;
  }
  if (delayed_count_ > 1 && queue_delay_ < full_queue_delay_ &&
      rates.delivered < kDrainingRatio * unlimited_rate_) {
    // The window was too small for this path, so the limit may have risen far above the sent rate.
    limit_ = std::min(limit_, kReducedRatio * unlimited_rate_);
    smoothed_rates_.delivered = limit_;
    full_queue_delay_ -= queue_delay_;
    min_rtt_ += std::exchange(queue_delay_, {});
    delayed_count_ = 0;
    return false;
  }
  if (std::min(constant_count_ + 1, delayed_count_) < kMinDelayedCount ||
      rates.delivered > kUnsaturatedRatio * unlimited_rate_)
    return true;
  // As above, the window may have held the sent rate far below the limit.
  limit_ = std::min(limit_, kReducedRatio * unlimited_rate_);
  tolerated_delay_ = queue_delay_;
  delayed_count_ = 0;
  limit_increase_ = (1 - kReducedRatio) * limit_;
  return false;
}

bool OverloadLimiter::check_loss(const Counts& rates, Duration elapsed, bool is_delayed) noexcept {
  const double delivered_count = rates.delivered * to_seconds(elapsed);
  const double expected_count = random_loss_ratio_ * delivered_count;
  const double tolerated_count =
      is_delayed ? 0 : expected_count + kLossDeviationCount * std::sqrt(expected_count);
  const bool is_lossy =
      rates.lost * to_seconds(elapsed) > kMaxLossRatio * delivered_count + tolerated_count;
  // Only a rate near the known capacity, or just above it, can cause a loss without a queue.
  const bool is_near_capacity =
      rates.delivered > kUnsaturatedRatio * unlimited_rate_ &&
      rates.delivered + rates.lost > kCongestionDecreaseFactor * unlimited_rate_ &&
      kUnsaturatedRatio * rates.delivered < unlimited_cost_rate_ / mean_cost_;
  // Nor can a rate below the one that has just counted as congested.
  const double sent_rate = rates.delivered + rates.lost;
  const bool has_backed_off =
      phase_ == Phase::kTracking && sent_rate < kBackoffRatio * congested_sent_rate_;
  if (is_lossy || is_delayed) congested_sent_rate_ = sent_rate;
  if (!is_delayed && (!is_near_capacity || has_backed_off) &&
      rates.lost < kSlightLossRatio * rates.delivered)
    random_loss_ratio_ =
        std::lerp(random_loss_ratio_, rates.lost / rates.delivered, 1.0 / kSmoothedIntervalCount);
  return is_lossy;
}

void OverloadLimiter::adjust_limit(const Counts& rates, Duration elapsed, BootTime now) noexcept {
  const bool is_delayed = check_queue_delay(rates);
  const bool is_lossy = check_loss(rates, elapsed, is_delayed);
  const bool is_congested =
      is_lossy || (queue_delay_ > tolerated_delay_ + kWindowDelay &&
                   has_queue(smoothed_rates_.delivered, tolerated_delay_ + kMaxQueueDelay));
  if (is_lossy || !is_congested) long_delay_start_time_ = now;
  if (now > long_delay_start_time_ + kMaxDrainTime) {
    min_rtt_ += std::exchange(queue_delay_, {});
    return enter_phase(Phase::kMeasuring, now);
  }
  if (has_dropped_ || is_congested) idle_time_ = now + kIdleTimeout;
  if (!is_congested) enter_phase(Phase::kTracking, now);

  const bool has_slight_loss = is_congested && rates.lost < kSlightLossRatio * rates.delivered;
  const double reduced_rate =
      (has_slight_loss ? kSlightLossReducedRatio : kReducedRatio) * unlimited_rate_;
  const bool has_yielded = smoothed_rates_.delivered <
                           kMinTrackedRatio * std::min(unlimited_rate_, smoothed_rates_.offered);
  if (is_congested || is_delayed) saturated_rate_ = rates.delivered;
  if (phase_ == Phase::kReducing || has_yielded) {
    // Beside a flood, deliveries fall in proportion to the limit, which therefore rises again.
    // Senders that share a bottleneck all fall by only `kReducedRatio`, so a decrease counts twice.
    const double ratio = reduced_rate / (1 + rates.delivered);
    limit_ *= std::min({ratio, ratio * std::max(ratio, kReducedRatio), has_dropped_ ? 2.0 : 1.0});
    // Behind a preferred class, best-effort datagrams can queue until they expire. They then use
    // the released capacity like a flood, until that queue has drained.
    const bool is_draining = phase_ == Phase::kReducing && classes_.is_mostly_marked() &&
                             now < congestion_start_time_ + kClassDrainTime + 2 * min_rtt_;
    limit_ = is_draining ? reduced_rate : std::max(limit_, reduced_rate);
  } else if (is_congested || (is_delayed && kCongestionDecreaseFactor * rates.delivered < limit_)) {
    // A large increase can exceed the capacity by more than one decrease.
    limit_ =
        std::clamp(rates.delivered / kCongestionDecreaseFactor, limit_ - limit_increase_, limit_);
    if (rates.lost > kSlightLossRatio * rates.delivered)
      limit_ =
          std::min(limit_, std::max(rates.delivered / kCongestionDecreaseFactor, unlimited_rate_));
    // Among the senders that share a bottleneck, those above their reduced rate yield first.
    if (limit_ > reduced_rate || delayed_count_ > 2 ||
        now > congestion_start_time_ + kSmoothingTime)
      limit_ = std::max(
          kCongestionDecreaseFactor * limit_,
          is_congested ? 0 : std::pow(kQueueDecreaseFactor, delayed_count_) * rates.delivered);
    limit_increase_ = 0;
  } else if (has_dropped_) {
    raise_limit(rates, elapsed);
  }

  // A deep queue hides for a while that a heavier sender has already ended the overload.
  const bool has_spare_capacity = smoothed_rates_.delivered > 3 * limit_;
  if (has_spare_capacity || (has_yielded && is_congested && !has_dropped_) ||
      now > congestion_start_time_ + kMaxCongestionTime)
    enter_phase(Phase::kMeasuring, now);
}

void OverloadLimiter::raise_limit(const Counts& rates, Duration elapsed) noexcept {
  const double interval_count =
      std::min(to_seconds(elapsed) / to_seconds(kInterval), kMaxIncreaseIntervalCount);
  const bool has_new_capacity = rates.delivered > kNewCapacityRatio * saturated_rate_;
  const double factor =
      has_new_capacity
          ? kIncreaseFactor * std::pow(kFastIncreaseFactor, std::max(interval_count - 1.5, 0.0))
          : kIncreaseFactor;
  // However low the limit is, it reaches the offered rate within seconds.
  const double base_rate =
      std::max({unlimited_rate_, rates.delivered, rates.offered / kMaxOverloadFactor});
  limit_increase_ =
      std::max(std::min(factor * limit_increase_, limit_), kMinIncreaseRatio * base_rate);
  const double unused_rate = kQueueDecreaseFactor * saturated_rate_ - limit_;
  limit_ += std::max(limit_increase_,
                     unused_rate * (interval_count - 1) / (kMaxIncreaseIntervalCount - 1));
}

void OverloadLimiter::enter_phase(Phase phase, BootTime now) noexcept {
  phase_ = phase;
  if (phase == Phase::kMeasuring) tolerated_delay_ = {};
  congestion_start_time_ = now;
}

}  // namespace zanmere
