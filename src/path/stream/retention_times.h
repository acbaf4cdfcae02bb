#pragma once

#include "path/neighbor.h"

namespace zanmere {

/// The `retention_time` that this worker states in its acknowledgements.
///
/// A router acknowledges a packet once it has sent it on. If that transmission is lost, and the
/// router fails before it resends the packet, only the previous hop can recover it. The previous
/// hop therefore retains acknowledged packets until this router's first resend would have arrived.
class RetentionTimes {
 public:
  /// Makes a border's times cover the packets that it sends to `next_hop`. Packets never return to
  /// the group of peers that they came from, so no time depends on itself.
  void cover_next_hop(const Neighbor& next_hop) noexcept {
    if (!next_hop.quality.get_round_trip()) return;
    std::uint8_t time = compute_time(next_hop, /*transit_time=*/next_hop.quality.get_min_rtt() / 2);
    if (next_hop.quality.get_min_rtt() < kSameSiteMinRtt && !next_hop.get_peer().is_sibling() &&
        !next_hop.get_failure_time()) {
      time = std::clamp(next_hop.get_retention_time(), time, kMaxRetentionTimeUnits);
    }
    for (std::size_t index = 0; index < kPeerGroupCount; ++index) {
      if (index != next_hop.get_peer().get_group_index())
        times_[index] = std::max(times_[index], time);
    }
  }

  /// Raises the times for two timeouts of `next_hop`, which covers a packet and its first resend. A
  /// member's router otherwise states 0, because its failure would duplicate the retained packets.
  void cover_packet(const Neighbor& next_hop, BootTime now) noexcept {
    raise_time(2 * compute_time(next_hop), now);
  }
  /// Follows a border's unexpected loss. Heavy loss on a working channel may come from its own
  /// link. Confirming that takes several timeouts, and its senders must then still be able to
  /// rewind.
  void cover_loss(const Neighbor& next_hop, bool is_down, BootTime now) noexcept {
    if (is_down) return cover_packet(next_hop, now);
    if (next_hop.quality.get_loss_ratio(now) > kHeavyLossRatio) raise_time(kMaxPrecautionTime, now);
  }

  /// Follows each poll of a border. A starved one resends nothing before `min_failure_timeout`.
  void cover_own_timeout(Duration min_failure_timeout, BootTime now) noexcept {
    const int time = min_failure_timeout / kRetentionTimeUnit;
    if (time > 0)
      raise_time(std::min<int>(time + std::ranges::max(times_), kMaxPrecautionTime), now);
  }

  /// Follows each poll of a border. A late timer leaves datagrams unacknowledged beyond their
  /// timeout.
  void cover_unacknowledged_packets(Duration max_age) noexcept {
    unacknowledged_time_ = std::min<std::int64_t>(
        (max_age + kMaxAcknowledgementDelay) / kRetentionTimeUnit, kMaxRetentionTimeUnits);
  }
  /// Follows a border's loss of a packet, whose resend can be lost too. `recovery_time` lasts from
  /// its first transmission to the timeout of that resend.
  void cover_resend(Duration recovery_time, BootTime now) noexcept {
    raise_time(recovery_time / kRetentionTimeUnit + 1, now);
  }

  /// Returns the time for the packets from `sender`, in `kRetentionTimeUnit`.
  [[nodiscard]] std::uint8_t get_time(const Neighbor& sender, BootTime now) const noexcept {
    return std::max(
        {times_[sender.get_peer().get_group_index()], unacknowledged_time_, get_raised_time(now)});
  }

 private:
  /// Two routers that are this near may share a host or a site, and fail together. The previous hop
  /// then retains the packets for both.
  static constexpr Duration kSameSiteMinRtt = std::chrono::milliseconds(8);
  static constexpr float kHeavyLossRatio = 0.05;
  /// In `kRetentionTimeUnit`. Only packets that are unacknowledged for longer raise the time beyond
  /// this, because a failure makes all senders rewind the traffic of that time.
  static constexpr std::uint8_t kMaxPrecautionTime = 120;

  struct Raise {
    std::uint8_t time = 0;
    BootTime end_time;
  };

  [[nodiscard]] static std::uint8_t compute_time(const Neighbor& next_hop,
                                                 Duration transit_time = {}) noexcept {
    return std::min<std::int64_t>(
        next_hop.get_failure_timeout() / kRetentionTimeUnit + 1 + transit_time / kRetentionTimeUnit,
        kMaxPrecautionTime);
  }

  void raise_time(int time, BootTime now) noexcept {
    const std::uint8_t bounded_time = std::min<int>(time, kMaxRetentionTimeUnits);
    Raise& raise = raises_[bounded_time * raises_.size() / (kMaxRetentionTimeUnits + 1)];
    raise.time = now < raise.end_time ? std::max(raise.time, bounded_time) : bounded_time;
    raise.end_time = std::max(raise.end_time, now + bounded_time * kRetentionTimeUnit);
  }
  [[nodiscard]] std::uint8_t get_raised_time(BootTime now) const noexcept {
    std::uint8_t time = 0;
    for (const Raise& raise : raises_) {
      if (now < raise.end_time) time = raise.time;
    }
    return time;
  }

  /// By `Peer::get_group_index` of the sender.
  std::array<std::uint8_t, kPeerGroupCount> times_{};
  std::uint8_t unacknowledged_time_ = 0;
  /// By ascending time, so that frequent small raises do not prolong a large one.
  std::array<Raise, 8> raises_;
};

}  // namespace zanmere
