#include "path/overload_limiter.h"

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

/// A sender that offers less than this multiple of its limit yields to a queue last.
constexpr double kMaxLightExcess = 1.5;

constexpr double kCongestionDecreaseFactor = 0.95;
constexpr double kQueueDecreaseFactor = 0.99;
/// An increase is this part of the unlimited rate at first, and grows in each following interval.
constexpr double kMinIncreaseRatio = 0.005;
constexpr double kIncreaseFactor = 1.2;

double to_seconds(Duration duration) { return std::chrono::duration<double>(duration).count(); }

}  // namespace

void OverloadLimiter::activate(BootTime now) {
  if (!is_active(now)) {
    enter_phase(Phase::kMeasuring, now);
    origins_ = {};
    counts_ = smoothed_rates_ = {};
    peak_rate_ = 0;
    interval_start_time_ = now;
  }
  idle_time_ = now + kIdleTimeout;
}

bool OverloadLimiter::admit_packet(OriginKey origin, std::size_t size, bool is_resend,
                                   BootTime now) {
  if (now != refill_time_) refill_tokens(now);
  const bool is_admitted = origins_.admit_packet(origin, size, token_count_ > 0);
  token_count_ -= is_admitted;
  counts_.offered += !is_resend;
  has_dropped_ |= !is_admitted;
  return is_admitted;
}

void OverloadLimiter::refill_tokens(BootTime now) noexcept {
  if (is_limiting()) {
    const double rate = has_queue(limit_, kWindowDelay) ? kFullWindowRatio * limit_ : limit_;
    const double burst_count = 1 + limit_ * to_seconds(kBurstTime);
    token_count_ = std::max(token_count_, -burst_count) + rate * to_seconds(now - refill_time_);
    token_count_ = std::min(token_count_, burst_count);
  } else {
    // Until the limit starts, the queue must only stay so short that no datagram expires in it.
    // Stalls lengthen a queue only briefly, so it counts only while acknowledgements are regular.
    const bool is_regular = interval_start_time_ >= stall_time_ + kSmoothingTime &&
                            now < interval_start_time_ + 2 * kInterval;
    // The rate lags behind flows that have just moved here, so the round trip must confirm a queue.
    const bool is_too_long = queue_delay_ > 2 * kMaxQueueDelay &&
                             unacknowledged_count_ > kMinBoundedCount &&
                             has_queue(peak_rate_, kMaxUnlimitedQueueDelay);
    token_count_ = is_regular && is_too_long ? 0 : HUGE_VAL;
  }
  refill_time_ = now;
}

bool OverloadLimiter::has_queue(double rate, Duration delay) const noexcept {
  return unacknowledged_count_ > rate * to_seconds(min_rtt_ + delay);
}

bool OverloadLimiter::record_deliveries(std::uint32_t packet_count, const PathQuality& quality,
                                        BootTime now) {
  unacknowledged_count_ -= packet_count;
  counts_.delivered += packet_count;
  const bool has_limit = is_active(now) && is_limiting();
  // Most of an interval must show the effect of the previous adjustment.
  const Duration elapsed = now - interval_start_time_;
  const std::optional<Duration> round_trip = quality.get_round_trip();
  if (!round_trip || elapsed < kInterval + (has_limit ? min_rtt_ + *round_trip : 0s)) return false;
  interval_start_time_ = now;
  if (quality.is_own_worker_starved() || elapsed > 2 * kInterval) stall_time_ = now;
  min_rtt_ = std::min(quality.get_min_rtt(), min_rtt_ + (has_limit ? 0s : kMaxMinRttIncrease));
  queue_delay_ = *round_trip - min_rtt_;
  if (!is_active(now)) {
    has_dropped_ = false;
    if (*round_trip > quality.get_min_rtt() + kMaxQueueDelay) activate(now);
    return false;
  }

  Counts rates;
  const double weight = smoothed_rates_.offered == 0 ? 1 : 1.0 / kSmoothedIntervalCount;
  for (const auto count : {&Counts::offered, &Counts::delivered, &Counts::lost}) {
    rates.*count = counts_.*count / to_seconds(elapsed);
    smoothed_rates_.*count = std::lerp(smoothed_rates_.*count, rates.*count, weight);
  }
  counts_ = {};
  peak_rate_ = std::max(kPeakDecayFactor * peak_rate_, rates.delivered + rates.lost);
  const double origin_cost_rate = origins_.finish_interval() / to_seconds(elapsed);
  if (is_limiting()) {
    adjust_limit(rates, now);
  } else {
    measure_overload(rates, origin_cost_rate, elapsed, now);
  }
  const bool is_overloaded = has_dropped_ || congestion_start_time_ != now;
  has_dropped_ = false;
  return is_overloaded;
}

