#pragma once

#include <cstdint>
#include <optional>

#include "path/rate/stall_meter.h"

namespace zanmere {

/// Rates and queues count a packet as its size plus 256 bytes, because a bottleneck may limit
/// either bytes or packets.
[[nodiscard]] constexpr std::int64_t compute_cost(std::int64_t byte_count,
                                                  std::int64_t packet_count = 1) noexcept {
  return byte_count + 256 * packet_count;
}

/// What acknowledgements have reported about the packets of one channel.
struct DeliveryCounts {
  std::int64_t delivered_count = 0;
  std::int64_t delivered_cost = 0;
  /// The packets that later ones have overtaken, less those that have arrived late.
  std::int64_t missing_count = 0;
  std::int64_t missing_cost = 0;
};

/// The times of one acknowledgement that covers a new highest datagram.
struct DelaySample {
  /// When that datagram was sent.
  BootTime send_time;
  /// The timestamp of the acknowledgement.
  WallTime peer_time;
  /// Includes the offset between the two clocks.
  Duration forward_delay{};
  Duration round_trip{};
  /// The delay that waits for a CPU can cause without any overload.
  Duration stall_time{};
  /// The peer's worker has little spare CPU time, so the queue is probably its own and no link's.
  bool is_peer_busy = false;
  /// The cost per second that the peer receives from all its senders, or 0 if it does not say.
  double arrival_rate = 0;
};

/// The measurements of one round. Rates are in cost per second, and times are in seconds.
struct Round {
  double sent_rate = 0;
  double delivered_rate = 0;
  double packet_count = 1;
  double loss_ratio = 0;
  /// The mean number of datagrams of a packet, rounded up.
  double fragment_count = 1;
  /// The lowest of the round, which omits jitter.
  double queue_delay = 0;
  /// The part of `target_delay` that covers jitter and stalls.
  double jitter = 0;
  double target_delay = 0;
  /// The change of `queue_delay`, or 0 while that stays within `get_margin` of an earlier value.
  double delay_change = 0;
  double duration = 0;
  /// The time from a change of the rate to the end of its round.
  double feedback_time = 0;

  [[nodiscard]] bool has_queue() const noexcept { return queue_delay > target_delay; }
  [[nodiscard]] bool is_below_target() const noexcept {
    return queue_delay < target_delay - get_margin();
  }
  /// Returns the smallest change of the queue delay that is no noise.
  [[nodiscard]] double get_margin() const noexcept { return target_delay / 4; }
};

/// Divides the acknowledgements of one channel into rounds, and measures each.
class RoundMeter {
 public:
  /// Follows each acknowledgement.
  void record_deliveries(const DeliveryCounts& counts) noexcept;
  /// Follows `record_deliveries`. Returns the round that `sample` completes, if any. A round covers
  /// only packets that were sent from `start_time` on.
  [[nodiscard]] std::optional<Round> record_sample(const DelaySample& sample,
                                                   BootTime start_time) noexcept;
  /// Notes that the sender has continued a backlog `duration` late.
  void record_own_stall(Duration duration, BootTime now) noexcept {
    stalls_.record_stall(duration, now);
  }
  [[nodiscard]] Duration get_stall_duration() const noexcept { return stalls_.get_duration(); }
  void discard_round() noexcept { start_.reset(); }
  /// Declares that the queue delay of the latest round belongs to the path.
  void accept_longer_path(bool is_certain, BootTime now) noexcept;
  /// Undoes the recent calls of `accept_longer_path` without `is_certain`. A full queue has a
  /// constant delay too, so this must follow each overflow.
  void revoke_longer_path(BootTime now) noexcept;

 private:
  void start_round(const DelaySample& sample) noexcept;
  [[nodiscard]] Round measure_round(const DelaySample& sample) const noexcept;

  QueueDelayEstimator delays_;
  StallMeter stalls_;
  /// The `peer_time` of the latest sample.
  WallTime peer_time_;
  /// The sample that precedes the current round.
  std::optional<DelaySample> start_;
  DeliveryCounts counts_;
  unsigned sample_count_ = 0;
  Duration min_queue_delay_ = Duration::max();
  /// The queue delay from which the next `Round::delay_change` counts, in seconds.
  double reference_delay_ = 0;
  /// Until this time, a longer path can be revoked.
  BootTime confirmation_time_;
};

}  // namespace zanmere
