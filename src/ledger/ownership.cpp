#include "ledger/ownership.h"

#include <algorithm>

#include "base/error.h"

namespace zanmere {
namespace {

/// The addresses whose longest match is a prefix of one participant.
struct Claim {
  RangeSet ranges;
  /// The part of `ranges` whose prefix the participant does not have in the compared state.
  RangeSet changed_ranges;
};

/// Returns the claim of each participant of `state` within `scope`, by index.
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

RangeSet get_excluded_ranges(const Participant& participant) {
  return RangeSet(participant.exclusions) | participant.reported_exclusions;
}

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

template <typename Element>
RangeSet merge_field(const std::vector<Element>& elements, RangeSet Element::*field) {
  std::vector<RangeSet> sets;
  sets.reserve(elements.size());
  for (const Element& element : elements) sets.push_back(element.*field);
  return merge_sets(sets);
}

void quarantine_lost_ranges(const AllianceState& previous, AllianceState& next) {
  for (const Participant& before : previous.participants) {
    const auto* after = next.find_participant(before.id);
    RangeSet lost = after == nullptr ? before.owned : before.owned - after->owned;
    if (!lost.empty())
      next.quarantines.push_back({next.version.revision, before.id, std::move(lost)});
  }
}

/// Protects new addresses at once, and keeps protecting old ones until no router has them as owned.
void update_protected_ranges(AllianceState& root) {
  const RangeSet required = merge_field(root.participants, &Participant::owned);
  RangeSet added = required - root.protected_ranges;
  if (!added.empty()) root.quarantines.push_back({root.version.revision, {}, std::move(added)});
  root.orphaned = root.orphaned & root.protected_ranges;
  root.protected_ranges =
      required | root.orphaned | merge_field(root.quarantines, &Quarantine::ranges);
}

void update_grant_revisions(const AllianceState& previous, AllianceState& next) {
  const bool concerns_every_child =
      previous.protected_ranges != next.protected_ranges || previous.replicas != next.replicas;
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
void derive_ownership(const AllianceState& previous, AllianceState& next, const RangeSet& scope) {
  const auto claims = resolve_claims(next, previous, scope);
  next.orphaned = (next.orphaned | find_withdrawn_ranges(previous, next, claims, scope)) -
                  merge_field(claims, &Claim::changed_ranges);

  // `owned` first holds all that a participant is entitled to. Quarantines are subtracted below.
  for (std::size_t index = 0; index < claims.size(); ++index) {
    Participant& participant = next.participants[index];
    participant.owned = claims[index].ranges - get_excluded_ranges(participant) - next.orphaned;
    if (next.delegation) participant.owned = participant.owned & next.delegation->ranges;
  }
  quarantine_lost_ranges(previous, next);
  if (!next.delegation) update_protected_ranges(next);

  const RangeSet quarantined = merge_field(next.quarantines, &Quarantine::ranges);
  for (Participant& participant : next.participants) {
    participant.pending = participant.owned & quarantined;
    participant.owned = participant.owned - quarantined;
  }
  update_grant_revisions(previous, next);
}

/// Returns the addresses for which some input of `derive_ownership` differs between the states.
RangeSet find_changed_addresses(const AllianceState& previous, const AllianceState& next) {
  if (previous.delegation.has_value() != next.delegation.has_value())
    return RangeSet(std::array{Prefix{{Family::kIpv4}}, Prefix{{Family::kIpv6}}});
  std::vector<RangeSet> changes;
  const auto compare_sets = [&](const RangeSet& before, const RangeSet& after) {
    if (before == after) return;
    const RangeSetDelta delta = compute_delta(before, after);
    changes.push_back(delta.added | delta.removed);
  };
  const auto compare_participants = [&](const Participant& before, const Participant& after) {
    for (const auto list : {&Participant::prefixes, &Participant::exclusions}) {
      changes.emplace_back((before.*list).subtract_elements(after.*list));
      changes.emplace_back((after.*list).subtract_elements(before.*list));
    }
    compare_sets(before.reported_exclusions, after.reported_exclusions);
  };
  const Participant absent;
  for (const Participant& before : previous.participants) {
    const Participant* after = next.find_participant(before.id);
    compare_participants(before, after != nullptr ? *after : absent);
  }
  for (const Participant& after : next.participants) {
    if (previous.find_participant(after.id) == nullptr) compare_participants(absent, after);
  }
  for (const Quarantine& quarantine : previous.quarantines) {
    if (std::ranges::count(next.quarantines, quarantine) == 0) changes.push_back(quarantine.ranges);
  }
  compare_sets(previous.protected_ranges, next.protected_ranges);
  compare_sets(previous.orphaned, next.orphaned);
  if (previous.delegation && next.delegation) {
    compare_sets(previous.delegation->ranges, next.delegation->ranges);
    compare_sets(previous.delegation->assignable, next.delegation->assignable);
  }
  return merge_sets(changes);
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
  update_ownership_within(previous, next, find_changed_addresses(previous, next));
}

void update_ownership_within(const AllianceState& previous, AllianceState& next,
                             const RangeSet& scope) {
  AllianceState part = restrict_state(next, scope);
  derive_ownership(restrict_state(previous, scope), part, scope);
  next.orphaned = apply_delta(next.orphaned, {part.orphaned, scope});
  if (!next.delegation)
    next.protected_ranges = apply_delta(next.protected_ranges, {part.protected_ranges, scope});
  next.quarantines.insert(next.quarantines.end(),
                          part.quarantines.begin() + next.quarantines.size(),
                          part.quarantines.end());
  for (auto derived = part.participants.begin(); Participant & participant : next.participants) {
    participant.owned = (participant.owned - scope) | derived->owned;
    participant.pending = (participant.pending - scope) | derived->pending;
    participant.grant_revision = derived->grant_revision;
    ++derived;
  }
}

Delegation derive_delegation(const AllianceState& state, const Participant& child) {
  RangeSet assignable = RangeSet(child.prefixes) - child.pending;
  if (state.delegation) assignable = assignable & state.delegation->assignable;
  return {{state.version.incarnation, child.grant_revision}, child.owned, std::move(assignable)};
}

RangeSet collect_exclusions(const AllianceState& state) {
  std::vector<RangeSet> exclusions(state.participants.size());
  std::ranges::transform(state.participants, exclusions.begin(), get_excluded_ranges);
  const auto claims = resolve_claims(state, state, merge_sets(exclusions));
  for (std::size_t index = 0; index < claims.size(); ++index)
    exclusions[index] = exclusions[index] & claims[index].ranges;
  // An exclusion outlives the removal of its member, because the non-member is still there.
  exclusions.push_back(state.orphaned - state.protected_ranges);
  return merge_sets(exclusions);
}

}  // namespace zanmere