void OverloadLimiter::measure_overload(const Counts& rates, double origin_cost_rate,
                                       Duration elapsed, BootTime now) noexcept {
  // While the budget covers the resends, the loss costs no packet, and a limit would.
  const bool is_lossy = has_dropped_ || (rates.lost > kMaxLossRatio * rates.delivered &&
                                         now < exhaustion_time_ + kLastingOverloadTime);
  const bool is_congested = is_lossy || has_queue(smoothed_rates_.delivered, kMaxQueueDelay);
  // Congestion is no overload while the resends or the queue keep up with the offered packets. A
  // lasting overload ends only with its loss, because the limits of other senders can reduce it.
  const bool has_deficit =
      smoothed_rates_.delivered < kCongestionDecreaseFactor * smoothed_rates_.offered;
  const bool has_lasting_loss = is_lossy && now > congestion_start_time_ + kLastingOverloadTime;
  if (!is_congested || (!has_deficit && !has_lasting_loss)) {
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
  full_queue_delay_ = queue_delay_;
  limit_ = kReducedRatio * unlimited_rate_;
  limit_increase_ = 0;
}

void OverloadLimiter::adjust_limit(const Counts& rates, BootTime now) noexcept {
  const bool is_congested = rates.lost > kMaxLossRatio * rates.delivered ||
                            has_queue(smoothed_rates_.delivered, kMaxQueueDelay);
  if (has_dropped_ || is_congested) idle_time_ = now + kIdleTimeout;
  if (!is_congested) enter_phase(Phase::kTracking, now);

  const bool has_slight_loss = is_congested && rates.lost < kSlightLossRatio * rates.delivered;
  const double reduced_rate =
      (has_slight_loss ? kSlightLossReducedRatio : kReducedRatio) * unlimited_rate_;
  const bool has_yielded = smoothed_rates_.delivered <
                           kMinTrackedRatio * std::min(unlimited_rate_, smoothed_rates_.offered);
  // A light sender can start a limit too. It must outgrow that beside the queue of a heavy one.
  const bool is_light = smoothed_rates_.offered < kMaxLightExcess * limit_;
  const Duration target_delay = std::clamp(full_queue_delay_ / 2, kMinTargetQueueDelay,
                                           is_light ? kWindowDelay : kMaxTargetQueueDelay);
  if (phase_ == Phase::kReducing || has_yielded) {
    // Beside a flood, deliveries fall in proportion to the limit, which therefore rises again.
    // Senders that share a bottleneck all fall by only `kReducedRatio`, so a decrease counts twice.
    const double ratio = reduced_rate / (1 + rates.delivered);
    limit_ *= std::min({ratio, ratio * std::max(ratio, kReducedRatio), has_dropped_ ? 2.0 : 1.0});
    limit_ = std::max(limit_, reduced_rate);
  } else if (is_congested || (queue_delay_ > target_delay && rates.delivered < limit_)) {
    // Among the senders that share a bottleneck, those above their reduced rate yield first.
    if (limit_ > reduced_rate || now > congestion_start_time_ + kSmoothingTime)
      limit_ = std::max(kCongestionDecreaseFactor * limit_,
                        is_congested ? 0 : kQueueDecreaseFactor * rates.delivered);
    limit_increase_ = 0;
  } else if (has_dropped_) {
    // However low the limit is, it reaches the offered rate within seconds.
    const double base_rate = std::max(unlimited_rate_, rates.offered / kMaxOverloadFactor);
    limit_increase_ = std::max(kIncreaseFactor * limit_increase_, kMinIncreaseRatio * base_rate);
    limit_ += limit_increase_;
  }

  // A deep queue hides for a while that a heavier sender has already ended the overload.
  const bool has_spare_capacity = smoothed_rates_.delivered > 3 * limit_;
  if (has_spare_capacity || (has_yielded && is_congested && !has_dropped_) ||
      now > congestion_start_time_ + kMaxCongestionTime)
    enter_phase(Phase::kMeasuring, now);
}

void OverloadLimiter::enter_phase(Phase phase, BootTime now) noexcept {
  phase_ = phase;
  congestion_start_time_ = now;
}

}  // namespace zanmere
