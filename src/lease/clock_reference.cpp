#include "lease/clock_reference.h"

#include <algorithm>

#include "base/search.h"

namespace zanmere {
namespace {

/// Smaller changes are ignored, because tag times can follow the offset and measure round trips.
constexpr std::chrono::milliseconds kMaxMeasurementError{50};
constexpr std::chrono::milliseconds kReachabilityCheckInterval{500};

std::size_t count_close_clocks(const ClockGroup& clocks, Duration offset,
                               Duration tolerance = kTimestampTolerance) {
  return std::ranges::count_if(clocks, [&](const auto& entry) {
    return std::chrono::abs(entry.second - offset) <= tolerance;
  });
}

/// Of two middle values, returns the one nearer to `expected_offset`. `clocks` must not be empty.
Duration find_median_offset(const ClockGroup& clocks, Duration expected_offset) {
  std::vector<Duration> offsets = transform_elements(clocks, &ClockGroup::value_type::second);
  std::ranges::sort(offsets);
  const auto get_distance = [&](Duration offset) {
    return std::chrono::abs(offset - expected_offset);
  };
  return std::ranges::min(offsets[(offsets.size() - 1) / 2], offsets[offsets.size() / 2], {},
                          get_distance);
}

/// Returns the median of the largest group for which two of its clocks, and most of `all_clocks`,
/// are close to it. The median of `all_clocks` could be that of one host with several servers.
std::optional<Duration> find_confirmed_offset(std::span<const ClockGroup> groups,
                                              const ClockGroup& all_clocks,
                                              Duration expected_offset) {
  std::optional<Duration> offset;
  std::size_t server_count = 0;
  for (const ClockGroup& group : groups) {
    if (group.size() <= server_count) continue;
    const Duration median = find_median_offset(group, expected_offset);
    if (count_close_clocks(group, median) < 2 ||
        2 * count_close_clocks(all_clocks, median) <= all_clocks.size())
      continue;
    offset = median;
    server_count = group.size();
  }
  return offset;
}

}  // namespace

bool has_clock_mismatch(std::span<const ClockGroup> groups, Duration own_offset) {
  return std::ranges::any_of(groups, [&](const ClockGroup& group) {
    return count_close_clocks(group, own_offset, kMaxOrdinarySkew) < group.size();
  });
}

BootTime ClockReference::update_offset(std::span<const ClockGroup> groups, bool has_lease,
                                       bool is_reachable, Instant now) {
  if (!start_time_) start_time_ = now.boot;
  const BootTime deadline = select_offset(groups, has_lease, is_reachable, now);
  update_last_correct_offset(now.get_wall_offset());
  return deadline;
}

BootTime ClockReference::select_offset(std::span<const ClockGroup> groups, bool has_lease,
                                       bool is_reachable, Instant now) {
  // A server that is in several groups has one vote.
  ClockGroup clocks;
  for (const ClockGroup& group : groups) clocks.insert(group.begin(), group.end());
  if (clocks.empty()) return BootTime::max();
  // A server that steps together with the own clock must not win a tie.
  const Duration expected_offset = offset_.value_or(now.get_wall_offset());
  if (const auto offset = find_confirmed_offset(groups, clocks, expected_offset)) {
    set_offset(*offset, now.boot);
    is_confirmed_ = true;
  }
  // The boot clock does not step, so a confirmed offset stays right without a majority.
  if (is_confirmed_) return BootTime::max();

  if (accepted_offset_ && count_close_clocks(clocks, *accepted_offset_) == clocks.size()) {
    offset_ = accepted_offset_;
    agreement_time_.reset();
    return BootTime::max();
  }
  offset_.reset();
  const bool is_contradicted = count_close_clocks(clocks, now.get_wall_offset()) < clocks.size();
  if (is_contradicted || !has_lease) {
    agreement_time_.reset();
    return BootTime::max();
  }
  const BootTime deadline = agreement_time_.emplace(agreement_time_.value_or(now.boot)) +
                            (accepted_offset_ ? kSteppedHostTimeout : kContradictionTimeout);
  if (now.boot < deadline) return deadline;
  if (!is_reachable) return now.boot + kReachabilityCheckInterval;
  set_offset(find_median_offset(clocks, expected_offset), now.boot);
  agreement_time_.reset();
  return BootTime::max();
}

void ClockReference::update_last_correct_offset(Duration own_offset) {
  const auto is_correct = [&](Duration offset) {
    return offset_ && std::chrono::abs(offset - *offset_) <= kMaxOrdinarySkew;
  };
  const bool has_stepped =
      !last_correct_offset_ ||
      std::chrono::abs(own_offset - *last_correct_offset_) > kMaxMeasurementError;
  if (has_stepped && is_correct(own_offset)) last_correct_offset_ = own_offset;
  if (last_correct_offset_ && !is_correct(*last_correct_offset_)) last_correct_offset_.reset();
}

void ClockReference::record_backward_step(Duration offset, BootTime now) {
  const WallTime old_time =
      accepted_offset_ ? WallTime(now.time_since_epoch() + *accepted_offset_) : previous_time_;
  const WallTime new_time((accepted_offset_ ? now : *start_time_).time_since_epoch() + offset);
  if (old_time <= new_time + kMaxOrdinarySkew) return;
  history_.repeated_time_end = std::max(history_.repeated_time_end, old_time);
  // The replay windows of a running process cover a step within the tolerance.
  history_.step_count +=
      !accepted_offset_ || history_.repeated_time_end > new_time + kTimestampTolerance;
}

void ClockReference::record_reported_step(WallTime repeated_time_end, bool has_lease,
                                          BootTime now) {
  if (!offset_ || now > report_deadline_) return;
  if (has_lease) report_deadline_ = std::min(report_deadline_, now + kTimestampTolerance);
  if (repeated_time_end <= WallTime(start_time_->time_since_epoch() + *offset_) + kMaxOrdinarySkew)
    return;
  history_.repeated_time_end = std::max(history_.repeated_time_end, repeated_time_end);
  history_.step_count = std::max(history_.step_count, 1U);
}

void ClockReference::set_offset(Duration offset, BootTime now) {
  if (offset_ && std::chrono::abs(offset - *offset_) <= kMaxMeasurementError) return;
  record_backward_step(offset, now);
  offset_ = accepted_offset_ = offset;
  if (!start_offset_ ||
      *start_time_ + kRouterStartDelay + get_backward_step() > now + kRotationPeriod)
    start_offset_ = offset;
}

Duration ClockReference::get_backward_step() const {
  const Duration step = offset_ ? *start_offset_ - *offset_ : Duration::zero();
  // The offset also changes when another correct server becomes the median.
  return step > kMaxOrdinarySkew ? step : Duration::zero();
}

}  // namespace zanmere
