#include "ledger/addresses/transitions.h"

#include <algorithm>

#include "alliance/state_limits.h"
#include "base/error.h"
#include "base/search.h"
#include "ledger/addresses/claims.h"
#include "ledger/addresses/nesting.h"
#include "ledger/addresses/stages.h"
#include "ledger/addresses/transfer_restrictions.h"

namespace zanmere {
namespace {

/// Removes `ranges` from the transitions that would perform `action` here.
void cancel_action(AllianceState& next, AddressAction action, const RangeSet& ranges) {
  for (Transition& transition : next.transitions) {
    if (transition.action == action && transition.end != TransitionEnd::kAcknowledgement)
      transition.ranges = transition.ranges - ranges;
  }
  std::erase_if(next.transitions, [](const Transition& other) { return other.ranges.empty(); });
}

/// `action` is `kEndShares` or `kEndCheckedShares`.
void end_shares(AllianceState& next, AddressAction action, const RangeSet& ranges) {
  const bool ends_unchecked = action == AddressAction::kEndShares;
  for (Participant& sender : next.participants)
    sender.shared = sender.shared - (ends_unchecked ? ranges : ranges - sender.unchecked_shares);
  if (!next.delegation) return;
  const Delegation& delegation = *next.delegation;
  RangeSet shared = ranges & delegation.edge_sendable;
  // `edge_sendable` lacks the rights for excluded addresses, unchecked ones and those of this
  // alliance.
  if (has_holder_tracking_parent(next)) {
    shared = shared | (ranges & delegation.withheld) | (ranges & delegation.shared);
    const RangeSet unchecked = ranges & RangeSet(delegation.edge_shared_prefixes);
    request_from_parent(next, action, unchecked);
    return request_from_parent(next, AddressAction::kEndCheckedShares, shared - unchecked);
  }
  if (tracks_holders(next))
    shared = shared | ((ranges & delegation.assignable) - next.protected_ranges);
  request_from_parent(next, AddressAction::kEndShares, shared);
}

void limit_shares(AllianceState& next, AddressAction action, const RangeSet& ranges) {
  for (Participant& sender : next.participants) {
    if (sender.shared_prefixes.empty()) continue;
    const RangeSet unnamed =
        action == AddressAction::kLimitShares
            ? select_unnamed_ranges(ranges, sender.shared_prefixes,
                                    sender.shared - sender.nested_shares)
            : ranges & RangeSet(select_foreign_prefixes(next, sender.shared_prefixes));
    sender.shared = sender.shared - (unnamed & sender.unchecked_shares);
    sender.nested_shares = sender.nested_shares | unnamed;
  }
  if (next.delegation && !ranges.select_overlapping(next.delegation->edge_shared_prefixes).empty())
    request_from_parent(next, action, ranges);
}

/// Delays the move of the newly accepted `ranges` until each child that holds them has reported
/// the changes that it has saved before it has learnt of `Delegation::departing`.
void await_holder_reports(AllianceState& next, const Participant& receiver,
                          const RangeSet& ranges) {
  if (ranges.empty() || !tracks_holders(next)) return;
  const RangeSet moving = ranges & predict_claim(next, receiver.incoming_prefixes);
  for (const Participant& child : next.participants) {
    if (child.kind == ParticipantKind::kAlliance && child.id != receiver.id)
      start_transition(next, {.ranges = moving & get_held_ranges(child), .participant = child.id});
  }
}

/// `receiver` is absent for every participant.
void accept_transfer(AllianceState& next, const RangeSet& ranges,
                     std::optional<ParticipantId> receiver = std::nullopt) {
  RangeSet requested = ranges;
  for (Participant& participant : next.participants) {
    if (receiver.value_or(participant.id) != participant.id) continue;
    const RangeSet accepted = ranges & RangeSet(participant.incoming_prefixes);
    await_holder_reports(next, participant, accepted - participant.accepted);
    participant.accepted = participant.accepted | accepted;
    requested = requested - find_nested_arrivals(next, participant.incoming_prefixes);
  }
  if (next.delegation &&
      requested.overlaps((next.delegation->receivable - next.delegation->ranges) |
                         next.delegation->incoming))
    request_from_parent(next, AddressAction::kAcceptTransfer, requested);
}

}  // namespace

void start_transition(AllianceState& next, Transition transition) {
  if (transition.ranges.empty() || next.active_version < kLifeCycleVersion) return;
  transition.version = next.version;
  next.transitions.push_back(std::move(transition));
}

void request_from_parent(AllianceState& next, AddressAction action, RangeSet ranges) {
  start_transition(
      next,
      {.end = TransitionEnd::kAcknowledgement, .ranges = std::move(ranges), .action = action});
}

void conclude_transition(AllianceState& next, const Transition& transition) {
  if (transition.action != AddressAction::kAcceptTransfer || !tracks_holders(next))
    return perform_action(next, transition.action, transition.ranges);
  if (const Participant* receiver =
          next.find_participant(transition.participant.value_or(ParticipantId{})))
    accept_transfer(next, transition.ranges & RangeSet(receiver->incoming_prefixes), receiver->id);
}

RangeSet collect_awaited_ranges(const AllianceState& state, const Participant& participant,
                                AddressAction action) {
  RangeSet ranges;
  for (const Transition& transition : state.transitions) {
    if (transition.participant == participant.id && transition.action == action)
      ranges = ranges | transition.ranges;
  }
  return ranges;
}

PrefixList select_committed_transfers(const AllianceState& state, const Participant& receiver) {
  const PrefixList& incoming = receiver.incoming_prefixes;
  if (incoming.empty() || receiver.kind != ParticipantKind::kMember) return {};
  const RangeSet prepared = RangeSet(incoming) - receiver.accepted -
                            collect_awaited_ranges(state, receiver, AddressAction::kAcceptTransfer);
  return incoming.subtract_elements(prepared.select_overlapping(incoming));
}

void cancel_transfers(const AllianceState& previous, AllianceState& next, const RangeSet& ranges) {
  for (Participant& receiver : next.participants) {
    for (const PrefixList& prefixes :
         partition_by_nesting(next, ranges.select_overlapping(receiver.incoming_prefixes))) {
      const RangeSet lost = ranges - collect_reported_obstacles(next, prefixes);
      const PrefixList incoming = lost.select_overlapping(prefixes);
      // A nested prefix that is registered in either state is no part of the transfer.
      const RangeSet concerned =
          lost & predict_claim(previous, incoming) & predict_claim(next, incoming);
      if (!concerned.empty())
        cancel_incoming_prefixes(receiver, concerned.select_overlapping(incoming));
    }
  }
  if (next.delegation)
    request_from_parent(next, AddressAction::kCancelTransfer, ranges & next.delegation->outgoing);
}

void perform_action(AllianceState& next, AddressAction action, const RangeSet& ranges) {
  if (action == AddressAction::kNone || ranges.empty()) return;
  if (action == AddressAction::kSuspendTrial && !can_suspend_trials(next)) return;
  if (action == AddressAction::kEndShares) return end_shares(next, action, ranges);
  if (action == AddressAction::kAcceptTransfer) return accept_transfer(next, ranges);
  if (tracks_holders(next)) {
    if (action == AddressAction::kCheckTransfer) return;
    if (action == AddressAction::kEndCheckedShares) return end_shares(next, action, ranges);
    if (action == AddressAction::kCancelTransfer) return cancel_transfers(next, next, ranges);
    if (action == AddressAction::kLimitShares || action == AddressAction::kLimitForeignShares)
      return limit_shares(next, action, ranges);
    if (action == AddressAction::kResumeTrial && !has_holder_tracking_parent(next)) {
      if (next.delegation) return;
      return perform_action(next, AddressAction::kStartTrial, ranges & next.awaited_trials);
    }
  }
  if (action == AddressAction::kStopTagging || action == AddressAction::kEnforce)
    cancel_trial_start(next, ranges);
  if (action == AddressAction::kStopTagging || action == AddressAction::kRelax ||
      action == AddressAction::kEnforce)
    cancel_action(next, AddressAction::kEnforce, ranges);
  if (action == AddressAction::kEnforce) {
    if (const RangeSet delayed = select_delayed_enforcement(next, ranges); !delayed.empty()) {
      // With the edge as its participant, the transition blocks no step towards a lower stage.
      start_transition(
          next, {.ranges = delayed, .participant = next.participants.front().id, .action = action});
      return perform_action(next, action, ranges - delayed);
    }
  }
  if (next.delegation) return request_from_parent(next, action, ranges);
  RangeSet& stopped = next.stopped_ranges;
  set_target_stage(next.target_stages, next.protected_ranges, action,
                   action == AddressAction::kStartTrial ? ranges - stopped : ranges);
  if (!tracks_holders(next)) return;
  if (action == AddressAction::kStopTagging) stopped = stopped | ranges;
  if (action == AddressAction::kAnnounce) stopped = stopped - ranges;
  stopped = stopped & next.target_stages.untagged;
  RangeSet& awaited = next.awaited_trials;
  if (action == AddressAction::kAnnounce || action == AddressAction::kSuspendTrial)
    awaited = awaited | ranges;
  awaited = awaited & next.target_stages.untagged;
}

void apply_child_request(AllianceState& next, const Participant& child, AddressAction action,
                         const RangeSet& ranges) {
  if (action == AddressAction::kRevokeAcceptance && tracks_holders(next)) {
    find_by(next.participants, &Participant::id, child.id)->accepted = child.accepted - ranges;
    return cancel_action(next, AddressAction::kAcceptTransfer,
                         ranges & predict_claim(next, child.incoming_prefixes));
  }
  const bool is_transfer = action == AddressAction::kAcceptTransfer;
  RangeSet permitted = is_transfer ? ranges & RangeSet(child.incoming_prefixes)
                                   : find_claim(next, child.id, ranges) - next.orphaned;
  if (!is_transfer && action != AddressAction::kStartTrial &&
      (action != AddressAction::kResumeTrial || !tracks_holders(next)))
    return perform_action(next, action, permitted);
  // These send tagged packets to the child, so every router here must know the route first.
  start_transition(next,
                   {.ranges = std::move(permitted), .participant = child.id, .action = action});
}

void cancel_trial_start(AllianceState& next, const RangeSet& ranges) {
  cancel_action(next, AddressAction::kStartTrial, ranges);
}

RangeSet collect_unsettled_ranges(const AllianceState& state) {
  if (state.active_version < kLifeCycleVersion) return {};
  RangeSet ranges = merge_field(state.transitions, &Transition::ranges) |
                    merge_field(state.quarantines, &Quarantine::ranges) |
                    merge_field(state.participants, &Participant::unchecked_shares);
  if (!state.delegation) return ranges | collect_draining_ranges(state);
  // A parent also acknowledges the report of exclusions that exceed its limit and stay delegated.
  return ranges | state.delegation->unsettled |
         (merge_field(state.participants, &Participant::withheld) & state.delegation->ranges);
}

bool can_suspend_trials(const AllianceState& state) {
  return state.active_version >= kRollingUpgradeVersion &&
         (!state.delegation || state.delegation->parent_active_version >= kRollingUpgradeVersion);
}

RangeSet collect_settled_trials(const AllianceState& state) {
  RangeSet ranges = state.stages.unenforced - state.stages.untagged;
  if (state.delegation) ranges = (ranges & state.delegation->ranges) - state.delegation->unsettled;
  for (const Transition& transition : state.transitions) {
    if (transition.end != TransitionEnd::kRouterStart) ranges = ranges - transition.ranges;
  }
  return ranges;
}

void suspend_trial(const AllianceState& previous, AllianceState& next, ParticipantId member_id) {
  const Participant* member = previous.find_participant(member_id);
  if (member == nullptr || member->kind != ParticipantKind::kMember) return;
  const RangeSet ranges = member->owned & collect_settled_trials(previous);
  cancel_trial_start(next, ranges);
  perform_action(next, AddressAction::kSuspendTrial, ranges);
  start_transition(next, {.end = TransitionEnd::kRouterStart,
                          .ranges = ranges,
                          .participant = member_id,
                          .action = AddressAction::kStartTrial});
}

RangeSet find_unenforceable_ranges(const AllianceState& state, const Participant& participant) {
  RangeSet ranges = has_passing_router(state, participant)
                        ? state.stages.unenforced
                        : state.stages.unenforced & participant.reported_unenforceable;
  if (!state.passing_routers.empty()) {
    ranges = ranges | (select_passing_ranges(state, participant.owned | participant.pending) &
                       state.stages.unenforced);
  }
  ranges = ranges | collect_awaited_ranges(state, participant, AddressAction::kStartTrial);
  RangeSet unenforceable = (ranges & participant.owned) | (ranges & participant.pending);
  // The receiver of a transfer already forwards its addresses.
  if (tracks_holders(state) && !participant.incoming_prefixes.empty())
    unenforceable =
        unenforceable | (ranges & participant.receivable & RangeSet(participant.incoming_prefixes));
  return unenforceable;
}

RangeSet collect_unenforceable_ranges(const AllianceState& state) {
  RangeSet passing;
  if (state.active_version >= kPassingRangesVersion) {
    // A router also carries its member's excluded addresses, which another holder could enforce.
    const RangeSet excluded = merge_field(state.participants, &Participant::withheld);
    passing = collect_passing_ranges(state) | select_delayed_enforcement(state, excluded);
  }
  if (state.stages.unenforced.empty()) return passing;
  return passing |
         merge_sets(transform_elements(state.participants, [&](const Participant& participant) {
           return find_unenforceable_ranges(state, participant);
         }));
}

void validate_requested_stages(const AllianceState& previous, const AllianceState& next) {
  if (next.transitions == previous.transitions && next.target_stages == previous.target_stages)
    return;
  StageMap target = next.delegation ? next.stages : next.target_stages;
  apply_transitions(target, next, &Transition::ranges);
  check_limit(count_ranges(target),
              std::max(kMaxUnenforcedRangeCount, count_ranges(previous.stages)),
              "unenforced ranges");
}

}  // namespace zanmere
