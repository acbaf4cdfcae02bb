#pragma once

#include <utility>

#include "path/queue/origin_scheduler.h"
#include "path/rate/class_losses.h"
#include "path/stream/path_quality.h"
#include "tag/constants.h"

namespace zanmere {

/// Drops the excess traffic for an overloaded peer at the sender, where the heaviest origins can be
/// told from the others (journal/design/congestion.md). It drops little more than the bottleneck
/// would have, so it does not yield to a native flood that takes whatever capacity is released.
class OverloadLimiter {
 public:
  /// Returns whether each packet for the peer must pass `admit_packet`.
  [[nodiscard]] bool is_active(BootTime now) const noexcept { return now < idle_time_; }
  [[nodiscard]] bool is_limiting() const noexcept { return phase_ != Phase::kMeasuring; }
  [[nodiscard]] bool has_limit(BootTime now) const noexcept {
    return is_active(now) && is_limiting();
  }
  /// Returns whether an overload has outlasted the recovery from any failure.
  [[nodiscard]] bool has_lasting_overload(BootTime now) const noexcept;
  /// Returns whether the peer can take no further traffic.
  [[nodiscard]] bool is_full(BootTime now) const noexcept {
    return is_active(now) && (is_limiting() || token_count_ <= 0);
  }
  /// Returns whether it has dropped a packet in the current interval.
  [[nodiscard]] bool has_dropped() const noexcept { return has_dropped_; }
  [[nodiscard]] bool is_heavy(OriginKey origin) const noexcept { return origins_.is_heavy(origin); }
  [[nodiscard]] BootTime get_interval_start_time() const noexcept { return interval_start_time_; }
  /// In the costs of `OriginScheduler` per second.
  [[nodiscard]] double get_delivered_cost_rate() const noexcept {
    return smoothed_rates_.delivered * mean_cost_;
  }

  /// Follows each resend that exceeds the budget. A limit starts only if that continues.
  void record_budget_exhaustion(BootTime now) {
    activate(now);
    exhaustion_time_ = now;
  }
  /// Ends the limit, and discards the measurements.
  void deactivate() noexcept { idle_time_ = {}; }
  /// Returns false if the packet must be dropped.
  [[nodiscard]] bool admit_packet(OriginKey origin, std::size_t size, bool is_resend, BootTime now,
                                  std::uint8_t traffic_class = 0);
  /// Follows each lost packet.
  void record_class_loss(std::uint8_t traffic_class, BootTime now) {
    if (is_active(now)) classes_.record_loss(traffic_class);
  }

  void record_transmissions(std::uint32_t packet_count) noexcept {
    unacknowledged_count_ += packet_count;
  }
  /// Unless an acknowledgement has reported the packets missing, the reverse path may be at fault.
  /// A timeout that `is_silent` had no acknowledgement of any later packet, and may be false.
  void record_timeouts(std::uint32_t packet_count, bool is_reported,
                       bool is_silent = false) noexcept {
    unacknowledged_count_ -= packet_count;
    if (is_reported) counts_.lost += packet_count;
    has_timeout_ |= packet_count > 0;
    has_unreported_timeout_ |= is_silent && packet_count > 0;
  }
  /// These packets have arrived after their timeout. They remain a sign of congestion, but have
  /// used the capacity that the limit has released.
  void record_late_deliveries(std::uint32_t packet_count) noexcept {
    counts_.delivered += packet_count;
  }
  /// Returns true once for each interval in which the peer was overloaded.
  bool record_deliveries(std::uint32_t packet_count, const PathQuality& quality, BootTime now);
  /// Returns true once after a rise of the round trip has proved to be distance, and no queue.
  [[nodiscard]] bool take_path_change() noexcept { return std::exchange(has_longer_path_, false); }

 private:
  enum class Phase : std::uint8_t {
    kMeasuring,  ///< There is no limit.
    kReducing,   ///< The limit holds the deliveries just below `unlimited_rate_`.
    kTracking,   ///< That has ended the congestion, and the limit follows the capacity.
  };

  /// The packets of one interval, or their rates.
  struct Counts {
    /// Excludes resends.
    double offered = 0;
    double delivered = 0;
    double lost = 0;
  };

