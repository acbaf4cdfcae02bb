// What a child reports about a transfer out of it, and what its parent concludes (see senders.h).

#include "ledger/nesting.h"
#include "ledger/senders.h"
#include "ledger/transitions.h"

namespace zanmere {
namespace {

/// Returns the blocks of `offered` in which several participants own addresses.
RangeSet find_divided_blocks(const AllianceState& state, const RangeSet& offered) {
  const PrefixList blocks(offered.to_prefixes());
  RangeSet divided;
  RangeSet occupied;
  for (const Participant& participant : state.participants) {
    const RangeSet own_blocks((participant.owned & offered).select_overlapping(blocks));
    if (own_blocks.empty()) continue;
    divided = divided | (own_blocks & occupied);
    occupied = occupied | own_blocks;
  }
  return divided;
}

/// An ancestor before `kCorrectedRulesVersion` names no prefixes, so they are inferred from
/// `offered`.
RangeSet infer_obstacles(const AllianceState& state, const RangeSet& offered) {
  RangeSet obstacles = find_divided_blocks(state, offered);
  for (const Participant& participant : state.participants) {
    const RangeSet owned = participant.owned & offered;
    if (owned.empty()) continue;
    // A hole can make a nested prefix a block of its own.
    const RangeSet nested =
        (RangeSet(owned.select_overlapping(participant.prefixes)) & offered) - owned;
    obstacles = obstacles | find_owned_ranges(state, nested);
    if (has_corrected_rules(state)) obstacles = obstacles | (nested & state.orphaned);
  }
  return obstacles;
}

/// Returns the part of `offered` that has a further sender.
RangeSet find_shared_ranges(const AllianceState& state, const RangeSet& offered) {
  RangeSet ranges;
  for (const Participant& sender : state.participants) {
    RangeSet shared = sender.shared & offered;
    if (shared.empty()) continue;
    if (sender.kind == ParticipantKind::kMember)
      shared = shared - (has_corrected_rules(state) ? get_held_ranges(sender) : sender.owned);
    ranges = ranges | shared;
  }
  return ranges;
}

/// Returns the outgoing prefixes of which a member would keep a part, because of a longer prefix
/// above this alliance.
RangeSet find_partial_transfers(const AllianceState& state, const Delegation& delegation) {
  const PrefixList& prefixes = delegation.outgoing_prefixes;
  RangeSet obstacles;
  const RangeSet remaining = predict_claim(state, prefixes) - delegation.outgoing;
  for (const Participant& member : state.participants) {
    if (member.kind == ParticipantKind::kMember && !remaining.empty())
      obstacles =
          obstacles | RangeSet((remaining & get_held_ranges(member)).select_overlapping(prefixes));
  }
  return obstacles & delegation.outgoing;
}

}  // namespace

RangeSet find_blocked_transfers(const AllianceState& state) {
  RangeSet ranges;
  for (const Participant& child : state.participants) {
    const auto& [blocked, shared] = child.reported_restrictions;
    if (blocked.empty() && shared.empty()) continue;
    const RangeSet offered =
        has_corrected_rules(state) ? get_held_ranges(child) : child.receivable & child.owned;
    ranges = ranges | ((blocked | (shared - child.shared)) & offered);
  }
  return ranges;
}

TransferRestrictions collect_transfer_restrictions(const AllianceState& state) {
  if (!state.delegation) return {};
  const Delegation& delegation = *state.delegation;
  const RangeSet offered =
      has_corrected_parent(state) ? delegation.outgoing : delegation.receivable & delegation.ranges;
  if (offered.empty()) return {};
  const Nesting nesting = resolve_nesting(state, delegation.outgoing_prefixes, delegation.outgoing);
  const RangeSet foreign = nesting.nested | nesting.aggregated |
                           (collect_reported_obstacles(state) & offered) |
                           infer_obstacles(state, offered - RangeSet(delegation.outgoing_prefixes));
  TransferRestrictions restrictions{.blocked = foreign | (find_blocked_transfers(state) & offered) |
                                               find_partial_transfers(state, delegation)};
  restrictions.shared = find_shared_ranges(state, offered);
  if (has_corrected_parent(state))
    restrictions.shared = (restrictions.shared | restrictions.blocked) - foreign;
  return restrictions;
}

TransferRestrictions collect_uncorrected_restrictions(const AllianceState& state) {
  if (!state.delegation || state.delegation->receivable.empty()) return {};
  const RangeSet offered = state.delegation->receivable & state.delegation->ranges;
  return {(find_blocked_transfers(state) & offered) | find_divided_blocks(state, offered),
          find_shared_ranges(state, offered)};
}

}  // namespace zanmere
