#pragma once

#include <cstdint>
#include <optional>

#include "base/time.h"

namespace zanmere {

/// In ascending order of preference as a next hop.
enum class Health : std::uint8_t {
  kDead,        ///< Silent for a long time.
  kUnready,     ///< Answers, and asks for no traffic.
  kSuspect,     ///< Has just missed its deadline, or has never been probed.
  kRecovering,  ///< Ready again, but its failback delay has not passed.
  kLive,
};

constexpr std::chrono::seconds kFailbackDelay{1};
/// Follows an outage shorter than `kSuspicionDuration`. Until failback the siblings carry more
/// traffic, so a long delay after every stall would raise the loss when one of them fails.
constexpr std::chrono::milliseconds kShortFailbackDelay{100};
/// A suspect peer is dead after this much more silence.
constexpr std::chrono::milliseconds kSuspicionDuration{300};
constexpr std::chrono::milliseconds kMinJitterAllowance{3};
constexpr std::chrono::milliseconds kMaxJitterAllowance{100};

/// Derives one peer's health from the arrival times of its probes (journal/failover.md).
///
/// A peer is late at most 3 ms after its probe was due, which bounds the loss. It is suspect after
/// an allowance that follows the measured jitter, which avoids needless failovers.
class FailureDetector {
 public:
  /// Cancels the deadlines.
  void handle_probe(bool is_ready, BootTime now);
  /// Applies what the peer or its sibling reports. The hint expires after `kSuspicionDuration`.
  void set_late_hint(bool is_late, BootTime now);
  /// Sets the deadlines, unless a probe is due earlier.
  void expect_probe(BootTime due_time);
  /// Makes the next `poll` suspect the peer, after a socket error or a failure report.
  void handle_failure_hint() noexcept { has_failure_hint_ = true; }
  /// Extends the deadlines, because the peer's probe may be among those not yet read.
  void handle_backlog(BootTime now);
  /// Extends each deadline once: what delayed this thread may have delayed the peer's probes too.
  void handle_stall(BootTime now);

  /// Returns whether the peer's health has just fallen. The caller must have passed every probe
  /// received before `now` to `handle_probe`.
  [[nodiscard]] bool poll(BootTime now);

  [[nodiscard]] BootTime get_next_poll_time() const noexcept;
  [[nodiscard]] bool is_late() const noexcept;
  [[nodiscard]] Health get_health() const noexcept { return health_; }
  [[nodiscard]] bool has_been_ready() const noexcept { return failback_time_.has_value(); }

 private:
  struct Deadline {
    BootTime time = BootTime::max();
    bool can_be_extended = true;
  };

  [[nodiscard]] Duration compute_allowance(BootTime time) const;

  Health health_ = Health::kSuspect;
  BootTime outage_start_time_;
  std::optional<BootTime> failback_time_;
  BootTime due_time_ = BootTime::max();
  Deadline late_deadline_;
  Deadline failure_deadline_;
  bool has_missed_late_deadline_ = false;
  std::optional<BootTime> late_hint_expiry_;
  bool has_failure_hint_ = false;
  /// The longest delay of a probe beyond `due_time_` since the last `poll`.
  Duration lateness_{};
  /// The allowance when it was last raised. It decays from there.
  Duration peak_allowance_{};
  BootTime peak_time_;
};

}  // namespace zanmere
