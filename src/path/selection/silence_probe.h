#pragma once

#include <algorithm>
#include <cmath>
#include <optional>

#include "base/time.h"

namespace zanmere {

/// The probe that tells whether the peer of a silent channel has failed. `FailureDetector` sends
/// it, and each acknowledgement of the channel resets it.
struct SilenceProbe {
  std::optional<BootTime> send_time;
  /// Another router of the participant was answering at `send_time`.
  bool had_alternative = false;
  /// When the detector concluded that the probe is unanswered.
  std::optional<BootTime> failure_time;
  /// The age of the oldest unanswered datagram at `failure_time`. It is the timeout of all
  /// datagrams up to that time, which are thus resent at their original rate.
  Duration failure_timeout{};

  /// Returns the timeout of a datagram that was sent at `datagram_time`, or `Duration::max()`.
  [[nodiscard]] Duration get_timeout(BootTime datagram_time) const noexcept {
    return failure_time && datagram_time <= *failure_time ? failure_timeout : Duration::max();
  }
};

/// The time that a peer which has stalled recently gets to answer a `SilenceProbe`.
class StallAllowance {
 public:
  /// `lateness` is the part of an answer's delay that the round trip does not explain. One answer
  /// at most doubles `margin`, which the probe had, so a peer that has hung once still fails over
  /// quickly.
  void record_answer(Duration lateness, Duration margin, BootTime now) noexcept {
    duration_ = std::max(get_duration(now), 2 * std::min(lateness, margin));
    update_time_ = now;
  }
  [[nodiscard]] Duration get_duration(BootTime now) const noexcept {
    const float factor = std::exp2(-std::chrono::duration<float>(now - update_time_) / kHalfLife);
    return std::chrono::duration_cast<Duration>(factor * duration_);
  }

 private:
  static constexpr Duration kHalfLife = std::chrono::seconds(8);

  Duration duration_{};
  BootTime update_time_;
};

}  // namespace zanmere