  void activate(BootTime now);
  /// Returns whether the unacknowledged packets would take `delay` beyond `min_rtt_` at `rate`.
  [[nodiscard]] bool has_queue(double rate, Duration delay) const noexcept;
  /// Returns whether the deliveries fall short of the offered packets.
  [[nodiscard]] bool has_deficit() const noexcept;
  void refill_tokens(BootTime now) noexcept;
  /// Converts the rates of a limit to the packet sizes of the latest interval.
  void update_mean_cost() noexcept;
  void update_constant_count() noexcept;
  /// Adds a long and constant `queue_delay_` to `min_rtt_`, unless the interval `has_timeout`.
  void detect_longer_path(bool has_timeout) noexcept;
  /// `rates` are those of the latest interval.
  void measure_overload(const Counts& rates, double origin_cost_rate, Duration elapsed,
                        BootTime now) noexcept;
  void adjust_limit(const Counts& rates, Duration elapsed, BootTime now) noexcept;
  /// Returns whether the round trip shows a queue, and updates `tolerated_delay_`.
  [[nodiscard]] bool check_queue_delay(const Counts& rates) noexcept;
  /// Returns whether the loss exceeds the path's random loss, and updates the estimate of that.
  [[nodiscard]] bool check_loss(const Counts& rates, Duration elapsed, bool is_delayed) noexcept;
  void raise_limit(const Counts& rates, Duration elapsed) noexcept;
  void enter_phase(Phase phase, BootTime now) noexcept;

  std::int64_t unacknowledged_count_ = 0;
  BootTime idle_time_;
  BootTime activation_time_;
  Phase phase_ = Phase::kMeasuring;
  bool has_dropped_ = false;
  bool has_timeout_ = false;
  bool has_unreported_timeout_ = false;
  bool has_longer_path_ = false;
  /// Rates are in packets of `mean_cost_` per second. The limit thus has the unit in which
  /// `origins_` divides it, and small packets do not use it up.
  double limit_ = 0;
  double mean_cost_ = OriginScheduler::compute_cost(0);
  /// The mean cost of the latest few packets.
  double recent_cost_ = mean_cost_;
  /// The sums of the current interval.
  double admitted_cost_ = 0;
  double admitted_count_ = 0;
  double token_count_ = 0;
  BootTime refill_time_;
  OriginScheduler origins_;
  ClassLosses classes_;
  Counts counts_;

  Counts smoothed_rates_;
  /// The highest recent rate at which packets have left the queue. The mean is too low while other
  /// senders' bursts share that queue.
  double peak_rate_ = 0;
  /// The mean delivery rate of the overload before the limit started.
  double unlimited_rate_ = 0;
  /// The same as it was measured, in packets and in costs per second.
  double unlimited_packet_rate_ = 0;
  double unlimited_cost_rate_ = 0;
  double limit_increase_ = 0;
  /// The delivery rate of the latest interval with a queue or a loss.
  double saturated_rate_ = 0;
  /// The same with the lost packets.
  double congested_sent_rate_ = 0;
  /// Unlike that of `PathQuality`, it excludes a queue that has lasted for seconds.
  Duration min_rtt_ = kTimestampTolerance;
  Duration queue_delay_{};
  /// Its value when the limit started.
  Duration full_queue_delay_{};
  /// The part of `queue_delay_` that a lower limit does not remove, because the path is longer.
  Duration tolerated_delay_{};
  Duration previous_queue_delay_{};
  /// That of `PathQuality::get_sample_variation`.
  Duration jitter_{};
  /// The consecutive intervals in which the limit has fallen for a delay.
  int delayed_count_ = 0;
  /// `queue_delay_` has stayed near this value for `constant_count_` further intervals.
  Duration constant_delay_{};
  int constant_count_ = 0;
  /// The mean loss ratio that a lower limit does not remove.
  double random_loss_ratio_ = 0;
  /// Since this time, a long round trip has been the only sign of congestion.
  BootTime long_delay_start_time_;
  BootTime interval_start_time_;
  BootTime exhaustion_time_;
  /// The end of the latest interval with a timeout that may have been false.
  BootTime timeout_time_;
  /// When either end last lacked CPU time.
  BootTime stall_time_;
  /// Every interval of the current phase since this time has been congested.
  BootTime congestion_start_time_;
};

}  // namespace zanmere
