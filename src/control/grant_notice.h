#pragma once

#include <span>

#include "alliance/state.h"

// A child that its parent has removed and added again keeps its old grant until its registry
// reaches the parent's. Its borders see both states, and tell its routers what that grant lacks.

namespace zanmere {

/// Border to the routers of its lower alliance, whenever a field changes.
struct GrantNotice {
  Since<kProtocolVersion4> since_version_4;
  /// This alliance, or one above it, has a `Participant::admission_revision` in its parent.
  bool awaits_admission = false;
  /// The other alliances' addresses that are enforced above, but not in this alliance's state.
  RangeSet missed_ranges;

  bool operator==(const GrantNotice&) const = default;
};

/// A notice with more ranges than this has all addresses instead.
constexpr std::size_t kMaxMissedRangeCount = 512;

/// Returns the notice of the border with `border_key`. `upper_notice` is the one that it has from
/// the borders of its upper alliance.
[[nodiscard]] GrantNotice derive_grant_notice(const AllianceState& lower,
                                              const AllianceState& upper,
                                              const PublicKey& border_key,
                                              const GrantNotice& upper_notice);

/// Returns what more than half of `notices` say, so that no single border drops others' packets.
[[nodiscard]] GrantNotice find_majority_notice(std::span<const GrantNotice> notices);

}  // namespace zanmere
