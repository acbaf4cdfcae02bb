#pragma once

#include "alliance/state.h"

namespace zanmere {

/// Derives `next`'s owners, senders, quarantines, transitions, grant revisions and (at the root)
/// protected ranges and stages from its prefixes and from `previous`, the revision before it.
/// Throws `InputError` if two participants have an equal prefix.
void update_ownership(const AllianceState& previous, AllianceState& next);
/// Does the same for the addresses in `scope`, which must include every address that the revision
/// concerns. `update_ownership` finds those, so its cost follows the size of the change. `moved` is
/// the result of `advance_transfers`.
void update_ownership_within(const AllianceState& previous, AllianceState& next,
                             const RangeSet& scope, const RangeSet& moved = {});

/// Returns `state` with only the addresses in `scope`, and the prefixes that overlap it.
[[nodiscard]] AllianceState restrict_state(AllianceState state, const RangeSet& scope);

/// Returns the address space that `state` grants to its participant `child`.
[[nodiscard]] Delegation derive_delegation(const AllianceState& state, const Participant& child);
/// The same, for a caller that has `registered`, which is `RangeSet(child.prefixes)`.
[[nodiscard]] Delegation derive_delegation(const AllianceState& state, const Participant& child,
                                           const RangeSet& registered);

/// Returns the addresses that this alliance asks its parent to leave to non-members.
[[nodiscard]] RangeSet collect_exclusions(const AllianceState& state);

}  // namespace zanmere
