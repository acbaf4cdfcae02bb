#include "registry/consensus/election_timing.h"

#include <algorithm>
#include <cmath>

namespace zanmere::consensus {
namespace {

using namespace std::chrono_literals;
using std::chrono::milliseconds;

constexpr std::chrono::duration<double> kHalfLife = 10s;
/// A timeout is this multiple of the recent stalls, because the next one can be longer.
constexpr int kStallFactor = 3;
/// Twice this timeout and one renewal interval are less than a lease.
constexpr Duration kMaxElectionTimeout = 5s;
constexpr Duration kMaxStall = 2s;
/// A voter may have to finish another write before it starts that of its vote.
constexpr int kWriteFactor = 2;
/// About twice the time that a replica takes to apply a MiB of prefixes.
constexpr Duration kStallPerMebibyte = 500ms;
/// libraft draws a new random timeout whenever it gets a new value, so values change in steps.
using TimeoutStep = std::chrono::duration<std::int64_t, std::ratio<1, 2>>;

milliseconds compute_timeout(Duration stall) {
  return floor<TimeoutStep>(
      std::clamp<Duration>(kStallFactor * stall, kElectionTimeout, kMaxElectionTimeout));
}

}  // namespace

void DecayingMaximum::record_duration(Duration duration, BootTime now) {
  value_ = std::max(get_value(now), duration);
  time_ = now;
}

Duration DecayingMaximum::get_value(BootTime now) const {
  return round<Duration>(value_ * std::exp2((time_ - now) / kHalfLife));
}

void ElectionTiming::set_time(BootTime now) {
  const Duration gap = now - now_.value_or(now);
  if (gap < Duration::zero()) return;
  now_ = now;
  if (gap <= kTickInterval) return;
  stalled_time_ += gap - kTickInterval;
  delays_[slot_].stall.record_duration(std::min(gap, kMaxStall), now);
}

bool ElectionTiming::expect_work(std::size_t size) {
  const Duration stall = std::min<Duration>(kStallPerMebibyte * (size >> 10) / 1024, kMaxStall);
  delays_[slot_].stall.record_duration(stall, get_time());
  return compute_timeout(stall) > kElectionTimeout;
}

void ElectionTiming::record_report(std::size_t slot, const DelayReport& report) {
  Delays& delays = delays_[slot] = {};
  delays.reported_stall = std::min<Duration>(milliseconds(report.stall_ms), kMaxStall);
  delays.stall.record_duration(delays.reported_stall, get_time());
  delays.write.record_duration(std::min<Duration>(milliseconds(report.write_ms), kWriteTimeout),
                               get_time());
}

void ElectionTiming::renew_report(std::size_t slot) {
  for (const std::size_t target_slot : {slot, slot_})
    delays_[target_slot].stall.record_duration(delays_[slot].reported_stall, get_time());
}

DelayReport ElectionTiming::make_report() const {
  const auto convert_delay = [&](const DecayingMaximum& delay) -> std::uint32_t {
    return floor<milliseconds>(delay.get_value(get_time())).count();
  };
  return {convert_delay(delays_[slot_].stall), convert_delay(delays_[slot_].write)};
}

ElectionTimeouts ElectionTiming::compute_timeouts() const {
  ElectionTimeouts timeouts;
  Duration write_time{};
  for (std::size_t slot = 0; slot < kReplicaCount; ++slot) {
    timeouts.follower[slot] = compute_timeout(delays_[slot].stall.get_value(get_time()));
    write_time = std::max(write_time, delays_[slot].write.get_value(get_time()));
  }
  timeouts.leader = std::ranges::max(timeouts.follower);
  timeouts.candidate = timeouts.leader + floor<TimeoutStep>(kWriteFactor * write_time);
  return timeouts;
}

}  // namespace zanmere::consensus
