#pragma once

#include <array>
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

/// Recognizes that the own worker runs late. Its whole host may have been stalled or may lack CPU
/// time, and acknowledgements are then late too, before any `SilenceTimeout` has learned that.
class StallDetector {
 public:
  /// Follows the expiry of a timer that was set for `deadline`. Returns whether it was late.
  bool record_expiry(BootTime deadline, BootTime now) noexcept;

  /// `delay` is that of `ForwardingCounters`. Unlike a stall, it also shows in a worker that has
  /// little traffic, and so needs little CPU time itself.
  void set_scheduling_delay(Duration delay, BootTime now) noexcept;
  /// Notes that the worker is too slow for its input, and may thus lose acknowledgements.
  void record_input_loss(BootTime now) noexcept { input_loss_time_ = now; }

  /// Returns the time until which datagrams should not time out.
  [[nodiscard]] BootTime get_grace_end_time() const noexcept { return grace_end_time_; }
  /// Returns whether the worker has just stalled repeatedly or lost input, or always waits long for
  /// a CPU.
  [[nodiscard]] bool is_starved(BootTime now) const noexcept;
  /// Returns a lower bound on the silence that counts as a failure. It is 0 for a punctual worker.
  [[nodiscard]] Duration get_min_failure_timeout(BootTime now) const noexcept;
  /// Returns how long a peer on an equally busy host may wait for a CPU. It is 0 for a worker
  /// that has been punctual for seconds.
  [[nodiscard]] Duration estimate_peer_stall(BootTime now) const noexcept;

 private:
  [[nodiscard]] bool has_fallen_behind(BootTime now) const noexcept;

  Duration scheduling_delay_{};
  /// The longest recent value. On a nearly full host, only a few samples in a second show a delay.
  Duration peak_delay_{};
  BootTime peak_end_time_;
  BootTime grace_end_time_;
  BootTime input_loss_time_;
  /// When the latest stalls ended, the newest first.
  std::array<BootTime, 3> stall_end_times_{};
};

}  // namespace zanmere
