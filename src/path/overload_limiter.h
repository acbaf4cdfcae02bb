#pragma once

#include "path/origin_scheduler.h"
#include "path/path_quality.h"
#include "tag/constants.h"

namespace zanmere {

/// Drops the excess traffic for an overloaded peer at the sender, where the heaviest origins can be
/// told from the others (journal/congestion.md). It drops little more than the bottleneck would
/// have, so it does not yield to a native flood that takes whatever capacity is released.
class OverloadLimiter {
 public:
  /// Returns whether each packet for the peer must pass `admit_packet`.
  [[nodiscard]] bool is_active(BootTime now) const noexcept { return now < idle_time_; }
  [[nodiscard]] bool is_limiting() const noexcept { return phase_ != Phase::kMeasuring; }
  /// Returns whether the peer can take no further traffic.
  [[nodiscard]] bool is_full(BootTime now) const noexcept {
    return is_active(now) && (is_limiting() || token_count_ <= 0);
  }
  /// Returns whether it has dropped a packet in the current interval.
  [[nodiscard]] bool has_dropped() const noexcept { return has_dropped_; }
  [[nodiscard]] bool is_heavy(OriginKey origin) const noexcept { return origins_.is_heavy(origin); }

  /// Follows each resend that exceeds the budget. A limit starts only if that continues.
  void record_budget_exhaustion(BootTime now) {
    activate(now);
    exhaustion_time_ = now;
  }
  /// Ends the limit, and discards the measurements.
  void deactivate() noexcept { idle_time_ = {}; }
  /// Returns false if the packet must be dropped.
  [[nodiscard]] bool admit_packet(OriginKey origin, std::size_t size, bool is_resend, BootTime now);

  void record_transmissions(std::uint32_t packet_count) noexcept {
    unacknowledged_count_ += packet_count;
  }
  /// Unless an acknowledgement has reported the packets missing, the reverse path may be at fault.
  void record_timeouts(std::uint32_t packet_count, bool is_reported) noexcept {
    unacknowledged_count_ -= packet_count;
    if (is_reported) counts_.lost += packet_count;
  }
  /// Returns true once for each interval in which the peer was overloaded.
  bool record_deliveries(std::uint32_t packet_count, const PathQuality& quality, BootTime now);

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
  void refill_tokens(BootTime now) noexcept;
  /// `rates` are those of the latest interval.
  void measure_overload(const Counts& rates, double origin_cost_rate, Duration elapsed,
                        BootTime now) noexcept;
  void adjust_limit(const Counts& rates, BootTime now) noexcept;
  void enter_phase(Phase phase, BootTime now) noexcept;

  std::int64_t unacknowledged_count_ = 0;
  BootTime idle_time_;
  Phase phase_ = Phase::kMeasuring;
  bool has_dropped_ = false;
  /// Rates are in packets per second.
  double limit_ = 0;
  double token_count_ = 0;
  BootTime refill_time_;
  OriginScheduler origins_;
  Counts counts_;

  Counts smoothed_rates_;
  /// The highest recent rate at which packets have left the queue. The mean is too low while other
  /// senders' bursts share that queue.
  double peak_rate_ = 0;
  /// The mean delivery rate of the overload before the limit started.
  double unlimited_rate_ = 0;
  double limit_increase_ = 0;
  /// Unlike that of `PathQuality`, it excludes a queue that has lasted for seconds.
  Duration min_rtt_ = kTimestampTolerance;
  Duration queue_delay_{};
  /// Its value when the limit started.
  Duration full_queue_delay_{};
  BootTime interval_start_time_;
  BootTime exhaustion_time_;
  /// When either end last lacked CPU time.
  BootTime stall_time_;
  /// Every interval of the current phase since this time has been congested.
  BootTime congestion_start_time_;
};

}  // namespace zanmere
