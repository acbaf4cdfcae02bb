#include "ledger/addresses/transfer_restrictions.h"

#include "ledger/addresses/claims.h"
#include "ledger/addresses/nesting.h"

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

/// An ancestor before `kProtocolVersion4` names no prefixes, so they are inferred from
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
    if (tracks_holders(state)) obstacles = obstacles | (nested & state.orphaned);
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
      shared = shared - (tracks_holders(state) ? get_held_ranges(sender) : sender.owned);
    ranges = ranges | shared;
  }
  return ranges;
}

/// Returns those outgoing `prefixes` of which a member would keep a part, because of a longer
/// prefix above this alliance.
RangeSet find_partial_transfers(const AllianceState& state, const Delegation& delegation,
                                const PrefixList& prefixes) {
  RangeSet obstacles;
  const RangeSet remaining = predict_claim(state, prefixes) - delegation.outgoing;
  for (const Participant& member : state.participants) {
    if (member.kind == ParticipantKind::kMember && !remaining.empty())
      obstacles =
          obstacles | RangeSet((remaining & get_held_ranges(member)).select_overlapping(prefixes));
  }
  return obstacles & delegation.outgoing;
}

PrefixList select_nested_prefixes(const PrefixList& prefixes) {
  PrefixList::Builder nested;
  std::optional<Prefix> covering;
  for (const Prefix& prefix : prefixes) {
    if (covering && covering->contains(prefix)) {
      nested.append_element(prefix);
    } else {
      covering = prefix;
    }
  }
  return nested.finish_list();
}

/// Returns the values of `blocked` and `shared` that apply to a transfer of all `prefixes`.
std::pair<RangeSet, RangeSet> select_restrictions(const TransferRestrictions& reported,
                                                  const PrefixList& prefixes) {
  if (reported.nested_prefixes.empty()) return {reported.blocked, reported.shared};
  const RangeSet nested =
      RangeSet(prefixes) - RangeSet(prefixes.subtract_elements(reported.nested_prefixes));
  return {(reported.blocked - nested) | (reported.nested_blocked & nested),
          (reported.shared - nested) | (reported.nested_shared & nested)};
}

/// Sets `blocked` and `shared` for a transfer of `prefixes`, which takes `offered`.
TransferRestrictions find_restrictions(const AllianceState& state, const Delegation& delegation,
                                       const PrefixList& prefixes, const RangeSet& offered) {
  const Nesting nesting = resolve_nesting(state, prefixes, delegation.outgoing & offered);
  const RangeSet foreign = nesting.nested | nesting.aggregated |
                           (collect_reported_obstacles(state, prefixes) & offered) |
                           infer_obstacles(state, offered - RangeSet(prefixes));
  TransferRestrictions restrictions{.blocked = foreign |
                                               (find_blocked_transfers(state, prefixes) & offered) |
                                               find_partial_transfers(state, delegation, prefixes)};
  restrictions.shared = find_shared_ranges(state, offered);
  if (has_holder_tracking_parent(state))
    restrictions.shared = (restrictions.shared | restrictions.blocked) - foreign;
  return restrictions;
}

}  // namespace

std::vector<PrefixList> partition_by_nesting(const AllianceState& state,
                                             const PrefixList& prefixes) {
  if (prefixes.empty()) return {};
  PrefixList others = prefixes;
  for (const Participant& child : state.participants) {
    if (const PrefixList& nested = child.reported_restrictions.nested_prefixes; !nested.empty())
      others = others.subtract_elements(nested);
  }
  if (others.empty() || others == prefixes) return {prefixes};
  return {prefixes.subtract_elements(others), others};
}

RangeSet collect_reported_obstacles(const AllianceState& state, const PrefixList& prefixes) {
  RangeSet ranges;
  for (const Participant& child : state.participants) {
    const auto [blocked, shared] = select_restrictions(child.reported_restrictions, prefixes);
    if (!blocked.empty()) ranges = ranges | ((blocked - shared) & get_held_ranges(child));
  }
  return ranges;
}

RangeSet find_blocked_transfers(const AllianceState& state, const PrefixList& prefixes) {
  RangeSet ranges;
  for (const Participant& child : state.participants) {
    const auto [blocked, shared] = select_restrictions(child.reported_restrictions, prefixes);
    if (blocked.empty() && shared.empty()) continue;
    const RangeSet offered =
        tracks_holders(state) ? get_held_ranges(child) : child.receivable & child.owned;
    ranges = ranges | ((blocked | (shared - child.shared)) & offered);
  }
  return ranges;
}

RangeSet select_blocked_ranges(const AllianceState& state, const RangeSet& ranges) {
  if (ranges.empty()) return {};
  return ranges & find_blocked_transfers(state, PrefixList(ranges.to_prefixes()));
}

TransferRestrictions collect_transfer_restrictions(const AllianceState& state) {
  if (!state.delegation) return {};
  const Delegation& delegation = *state.delegation;
  const RangeSet offered = has_holder_tracking_parent(state)
                               ? delegation.outgoing
                               : delegation.receivable & delegation.ranges;
  if (offered.empty()) return {};
  TransferRestrictions restrictions =
      find_restrictions(state, delegation, delegation.outgoing_prefixes, offered);
  if (!has_holder_tracking_parent(state)) return restrictions;
  const PrefixList nested =
      restrictions.blocked.select_overlapping(select_nested_prefixes(delegation.outgoing_prefixes));
  if (nested.empty()) return restrictions;
  TransferRestrictions own =
      find_restrictions(state, delegation, nested, offered & RangeSet(nested));
  restrictions.nested_prefixes = nested;
  restrictions.nested_blocked = std::move(own.blocked);
  restrictions.nested_shared = std::move(own.shared);
  return restrictions;
}

}  // namespace zanmere
