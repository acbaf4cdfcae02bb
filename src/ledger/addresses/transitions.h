#pragma once

#include "alliance/state.h"

// A change of addresses that needs other alliances is a chain of transitions. Requests travel up
// in reports. Each grant acknowledges them together with the addresses that are unsettled above,
// so an address is unsettled here without a gap until the change is in force everywhere.
#include "ledger/addresses/passing_routers.h"

namespace zanmere {

/// Adds `transition` with the version of `next`, unless it has no address.
void start_transition(AllianceState& next, Transition transition);

/// Requires `next.delegation`.
void request_from_parent(AllianceState& next, AddressAction action, RangeSet ranges);

/// Performs the action of `transition`, which has ended.
void conclude_transition(AllianceState& next, const Transition& transition);

/// Returns the addresses for which a transition of `participant` will perform `action`.
[[nodiscard]] RangeSet collect_awaited_ranges(const AllianceState& state,
                                              const Participant& participant, AddressAction action);

/// Returns the incoming prefixes of the member `receiver` for which the last step is saved.
[[nodiscard]] PrefixList select_committed_transfers(const AllianceState& state,
                                                    const Participant& receiver);

/// Performs `kCancelTransfer` for `ranges`, whose holder differs between the states.
void cancel_transfers(const AllianceState& previous, AllianceState& next, const RangeSet& ranges);

/// Performs this alliance's part of `action`, and requests the rest from its parent.
void perform_action(AllianceState& next, AddressAction action, const RangeSet& ranges);

/// Applies the request of the participant `child` to those of `ranges` that it may decide on.
void apply_child_request(AllianceState& next, const Participant& child, AddressAction action,
                         const RangeSet& ranges);

/// Keeps `ranges` from going on trial when a router starts.
void cancel_trial_start(AllianceState& next, const RangeSet& ranges);

/// Returns the addresses for which a change here or above is not yet in force everywhere.
[[nodiscard]] RangeSet collect_unsettled_ranges(const AllianceState& state);

/// Returns whether the active versions of the alliance and its parent have `kSuspendTrial`.
[[nodiscard]] bool can_suspend_trials(const AllianceState& state);
/// Returns the addresses on trial, without those that only pass that stage on their way to another.
[[nodiscard]] RangeSet collect_settled_trials(const AllianceState& state);
/// Makes the member's addresses on trial announced, until one of its routers accepts tags again.
void suspend_trial(const AllianceState& previous, AllianceState& next, ParticipantId member_id);

/// Returns the addresses of `participant` that cannot be enforced, because their member has no
/// running router or one with `pass_until_enrolled`.
[[nodiscard]] RangeSet find_unenforceable_ranges(const AllianceState& state,
                                                 const Participant& participant);
[[nodiscard]] RangeSet collect_unenforceable_ranges(const AllianceState& state);

/// Throws `InputError` if the stages that `next` asks for would have too many ranges.
void validate_requested_stages(const AllianceState& previous, const AllianceState& next);

}  // namespace zanmere
