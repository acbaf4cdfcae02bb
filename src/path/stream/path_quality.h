#pragma once

#include <array>
#include <cstdint>
#include <optional>

#include "path/rate/load_shedder.h"
#include "path/stream/resend_timeout.h"

namespace zanmere {

/// The acknowledgement delay of a member's router with siblings, whose failure duplicates the
/// packets that it has delivered but not acknowledged.
constexpr Duration kShortAcknowledgementDelay = std::chrono::milliseconds(2);

/// The acknowledgement delay after this many datagrams. The sender's rate limit then reacts within
/// a few milliseconds, and each acknowledgement still covers many datagrams.
constexpr Duration kBusyAcknowledgementDelay = std::chrono::milliseconds(4);
constexpr std::uint32_t kBusyDatagramCount = 32;

/// A weight is the number of eighths of its usual flows that a next hop gets.
constexpr unsigned kFullWeight = 8;

/// The round trip to one peer and the loss on the way, as one worker has measured them.
class PathQuality {
 public:
  /// `utilization` is that of the peer's worker, from 0 to 1.
  void record_round_trip(Duration sample, float utilization, BootTime now) noexcept;
  void record_deliveries(std::uint32_t datagram_count, BootTime now) noexcept;
  /// A loss that a known failure explains does not reduce the weight.
  void record_loss(bool is_unexpected, BootTime now) noexcept;
  /// Follows `record_loss` if an acknowledgement has shown that the datagram is missing.
  void record_reported_loss() noexcept { ++reported_loss_count_; }
  /// Follows `record_loss` if no path MTU can explain the loss.
  void record_small_loss(BootTime now) noexcept { small_loss_time_ = now; }
  /// While the own worker lacks CPU time, round trips measure the scheduler and not the distance.
  void set_own_worker_starved(bool is_starved) noexcept { is_own_worker_starved_ = is_starved; }
  [[nodiscard]] bool is_own_worker_starved() const noexcept { return is_own_worker_starved_; }
  /// Sets the weight to 0, as after heavy loss. Returns whether that changes it.
  bool clear_weight(BootTime now) noexcept;
  /// Follows each report of the peer that its own link is congested.
  void record_congestion_report(bool is_credible, BootTime now) noexcept {
    any_report_time_ = now;
    if (is_credible) congestion_report_time_ = now;
  }
  /// Returns whether there is a recent report, credible or not.
  [[nodiscard]] bool has_any_report(BootTime now) const noexcept {
    return now < any_report_time_ + kMaxWeightRecoveryTime;
  }
  /// Returns whether the weight is still recovering from a credible report.
  [[nodiscard]] bool has_reported_congestion(BootTime now) const noexcept {
    return get_weight(now) < kFullWeight && now < congestion_report_time_ + kMaxWeightRecoveryTime;
  }
  /// `mean_load` is that of the participant's ready routers.
  void update_shed_flows(float mean_load, BootTime now) noexcept;

  /// Returns how long a datagram may stay unacknowledged.
  [[nodiscard]] Duration get_timeout() const noexcept {
    return compute_resend_timeout(round_trip_);
  }
  [[nodiscard]] std::optional<Duration> get_round_trip() const noexcept { return round_trip_; }
  /// Returns the lowest recent round trip, which omits jitter, or `Duration::max()`.
  [[nodiscard]] Duration get_min_rtt() const noexcept;
  /// Returns the lowest of the last three samples that are not older than `start_time`. Unlike the
  /// min_rtt, it follows a rise at once.
  [[nodiscard]] std::optional<Duration> find_recent_round_trip(
      BootTime start_time = {}) const noexcept;
  /// Returns by how much jitter may let a datagram overtake an earlier one. A standing queue adds
  /// nothing to it. Requires a sample.
  [[nodiscard]] Duration get_reordering_time() const noexcept {
    return kBusyAcknowledgementDelay + get_min_rtt() / 4 + 4 * sample_variation_;
  }
  /// Returns whether the last three samples show a long queue that still grows. A longer path or a
  /// stall raises only one sample above its predecessor.
  [[nodiscard]] bool has_growing_queue() const noexcept;
  /// Returns whether the latest samples show a standing queue that drops many datagrams. A channel
  /// can be too sparse for a rate limit, but many such channels sustain an overload with copies.
  [[nodiscard]] bool has_full_queue() const noexcept { return has_full_queue_; }
  /// Returns whether there are enough samples to conclude that the peer is distant.
  [[nodiscard]] bool is_min_rtt_known() const noexcept;
  /// Returns whether the min_rtt clearly exceeds `other_min_rtt`. The margin is smaller if it
  /// `was_farther` before, which keeps flows from moving back and forth.
  [[nodiscard]] bool is_farther_than(Duration other_min_rtt, bool was_farther) const noexcept;
  /// Loss halves the weight in each round trip. It is full again 4 s after the last loss.
  [[nodiscard]] unsigned get_weight(BootTime now) const noexcept;
  /// Returns the part of the recent datagrams that was lost. It tends to 0 without traffic.
  [[nodiscard]] float get_loss_ratio(BootTime now) const noexcept;
  /// Returns whether the reported loss makes another way worth trying.
  [[nodiscard]] bool has_heavy_loss(BootTime now) const noexcept;
  [[nodiscard]] const LoadShedder& get_shedder() const noexcept { return shedder_; }

 private:
  static constexpr Duration kMaxWeightRecoveryTime = std::chrono::seconds(4);

  struct Sample {
    Duration round_trip{};
    BootTime time = BootTime::min();
  };

  [[nodiscard]] float get_decay_factor(BootTime now) const noexcept;
  void decay_counts(BootTime now) noexcept;

  std::optional<Duration> round_trip_;
  /// The newest is first.
  std::array<Sample, 3> recent_samples_;
  /// The lowest samples of the current and of the previous window.
  std::array<Duration, 2> min_round_trips_{Duration::max(), Duration::max()};
  BootTime window_start_time_;
  std::uint32_t window_sample_count_ = 0;
  std::uint32_t previous_sample_count_ = 0;
  /// The mean excess of the samples over min_rtt.
  Duration jitter_{};
  /// The mean difference between successive samples.
  Duration sample_variation_{};

  /// These counts decay exponentially.
  float delivered_count_ = 0;
  float lost_count_ = 0;
  float unexpected_loss_count_ = 0;
  float reported_loss_count_ = 0;
  BootTime decay_time_;
  unsigned reduced_weight_ = kFullWeight;
  BootTime reduction_time_;
  BootTime small_loss_time_ = BootTime::min();
  BootTime congestion_report_time_ = BootTime::min();
  BootTime any_report_time_ = BootTime::min();
  bool is_own_worker_starved_ = false;
  bool has_full_queue_ = false;
  LoadShedder shedder_;
};

}  // namespace zanmere
