#pragma once

#include "ledger/addresses/claims.h"

// What follows from the holder of an address (see claims.h), from `kProtocolVersion4` on.

namespace zanmere {

/// Returns the part of `claimed` that the alliance of `participant` holds in its parent.
/// `participant` still has the addresses of the previous revision.
[[nodiscard]] RangeSet select_delegated_ranges(const AllianceState& state,
                                               const Participant& participant,
                                               const RangeSet& claimed);

/// Returns the addresses that participants hold, or that the parent offers in a transfer.
[[nodiscard]] RangeSet collect_transferable_ranges(const AllianceState& state,
                                                   const RangeSet& scope);

/// Returns the withdrawn addresses inside prefixes that a transfer has `moved` within the alliance.
/// Only `prefix release` gives them to a covering prefix.
[[nodiscard]] RangeSet find_remaining_withdrawals(const AllianceState& previous,
                                                  const RangeSet& moved);

/// Returns whether the states derive their holders by different rules, as at an activation.
[[nodiscard]] bool have_different_rules(const AllianceState& previous, const AllianceState& next);

/// Ends the rights to send and the transfers of the addresses whose holder has changed other than
/// by a transfer. `moved` is the result of `advance_transfers`.
void end_obsolete_rights(const AllianceState& previous, AllianceState& next,
                         const std::vector<Claim>& claims, const RangeSet& moved);

/// A delegation of unenforced addresses stays unsettled until the child has applied it.
constexpr ProtocolVersion kAwaitedStageChoiceVersion = 5;

/// Keeps the unenforced addresses that a child has gained unsettled until it has settled that
/// grant. It may enforce them in `respond_to_grant`, which must not follow the completion of the
/// request.
void await_stage_choices(const AllianceState& previous, AllianceState& next,
                         const RangeSet& transferred);

/// Forgets the prefixes of the shares that are settled below their holders, and so are checked.
void conclude_share_checks(AllianceState& next);

/// Requests what the parent cannot know about the grant that has made `next`: that a new right to
/// send includes another holder's addresses, and the stage of addresses that it has released.
void respond_to_grant(const AllianceState& previous, AllianceState& next);

}  // namespace zanmere
