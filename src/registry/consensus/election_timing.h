#pragma once

#include "base/time.h"
#include "registry/consensus/group.h"
#include "registry/consensus/peer_messages.h"

namespace zanmere::consensus {

/// A replica waits for 1 to 2 times these, and a leader for exactly that long.
struct ElectionTimeouts {
  /// By slot: how long a follower waits for a message from that leader.
  std::array<std::chrono::milliseconds, kReplicaCount> follower{};
  /// How long a leader waits for a reply from either follower.
  std::chrono::milliseconds leader{};
  /// How long a candidate waits for a vote, which the voter must write first.
  std::chrono::milliseconds candidate{};
};

/// The longest of the recent durations, each of which loses half of its weight every 10 s.
class DecayingMaximum {
 public:
  void record_duration(Duration duration, BootTime now);
  [[nodiscard]] Duration get_value(BootTime now) const;

 private:
  Duration value_{};
  BootTime time_;
};

/// Adapts the timeouts of elections to the delays of this replica and to those that its peers
/// report. Without delays, every timeout is `kElectionTimeout`.
class ElectionTiming {
 public:
  /// The caller must call `set_time` at least this often. A longer gap is a stall of the process.
  static constexpr Duration kTickInterval = kHeartbeatInterval + std::chrono::milliseconds(100);

  explicit ElectionTiming(std::size_t slot) : slot_(slot) {}

  void set_time(BootTime now);
  [[nodiscard]] BootTime get_time() const { return now_.value_or(BootTime()); }
  /// Returns the sum of all stalls. A stalled replica receives no message, so they count toward no
  /// timeout.
  [[nodiscard]] Duration get_stalled_time() const { return stalled_time_; }

  void record_write(Duration duration) {
    delays_[slot_].write.record_duration(duration, get_time());
  }
  /// The group is about to process a command of `size` bytes. Returns whether that extends
  /// timeouts.
  bool expect_work(std::size_t size);
  void record_report(std::size_t slot, const DelayReport& report);
  /// A message from `slot` is still arriving. The work that `slot` has announced before it has not
  /// begun, there or here, so that stall must not decay.
  void renew_report(std::size_t slot);

  [[nodiscard]] DelayReport make_report() const;
  [[nodiscard]] ElectionTimeouts compute_timeouts() const;

 private:
  struct Delays {
    DecayingMaximum stall;
    DecayingMaximum write;
    /// Of a peer: the stall in its last report.
    Duration reported_stall{};
  };

  std::size_t slot_;
  std::optional<BootTime> now_;
  Duration stalled_time_{};
  std::array<Delays, kReplicaCount> delays_;
};

}  // namespace zanmere::consensus
