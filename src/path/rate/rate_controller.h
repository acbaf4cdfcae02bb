#pragma once

#include "path/rate/round_meter.h"

namespace zanmere {

/// Limits the rate of one channel while its bottleneck is full, so that the backlog forms in the
/// channel's `FairQueue` instead (journal/design/rate-control.md).
///
/// There is no slow start: a channel has no limit until its bottleneck's queue grows. The limit is
/// then the rate of deliveries, corrected once per round for the distance of the queue delay from
/// its target. A round covers only packets that were sent after the previous correction.
class RateController {
 public:
  [[nodiscard]] bool is_limited() const noexcept { return phase_ != Phase::kOpen; }
  /// Returns whether the limit controls the bottleneck's queue.
  [[nodiscard]] bool is_tracking() const noexcept { return phase_ == Phase::kTracking; }
  /// Returns the cost per second that the bottleneck carries for this channel. Requires a limit.
  [[nodiscard]] double get_capacity() const noexcept { return capacity_; }
  /// Returns the cost of this channel's packets in the bottleneck's queue. Requires a limit.
  [[nodiscard]] double estimate_queued_cost() const noexcept { return capacity_ * queue_delay_; }
  /// Returns how long the two workers are repeatedly kept from running.
  [[nodiscard]] Duration get_stall_duration() const noexcept { return meter_.get_stall_duration(); }
  /// Returns whether the peer's worker, and so not a link, is probably the bottleneck.
  [[nodiscard]] bool is_peer_busy() const noexcept { return is_peer_busy_; }

  /// Follows each new packet, whether it is sent or not. It may be omitted without a limit.
  void record_offer(std::int64_t cost) noexcept { offered_cost_ += cost; }
  /// Returns whether the limit lets a packet leave. Requires a limit.
  [[nodiscard]] bool can_send(BootTime now) noexcept {
    if (now != refill_time_) refill_tokens(now);
    is_waiting_ = token_count_ <= 0;
    was_blocked_ |= is_waiting_;
    return !is_waiting_;
  }
  /// Follows each packet that leaves. A new limit discards the earlier calls.
  void record_transmission(std::int64_t cost) noexcept { token_count_ -= cost; }
  /// Returns when the next burst of a backlog is due.
  [[nodiscard]] BootTime get_next_send_time() const noexcept;

  /// Follows each acknowledgement.
  void record_deliveries(const DeliveryCounts& counts) noexcept {
    meter_.record_deliveries(counts);
  }
  /// Follows `record_deliveries`. A limit does not end while the channel `has_backlog`.
  void record_sample(const DelaySample& sample, bool has_backlog, BootTime now) noexcept;
  /// Must be called when the peer fails. An outage says nothing about the capacity.
  void discard_round() noexcept { meter_.discard_round(); }
  /// Ends a limit for which no round has been measured for seconds. Requires an empty backlog.
  void expire_limit(BootTime now) noexcept;

 private:
  enum class Phase : std::uint8_t {
    kOpen,       ///< There is no limit.
    kTracking,   ///< The limit holds the queue at the target delay.
    kDraining,   ///< The queue has overflowed, and the limit stays just below the deliveries.
    kCompeting,  ///< Other traffic has kept the queue full, so the limit yields nothing to it.
  };

  /// Each of these four handles a round of one phase, and returns true if the queue delay has
  /// proved to be a longer path.
  bool detect_congestion(const Round& round, WallTime peer_time, BootTime now) noexcept;
  bool track_capacity(const Round& round, const DelaySample& sample, BootTime now) noexcept;
  bool check_drain(const Round& round, WallTime peer_time, BootTime now) noexcept;
  bool compete_for_capacity(const Round& round, BootTime now) noexcept;
  /// Returns by which part the next rate exceeds the capacity.
  [[nodiscard]] double compute_step(const Round& round) const noexcept;
  /// Follows each round. Returns whether the peer has recently been fast enough for the offered
  /// traffic, so that the queue of a stall would end without a limit.
  bool can_catch_up(const Round& round, BootTime now) noexcept;
  /// Returns whether native traffic has taken the capacity that this sender has given up.
  [[nodiscard]] bool is_displaced(const DelaySample& sample) const noexcept;
  [[nodiscard]] double measure_offered_rate(const Round& round, BootTime now) const noexcept;
  /// Returns the part of the offered rate that exceeds the capacity.
  [[nodiscard]] double measure_excess(const Round& round, BootTime now) const noexcept;
  void update_random_loss(const Round& round, double weight) noexcept;
  /// Returns whether the delay has been constant, and the loss no more than random, for `duration`.
  [[nodiscard]] bool is_delay_constant(Duration duration, BootTime now) const noexcept;

  void enter_phase(Phase phase, BootTime now) noexcept;
  void start_competing(WallTime peer_time, BootTime now) noexcept;
  void start_drain(WallTime peer_time, BootTime now) noexcept;
  /// Sets the limit to `1 + step` times the rate that fills the capacity.
  void apply_step(double step, BootTime now) noexcept;
  void apply_competing_rate(const Round& round, BootTime now) noexcept;
  void set_rate(double rate, BootTime now) noexcept;
  void refill_tokens(BootTime now) noexcept;

  Phase phase_ = Phase::kOpen;
  /// A packet has waited for the limit since `update_time_`.
  bool was_blocked_ = false;
  /// The latest `can_send` has returned false, so the next is due at `get_next_send_time`.
  bool is_waiting_ = false;
  bool is_peer_busy_ = false;
  /// The loss of the latest round, and of how many in a row, has exceeded the path's random loss.
  bool is_lossy_ = false;
  unsigned lossy_round_count_ = 0;
  /// The limit, in cost per second.
  double rate_ = 0;
  double token_count_ = 0;
  BootTime refill_time_;
  /// When the limit was set, and the cost of the new packets since.
  BootTime update_time_;
  std::int64_t offered_cost_ = 0;

  RoundMeter meter_;
  double capacity_ = 0;
  double step_ = 0;
  double queue_delay_ = 0;
  double random_loss_ratio_ = 0;
  /// The rounds and the start of this phase or, without a limit, of the present congestion.
  unsigned round_count_ = 0;
  BootTime start_time_;
  /// When a phase of draining or competing ends.
  BootTime end_time_;
  /// The consecutive drains that have failed.
  unsigned failure_count_ = 0;
  /// When the queue delay last changed, and the capacity at that time.
  BootTime change_time_;
  double capacity_at_change_ = 0;
  BootTime loss_time_;
  /// The highest `capacity_` and `DelaySample::arrival_rate` since this sender last competed.
  double peak_capacity_ = 0;
  double peak_arrival_rate_ = 0;
  /// These two are the state of `can_catch_up`.
  double mean_offered_rate_ = 0;
  double peak_delivered_rate_ = 0;
};

}  // namespace zanmere
