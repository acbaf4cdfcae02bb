#include "ledger/addresses/claims.h"

#include <algorithm>

#include "base/error.h"

namespace zanmere {
namespace {

RangeSet predict_longest_match(const AllianceState& state, const PrefixList& prefixes) {
  if (prefixes.empty()) return {};
  const RangeSet scope(prefixes);
  std::vector<LabelledPrefix> candidates;
  for (const Prefix& prefix : prefixes) candidates.push_back({prefix, 0});
  for (const Participant& participant : state.participants) {
    for (const Prefix& prefix :
         scope.select_overlapping(participant.prefixes).subtract_elements(prefixes))
      candidates.push_back({prefix, 1});
  }
  std::ranges::sort(candidates, {}, &LabelledPrefix::prefix);
  return resolve_longest_match(candidates, 2).front();
}

void remove_incoming_prefixes(Participant& receiver, const PrefixList& prefixes) {
  receiver.incoming_prefixes = receiver.incoming_prefixes.subtract_elements(prefixes);
  receiver.accepted = receiver.accepted & RangeSet(receiver.incoming_prefixes);
}

}  // namespace

std::vector<Claim> resolve_claims(const AllianceState& state, const AllianceState& compared_state,
                                  const RangeSet& scope) {
  const auto& participants = state.participants;
  std::vector<LabelledPrefix> prefixes;
  for (std::size_t index = 0; index < participants.size(); ++index) {
    const auto* other = compared_state.find_participant(participants[index].id);
    auto remaining = other != nullptr ? other->prefixes.begin() : PrefixList::Iterator();
    for (const Prefix& prefix : scope.select_overlapping(participants[index].prefixes)) {
      remaining.skip_while([&](const Prefix& candidate) { return candidate < prefix; });
      const bool is_changed = remaining.is_at_end() || *remaining != prefix;
      prefixes.push_back({prefix, 2 * index + (is_changed ? 1 : 0)});
    }
  }
  std::ranges::stable_sort(prefixes, {}, &LabelledPrefix::prefix);
  const auto duplicate = std::ranges::adjacent_find(prefixes, {}, &LabelledPrefix::prefix);
  if (duplicate != prefixes.end()) {
    throw InputError("prefix {} cannot belong to both {} and {}", to_string(duplicate->prefix),
                     participants[duplicate[0].label / 2].name,
                     participants[duplicate[1].label / 2].name);
  }
  const auto ranges = resolve_longest_match(prefixes, 2 * participants.size());
  std::vector<Claim> claims;
  for (std::size_t label = 0; label < ranges.size(); label += 2) {
    claims.push_back({(ranges[label] | ranges[label + 1]) & scope, ranges[label + 1] & scope});
  }
  return claims;
}

RangeSet find_claim(const AllianceState& state, ParticipantId participant, const RangeSet& scope) {
  const Participant* claimant = state.find_participant(participant);
  if (claimant == nullptr || scope.empty()) return {};
  return resolve_claims(state, state, scope)[claimant - state.participants.data()].ranges;
}

RangeSet predict_claim(const AllianceState& state, const PrefixList& prefixes) {
  return predict_longest_match(state, prefixes) - find_nested_arrivals(state, prefixes);
}

RangeSet find_nested_arrivals(const AllianceState& state, const PrefixList& prefixes) {
  if (!state.delegation || state.delegation->incoming.empty()) return {};
  const PrefixList candidates = state.delegation->incoming.select_overlapping(prefixes);
  PrefixList unregistered = candidates;
  for (const Participant& participant : state.participants)
    unregistered = unregistered.subtract_elements(participant.prefixes);
  std::vector<Prefix> external = unregistered.to_vector();
  for (const Prefix& prefix : candidates.subtract_elements(unregistered)) {
    if (find_held_ranges(state, predict_longest_match(state, {prefix})).empty())
      external.push_back(prefix);
  }
  return (state.delegation->incoming & RangeSet(candidates)) - RangeSet(external);
}

RangeSet find_owned_ranges(const AllianceState& state, const RangeSet& scope) {
  RangeSet owned;
  for (const Participant& participant : state.participants)
    owned = owned | (participant.owned & scope);
  return owned;
}

RangeSet get_held_ranges(const Participant& participant) {
  return participant.owned | participant.pending | participant.withheld;
}

RangeSet select_new_addresses(const AllianceState& state, const Participant& child) {
  if (state.active_version < kPendingGrantVersion || child.pending.empty()) return {};
  if (state.delegation) return child.pending & state.delegation->pending;
  RangeSet ranges = child.pending - state.stages.unenforced - state.target_stages.unenforced;
  for (const Quarantine& quarantine : state.quarantines) {
    if (quarantine.previous_owner) ranges = ranges - quarantine.ranges;
  }
  return ranges;
}

bool is_assignable(const Delegation& delegation, const Prefix& prefix) {
  return delegation.assignable.contains(prefix) ||
         (!delegation.pending.empty() &&
          (RangeSet(prefix) - delegation.pending - delegation.assignable).empty());
}

RangeSet find_held_ranges(const AllianceState& state, const RangeSet& scope) {
  if (scope.empty()) return {};
  std::vector<RangeSet> sets;
  for (const Participant& participant : state.participants) {
    for (const auto set : {&Participant::owned, &Participant::pending, &Participant::withheld}) {
      if (!(participant.*set).empty()) sets.push_back(participant.*set & scope);
    }
  }
  return merge_sets(sets);
}

RangeSet collect_draining_ranges(const AllianceState& state) {
  std::vector<RangeSet> sets;
  for (const Participant& holder : state.participants) {
    if (!holder.withheld.empty()) sets.push_back(holder.withheld & holder.owned);
  }
  return merge_sets(sets);
}

RangeSet select_held_ranges(const Delegation& delegation, const RangeSet& scope) {
  return (scope & delegation.ranges) | (scope & delegation.withheld);
}

RangeSet find_external_rights(const AllianceState& state, const RangeSet& scope) {
  if (!state.delegation) return {};
  const Delegation& delegation = *state.delegation;
  const RangeSet rights =
      (scope & delegation.sendable) | (scope & delegation.shared) | (scope & delegation.incoming);
  return rights - select_held_ranges(delegation, rights);
}

RangeSet get_excluded_ranges(const Participant& participant) {
  return RangeSet(participant.exclusions) | participant.reported_exclusions;
}

PrefixList select_uncovered(const Participant& member, const PrefixList& candidates) {
  const RangeSet registered = RangeSet(RangeSet(candidates).select_overlapping(member.prefixes)) |
                              RangeSet(member.incoming_prefixes);
  PrefixList::Builder uncovered;
  for (const Prefix& candidate : candidates) {
    if (!registered.contains(candidate)) uncovered.append_element(candidate);
  }
  return uncovered.finish_list();
}

PrefixList subtract_ranges(const PrefixList& prefixes, const RangeSet& ranges) {
  const PrefixList overlapping = ranges.select_overlapping(prefixes);
  return prefixes.subtract_elements(overlapping)
      .add_elements(PrefixList((RangeSet(overlapping) - ranges).to_prefixes()));
}

void trim_exclusions(Participant& member) {
  const PrefixList uncovered = select_uncovered(member, member.exclusions);
  if (uncovered.empty()) return;
  const RangeSet ranges(uncovered);
  const RangeSet kept = ranges & RangeSet(ranges.select_overlapping(member.prefixes));
  member.exclusions =
      member.exclusions.subtract_elements(uncovered).add_elements(PrefixList(kept.to_prefixes()));
}

void cancel_incoming_prefixes(Participant& receiver, const PrefixList& prefixes) {
  remove_incoming_prefixes(receiver, prefixes);
  trim_exclusions(receiver);
}

void withdraw_prefixes(const AllianceState& state, Participant& member,
                       const PrefixList& prefixes) {
  member.prefixes = member.prefixes.subtract_elements(prefixes);
  remove_incoming_prefixes(member, prefixes);
  if (tracks_holders(state)) return trim_exclusions(member);
  member.exclusions =
      member.exclusions.subtract_elements(select_uncovered(member, member.exclusions));
}

}  // namespace zanmere
