#include "path/stream/resend_timeout.h"

#include <algorithm>
#include <cmath>

#include "tag/constants.h"

namespace zanmere {
namespace {

using namespace std::chrono_literals;

constexpr Duration kInitialTimeout = 500ms;
/// Covers jitter and scheduling.
constexpr Duration kTimeoutMargin = 45ms;
constexpr float kSilenceFactor = 8;
/// One lost acknowledgement causes this silence, and does not predict a longer one.
constexpr Duration kIgnoredSilence = kMaxAcknowledgementDelay;
/// A silence counts as repeated only within a few seconds, but then lengthens the timeout for
/// longer.
constexpr Duration kLongestSilenceHalfLife = 600ms;
constexpr Duration kRepeatedSilenceHalfLife = 4s;

constexpr Duration kMinStallDuration = 25ms;
constexpr int kGraceFactor = 4;
constexpr Duration kMaxGraceDuration = 500ms;
constexpr Duration kStarvationWindow = 2s;
constexpr Duration kStarvedTimeout = Duration(kTimestampTolerance) / 2;
constexpr Duration kMinStarvedDelay = 500us;
/// A busy peer on the same host waits far longer for a CPU than a worker that often sleeps.
constexpr int kSchedulingDelayFactor = 400;
/// A later acknowledgement replaces the lost ones within this time.
constexpr Duration kInputLossWindow = 200ms;

}  // namespace

Duration compute_resend_timeout(std::optional<Duration> round_trip) noexcept {
  if (!round_trip) return kInitialTimeout;
  return std::min<Duration>(*round_trip * 9 / 8 + kMaxAcknowledgementDelay + kTimeoutMargin,
                            kTimestampTolerance);
}

void SilenceTimeout::record_acknowledgement(BootTime send_time, Duration min_rtt,
                                            BootTime now) noexcept {
  const Seconds elapsed = now - decay_time_;
  decay_time_ = now;
  longest_silence_ *= std::exp2(-elapsed / kLongestSilenceHalfLife);
  repeated_silence_ *= std::exp2(-elapsed / kRepeatedSilenceHalfLife);

  const Duration usual_delay =
      std::min(min_rtt, now - send_time) + kMaxAcknowledgementDelay + kIgnoredSilence;
  const Seconds silence = now - send_time - usual_delay;
  // One stall delays every datagram that was sent before its end, on all channels.
  if (send_time >= longest_silence_end_time_)
    repeated_silence_ = std::max(repeated_silence_, std::min(silence, longest_silence_));
  if (silence > longest_silence_) {
    longest_silence_ = silence;
    longest_silence_end_time_ = now;
  }
  duration_ = std::min<Duration>(
      usual_delay + std::chrono::duration_cast<Duration>(kSilenceFactor * repeated_silence_),
      kTimestampTolerance);
}

bool StallDetector::record_expiry(BootTime deadline, BootTime now) noexcept {
  const Duration lateness = now - std::max(deadline, stall_end_times_.front());
  if (lateness <= kMinStallDuration) return false;
  grace_end_time_ =
      std::max(grace_end_time_, now + std::min(kGraceFactor * lateness, kMaxGraceDuration));
  stall_end_times_ = {now, stall_end_times_[0], stall_end_times_[1]};
  return true;
}

bool StallDetector::is_starved(BootTime now) const noexcept {
  return scheduling_delay_ > kMinStarvedDelay || has_fallen_behind(now);
}

bool StallDetector::has_fallen_behind(BootTime now) const noexcept {
  return now < stall_end_times_.back() + kStarvationWindow ||
         now < input_loss_time_ + kInputLossWindow;
}

Duration StallDetector::get_min_failure_timeout(BootTime now) const noexcept {
  if (has_fallen_behind(now)) return kStarvedTimeout;
  return std::min(kSchedulingDelayFactor * scheduling_delay_, kStarvedTimeout);
}

void StallDetector::set_scheduling_delay(Duration delay, BootTime now) noexcept {
  scheduling_delay_ = delay;
  if (2 * delay < peak_delay_ && now < peak_end_time_) return;
  peak_delay_ = now < peak_end_time_ ? std::max(delay, peak_delay_) : delay;
  peak_end_time_ = now + 2 * kStarvationWindow;
}

Duration StallDetector::estimate_peer_stall(BootTime now) const noexcept {
  if (now < stall_end_times_.back() + kStarvationWindow) return kStarvedTimeout;
  return std::min(kSchedulingDelayFactor * peak_delay_, kStarvedTimeout);
}

}  // namespace zanmere
