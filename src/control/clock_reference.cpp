#include "control/clock_reference.h"

#include <algorithm>

#include "alliance/lease.h"
#include "base/search.h"

namespace zanmere {
namespace {

/// Two correct clocks can each be 400 ms off.
constexpr std::chrono::milliseconds kMaxOrdinarySkew{800};

std::size_t count_close_clocks(const ClockGroup& clocks, Duration offset,
                               Duration tolerance = kTimestampTolerance) {
  return std::ranges::count_if(clocks, [&](const auto& entry) {
    return std::chrono::abs(entry.second - offset) <= tolerance;
  });
}

/// Of two middle values, returns the one nearer to `own_offset`. `clocks` must not be empty.
Duration find_median_offset(const ClockGroup& clocks, Duration own_offset) {
  std::vector<Duration> offsets = transform_elements(clocks, &ClockGroup::value_type::second);
  std::ranges::sort(offsets);
  const auto get_distance = [&](Duration offset) { return std::chrono::abs(offset - own_offset); };
  return std::ranges::min(offsets[(offsets.size() - 1) / 2], offsets[offsets.size() / 2], {},
                          get_distance);
}

}  // namespace

bool has_clock_mismatch(std::span<const ClockGroup> groups, Duration own_offset) {
  return std::ranges::any_of(groups, [&](const ClockGroup& group) {
    return count_close_clocks(group, own_offset, kMaxOrdinarySkew) < group.size();
  });
}

BootTime ClockReference::update_offset(std::span<const ClockGroup> groups, bool has_lease,
                                       Instant now) {
  // A server that is in several groups has one vote.
  ClockGroup clocks;
  for (const ClockGroup& group : groups) clocks.insert(group.begin(), group.end());
  if (clocks.empty()) return BootTime::max();
  const Duration median = find_median_offset(clocks, now.get_wall_offset());
  const auto confirms_median = [&](const ClockGroup& group) {
    return count_close_clocks(group, median) >= 2;
  };
  if (2 * count_close_clocks(clocks, median) > clocks.size() &&
      std::ranges::any_of(groups, confirms_median)) {
    offset_ = median;
    is_confirmed_ = true;
  }
  // The boot clock does not step, so a confirmed offset stays right without a majority.
  if (is_confirmed_) return BootTime::max();

  const bool is_contradicted = count_close_clocks(clocks, now.get_wall_offset()) < clocks.size();
  if (is_contradicted || !has_lease) {
    offset_.reset();
    agreement_time_.reset();
    return BootTime::max();
  }
  const BootTime deadline =
      agreement_time_.emplace(agreement_time_.value_or(now.boot)) + kContradictionTimeout;
  if (now.boot < deadline) return deadline;
  offset_ = median;
  return BootTime::max();
}

}  // namespace zanmere
