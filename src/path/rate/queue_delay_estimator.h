#pragma once

#include <algorithm>

#include "base/time.h"

namespace zanmere {

[[nodiscard]] inline double to_seconds(Duration duration) noexcept {
  return std::chrono::duration<double>(duration).count();
}
[[nodiscard]] inline Duration to_duration(double seconds) noexcept {
  return std::chrono::ceil<Duration>(std::chrono::duration<double>(seconds));
}

/// Measures how long the datagrams of one channel wait in queues on their way to the peer's worker.
///
/// It uses the forward delay, so a queue on the reverse path does not count. That delay includes
/// the offset between the two clocks. The queue cannot exceed the rise of the round trip, which
/// corrects for their drift and their steps.
class QueueDelayEstimator {
 public:
  /// Returns the queue delay of one acknowledgement.
  Duration record_sample(Duration forward_delay, Duration round_trip) noexcept {
    base_round_trip_ = std::min(base_round_trip_, round_trip);
    confirmed_round_trip_ = std::min(confirmed_round_trip_, round_trip);
    base_forward_delay_ = std::clamp(
        base_forward_delay_, forward_delay - (round_trip - base_round_trip_), forward_delay);
    const Duration queue_delay = forward_delay - base_forward_delay_;
    // One step of the delay must not pass for jitter.
    const Duration difference = std::min<Duration>(std::chrono::abs(queue_delay - queue_delay_),
                                                   4 * jitter_ + std::chrono::milliseconds(1));
    jitter_ += (difference - jitter_) / kJitterSampleCount;
    return queue_delay_ = queue_delay;
  }

  /// Declares that `delay` of the measured queue delay belongs to the path.
  void raise_base_delay(Duration delay) noexcept {
    base_round_trip_ += delay;
    base_forward_delay_ += delay;
    queue_delay_ -= delay;
  }
  /// Undoes the raises since `confirm_base_delay`, and returns their sum.
  Duration restore_base_delay() noexcept {
    const Duration delay = base_round_trip_ - confirmed_round_trip_;
    raise_base_delay(-delay);
    return delay;
  }
  void confirm_base_delay() noexcept { confirmed_round_trip_ = base_round_trip_; }

  [[nodiscard]] Duration get_queue_delay() const noexcept { return queue_delay_; }
  /// Returns the mean difference between successive samples, as in RFC 3550.
  [[nodiscard]] Duration get_jitter() const noexcept { return jitter_; }

 private:
  static constexpr int kJitterSampleCount = 16;

  Duration base_round_trip_ = Duration::max();
  Duration confirmed_round_trip_ = Duration::max();
  Duration base_forward_delay_ = Duration::max();
  Duration queue_delay_{};
  Duration jitter_{};
};

}  // namespace zanmere
