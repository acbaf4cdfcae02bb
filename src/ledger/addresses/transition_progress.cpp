#include "ledger/addresses/transition_progress.h"

#include <algorithm>

#include "base/search.h"
#include "ledger/addresses/attachment.h"
#include "ledger/addresses/claims.h"
#include "ledger/addresses/ownership.h"
#include "ledger/addresses/transfer_restrictions.h"
#include "ledger/addresses/transitions.h"
#include "ledger/core/migration.h"
#include "ledger/progress/progress.h"

namespace zanmere {
namespace {

/// Returns whether the member has lost the prefixes for which `transition` awaits its router.
bool is_obsolete(const AllianceState& state, const Transition& transition) {
  if (transition.end != TransitionEnd::kRouterStart || !transition.participant) return false;
  const Participant* member = state.find_participant(*transition.participant);
  if (member == nullptr) return true;
  return transition.action == AddressAction::kAcceptTransfer &&
         transition.ranges.select_overlapping(member->incoming_prefixes).empty();
}

/// Such a transition can wait for any time, so it delays no later one.
bool awaits_router(const Transition& transition) {
  return transition.end == TransitionEnd::kRouterStart ||
         (transition.end == TransitionEnd::kSettlement &&
          transition.action == AddressAction::kEnforce);
}

/// Collects the addresses whose protection, owner or senders a change is meant to alter.
struct AddressCollector {
  void operator()(const AddParticipant& change) { add_assignment(change.name, change.prefixes); }

  void operator()(const UpdatePrefixes& change) {
    if (change.action == PrefixAction::kAdd)
      return add_assignment(change.participant, change.prefixes);
    if (change.action == PrefixAction::kPassNatively) return;
    const Participant* participant = state.find_participant(change.participant);
    const bool is_member = participant == nullptr || participant->kind == ParticipantKind::kMember;
    // A withdrawal from a member is in force once it is confirmed, as P4 defines.
    if (change.action == PrefixAction::kRemove && is_member && !change.is_import) return;
    concerned.emplace_back(change.prefixes);
    if (change.action == PrefixAction::kTransfer || change.action == PrefixAction::kPrepareTransfer)
      to_move.push_back(concerned.back());
    // Imports have made the same exclusion at each level, and end it from the bottom up.
    if (change.action == PrefixAction::kInclude && !change.is_import)
      to_protect.push_back(concerned.back());
  }

  void operator()(const ReleasePrefix& change) { concerned.emplace_back(change.prefix); }

  void operator()(const SetStage& change) {
    RangeSet ranges = change.prefixes.empty() ? unsettled : RangeSet(change.prefixes);
    concerned.push_back(change.participant ? select_claimed(*change.participant, ranges) : ranges);
  }

  void operator()(const auto& /*change*/) {}

  [[nodiscard]] RangeSet select_claimed(const std::string& name, const RangeSet& ranges) const {
    const Participant* participant = ranges.empty() ? nullptr : state.find_participant(name);
    if (participant == nullptr) return {};
    const RangeSet pending = ranges & participant->pending;
    return pending | find_claim(state, participant->id, ranges - pending);
  }

  void add_assignment(const std::string& name, const std::vector<Prefix>& prefixes) {
    const RangeSet ranges = RangeSet(prefixes) & unsettled;
    // Resolving the claims for each change of a large request would take quadratic time.
    concerned.push_back(is_single_change ? select_claimed(name, ranges) : ranges);
    for (const Prefix& prefix : prefixes) {
      if (state.delegation && !state.protected_ranges.overlaps(RangeSet(prefix)))
        to_protect.emplace_back(prefix);
    }
  }

