#pragma once

#include <map>
#include <optional>
#include <span>

#include "lease/lease.h"
#include "tag/keys.h"

namespace zanmere {

/// The wall time of each server that answers, minus the local boot time. A group is the replicas of
/// one alliance or its witness servers, so its servers run on different hosts. Servers of different
/// groups can share one clock with each other and with the router.
using ClockGroup = std::map<PublicKey, Duration>;

/// Returns whether a server's clock differs from `own_offset` by more than correct clocks do.
[[nodiscard]] bool has_clock_mismatch(std::span<const ClockGroup> groups, Duration own_offset);

/// Derives `Authorization::reference_wall_offset`, so that no host's clock validates itself.
class ClockReference {
 public:
  /// How long the other servers have to contradict the router's clock, once it has a lease.
  static constexpr std::chrono::seconds kContradictionTimeout{3};
  /// Replaces it after the only host has stepped. An idle router needs 14 s to find out that its
  /// peers no longer answer.
  static constexpr std::chrono::seconds kSteppedHostTimeout{20};

  /// `previous_time` is the highest reference time that earlier processes can have reached.
  explicit ClockReference(WallTime previous_time = {}) : previous_time_(previous_time) {}

  /// Returns when the result can change without a new reply. `is_reachable` is that of `Enforcer`.
  BootTime update_offset(std::span<const ClockGroup> groups, bool has_lease, bool is_reachable,
                         Instant now);

  /// Takes the servers' `LeaseReply::repeated_time_end`, after each `update_offset`. It replaces a
  /// `previous_time` that an empty or old disk lacks. It is ignored from shortly after the first
  /// lease, because the process sees later steps itself.
  void record_reported_step(WallTime repeated_time_end, bool has_lease, BootTime now);

  /// Returns the last offset on which most servers have agreed, two of one group among them. A
  /// router that has only reached one host gets that host's offset, if it agrees with the own clock
  /// and no server has contradicted it for `kContradictionTimeout`. A peer must answer too, which
  /// shows that it accepts the router's timestamps. That offset lasts until a server contradicts
  /// it.
  [[nodiscard]] std::optional<Duration> get_offset() const { return offset_; }
  /// Returns whether two hosts have agreed on the offset.
  [[nodiscard]] bool is_confirmed() const { return is_confirmed_; }
  /// Returns `Authorization::reference_step`. It omits a step after which the router would refuse
  /// all tags for more than a rotation period.
  [[nodiscard]] Duration get_backward_step() const;

  /// Returns `Authorization::last_correct_wall_offset`.
  [[nodiscard]] std::optional<Duration> get_last_correct_offset() const {
    return last_correct_offset_;
  }
  [[nodiscard]] const ClockHistory& get_history() const { return history_; }

 private:
  BootTime select_offset(std::span<const ClockGroup> groups, bool has_lease, bool is_reachable,
                         Instant now);
  void set_offset(Duration offset, BootTime now);
  void record_backward_step(Duration offset, BootTime now);
  void update_last_correct_offset(Duration own_offset);

  WallTime previous_time_;
  ClockHistory history_;
  BootTime report_deadline_ = BootTime::max();
  std::optional<BootTime> start_time_;
  /// The offset that applied at `start_time_`.
  std::optional<Duration> start_offset_;
  std::optional<Duration> offset_;
  /// The last value of `offset_`, which outlasts a contradiction.
  std::optional<Duration> accepted_offset_;
  std::optional<Duration> last_correct_offset_;
  bool is_confirmed_ = false;
  std::optional<BootTime> agreement_time_;
};

}  // namespace zanmere
