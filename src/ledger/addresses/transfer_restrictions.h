#pragma once

#include "alliance/state.h"

// What a child reports about a transfer out of it, and what its parent concludes (see senders.h).

namespace zanmere {

/// Returns those `prefixes` that children report as `nested_prefixes`, and the others, as separate
/// lists. Empty lists are omitted.
[[nodiscard]] std::vector<PrefixList> partition_by_nesting(const AllianceState& state,
                                                           const PrefixList& prefixes);

/// Returns the addresses that, as a child reports, are not the holder's to give away in a transfer
/// of `prefixes`. The result can also have addresses outside them.
[[nodiscard]] RangeSet collect_reported_obstacles(const AllianceState& state,
                                                  const PrefixList& prefixes);

/// Returns the addresses at which a transfer of `prefixes` would cut off a third member or a
/// further sender below the child that owns them. The result can also have addresses outside them.
[[nodiscard]] RangeSet find_blocked_transfers(const AllianceState& state,
                                              const PrefixList& prefixes);
/// Returns the blocked part of `ranges`, which are all addresses of the transferred prefixes.
[[nodiscard]] RangeSet select_blocked_ranges(const AllianceState& state, const RangeSet& ranges);

/// Returns what the parent must know before it transfers addresses out of this alliance.
[[nodiscard]] TransferRestrictions collect_transfer_restrictions(const AllianceState& state);

}  // namespace zanmere
