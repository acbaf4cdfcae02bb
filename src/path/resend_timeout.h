#pragma once

#include <optional>

#include "base/time.h"

namespace zanmere {

/// The longest time for which a receiver delays an acknowledgement.
constexpr Duration kMaxAcknowledgementDelay = std::chrono::milliseconds(20);

/// Returns how long a datagram to a punctual peer may stay unacknowledged. `round_trip` is empty
/// until it has been measured.
[[nodiscard]] Duration compute_resend_timeout(std::optional<Duration> round_trip) noexcept;

/// Tells a slow peer from a dead one.
///
/// A peer that lacks CPU time, or whose acknowledgements are lost, falls silent again and again.
/// Resending its packets would add load, and so lengthen the silences. The timeout of such a peer
/// is therefore a multiple of its second longest recent silence. The longest one does not count,
/// because a peer that has hung once must still fail over quickly.
class SilenceTimeout {
 public:
  /// `send_time` is that of the oldest datagram whose arrival the acknowledgement has confirmed.
  void record_acknowledgement(BootTime send_time, Duration min_rtt, BootTime now) noexcept;

  /// Returns how long the peer may leave all datagrams unacknowledged. For a punctual peer, it is
  /// less than `compute_resend_timeout`.
  [[nodiscard]] Duration get_duration() const noexcept { return duration_; }

 private:
  using Seconds = std::chrono::duration<float>;

  Duration duration_{};
  /// Both exclude the usual delay of an acknowledgement, and decay exponentially.
  Seconds longest_silence_{};
  Seconds repeated_silence_{};
  BootTime longest_silence_end_time_;
  BootTime decay_time_;
};

}  // namespace zanmere
