#include "path/rate/rate_controller.h"

#include <cmath>
#include <utility>

namespace zanmere {
namespace {

using namespace std::chrono_literals;

/// No limit is lower, so that a round has enough packets.
constexpr double kMinRate = 128 * compute_cost(1000);
/// A channel below this rate overloads no peer, and is too sparse to be measured.
constexpr double kMinLimitedRate = 3 * kMinRate;
/// A peer that delivers less has failed, and its rate says nothing about its capacity.
constexpr double kMinCapacity = kMinRate / 4;
/// A congestion starts a limit after this time at 1 GB/s, and after twice as long at each quarter
/// of that rate. The heaviest sender thus ends it before the light ones react.
constexpr double kStartDelay = 0.008;
/// A limit ends at this multiple of the traffic, or after this time without a round.
constexpr double kMaxUnusedRatio = 3;
constexpr Duration kIdleTimeout = 3s;
/// Bursts save both routers CPU time. A full queue drops more of them than of single packets, so
/// they are shorter while it overflows.
constexpr Duration kBurstInterval = 500us;
/// The limit lets a late worker catch up on this time, in seconds, and on its usual stalls.
constexpr double kBurstTime = 0.005;
/// A timer that is no later than this shows no stall.
constexpr Duration kTimerSlack = 2ms;
/// The weight of one round in the smoothed capacity and loss.
constexpr double kRoundWeight = 0.25;
/// That of a round in which a higher rate has raised the deliveries. A sender below its part thus
/// regains it within about a second.
constexpr double kGainWeight = 0.75;
/// The half-life of the highest rate of deliveries, in seconds.
constexpr double kPeakHalfLife = 2;
/// Stalls make rounds long and uneven, so one round counts for no more half-lives than this.
constexpr double kMaxPeakDecay = 1.0 / 64;
/// Added to the time in which a step corrects the queue, in seconds. It damps very short rounds.
constexpr double kDampingTime = 0.02;
/// A step that has no effect on the queue doubles in each round, from at least this value.
constexpr double kMinStep = 1.0 / 64;
/// The part of its deliveries that a sender gives up to find out whether that ends an overflow.
constexpr double kDrainStep = 1.0 / 8;
/// A sender competes once it is left with this part of its deliveries, whoever has taken the rest.
constexpr double kMinCapacityRatio = 1.0 / 8;
/// A peer counts arrivals when it acknowledges them, so a constant rate seems to vary by a sixth.
constexpr double kMinArrivalRatio = 0.8;
/// Smaller steps get this many rounds to end a slight loss.
constexpr unsigned kMaxLossyRoundCount = 3;
/// Resends repair random loss, but they multiply the loss of an overload beyond this ratio.
constexpr double kMaxRandomLossRatio = 0.5;
/// Beside other traffic that fills the link, resends add this part to the new packets.
constexpr double kResendAllowance = 0.25;
/// A delay that stays constant for this time belongs to the path.
constexpr Duration kMinPathDelayTime = 500ms;
/// A drain lasts for at least this time. The interval between the starts of failed drains is twice
/// as long at first, and doubles up to the maximum.
constexpr Duration kDrainTime = 250ms;
constexpr Duration kMaxDrainInterval = 2s;

/// Returns the first multiple of `interval` on the peer's clock that is at least `min_delay` away.
/// All senders to a peer drain at the same time, or each would take the others for a flood.
BootTime find_aligned_time(Duration interval, Duration min_delay, WallTime peer_time,
                           BootTime now) {
  return now + min_delay + interval - (peer_time + min_delay).time_since_epoch() % interval;
}

}  // namespace

BootTime RateController::get_next_send_time() const noexcept {
  const Duration min_interval = phase_ == Phase::kTracking ? kBurstInterval : kBurstInterval / 4;
  return refill_time_ + std::max(to_duration((1 - token_count_) / rate_), min_interval);
}

void RateController::expire_limit(BootTime now) noexcept {
  if (now > update_time_ + kIdleTimeout) enter_phase(Phase::kOpen, now);
}

void RateController::record_sample(const DelaySample& sample, bool has_backlog,
                                   BootTime now) noexcept {
  was_blocked_ |= has_backlog;
  is_waiting_ &= has_backlog;
  is_peer_busy_ = sample.is_peer_busy;
  if (phase_ == Phase::kCompeting && now >= end_time_ && round_count_ > 0 &&
      capacity_ >= kMinCapacity)
    start_drain(sample.peer_time, now);
  std::optional<Round> round = meter_.record_sample(sample, update_time_);
  if (!round) return;

  // A sender with much excess yields to one whose traffic nearly fits, and sooner than the
  // difference of their rates alone would make it.
  if (is_limited())
    round->target_delay -= (round->target_delay - round->jitter) * measure_excess(*round, now) / 2;
  if (can_catch_up(*round, now)) round->target_delay += to_seconds(sample.stall_time);

  ++round_count_;
  queue_delay_ = round->queue_delay;
  // The margin is three standard deviations, and at least 1%.
  const double loss_margin = 0.01 + 3 * std::sqrt(random_loss_ratio_ / round->packet_count);
  is_lossy_ = round->loss_ratio > random_loss_ratio_ + loss_margin;
  lossy_round_count_ = is_lossy_ ? lossy_round_count_ + 1 : 0;
  if (is_lossy_) loss_time_ = now;
  if (round->delay_change != 0 || round->is_below_target()) {
    change_time_ = now;
    capacity_at_change_ = std::max(capacity_, round->delivered_rate);
  }
  const bool is_yielding = phase_ == Phase::kTracking || phase_ == Phase::kDraining;
  peak_arrival_rate_ = std::max(is_yielding ? peak_arrival_rate_ : 0, sample.arrival_rate);
  bool has_longer_path = false;
  switch (phase_) {
    case Phase::kOpen:
      has_longer_path = detect_congestion(*round, sample.peer_time, now);
      break;
    case Phase::kTracking:
      has_longer_path = track_capacity(*round, sample, now);
      break;
    case Phase::kDraining:
      has_longer_path = check_drain(*round, sample.peer_time, now);
      break;
    case Phase::kCompeting:
      has_longer_path = compete_for_capacity(*round, now);
      break;
  }
  if (!has_longer_path) return;
  meter_.accept_longer_path(/*is_certain=*/!is_limited(), now);
  // Without a queue, the present loss is random.
  update_random_loss(*round, 1);
}

bool RateController::detect_congestion(const Round& round, WallTime peer_time,
                                       BootTime now) noexcept {
  // A split packet is lost with any of its fragments.
  const bool is_overflowing =
      1 - round.loss_ratio < std::pow(1 - kMaxRandomLossRatio, round.fragment_count);
  if (!round.has_queue() && !is_overflowing) {
    round_count_ = 0;
    update_random_loss(round, kRoundWeight / 2);
    return false;
  }
  // A longer path or a stall distorts one round, and the delay does not grow afterwards.
  if (round_count_ == 1) {
    start_time_ = now - to_duration(round.duration);
    return false;
  }
  const bool is_growing =
      round.delay_change > 0 && round.sent_rate > (1 - kDrainStep) * round.delivered_rate;
  const bool is_full = is_lossy_ && round.loss_ratio > kDrainStep;
  if (!is_growing && !is_full) return now > change_time_ + kMinPathDelayTime;
  if (round.sent_rate < kMinLimitedRate ||
      now < start_time_ + to_duration(kStartDelay * std::sqrt(1e9 / round.sent_rate))) {
    return false;
  }

  failure_count_ = 0;
  token_count_ = 0;
  is_waiting_ = false;
  refill_time_ = now;
  peak_capacity_ = capacity_at_change_ = capacity_ = round.delivered_rate;
  if (is_lossy_ && capacity_ < kMinCapacity) {
    // A peer that takes hardly any packet has failed. The limit only bounds the resends to it.
    enter_phase(Phase::kCompeting, now);
    set_rate(round.sent_rate, now);
  } else if (is_lossy_) {
    start_drain(peer_time, now);
  } else {
    enter_phase(Phase::kTracking, now);
    step_ = round.sent_rate / (1 + capacity_) - 1;
    apply_step(std::min(compute_step(round), -kDrainStep), now);
  }
  return false;
}

bool RateController::track_capacity(const Round& round, const DelaySample& sample,
                                    BootTime now) noexcept {
  const bool is_congested = round.has_queue() || is_lossy_;
  if (!was_blocked_ && !round.has_queue() && round.loss_ratio < 2 * kDrainStep) {
    update_random_loss(round, kRoundWeight / 2);
    // An unused limit fades, because the excess of other channels may be diverted here at any time.
    if (rate_ > kMaxUnusedRatio * std::max(capacity_, round.sent_rate)) {
      enter_phase(Phase::kOpen, now);
    } else {
      step_ = 0;
      set_rate((1 + kDrainStep) * rate_, now);
    }
    return false;
  }
  if (now > start_time_ + kMaxDrainInterval) failure_count_ = 0;
  // Native TCP takes all that this sender gives up, and never lets the queue fall to the target.
  // The deliveries to a busy peer vary with its CPU time, so they have no peak to defend.
  const double max_peak = (1 + kResendAllowance) * measure_offered_rate(round, now);
  peak_capacity_ = sample.is_peer_busy || peak_capacity_ == 0
                       ? 0
                       : std::max(std::min(peak_capacity_, max_peak), capacity_);
  if (is_congested && is_displaced(sample)) {
    start_competing(sample.peer_time, now);
    capacity_ = peak_capacity_;
    set_rate(capacity_, now);
    return false;
  }
  // A loss that remains below the capacity is random, and so is a slight one without a queue.
  if (!round.has_queue() &&
      (step_ < 0 || round.loss_ratio < random_loss_ratio_ || random_loss_ratio_ < kDrainStep / 2))
    update_random_loss(round, kRoundWeight);
  // A queue would have fallen after these reductions, unless other senders hold it at their target.
  const bool may_be_shared =
      round.queue_delay < 2 * round.target_delay && round.jitter > round.get_margin() / 4;
  const Duration min_path_time = may_be_shared ? 4 * kMinPathDelayTime : kMinPathDelayTime;
  if (step_ <= -2 * kDrainStep &&
      is_delay_constant(std::max(to_duration(1.5 * round.feedback_time), min_path_time), now)) {
    capacity_ = capacity_at_change_;
    apply_step(kDrainStep, now);
    return true;
  }

  const double step = compute_step(round);
  // The deliveries measure the capacity only if the rate was not far below it.
  const bool was_draining = step_ <= -kDrainStep;
  const bool was_late = round.sent_rate < (1 - kDrainStep) * rate_;
  const bool is_overflowing =
      lossy_round_count_ >= kMaxLossyRoundCount || (is_lossy_ && round.loss_ratio > 2 * kDrainStep);
  const bool is_lower_bound =
      !is_congested
          ? was_draining || was_late
          : (was_draining || was_late) && (is_lossy_ ? is_overflowing : round.delay_change == 0);
  const double capacity =
      is_lower_bound ? std::max(round.delivered_rate, capacity_) : round.delivered_rate;
  const bool has_changed = is_lossy_ || step_ >= kDrainStep;
  const bool has_gained = step_ > 0 && capacity > capacity_;
  capacity_ = std::lerp(capacity_, capacity,
                        has_changed  ? 1
                        : has_gained ? kGainWeight
                                     : kRoundWeight);
  if (is_overflowing) {
    start_drain(sample.peer_time, now);
  } else {
    apply_step(step, now);
  }
  return false;
}

double RateController::compute_step(const Round& round) const noexcept {
  // The previous step has kept changing the queue since the middle of the round.
  const double trend =
      step_ * round.delay_change > 0 ? step_ * (round.feedback_time - round.duration / 2) : 0;
  const double queue_delay = std::clamp(round.queue_delay + trend, 0.0, 4 * round.queue_delay);
  // This step brings the queue to the target by the end of the next round.
  double step =
      (round.target_delay - queue_delay) /
      (round.feedback_time + std::max(queue_delay - round.queue_delay, 0.0) + kDampingTime);
  if (is_lossy_)
    return std::clamp(std::min(step, -2 * round.loss_ratio), -kDrainStep, -2 * kMinStep);

  const double min_step = std::max(round.get_margin() / (2 * round.feedback_time), kMinStep);
  // A delay near the target that never changes may be a longer path, so an increase continues.
  if (step_ > 0 && round.delay_change == 0 && queue_delay < round.target_delay + round.get_margin())
    step = std::abs(step);
  if (step < 0 && step_ < 0 && round.delay_change >= 0)
    step = std::min({step, std::max(2 * step_, -2 * kDrainStep), -min_step});
  if (step > 0 && step_ > 0 && round.delay_change <= 0) {
    const bool has_raised_deliveries = round.delivered_rate >= (1 + step_ / 2) * capacity_;
    step = std::max({step, has_raised_deliveries ? 2 * step_ : 0, min_step});
  }
  return std::clamp(step, -0.75, 1.0);
}

bool RateController::check_drain(const Round& round, WallTime peer_time, BootTime now) noexcept {
  if (!round.has_queue()) update_random_loss(round, kRoundWeight);
  // After two failures, the other senders drain at the same time, and cannot cause such a loss.
  const bool is_hopeless = failure_count_ >= 2 && round.loss_ratio > kMaxRandomLossRatio;
  if (!is_lossy_ && (!round.has_queue() || round.delay_change < 0)) {
    enter_phase(Phase::kTracking, now);
    apply_step(round.has_queue() ? compute_step(round) : 0, now);
  } else if (!is_hopeless && now + to_duration(round.duration / 2) < end_time_) {
    // The senders have measured their deliveries at different times, so the sum can exceed the
    // capacity by more than one step. Those with much excess give up the rest.
    apply_step(-kDrainStep * (1 + 2 * std::pow(measure_excess(round, now), 2)), now);
  } else {
    start_competing(peer_time, now);
    apply_competing_rate(round, now);
  }
  return false;
}

bool RateController::compete_for_capacity(const Round& round, BootTime now) noexcept {
  capacity_ = std::lerp(capacity_, round.delivered_rate,
                        std::max(1.0 / (round_count_ + 1), kRoundWeight / 2));
  peak_capacity_ = capacity_;
  // The delay is no full queue if this rate loses nothing, or if resends have kept up for long.
  const bool has_longer_path =
      is_delay_constant(kMinPathDelayTime, now) ||
      (change_time_ < now && !was_blocked_ && now > start_time_ + kMaxDrainInterval / 2);
  if (!has_longer_path && (round.has_queue() || is_lossy_)) {
    apply_competing_rate(round, now);
    return false;
  }
  capacity_ = round.delivered_rate;
  enter_phase(Phase::kTracking, now);
  apply_step(2 * kDrainStep, now);
  return has_longer_path;
}

bool RateController::can_catch_up(const Round& round, BootTime now) noexcept {
  const double offered_rate = is_limited() ? measure_offered_rate(round, now) : round.sent_rate;
  mean_offered_rate_ = std::lerp(mean_offered_rate_, offered_rate, kRoundWeight / 2);
  const double decay = std::exp2(-std::min(round.duration / kPeakHalfLife, kMaxPeakDecay));
  peak_delivered_rate_ = std::max(decay * peak_delivered_rate_, round.delivered_rate);
  return mean_offered_rate_ <= peak_delivered_rate_ && now > loss_time_ + kMaxDrainInterval;
}

bool RateController::is_displaced(const DelaySample& sample) const noexcept {
  // The peer's arrivals hold if other members take the capacity. They also hold if most of them use
  // other links, so a very low rate counts by itself.
  const bool have_arrivals_fallen = sample.arrival_rate < kMinArrivalRatio * peak_arrival_rate_;
  return capacity_ < (have_arrivals_fallen ? 1 - kDrainStep : kMinCapacityRatio) * peak_capacity_;
}

double RateController::measure_offered_rate(const Round& round, BootTime now) const noexcept {
  return offered_cost_ / std::max(to_seconds(now - update_time_), round.duration);
}

double RateController::measure_excess(const Round& round, BootTime now) const noexcept {
  return 1 - capacity_ / std::max({measure_offered_rate(round, now), capacity_, 1.0});
}

void RateController::update_random_loss(const Round& round, double weight) noexcept {
  random_loss_ratio_ =
      std::lerp(random_loss_ratio_, std::min(round.loss_ratio, kMaxRandomLossRatio / 2), weight);
}

bool RateController::is_delay_constant(Duration duration, BootTime now) const noexcept {
  return now > std::max(change_time_, loss_time_) + duration;
}

void RateController::enter_phase(Phase phase, BootTime now) noexcept {
  phase_ = phase;
  round_count_ = 0;
  start_time_ = now;
}

void RateController::start_competing(WallTime peer_time, BootTime now) noexcept {
  const Duration interval =
      std::min(kDrainTime * (2 << std::min(failure_count_++, 8U)), kMaxDrainInterval);
  enter_phase(Phase::kCompeting, now);
  end_time_ = find_aligned_time(interval, kDrainTime / 4, peer_time, now);
}

void RateController::start_drain(WallTime peer_time, BootTime now) noexcept {
  meter_.revoke_longer_path(now);
  enter_phase(Phase::kDraining, now);
  end_time_ = find_aligned_time(kDrainTime, kDrainTime * 3 / 4, peer_time, now);
  apply_step(-kDrainStep, now);
}

void RateController::apply_step(double step, BootTime now) noexcept {
  step_ = step;
  set_rate((1 + step) * capacity_ / (1 - random_loss_ratio_), now);
}

// The rate rises gradually while the deliveries hold, so that senders which have only missed each
// other's drain do not raise the loss. Beside a flood, it reaches the offered rate at once.
void RateController::apply_competing_rate(const Round& round, BootTime now) noexcept {
  const double offered_rate = measure_offered_rate(round, now);
  const double allowance = kResendAllowance * (2 * round.fragment_count - 1);
  const double ratio = (kMinRate + capacity_) / (kMinRate + round.delivered_rate);
  set_rate(std::min((1 + allowance) * std::max(offered_rate, capacity_),
                    (1 + kDrainStep) * std::pow(std::max(ratio, 1 / ratio), 2) * rate_),
           now);
}

void RateController::set_rate(double rate, BootTime now) noexcept {
  refill_tokens(now);
  rate_ = std::max(rate, kMinRate);
  update_time_ = now;
  offered_cost_ = 0;
  was_blocked_ = false;
}

void RateController::refill_tokens(BootTime now) noexcept {
  if (std::exchange(is_waiting_, false) && now > get_next_send_time() + kTimerSlack)
    meter_.record_own_stall(now - get_next_send_time() - kTimerSlack, now);
  const double elapsed = to_seconds(now - std::exchange(refill_time_, now));
  const double burst_time = kBurstTime + to_seconds(meter_.get_stall_duration());
  token_count_ = std::min(token_count_ + rate_ * elapsed, rate_ * burst_time);
}

}  // namespace zanmere
