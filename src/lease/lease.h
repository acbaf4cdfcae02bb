#pragma once

#include <algorithm>
#include <array>
#include <chrono>
#include <cstdint>
#include <memory>
#include <optional>

#include "base/time.h"
#include "tag/constants.h"

namespace zanmere {

class RangeSet;

/// How long a router may forward after it sent a lease request that succeeded.
constexpr std::chrono::seconds kLeaseDuration{15};
constexpr std::chrono::seconds kLeaseRenewalInterval{3};
/// A border renews more often, because others' traffic depends on how soon it notices that it is
/// cut off: by a stale state it would drop the packets of a new member.
constexpr std::chrono::seconds kBorderRenewalInterval{1};
constexpr std::chrono::seconds kBorderRenewalTimeout{3};

[[nodiscard]] constexpr Duration get_renewal_interval(bool is_border) noexcept {
  return is_border ? kBorderRenewalInterval : kLeaseRenewalInterval;
}

/// After this time, every peer's clock has passed a started router's restart timestamp.
constexpr Duration kRouterStartDelay = 2 * kTimestampTolerance;

/// A router's position in an alliance. A member router has an alliance on its upper side only.
/// A border is the edge of the alliance on its lower side.
enum class Side : std::uint8_t { kLower, kUpper };

[[nodiscard]] constexpr bool are_clocks_close(Duration offset, Duration other_offset) noexcept {
  return std::chrono::abs(offset - other_offset) <= kTimestampTolerance;
}

/// How far the time in a router's tags can be from its reference. The rest of `kTimestampTolerance`
/// is for the errors of the reference and of the peer, and for the delay.
constexpr Duration kMaxTagClockError = std::chrono::milliseconds(600);

/// Two correct clocks can each be 400 ms off.
constexpr std::chrono::milliseconds kMaxOrdinarySkew{800};

/// The backward steps of a router's reference time.
struct ClockHistory {
  /// The highest reference time before such a step, also in earlier processes.
  WallTime repeated_time_end;
  /// Counts the steps after which a timestamp up to that time does not show that a datagram is new.
  std::uint32_t step_count = 0;

  bool operator==(const ClockHistory&) const = default;
};

/// The conditions under which workers may use the installed states. They check them per batch.
struct Authorization {
  /// The earliest lease deadline among the router's alliances.
  BootTime lease_deadline = BootTime::min();
  /// The `Instant::get_wall_offset` on which most replicas and witnesses agree, once known.
  std::optional<Duration> reference_wall_offset;
  /// The registry on the upper side has said that this router's participant is removed.
  bool is_removed = false;
  /// That registry has also said that the participant has left, so its traffic is native.
  bool has_left = false;
  /// How far the reference has stepped back since the process started. The previous process may
  /// have accepted timestamps that are later by this much.
  Duration reference_step{};
  /// The local `Instant::get_wall_offset` when it last had an ordinary skew from the reference.
  std::optional<Duration> last_correct_wall_offset;
  ClockHistory clock_history;
  /// A registry has revoked this router, alone or with its participant.
  bool is_revoked = false;
  /// The `GrantNotice::missed_ranges` of most borders. Null if there are none.
  std::shared_ptr<const RangeSet> missed_ranges;

  /// By `Side`: the end of the last lease on a state before `kReceiverNonceVersion`. Until then,
  /// packets pass with an epoch key, so that the peers have time to learn the nonce.
  std::array<BootTime, 2> epoch_key_deadlines{BootTime::min(), BootTime::min()};

  bool operator==(const Authorization&) const = default;

  [[nodiscard]] bool has_lease(Instant now) const noexcept { return now.boot < lease_deadline; }

  /// While this holds for a border, it forwards, but its peers prefer its siblings.
  [[nodiscard]] bool is_renewal_overdue(Instant now) const noexcept {
    return now.boot + (kLeaseDuration - kBorderRenewalTimeout) >= lease_deadline;
  }

  /// Becomes false at the moment at which the local wall clock steps out of tolerance.
  [[nodiscard]] bool is_clock_valid(Instant now) const noexcept {
    const Duration offset = now.get_wall_offset();
    return reference_wall_offset &&
           (are_clocks_close(offset, *reference_wall_offset) ||
            (last_correct_wall_offset && are_clocks_close(offset, *last_correct_wall_offset)));
  }

  /// Returns `now`, with the reference's wall time if the local one is known to be invalid. A valid
  /// one is limited to `kMaxTagClockError`.
  [[nodiscard]] Instant correct_clock(Instant now) const noexcept {
    if (!reference_wall_offset) return now;
    const Duration limit = is_clock_valid(now) ? kMaxTagClockError : Duration::zero();
    const Duration offset = std::clamp(now.get_wall_offset(), *reference_wall_offset - limit,
                                       *reference_wall_offset + limit);
    return {now.boot, WallTime(now.boot.time_since_epoch() + offset)};
  }
};

}  // namespace zanmere
