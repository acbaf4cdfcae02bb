#pragma once

#include "alliance/state.h"

namespace zanmere {

/// Derives `next`'s owned, pending, orphaned, quarantined and (at the root) protected ranges and
/// its grant revisions from its prefixes and from `previous`, the revision before it.
/// Throws `InputError` if two participants have an equal prefix.
void update_ownership(const AllianceState& previous, AllianceState& next);

/// Returns the address space that `state` grants to its participant `child`.
[[nodiscard]] Delegation derive_delegation(const AllianceState& state, const Participant& child);

/// Returns the addresses that this alliance asks its parent to leave to non-members.
[[nodiscard]] RangeSet collect_exclusions(const AllianceState& state);

}  // namespace zanmere
