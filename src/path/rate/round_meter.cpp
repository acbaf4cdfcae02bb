#include "path/rate/round_meter.h"

#include <cmath>
#include <utility>

namespace zanmere {
namespace {

using namespace std::chrono_literals;

/// A round has enough packets and lasts long enough to average over the batches of both routers.
constexpr std::int64_t kMinPacketCount = 32;
constexpr Duration kMinDuration = 8ms;
/// The round of a sparse channel ends after this time, whatever its packet count.
constexpr Duration kMaxDuration = 250ms;
/// The largest multiple of the capacity that is told from a stall.
constexpr int kMaxOverloadFactor = 5;
constexpr double kMinOverflowRatio = 0.02;
constexpr Duration kPathConfirmationTime = 10s;
/// The stamped packet that fills a datagram at an MTU of 1,500 bytes.
constexpr double kUsualFragmentSize = 1432;

/// The target is 1.5 ms at 1 GB/s, and doubles for each sixteenth of that rate, up to 16 ms. Among
/// the senders that share a queue, the heaviest thus yields first, without any coordination.
double compute_target_delay(double rate) {
  return std::min(0.0015 * std::pow(1e9 / (1 + rate), 0.25), 0.016);
}

}  // namespace

void RoundMeter::record_deliveries(const DeliveryCounts& counts) noexcept {
  counts_.delivered_count += counts.delivered_count;
  counts_.delivered_cost += counts.delivered_cost;
  counts_.missing_count += counts.missing_count;
  counts_.missing_cost += counts.missing_cost;
}

std::optional<Round> RoundMeter::record_sample(const DelaySample& sample,
                                               BootTime start_time) noexcept {
  const Duration previous_delay = delays_.get_queue_delay();
  const Duration queue_delay = delays_.record_sample(sample.forward_delay, sample.round_trip);
  // A stalled peer delays its datagrams by the whole time since its previous acknowledgement. An
  // overload of up to `kMaxOverloadFactor` delays them by a part of that time.
  const Duration rise = queue_delay - previous_delay;
  const Duration interval = sample.peer_time - std::exchange(peer_time_, sample.peer_time);
  const Duration progress = std::clamp<Duration>(interval - rise, 0s, 1s);
  stalls_.record_stall(std::min(rise, interval) - (kMaxOverloadFactor - 1) * progress,
                       sample.send_time + sample.round_trip);
  // The peer's clock times the round, so the jitter of the reverse path does not distort it. A
  // pause of the traffic, or a step of that clock, starts a new round.
  const Duration duration = start_ ? sample.peer_time - start_->peer_time : Duration::max();
  if (duration < 0s || duration > 4 * kMaxDuration || start_->send_time < start_time) {
    start_round(sample);
    return std::nullopt;
  }
  min_queue_delay_ = std::min(min_queue_delay_, queue_delay);
  const bool is_sparse = counts_.delivered_count + counts_.missing_count < kMinPacketCount;
  if (++sample_count_ < 2 ||
      duration < (is_sparse ? kMaxDuration
                            : kMinDuration + 4 * delays_.get_jitter() +
                                  std::min(2 * get_stall_duration(), kMaxDuration))) {
    return std::nullopt;
  }
  Round round = measure_round(sample);
  start_round(sample);
  const double delay_change = round.queue_delay - reference_delay_;
  // The lowest delay of a round varies with the jitter, whatever the rate.
  if (std::abs(delay_change) > round.get_margin() + 2 * to_seconds(delays_.get_jitter()))
    round.delay_change = delay_change;
  // Slow growth of a queue must add up to a change.
  if (round.delay_change != 0 || round.is_below_target()) reference_delay_ = round.queue_delay;
  return round;
}

void RoundMeter::accept_longer_path(bool is_certain, BootTime now) noexcept {
  if (now >= confirmation_time_) delays_.confirm_base_delay();
  if (!is_certain) confirmation_time_ = now + kPathConfirmationTime;
  delays_.raise_base_delay(to_duration(std::exchange(reference_delay_, 0)));
}

void RoundMeter::revoke_longer_path(BootTime now) noexcept {
  if (now < confirmation_time_) reference_delay_ += to_seconds(delays_.restore_base_delay());
}

void RoundMeter::start_round(const DelaySample& sample) noexcept {
  start_ = sample;
  counts_ = {};
  sample_count_ = 0;
  min_queue_delay_ = Duration::max();
}

Round RoundMeter::measure_round(const DelaySample& sample) const noexcept {
  const Duration duration = sample.peer_time - start_->peer_time;
  // One batch of the sender can fill a whole round of a slow receiver.
  const Duration send_duration = std::max(sample.send_time - start_->send_time, duration / 8);
  const double missing_count = std::max<std::int64_t>(counts_.missing_count, 0);
  const double packet_count = std::max(missing_count + counts_.delivered_count, 1.0);
  const double sent_cost = counts_.delivered_cost + std::max<std::int64_t>(counts_.missing_cost, 0);
  const double mean_size = sent_cost / packet_count - compute_cost(0);
  const double delivered_rate = counts_.delivered_cost / to_seconds(duration);
  const double loss_ratio = missing_count / (packet_count + 1);
  // A queue that overflows is too short to cover the stalls.
  const Duration stall_allowance = loss_ratio < kMinOverflowRatio ? 2 * get_stall_duration() : 0s;
  const double jitter = to_seconds(delays_.get_jitter() + stall_allowance);
  return {.sent_rate = sent_cost / to_seconds(send_duration),
          .delivered_rate = delivered_rate,
          .packet_count = packet_count,
          .loss_ratio = loss_ratio,
          .fragment_count = std::max(std::ceil(mean_size / kUsualFragmentSize), 1.0),
          .queue_delay = to_seconds(min_queue_delay_),
          .jitter = jitter,
          .target_delay = compute_target_delay(delivered_rate) + jitter,
          .duration = to_seconds(duration),
          .feedback_time = to_seconds(duration + sample.round_trip)};
}

}  // namespace zanmere
