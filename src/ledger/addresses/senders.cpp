#include "ledger/addresses/senders.h"

#include "ledger/addresses/holders.h"
#include "ledger/addresses/transfer_exclusions.h"
#include "ledger/addresses/transfer_restrictions.h"
#include "ledger/addresses/transitions.h"

namespace zanmere {
namespace {

/// Returns the addresses in a transfer that a network outside the alliance owns.
RangeSet get_external_transfers(const AllianceState& state) {
  return state.delegation ? state.delegation->receivable - state.delegation->ranges : RangeSet();
}

/// Returns those `ranges` that another participant owns, and whose own transfer to `receiver` some
/// router may not know. The acceptance of a covering prefix includes them nevertheless.
RangeSet find_unprepared_transfers(const AllianceState& previous, const AllianceState& next,
                                   const Participant& receiver, const RangeSet& ranges) {
  RangeSet unprepared = ranges - receiver.receivable;
  for (const Transition& transition : next.transitions) {
    const bool changes_rights = transition.participant &&
                                transition.end == TransitionEnd::kSettlement &&
                                transition.action == AddressAction::kNone;
    const bool awaits_receiver = transition.participant == receiver.id &&
                                 transition.action == AddressAction::kAcceptTransfer;
    if (changes_rights || awaits_receiver) unprepared = unprepared | (ranges & transition.ranges);
  }
  return find_owned_ranges(previous, unprepared) - receiver.owned;
}

PrefixList select_accepted_prefixes(const Participant& receiver) {
  const PrefixList& incoming = receiver.incoming_prefixes;
  return incoming.subtract_elements(
      (RangeSet(incoming) - receiver.accepted).select_overlapping(incoming));
}

/// Returns those `candidates` that the parent has moved here, and that have no owner until they
/// move on. They do not wait for the transfer of a prefix that is nested in them.
PrefixList select_arrived_prefixes(const AllianceState& next, const Participant& receiver,
                                   const PrefixList& candidates, const RangeSet& arrived,
                                   const RangeSet& awaited) {
  PrefixList::Builder selected;
  for (const Prefix& prefix : candidates) {
    const RangeSet claim = predict_claim(next, {prefix});
    RangeSet own = claim;
    for (const Prefix& other : claim.select_overlapping(receiver.incoming_prefixes)) {
      if (other.length > prefix.length) own = own - RangeSet(other);
    }
    if (own.overlaps(arrived) && !claim.overlaps(awaited)) selected.append_element(prefix);
  }
  return selected.finish_list();
}

/// Returns the part of `ranges` that could move, were it not excluded. An exclusion can cover a
/// whole prefix after its transfer has begun.
RangeSet select_excluded_transfers(const AllianceState& previous, const AllianceState& next,
                                   const RangeSet& ranges) {
  RangeSet unprotected = collect_transferable_ranges(previous, ranges - next.protected_ranges);
  // The holder's alliance must first learn of `Delegation::departing`.
  for (const Transition& transition : next.transitions) {
    if (transition.participant && transition.end == TransitionEnd::kSettlement)
      unprotected = unprotected - transition.ranges;
  }
  return next.delegation ? unprotected & next.delegation->withheld : unprotected;
}

PrefixList select_movable_prefixes(const AllianceState& previous, const AllianceState& next,
                                   const Participant& receiver) {
  const PrefixList accepted = select_accepted_prefixes(receiver);
  const RangeSet ranges = predict_claim(next, accepted);
  RangeSet present = next.delegation ? ranges & next.delegation->ranges : ranges;
  RangeSet external = get_external_transfers(next);
  // The others are leaving this alliance in another transfer.
  if (next.delegation && has_holder_tracking_parent(next))
    external = external & next.delegation->incoming;
  RangeSet awaited = (ranges & find_blocked_transfers(next, accepted)) |
                     find_unprepared_transfers(previous, next, receiver, ranges);
  if (tracks_holders(next)) {
    // An acceptance does not apply to addresses that arrive after their offer has ended.
    present = previous.delegation ? (present & previous.delegation->ranges) |
                                        collect_transferable_ranges(previous, present)
                                  : find_owned_ranges(previous, present);
    if (next.active_version >= kExcludedTransferVersion)
      present = present | select_excluded_transfers(previous, next, ranges);
    awaited = awaited | find_unreported_exclusions(next, receiver, ranges) |
              (ranges & collect_draining_ranges(next));
    if (next.delegation) awaited = awaited | (ranges & next.delegation->departing);
  }
  PrefixList waiting = (awaited | (ranges & external)).select_overlapping(accepted);
  if (has_holder_tracking_parent(next) && !waiting.empty()) {
    const RangeSet arrived = present - find_held_ranges(previous, present) - previous.orphaned;
    waiting = waiting.subtract_elements(select_arrived_prefixes(
        next, receiver, arrived.select_overlapping(waiting), arrived, awaited));
  }
  return present.select_overlapping(accepted).subtract_elements(waiting);
}

RangeSet move_accepted_prefixes(const AllianceState& previous, AllianceState& next,
                                Participant& receiver) {
  const PrefixList moved = select_movable_prefixes(previous, next, receiver);
  if (moved.empty()) return {};
  if (tracks_holders(next)) {
    RangeSet ranges = predict_claim(next, moved);
    if (next.delegation && has_holder_tracking_parent(next))
      ranges = select_held_ranges(*next.delegation, ranges);
    replace_exclusions(next, receiver, ranges - find_remaining_withdrawals(previous, ranges));
    // The right would otherwise outlive the member's ownership.
    if (receiver.kind == ParticipantKind::kMember)
      receiver.shared = receiver.shared - collect_transferable_ranges(previous, ranges);
  }
  const PrefixList exclusions = receiver.exclusions;
  for (Participant& participant : next.participants) withdraw_prefixes(next, participant, moved);
  receiver.prefixes = receiver.prefixes.add_elements(moved);
  receiver.exclusions = exclusions;
  // A covering prefix that is only prepared must not keep the acceptance, which a request awaits.
  // A nested prefix of another holder here needs its own acceptance.
  if (tracks_holders(next)) {
    const RangeSet ranges(moved);
    const RangeSet remaining = find_held_ranges(previous, ranges - predict_claim(next, moved));
    receiver.accepted =
        receiver.accepted - (ranges - RangeSet(select_accepted_prefixes(receiver))) - remaining;
  }
  return predict_claim(next, moved);
}

/// A transfer whose last step is saved completes although its holder is gone. No router can use the
/// addresses any more, so they get a quarantine like any other addition.
void assign_abandoned_prefixes(const AllianceState& previous, AllianceState& next,
                               Participant& receiver) {
  PrefixList prefixes = select_committed_transfers(next, receiver);
  if (prefixes.empty()) return;
  RangeSet lost;
  for (const Participant& before : previous.participants) {
    const Participant* after = next.find_participant(before.id);
    if (after != nullptr && after->prefixes == before.prefixes) continue;
    const RangeSet owned =
        before.owned & predict_claim(previous, prefixes) & predict_claim(next, prefixes);
    lost = lost | (owned - find_claim(next, before.id, owned));
  }
  prefixes = lost.select_overlapping(prefixes).subtract_elements(
      previous.orphaned.select_overlapping(prefixes));
  if (prefixes.empty()) return;
  for (const Participant& other : next.participants)
    prefixes = prefixes.subtract_elements(other.prefixes);
  replace_exclusions(previous, receiver, predict_claim(next, prefixes));
  receiver.prefixes = receiver.prefixes.add_elements(prefixes);
  cancel_incoming_prefixes(receiver, prefixes);
}

void withdraw_departed_prefixes(AllianceState& next, const Delegation& delegation,
                                const RangeSet& departed) {
  PrefixList candidates;
  for (const Participant& participant : next.participants)
    candidates = candidates.add_elements(departed.select_overlapping(participant.prefixes));
  // Of a prefix that is still partly delegated, only other prefixes nested in it may be left.
  PrefixList::Builder kept;
  RangeSet held = select_held_ranges(delegation, RangeSet(candidates));
  if (tracks_holders(next)) held = held - next.orphaned;
  for (const Prefix& prefix : held.select_overlapping(candidates)) {
    const RangeSet ranges = predict_claim(next, {prefix});
    if (!ranges.overlaps(departed) || ranges.overlaps(held)) kept.append_element(prefix);
  }
  const PrefixList withdrawn = candidates.subtract_elements(kept.finish_list());
  for (Participant& participant : next.participants)
    withdraw_prefixes(next, participant, withdrawn);
}

/// A trial that has waited for a router of the previous owner starts, because the new owner has
/// accepted the transfer with a running one.
/// Only the root knows whether a trial in another alliance was suspended.
void start_moved_trials(const AllianceState& previous, AllianceState& next, const RangeSet& moved) {
  RangeSet waiting;
  RangeSet external =
      (moved & next.stages.unenforced) - find_remaining_withdrawals(previous, moved);
  for (const Participant& before : previous.participants) {
    waiting =
        waiting | (moved & collect_awaited_ranges(previous, before, AddressAction::kStartTrial));
    if (before.kind == ParticipantKind::kMember) external = external - before.owned;
  }
  const auto claims = resolve_claims(next, next, waiting | external);
  for (auto claim = claims.begin(); const Participant& owner : next.participants) {
    const RangeSet& ranges = claim++->ranges;
    if (owner.kind != ParticipantKind::kMember) continue;
    perform_action(next, AddressAction::kStartTrial, ranges & waiting);
    perform_action(next, AddressAction::kResumeTrial, ranges - waiting);
  }
}

/// The predecessor of `end_obsolete_rights`: a right to send ends with the ownership or the
/// delegation under which it was given.
void end_obsolete_shares(const AllianceState& previous, AllianceState& next,
                         const std::vector<Claim>& claims, const RangeSet& transferred) {
  std::vector<RangeSet> lost;
  for (const Participant& before : previous.participants) {
    if (before.owned.empty()) continue;
    const Participant* after = next.find_participant(before.id);
    lost.push_back(after == nullptr
                       ? before.owned
                       : before.owned - claims[after - next.participants.data()].ranges);
  }
  RangeSet obsolete = merge_sets(lost) - transferred;
  if (previous.delegation && next.delegation) {
    obsolete = obsolete | (previous.delegation->sendable - next.delegation->sendable -
                           next.delegation->ranges);
  }
  perform_action(next, AddressAction::kEndShares, obsolete);
}

/// Keeps packets to `lost` flowing towards `previous_owner` until every router has a switch time.
void start_owner_switch(AllianceState& next, const Participant& previous_owner,
                        const RangeSet& lost, const RangeSet& owned) {
  const bool has_switch_time = next.active_version >= kRollingUpgradeVersion;
  start_transition(
      next, {.end = has_switch_time ? TransitionEnd::kSwitchTime : TransitionEnd::kGracePeriod,
             .ranges = has_switch_time ? lost : lost & owned,
             .participant = previous_owner.id});
}

/// `owned` is what all participants of `next` own.
void update_outgoing(const AllianceState& previous, AllianceState& next,
                     const RangeSet& transferred, const RangeSet& owned) {
  for (Participant& participant : next.participants) {
    const Participant* before = previous.find_participant(participant.id);
    if (before == nullptr || before->receivable.empty()) continue;
    const RangeSet lost = (before->owned & transferred) - participant.owned;
    const RangeSet gained = (participant.owned & transferred) - before->owned;
    start_transition(next, {.ranges = gained | lost, .participant = participant.id});
    participant.outgoing = (participant.outgoing | lost) - participant.owned;
  }
  if (next.delegation) {
    start_owner_switch(
        next, next.participants.front(),
        get_external_transfers(previous) & next.delegation->receivable & next.delegation->ranges,
        {});
  }
  for (Participant& participant : next.participants) {
    if (participant.outgoing.empty()) continue;
    // Inside the alliance, a transfer ends after a grace period that follows both settlements
    // above.
    const RangeSet lost = participant.outgoing & previous.find_participant(participant.id)->owned;
    start_owner_switch(next, participant, lost, owned);
    RangeSet unfinished = get_external_transfers(next);
    for (const Transition& transition : next.transitions) {
      if ((transition.end == TransitionEnd::kGracePeriod || transition.is_owner_switch()) &&
          transition.participant == participant.id)
        unfinished = unfinished | (transition.ranges & owned);
    }
    participant.outgoing = participant.outgoing & unfinished;
  }
}

void derive_rights(AllianceState& next, const RangeSet& owned) {
  const Delegation delegation = next.delegation.value_or(Delegation{});
  RangeSet transferable = owned | delegation.receivable;
  for (const Transition& transition : next.transitions) {
    if (transition.action == AddressAction::kCheckTransfer && tracks_holders(next))
      transferable = transferable - transition.ranges;
  }
  for (Participant& participant : next.participants) {
    participant.receivable = participant.outgoing;
    for (const PrefixList& prefixes : partition_by_nesting(next, participant.incoming_prefixes)) {
      RangeSet ranges = predict_claim(next, prefixes) & transferable;
      if (tracks_holders(next)) ranges = ranges - collect_reported_obstacles(next, prefixes);
      participant.receivable = participant.receivable | ranges;
    }
  }
  Participant& edge = next.participants.front();
  edge.receivable = delegation.receivable;
  const RangeSet in_transfer = merge_field(next.participants, &Participant::receivable);
  const RangeSet sharable = owned | delegation.sendable;
  for (Participant& participant : next.participants) {
    participant.receivable = participant.receivable | (participant.owned & in_transfer);
    participant.sendable =
        participant.receivable | ((participant.shared - participant.unchecked_shares) & sharable);
  }
  edge.sendable = edge.sendable | delegation.edge_sendable;
}

/// A right is in force once it is settled below its participant and below the owner.
void start_right_transitions(const AllianceState& previous, AllianceState& next) {
  const auto compare_sets = [](const RangeSet& left, const RangeSet& right) {
    return (left - right) | (right - left);
  };
  const Participant absent;
  std::vector<RangeSet> changes;
  for (const Participant& participant : next.participants) {
    const Participant* found = previous.find_participant(participant.id);
    const Participant& before = found != nullptr ? *found : absent;
    changes.push_back(compare_sets(before.sendable, participant.sendable) |
                      compare_sets(before.receivable, participant.receivable));
  }
  const RangeSet changed = merge_sets(changes);
  for (auto own_change = changes.begin(); const Participant& participant : next.participants) {
    start_transition(next, {.ranges = *own_change++ | (changed & participant.owned),
                            .participant = participant.id});
  }
}

}  // namespace

RangeSet advance_transfers(const AllianceState& previous, AllianceState& next) {
  if (has_holder_tracking_parent(next)) {
    const RangeSet revoked = merge_field(previous.participants, &Participant::accepted) -
                             merge_field(next.participants, &Participant::accepted);
    if (next.delegation && revoked.overlaps(next.delegation->incoming))
      request_from_parent(next, AddressAction::kRevokeAcceptance, revoked);
  }
  RangeSet moved;
  for (Participant& participant : next.participants) {
    if (tracks_holders(next)) {
      assign_abandoned_prefixes(previous, next, participant);
      copy_external_exclusions(next, participant);
    }
    if (!participant.accepted.empty())
      moved = moved | move_accepted_prefixes(previous, next, participant);
  }
  RangeSet departed;
  if (previous.delegation) departed = get_external_transfers(next) & previous.delegation->ranges;
  if (previous.delegation && next.delegation && next.active_version >= kExcludedTransferVersion) {
    // No participant receives an excluded address, so only the end of its holding shows its move.
    const RangeSet excluded = previous.delegation->departing & previous.delegation->withheld;
    departed = departed | (excluded - select_held_ranges(*next.delegation, excluded));
  }
  if (next.delegation && !departed.empty())
    withdraw_departed_prefixes(next, *next.delegation, departed);
  // The transfer would otherwise stay unsettled until a router of the previous owner starts.
  if (next.active_version >= kRollingUpgradeVersion && !(moved.empty() && departed.empty()))
    cancel_trial_start(next, moved | departed);
  if (tracks_holders(next) && !moved.empty()) start_moved_trials(previous, next, moved);
  return moved;
}

RangeSet find_transferred_ranges(const AllianceState& previous, const AllianceState& next,
                                 const RangeSet& moved) {
  RangeSet ranges = get_external_transfers(next);
  for (const Participant& before : previous.participants) {
    if (before.receivable.empty()) continue;
    if (const Participant* after = next.find_participant(before.id))
      ranges = ranges | (before.receivable & after->owned & moved);
  }
  return ranges;
}

void update_senders(const AllianceState& previous, AllianceState& next,
                    const std::vector<Claim>& claims, const RangeSet& transferred) {
  const RangeSet owned = merge_field(next.participants, &Participant::owned);
  if (!tracks_holders(next)) end_obsolete_shares(previous, next, claims, transferred);
  update_outgoing(previous, next, transferred, owned);
  derive_rights(next, owned);
  start_right_transitions(previous, next);
}

}  // namespace zanmere