  const AllianceState& state;
  bool is_single_change;
  RangeSet unsettled = collect_unsettled_ranges(state);
  std::vector<RangeSet> concerned;
  std::vector<RangeSet> to_protect;
  std::vector<RangeSet> to_move;
};

/// Returns the part of `incoming`, a request's transferred addresses, that can still move.
RangeSet select_still_incoming(const AllianceState& next, const RangeSet& incoming,
                               const RangeSet& unsettled) {
  // Until a transfer is settled, a child can report an obstacle in any part of it. That includes
  // a part whose rights have not changed, because an earlier transfer covers it.
  const RangeSet blocked = select_blocked_ranges(next, incoming);
  if (tracks_holders(next) && (incoming.overlaps(unsettled) || !blocked.empty())) return incoming;
  return incoming & (merge_field(next.participants, &Participant::accepted) | blocked | unsettled);
}

}  // namespace

bool has_quarantine_ended(const Ledger& ledger, const Quarantine& quarantine) {
  // After a transfer or a share, routers below another participant may still use the addresses.
  const auto is_unsettled = [&](const Transition& transition) {
    return transition.participant && transition.version.revision <= quarantine.revision &&
           transition.ranges.overlaps(quarantine.ranges) &&
           !is_settled_below(ledger, transition.version.revision, transition.participant);
  };
  return is_settled_below(ledger, quarantine.revision, quarantine.previous_owner) &&
         std::ranges::none_of(ledger.state.transitions, is_unsettled);
}

bool is_transition_due(const Ledger& ledger, const Transition& transition) {
  const AllianceState& state = ledger.state;
  if (transition.end == TransitionEnd::kAcknowledgement)
    return !state.delegation || (state.delegation->request_version >= transition.version &&
                                 !awaits_granted_stage(state, transition));
  if (transition.action == AddressAction::kAlignStage) return can_align_stages(state, transition);
  if (transition.end == TransitionEnd::kSwitchTime)
    return ledger.settled_revision >= transition.version.revision;
  if (!is_settled_below(ledger, transition.version.revision, transition.participant)) return false;
  if (transition.end == TransitionEnd::kSettlement && transition.action == AddressAction::kNone)
    return true;
  if (transition.action == AddressAction::kEnforce &&
      select_delayed_enforcement(state, transition.ranges) == transition.ranges)
    return false;
  const auto overlaps = [&](const auto& other) { return other.ranges.overlaps(transition.ranges); };
  return std::ranges::none_of(state.quarantines, overlaps) &&
         std::none_of(state.transitions.data(), &transition, [&](const Transition& earlier) {
           return !awaits_router(earlier) && overlaps(earlier);
         });
}

std::optional<AllianceState> end_transitions(const Ledger& ledger,
                                             const RecordObservations& observations) {
  const AllianceState& state = ledger.state;
  std::vector<Transition> remaining;
  std::vector<const Transition*> ended;
  for (const Transition& transition : state.transitions) {
    if (is_obsolete(state, transition)) continue;
    const bool has_elapsed =
        !transition.has_timer() ||
        std::ranges::count(observations.elapsed_transitions, transition.get_key()) > 0;
    if (has_elapsed && is_transition_due(ledger, transition)) {
      ended.push_back(&transition);
    } else {
      remaining.push_back(transition);
    }
  }
  const auto has_trial = [&](ParticipantId id) {
    const Participant* member = state.find_participant(id);
    return member != nullptr && member->owned.overlaps(collect_settled_trials(state));
  };
  if (remaining.size() == state.transitions.size() && observations.router_settings.empty() &&
      std::ranges::none_of(observations.stopped_members, has_trial))
    return std::nullopt;

  AllianceState next = begin_revision(state);
  next.transitions = std::move(remaining);
  visit_routers(next, [&](Router& router) {
    if (const auto* setting =
            find_by(observations.router_settings, &RouterSetting::router, router.id))
      router.passes_until_enrolled = setting->passes_until_enrolled;
  });
  std::erase_if(next.passing_routers, [&](const PassingRouter& router) {
    return std::ranges::count(observations.router_settings, RouterSetting{router.id, false}) > 0;
  });
  for (const Transition* transition : ended) {
    if (transition->end == TransitionEnd::kSwitchTime) {
      start_transition(next, {.end = TransitionEnd::kGracePeriod,
                              .ranges = transition->ranges,
                              .participant = transition->participant,
                              .switch_time = observations.switch_time});
    } else if (transition->action == AddressAction::kAlignStage) {
      align_stages(next, *transition);
    } else if (transition->end != TransitionEnd::kAcknowledgement) {
      conclude_transition(next, *transition);
    }
  }
  for (const ParticipantId member : observations.stopped_members)
    suspend_trial(state, next, member);
  return next;
}

bool awaits_owner_switch(const Ledger& ledger, Revision revision) {
  const std::optional<Delegation>& delegation = ledger.state.delegation;
  // The grace period of a parent at version 2 is shorter than the wait for the switch time.
  const bool does_parent_wait =
      !delegation || delegation->parent_active_version >= kRollingUpgradeVersion;
  return std::ranges::any_of(ledger.state.transitions, [&](const Transition& transition) {
    if (transition.end == TransitionEnd::kSwitchTime)
      return transition.version.revision <= revision;
    return transition.switch_time &&
           (!does_parent_wait || transition.version.revision > ledger.settled_revision);
  });
}

bool track_request(AllianceState& state, const std::vector<Change>& changes) {
  if (state.active_version < kLifeCycleVersion) return false;
  AddressCollector collector{state, changes.size() == 1};
  for (const Change& change : changes) std::visit(collector, change);
  const Revision revision = state.version.revision;
  state.unfinished_requests.push_back({revision, merge_sets(collector.concerned),
                                       merge_sets(collector.to_protect),
                                       merge_sets(collector.to_move)});
  update_unfinished_requests(state);
  return find_by(state.unfinished_requests, &UnfinishedRequest::revision, revision) != nullptr;
}

void update_unfinished_requests(AllianceState& next) {
  if (next.unfinished_requests.empty()) return;
  const RangeSet unsettled = collect_unsettled_ranges(next);
  for (UnfinishedRequest& request : next.unfinished_requests) {
    request.unsettled = (request.unsettled | request.unprotected | request.incoming) & unsettled;
    if (!request.incoming.empty())
      request.incoming = select_still_incoming(next, request.incoming, unsettled);
    request.unprotected = request.unprotected - next.protected_ranges;
    if (request.unprotected.empty()) continue;
    // A later request may have withdrawn or excluded the addresses again.
    request.unprotected =
        merge_field(resolve_claims(next, next, request.unprotected), &Claim::ranges) -
        next.orphaned - collect_exclusions(next);
    if (next.delegation) request.unprotected = request.unprotected & next.delegation->assignable;
    if (has_holder_tracking_parent(next))
      request.unprotected = find_held_ranges(next, request.unprotected);
  }
  std::erase_if(next.unfinished_requests, [](const UnfinishedRequest& request) {
    return request.unsettled.empty() && request.unprotected.empty() && request.incoming.empty();
  });
}

}  // namespace zanmere
