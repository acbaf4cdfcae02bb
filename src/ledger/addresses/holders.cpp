#include "ledger/addresses/holders.h"

#include <algorithm>

#include "ledger/addresses/nesting.h"
#include "ledger/addresses/transitions.h"

namespace zanmere {
namespace {

/// An incoming prefix stays when the parent's offer ends, so that `prefix remove` succeeds at every
/// level. It must not apply to a later offer or holder.
void cancel_abandoned_transfers(const AllianceState& previous, AllianceState& next) {
  for (Participant& receiver : next.participants) {
    const Participant* before =
        receiver.incoming_prefixes.empty() ? nullptr : previous.find_participant(receiver.id);
    if (before == nullptr) continue;
    const PrefixList& incoming = before->incoming_prefixes;
    const RangeSet ranges = predict_claim(next, incoming);
    const PrefixList abandoned = incoming.subtract_elements(
        collect_transferable_ranges(previous, ranges).select_overlapping(incoming));
    RangeSet available = collect_transferable_ranges(next, ranges);
    if (previous.delegation && next.delegation)
      available = available | ((ranges & next.delegation->ranges) - previous.delegation->ranges);
    if (const PrefixList cancelled = available.select_overlapping(abandoned); !cancelled.empty())
      cancel_incoming_prefixes(receiver, cancelled);
  }
}

/// A right to send needs a holder in this alliance, or a right of this alliance in its parent.
void end_unfounded_shares(AllianceState& next) {
  const RangeSet shared = merge_field(next.participants, &Participant::shared);
  const RangeSet unfounded =
      shared - find_held_ranges(next, shared) - find_external_rights(next, shared);
  if (unfounded.empty()) return;
  for (Participant& sender : next.participants) sender.shared = sender.shared - unfounded;
}

/// An offer in a transfer is no reason to keep the rights that the parent has ended.
void end_revoked_shares(const Delegation& before, const Delegation& after, AllianceState& next) {
  RangeSet revoked = compute_delta(before.shared, after.shared).removed;
  revoked = revoked - select_held_ranges(before, revoked);
  if (revoked.empty()) return;
  for (Participant& sender : next.participants) sender.shared = sender.shared - revoked;
}

void limit_edge_shares(const Delegation& before, const Delegation& after, AllianceState& next) {
  const PrefixList prefixes =
      after.share_check_revision != before.share_check_revision
          ? after.edge_shared_prefixes
          : after.edge_shared_prefixes.subtract_elements(before.edge_shared_prefixes);
  if (prefixes.empty()) return;
  for (Participant& child : next.participants) {
    if (child.kind == ParticipantKind::kAlliance &&
        get_held_ranges(child).overlaps(RangeSet(prefixes)))
      child.share_check_revision = next.version.revision;
  }
  request_from_parent(next, AddressAction::kLimitShares,
                      resolve_nesting(next, prefixes, RangeSet(prefixes)).nested);
  const PrefixList foreign = select_foreign_prefixes(next, prefixes);
  request_from_parent(next, AddressAction::kLimitForeignShares,
                      resolve_nesting(next, foreign, RangeSet(foreign)).aggregated);
  request_from_parent(next, AddressAction::kEndShares,
                      select_held_ranges(after, RangeSet(prefixes) & next.orphaned));
}

/// An enforced prefix of a member must not get a part that is open to spoofing.
void enforce_released_ranges(const Delegation& before, const Delegation& after,
                             AllianceState& next) {
  const RangeSet added =
      (compute_delta(before.ranges, after.ranges).added & next.stages.unenforced) |
      compute_delta(before.withheld, after.withheld).added;
  const RangeSet released =
      added - select_held_ranges(before, added) - before.incoming - next.orphaned;
  if (released.empty()) return;
  const auto claims = resolve_claims(next, next, released);
  for (auto claim = claims.begin(); const Participant& member : next.participants) {
    const RangeSet& gained = claim++->ranges;
    if (gained.empty() || member.kind != ParticipantKind::kMember) continue;
    const PrefixList enforced = (member.owned - next.stages.unenforced)
                                    .select_overlapping(gained.select_overlapping(member.prefixes));
    perform_action(next, AddressAction::kEnforce, gained & RangeSet(enforced));
  }
}

/// One enforced address would end the effect of `pass_until_enrolled`. Such addresses therefore
/// stay withdrawn here, where `prefix release` checks that setting.
void withdraw_unenforceable_ranges(const Delegation& before, const Delegation& after,
                                   AllianceState& next) {
  for (const Participant& member : next.participants) {
    if (!has_passing_router(next, member)) continue;
    const RangeSet enforced =
        (RangeSet(member.owned.select_overlapping(member.prefixes)) & after.ranges) -
        next.stages.unenforced;
    next.orphaned = next.orphaned | find_claim(next, member.id,
                                               enforced - select_held_ranges(before, enforced) -
                                                   before.incoming - member.owned);
  }
}

}  // namespace

RangeSet select_delegated_ranges(const AllianceState& state, const Participant& participant,
                                 const RangeSet& claimed) {
  if (!state.delegation || claimed.empty()) return claimed;
  RangeSet held = select_held_ranges(*state.delegation, claimed);
  if (has_holder_tracking_parent(state)) return held;
  // An earlier parent does not tell an exclusion from a withdrawal, but the protected set does once
  // the exclusion is settled.
  const RangeSet missing = (claimed - held) & state.delegation->assignable;
  const RangeSet held_before = missing & get_held_ranges(participant);
  const RangeSet excluded = missing & get_excluded_ranges(participant);
  return held | (held_before & excluded) | ((held_before | excluded) - state.protected_ranges);
}

RangeSet collect_transferable_ranges(const AllianceState& state, const RangeSet& scope) {
  RangeSet held = find_held_ranges(state, scope);
  if (!state.delegation) return held;
  return held | (scope & state.delegation->incoming) |
         ((scope & state.delegation->receivable) - state.delegation->ranges);
}

RangeSet find_remaining_withdrawals(const AllianceState& previous, const RangeSet& moved) {
  if (!tracks_holders(previous)) return {};
  RangeSet ranges = previous.orphaned & moved;
  return previous.delegation ? select_held_ranges(*previous.delegation, ranges) : ranges;
}

bool have_different_rules(const AllianceState& previous, const AllianceState& next) {
  return previous.active_version != next.active_version ||
         (previous.delegation && next.delegation &&
          has_holder_tracking_parent(previous) != has_holder_tracking_parent(next));
}

void end_obsolete_rights(const AllianceState& previous, AllianceState& next,
                         const std::vector<Claim>& claims, const RangeSet& moved) {
  const auto subtract_held = [](const Participant& participant, const AllianceState& other_state) {
    RangeSet held = get_held_ranges(participant);
    const Participant* other =
        held.empty() ? nullptr : other_state.find_participant(participant.id);
    return other == nullptr ? held : held - get_held_ranges(*other);
  };
  std::vector<RangeSet> changes;
  changes.reserve(previous.participants.size() + next.participants.size());
  for (const Participant& before : previous.participants)
    changes.push_back(subtract_held(before, next));
  const Delegation delegation = previous.delegation.value_or(Delegation{});
  std::vector<RangeSet> gains;
  for (auto claim = claims.begin(); const Participant& after : next.participants) {
    gains.push_back(subtract_held(after, previous));
    // The parent cannot know that a part of its block had no member when it gave a right.
    if (after.kind == ParticipantKind::kMember)
      changes.push_back(gains.back() & claim->changed_ranges);
    ++claim;
  }
  const RangeSet changed = merge_sets(changes) - moved;
  cancel_transfers(previous, next, changed);
  if (!next.delegation)
    perform_action(next, AddressAction::kCancelTransfer,
                   delegation.incoming | (delegation.receivable - delegation.ranges));
  // The parent decides on the rights for addresses that have left the alliance.
  perform_action(next, AddressAction::kEndShares,
                 next.delegation ? changed - find_external_rights(next, changed) : changed);
  if (!have_different_rules(previous, next)) {
    const RangeSet gained = merge_sets(gains) - moved - delegation.incoming - delegation.receivable;
    for (Participant& sender : next.participants) sender.shared = sender.shared - gained;
    perform_action(next, AddressAction::kEndShares, (gained & previous.orphaned) - changed);
    cancel_abandoned_transfers(previous, next);
  }
  end_unfounded_shares(next);
}

void await_stage_choices(const AllianceState& previous, AllianceState& next,
                         const RangeSet& transferred) {
  if (next.active_version < kAwaitedStageChoiceVersion || have_different_rules(previous, next))
    return;
  for (const Participant& child : next.participants) {
    if (child.kind != ParticipantKind::kAlliance) continue;
    const RangeSet unenforced = (child.owned & next.stages.unenforced) | child.withheld;
    const Participant* before = unenforced.empty() ? nullptr : previous.find_participant(child.id);
    if (before == nullptr) continue;
    start_transition(next, {.ranges = unenforced - before->owned - before->withheld - transferred,
                            .participant = child.id});
  }
}

void conclude_share_checks(AllianceState& next) {
  for (Participant& sender : next.participants) {
    if (sender.shared.empty()) sender.nested_shares = {};
    if (sender.shared_prefixes.empty()) continue;
    RangeSet unsettled;
    for (const Transition& transition : next.transitions) {
      const Participant* holder =
          next.find_participant(transition.participant.value_or(ParticipantId{}));
      if (holder != nullptr && holder->kind == ParticipantKind::kAlliance &&
          transition.end == TransitionEnd::kSettlement)
        unsettled = unsettled | (transition.ranges & get_held_ranges(*holder));
    }
    sender.shared_prefixes = unsettled.select_overlapping(sender.shared_prefixes);
    sender.unchecked_shares = sender.unchecked_shares & RangeSet(sender.shared_prefixes);
  }
}

void respond_to_grant(const AllianceState& previous, AllianceState& next) {
  if (!previous.delegation || !next.delegation || !has_holder_tracking_parent(previous) ||
      previous.delegation->version == next.delegation->version)
    return;
  end_revoked_shares(*previous.delegation, *next.delegation, next);
  limit_edge_shares(*previous.delegation, *next.delegation, next);
  withdraw_unenforceable_ranges(*previous.delegation, *next.delegation, next);
  enforce_released_ranges(*previous.delegation, *next.delegation, next);
}

}  // namespace zanmere
