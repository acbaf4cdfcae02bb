#include "path/failure_detector.h"

#include <algorithm>
#include <cmath>
#include <utility>

namespace zanmere {
namespace {

using namespace std::chrono_literals;

constexpr Duration kDeadlineExtension = 2ms;
/// The late deadline has a third of the allowance, up to this.
constexpr Duration kMaxLateAllowance = 3ms;
/// Added to the allowance before a peer is suspect, so that even a first short stall moves no flow.
constexpr Duration kFailureMargin = 10ms;
constexpr std::chrono::duration<double> kAllowanceHalfLife = 10s;

}  // namespace

void FailureDetector::handle_probe(bool is_ready, BootTime now) {
  if (now > due_time_) lateness_ = std::max(lateness_, now - due_time_);
  due_time_ = BootTime::max();
  late_deadline_ = failure_deadline_ = {};
  has_missed_late_deadline_ = false;
  if (!is_ready) {
    if (health_ > Health::kSuspect) outage_start_time_ = now;
    health_ = Health::kUnready;
    return;
  }
  if (!failback_time_) {
    failback_time_ = now;
  } else if (health_ < Health::kRecovering) {
    const bool was_short = now < outage_start_time_ + kSuspicionDuration;
    failback_time_ =
        std::max(*failback_time_, now + (was_short ? kShortFailbackDelay : kFailbackDelay));
  }
  health_ = now >= failback_time_ ? Health::kLive : Health::kRecovering;
}

void FailureDetector::set_late_hint(bool is_late, BootTime now) {
  late_hint_expiry_ = is_late ? std::optional(now + kSuspicionDuration) : std::nullopt;
}

void FailureDetector::expect_probe(BootTime due_time) {
  if (due_time >= due_time_) return;
  due_time_ = due_time;
  const Duration allowance = compute_allowance(due_time);
  late_deadline_.time = due_time + std::min(allowance / 3, kMaxLateAllowance);
  failure_deadline_.time = std::min(failure_deadline_.time, due_time + allowance + kFailureMargin);
}

void FailureDetector::handle_backlog(BootTime now) {
  lateness_ = {};
  for (Deadline* deadline : {&late_deadline_, &failure_deadline_}) {
    deadline->time = std::max(deadline->time, now + kDeadlineExtension);
  }
}

void FailureDetector::handle_stall(BootTime now) {
  lateness_ = {};
  const BootTime extended_time = now + kDeadlineExtension;
  for (Deadline* deadline : {&late_deadline_, &failure_deadline_}) {
    if (deadline->time < extended_time && std::exchange(deadline->can_be_extended, false)) {
      deadline->time = extended_time;
    }
  }
}

bool FailureDetector::poll(BootTime now) {
  if (const Duration lateness = std::exchange(lateness_, {}); lateness > 0s) {
    const Duration allowance = compute_allowance(now);
    // One long stall at most doubles the allowance, so only repeated ones slow the detection much.
    peak_allowance_ = std::min<Duration>(std::clamp(lateness * 3 / 2, allowance, 2 * allowance),
                                         kMaxJitterAllowance);
    peak_time_ = now;
  }
  has_missed_late_deadline_ |= now >= late_deadline_.time;
  if (now >= late_hint_expiry_) late_hint_expiry_.reset();
  const bool is_hint_new = std::exchange(has_failure_hint_, false) && health_ > Health::kSuspect;
  if (now < failure_deadline_.time && !is_hint_new) return false;
  if (health_ > Health::kSuspect) {
    health_ = Health::kSuspect;
    outage_start_time_ = now;
    failure_deadline_.time = now + kSuspicionDuration;
  } else {
    health_ = Health::kDead;
    due_time_ = failure_deadline_.time = BootTime::max();
  }
  return true;
}

BootTime FailureDetector::get_next_poll_time() const noexcept {
  return std::min({has_missed_late_deadline_ ? BootTime::max() : late_deadline_.time,
                   late_hint_expiry_.value_or(BootTime::max()), failure_deadline_.time});
}

bool FailureDetector::is_late() const noexcept {
  return health_ > Health::kSuspect && (has_missed_late_deadline_ || late_hint_expiry_);
}

Duration FailureDetector::compute_allowance(BootTime time) const {
  const double decay = std::exp2((peak_time_ - time) / kAllowanceHalfLife);
  return std::max<Duration>(std::chrono::round<Duration>(peak_allowance_ * decay),
                            kMinJitterAllowance);
}

}  // namespace zanmere
