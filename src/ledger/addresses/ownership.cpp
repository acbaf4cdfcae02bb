#include "ledger/addresses/ownership.h"

#include <algorithm>

#include "base/search.h"
#include "ledger/addresses/attachment.h"
#include "ledger/addresses/holders.h"
#include "ledger/addresses/imports.h"
#include "ledger/addresses/senders.h"
#include "ledger/addresses/stages.h"
#include "ledger/addresses/transfer_restrictions.h"
#include "ledger/addresses/transitions.h"
#include "ledger/core/hosted_nodes.h"

namespace zanmere {
namespace {

/// Returns the addresses that participants lose because `next` lacks one of their prefixes.
RangeSet find_withdrawn_ranges(const AllianceState& previous, const AllianceState& next,
                               const std::vector<Claim>& claims, const RangeSet& scope) {
  const auto previous_claims = resolve_claims(previous, next, scope);
  std::vector<RangeSet> withdrawn;
  for (std::size_t index = 0; index < previous_claims.size(); ++index) {
    const RangeSet& ranges = previous_claims[index].changed_ranges;
    const auto* after = next.find_participant(previous.participants[index].id);
    withdrawn.push_back(
        after == nullptr ? ranges : ranges - claims[after - next.participants.data()].ranges);
  }
  return merge_sets(withdrawn);
}

void quarantine_lost_ranges(const AllianceState& previous, AllianceState& next,
                            const RangeSet& transferred) {
  next.orphaned = next.orphaned - transferred;
  for (const Participant& before : previous.participants) {
    const auto* after = next.find_participant(before.id);
    RangeSet lost = after == nullptr ? before.owned : before.owned - after->owned - transferred;
    if (!lost.empty())
      next.quarantines.push_back({next.version.revision, before.id, std::move(lost)});
  }
}

/// An exclusion outlives the withdrawal of its prefix, because the non-member is still there.
void update_exclusions(const AllianceState& previous, AllianceState& next) {
  if (!next.delegation || next.active_version < kLifeCycleVersion) {
    next.orphaned_exclusions = {};
    return;
  }
  const RangeSet before = collect_exclusions(previous);
  next.orphaned = next.orphaned & (next.protected_ranges | next.delegation->assignable);
  next.orphaned_exclusions = before & next.orphaned & next.delegation->assignable;
  const RangeSetDelta delta = compute_delta(before, collect_exclusions(next));
  start_transition(next,
                   {.end = TransitionEnd::kAcknowledgement, .ranges = delta.added | delta.removed});
}

void update_grant_revisions(const AllianceState& previous, AllianceState& next) {
  const bool concerns_every_child = previous.protected_ranges != next.protected_ranges ||
                                    previous.stages != next.stages ||
                                    previous.replicas != next.replicas;
  for (Participant& child : next.participants) {
    if (child.kind != ParticipantKind::kAlliance) continue;
    const auto* before = previous.find_participant(child.id);
    if (concerns_every_child || before == nullptr ||
        derive_delegation(previous, *before) != derive_delegation(next, child)) {
      child.grant_revision = next.version.revision;
    }
  }
}

/// Requires both states to be restricted to `scope`.
void derive_ownership(const AllianceState& previous, AllianceState& next, const RangeSet& scope,
                      const RangeSet& moved) {
  const auto claims = resolve_claims(next, previous, scope);
  next.orphaned =
      (next.orphaned | find_withdrawn_ranges(previous, next, claims, scope)) -
      (merge_field(claims, &Claim::changed_ranges) - find_remaining_withdrawals(previous, moved));

  // `owned` first holds all that a participant is entitled to. Quarantines are subtracted below.
  for (std::size_t index = 0; index < claims.size(); ++index) {
    Participant& participant = next.participants[index];
    const RangeSet held =
        tracks_holders(next)
            ? select_delegated_ranges(next, participant, claims[index].ranges - next.orphaned)
            : RangeSet();
    participant.owned = claims[index].ranges - get_excluded_ranges(participant) - next.orphaned;
    participant.pending = {};
    if (next.delegation) {
      participant.pending = participant.owned & next.delegation->pending;
      participant.owned = participant.owned & next.delegation->ranges;
    }
    participant.withheld = held - participant.owned;
    if (const Participant* before =
            participant.withheld.empty() ? nullptr : previous.find_participant(participant.id)) {
      participant.owned =
          participant.owned | select_draining_ranges(next, participant.withheld & before->owned);
    }
  }
  const RangeSet transferred = find_transferred_ranges(previous, next, moved);
  quarantine_lost_ranges(previous, next, transferred);
  // The former root no longer waits for this alliance's routers.
  if (!next.delegation && previous.delegation && !previous.delegation->pending.empty())
    next.quarantines.push_back({next.version.revision, {}, previous.delegation->pending});
  if (!next.delegation) update_protection(next, claims);

  const RangeSet quarantined = merge_field(next.quarantines, &Quarantine::ranges);
  for (Participant& participant : next.participants) {
    participant.pending = participant.pending | (participant.owned & quarantined);
    participant.owned = participant.owned - quarantined;
    // A child does not learn of this quarantine, and must not take a quickly ended exclusion for a
    // loss.
    if (const Participant* before = participant.pending.empty() || !tracks_holders(next)
                                        ? nullptr
                                        : previous.find_participant(participant.id))
      participant.withheld = participant.withheld | (participant.pending & before->withheld);
  }
  await_stage_choices(previous, next, transferred);
  if (tracks_holders(next)) end_obsolete_rights(previous, next, claims, moved);
  update_senders(previous, next, claims, transferred);
  update_exclusions(previous, next);
  update_grant_revisions(previous, next);
}

/// Returns the addresses for which some input of `derive_ownership` differs between the states.
RangeSet find_changed_addresses(const AllianceState& previous, const AllianceState& next) {
  if (previous.delegation.has_value() != next.delegation.has_value() ||
      have_different_rules(previous, next) ||
      knows_target_stages(previous) != knows_target_stages(next))
    return RangeSet(std::array{Prefix{{Family::kIpv4}}, Prefix{{Family::kIpv6}}});
  std::vector<RangeSet> changes;
  const auto compare_sets = [&](const RangeSet& before, const RangeSet& after) {
    if (before == after) return;
    const RangeSetDelta delta = compute_delta(before, after);
    changes.push_back(delta.added | delta.removed);
  };
  const auto compare_prefixes = [&](const PrefixList& before, const PrefixList& after) {
    changes.emplace_back(before.subtract_elements(after));
    changes.emplace_back(after.subtract_elements(before));
  };
  const auto compare_participants = [&](const Participant& before, const Participant& after) {
    for (const auto list : {&Participant::prefixes, &Participant::exclusions,
                            &Participant::incoming_prefixes, &Participant::shared_prefixes}) {
      compare_prefixes(before.*list, after.*list);
    }
    for (const auto set :
         {&Participant::reported_exclusions, &Participant::shared, &Participant::accepted,
          &Participant::outgoing, &Participant::nested_shares, &Participant::unchecked_shares})
      compare_sets(before.*set, after.*set);
    if (tracks_holders(next) && before.reported_restrictions != after.reported_restrictions) {
      for (const auto set :
           {&TransferRestrictions::blocked, &TransferRestrictions::shared,
            &TransferRestrictions::nested_blocked, &TransferRestrictions::nested_shared})
        compare_sets(before.reported_restrictions.*set, after.reported_restrictions.*set);
      compare_prefixes(before.reported_restrictions.nested_prefixes,
                       after.reported_restrictions.nested_prefixes);
    }
  };
  const Participant absent;
  for (const Participant& before : previous.participants) {
    const Participant* after = next.find_participant(before.id);
    compare_participants(before, after != nullptr ? *after : absent);
  }
  for (const Participant& after : next.participants) {
    if (previous.find_participant(after.id) == nullptr) compare_participants(absent, after);
  }
  // Both lists keep their order, and new entries are appended.
  const auto compare_lists = [&](const auto& before, const auto& after) {
    auto remaining = after.begin();
    for (const auto& entry : before) {
      if (remaining != after.end() && *remaining == entry) {
        ++remaining;
      } else {
        changes.push_back(entry.ranges);
      }
    }
    for (; remaining != after.end(); ++remaining) changes.push_back(remaining->ranges);
  };
  compare_lists(previous.quarantines, next.quarantines);
  compare_lists(previous.transitions, next.transitions);
  compare_sets(previous.protected_ranges, next.protected_ranges);
  compare_sets(previous.orphaned, next.orphaned);
  for (const auto stages : {&AllianceState::stages, &AllianceState::target_stages}) {
    compare_sets((previous.*stages).unenforced, (next.*stages).unenforced);
    compare_sets((previous.*stages).untagged, (next.*stages).untagged);
  }
  if (previous.delegation && next.delegation) {
    for (const auto set : kDelegatedSets)
      compare_sets(*previous.delegation.*set, *next.delegation.*set);
    for (const auto list : kDelegatedPrefixLists)
      compare_prefixes(*previous.delegation.*list, *next.delegation.*list);
  }
  RangeSet changed = merge_sets(changes);
  // A change of one address can cancel the transfer of a whole prefix.
  for (const Participant& receiver : next.participants) {
    if (tracks_holders(next) && !receiver.incoming_prefixes.empty())
      changed = changed | RangeSet(changed.select_overlapping(receiver.incoming_prefixes));
  }
  return changed;
}

/// Sets the fields of `kProtocolVersion4`.
void delegate_holdings(const AllianceState& state, const Participant& child,
                       Delegation& delegation) {
  const auto select_held = [&](const RangeSet& ranges) {
    return (ranges & child.owned) | (ranges & child.withheld);
  };
  const auto add_outgoing = [&](const RangeSet& ranges, const PrefixList& prefixes) {
    const RangeSet outgoing = select_held(ranges);
    delegation.outgoing = delegation.outgoing | outgoing;
    delegation.outgoing_prefixes =
        delegation.outgoing_prefixes.add_elements(outgoing.select_overlapping(prefixes));
  };
  const auto add_edge_shares = [&](const RangeSet& ranges, const PrefixList& prefixes) {
    delegation.edge_shared_prefixes = delegation.edge_shared_prefixes.add_elements(
        select_held(ranges).select_overlapping(prefixes));
  };
  delegation.withheld = child.withheld;
  delegation.shared = child.shared;
  delegation.share_check_revision = child.share_check_revision;
  const RangeSet predicted = predict_claim(state, child.incoming_prefixes);
  RangeSet incoming = collect_transferable_ranges(state, predicted);
  // The receiver must exclude every unprotected address of an offered prefix.
  if (!has_holder_tracking_parent(state)) {
    incoming =
        incoming | ((predicted & RangeSet(incoming.select_overlapping(child.incoming_prefixes))) -
                    state.protected_ranges);
  }
  delegation.incoming = incoming - select_held(incoming);
  const RangeSet rights = child.shared | child.receivable | delegation.incoming;
  delegation.nested_shares = child.nested_shares;
  for (const Participant& other : state.participants) {
    if (other.id != child.id && !other.incoming_prefixes.empty())
      add_outgoing(predict_claim(state, other.incoming_prefixes), other.incoming_prefixes);
    if (other.id != child.id && !other.accepted.empty()) {
      // An obstacle stays open to the changes that remove it.
      for (const PrefixList& prefixes : partition_by_nesting(state, other.incoming_prefixes)) {
        delegation.departing =
            delegation.departing | (select_held(predict_claim(state, prefixes) & other.accepted) -
                                    collect_reported_obstacles(state, prefixes));
      }
    }
    if (!other.shared_prefixes.empty()) add_edge_shares(other.shared, other.shared_prefixes);
  }
  if (const auto& own = state.delegation) {
    add_outgoing(has_holder_tracking_parent(state) ? own->outgoing : own->receivable & own->ranges,
                 own->outgoing_prefixes);
    delegation.departing = delegation.departing | select_held(own->departing);
    delegation.nested_shares = delegation.nested_shares | (rights & own->nested_shares);
    add_edge_shares(RangeSet(own->edge_shared_prefixes), own->edge_shared_prefixes);
  }
}

}  // namespace

AllianceState restrict_state(AllianceState state, const RangeSet& scope) {
  visit_address_lists(state, [&]<typename List>(List& list) {
    if constexpr (std::is_same_v<List, PrefixList>) {
      list = scope.select_overlapping(list);
    } else {
      list = list & scope;
    }
  });
  return state;
}

void update_ownership(const AllianceState& previous, AllianceState& next) {
  conclude_share_checks(next);
  respond_to_grant(previous, next);
  const RangeSet moved = advance_transfers(previous, next);
  update_ownership_within(previous, next, find_changed_addresses(previous, next), moved);
  record_lost_ranges(previous, next);
  trim_import_records(previous, next);
}

void update_ownership_within(const AllianceState& previous, AllianceState& next,
                             const RangeSet& scope, const RangeSet& moved) {
  AllianceState part = restrict_state(next, scope);
  derive_ownership(restrict_state(previous, scope), part, scope, moved);
  const auto replace_scope = [&](RangeSet& set, const RangeSet& derived) {
    set = apply_delta(set, {derived, scope});
  };
  replace_scope(next.orphaned, part.orphaned);
  replace_scope(next.orphaned_exclusions, part.orphaned_exclusions);
  if (!next.delegation) {
    replace_scope(next.protected_ranges, part.protected_ranges);
    for (const auto stages : {&AllianceState::stages, &AllianceState::target_stages}) {
      replace_scope((next.*stages).unenforced, (part.*stages).unenforced);
      replace_scope((next.*stages).untagged, (part.*stages).untagged);
    }
  }
  const auto append_new_entries = [](auto& list, const auto& derived) {
    list.insert(list.end(), derived.begin() + list.size(), derived.end());
  };
  append_new_entries(next.quarantines, part.quarantines);
  append_new_entries(next.transitions, part.transitions);
  for (auto derived = part.participants.begin(); Participant & participant : next.participants) {
    for (const auto set : {&Participant::owned, &Participant::pending, &Participant::sendable,
                           &Participant::receivable, &Participant::shared, &Participant::outgoing,
                           &Participant::withheld}) {
      replace_scope(participant.*set, *derived.*set);
    }
    const PrefixList cancelled = scope.select_overlapping(participant.incoming_prefixes)
                                     .subtract_elements(derived->incoming_prefixes);
    if (!cancelled.empty()) cancel_incoming_prefixes(participant, cancelled);
    participant.grant_revision = derived->grant_revision;
    ++derived;
    // An endpoint can change outside `scope`.
    const Participant* before = previous.find_participant(participant.id);
    if (before != nullptr &&
        list_hosted_nodes(previous, *before) != list_hosted_nodes(next, participant)) {
      participant.grant_revision = next.version.revision;
    }
  }
}

Delegation derive_delegation(const AllianceState& state, const Participant& child) {
  return derive_delegation(state, child, RangeSet(child.prefixes));
}

Delegation derive_delegation(const AllianceState& state, const Participant& child,
                             const RangeSet& registered) {
  Delegation delegation{
      .version = {state.version.incarnation, child.grant_revision},
      .ranges = child.owned,
      .assignable = registered - child.pending,
      .sendable = child.sendable,
      .receivable = child.receivable,
      .unsettled = collect_unsettled_ranges(state) &
                   (registered | RangeSet(child.incoming_prefixes) | child.sendable |
                    (tracks_holders(state) ? child.shared : RangeSet())),
      .request_version = child.request_version,
      .node_endpoints = list_hosted_nodes(state, child),
      .parent_active_version = std::max(state.active_version, kLifeCycleVersion)};
  if (state.delegation) {
    // Unlike an intersection, this keeps the chunks that lose nothing.
    delegation.assignable =
        delegation.assignable -
        compute_delta(state.delegation->assignable, delegation.assignable).added;
  }
  for (const Participant& sender : state.participants) {
    if (sender.id != child.id && !sender.sendable.empty())
      delegation.edge_sendable = delegation.edge_sendable | (sender.sendable & child.owned);
  }
  if (tracks_holders(state)) delegate_holdings(state, child, delegation);
  delegate_target_stages(state, delegation);
  delegation.pending = select_new_addresses(state, child);
  delegation.has_ancestor_below_version_4 =
      tracks_holders(state) && !state.has_version_4_everywhere();
  return delegation;
}

RangeSet collect_exclusions(const AllianceState& state) {
  std::vector<RangeSet> exclusions = transform_elements(state.participants, get_excluded_ranges);
  const auto claims = resolve_claims(state, state, merge_sets(exclusions));
  for (std::size_t index = 0; index < claims.size(); ++index) {
    if (exclusions[index].empty()) continue;
    const RangeSet incoming = predict_claim(state, state.participants[index].incoming_prefixes);
    RangeSet claimed = claims[index].ranges;
    RangeSet copied = incoming - state.protected_ranges;
    if (tracks_holders(state)) {
      // Only the holder's exclusion has an effect.
      claimed = claimed - state.orphaned;
      copied = copied - find_held_ranges(state, copied);
    }
    exclusions[index] = exclusions[index] & (claimed | copied);
  }
  exclusions.push_back(state.active_version < kLifeCycleVersion
                           ? state.orphaned - state.protected_ranges
                           : state.orphaned_exclusions);
  RangeSet ranges = merge_sets(exclusions);
  if (!state.delegation || !tracks_holders(state)) return ranges;
  // The parent would apply these to the protected addresses that a transfer brings here.
  return ranges - (state.delegation->receivable - state.delegation->ranges);
}

}  // namespace zanmere
