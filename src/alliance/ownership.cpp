#include "alliance/ownership.h"

#include <algorithm>
#include <tuple>

#include "net/error.h"
#include "net/search.h"

namespace zanmere {
namespace {

/// The addresses whose longest match is a prefix of one participant.
struct Claim {
  RangeSet ranges;
  /// The part of `ranges` whose prefix the participant does not have in the compared state.
  RangeSet changed_ranges;
};

/// Returns the claim of each participant of `state`, by index.
std::vector<Claim> resolve_claims(const AllianceState& state, const AllianceState& compared_state) {
  const auto& participants = state.participants;
  std::vector<LabelledPrefix> prefixes;
  for (std::size_t index = 0; index < participants.size(); ++index) {
    const auto* other =
        find_by(compared_state.participants, &Participant::id, participants[index].id);
    std::span<const Prefix> remaining;
    if (other != nullptr) remaining = other->prefixes;
    for (const Prefix& prefix : participants[index].prefixes) {
      while (!remaining.empty() && remaining.front() < prefix) remaining = remaining.subspan(1);
      const bool is_changed = remaining.empty() || remaining.front() != prefix;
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
    claims.push_back({ranges[label] | ranges[label + 1], ranges[label + 1]});
  }
  return claims;
}

RangeSet get_excluded_ranges(const Participant& participant) {
  return RangeSet(participant.exclusions) | participant.reported_exclusions;
}

/// Returns the addresses that participants lose because `next` lacks one of their prefixes.
RangeSet find_withdrawn_ranges(const AllianceState& previous, const AllianceState& next,
                               const std::vector<Claim>& claims) {
  const bool has_every_prefix = std::ranges::all_of(previous.participants, [&](const auto& before) {
    const auto* after = find_by(next.participants, &Participant::id, before.id);
    return after != nullptr && std::ranges::includes(after->prefixes, before.prefixes);
  });
  if (has_every_prefix) return {};
  const auto previous_claims = resolve_claims(previous, next);
  std::vector<RangeSet> withdrawn;
  for (std::size_t index = 0; index < previous_claims.size(); ++index) {
    const RangeSet& ranges = previous_claims[index].changed_ranges;
    const auto* after =
        find_by(next.participants, &Participant::id, previous.participants[index].id);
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
    const auto* after = find_by(next.participants, &Participant::id, before.id);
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

bool has_same_inputs(const AllianceState& previous, const AllianceState& next) {
  const auto get_inputs = [](const Participant& participant) {
    return std::tie(participant.id, participant.prefixes, participant.exclusions,
                    participant.reported_exclusions);
  };
  const auto get_state_inputs = [](const AllianceState& state) {
    return std::tie(state.replicas, state.protected_ranges, state.delegation, state.orphaned,
                    state.quarantines);
  };
  return get_state_inputs(previous) == get_state_inputs(next) &&
         std::ranges::equal(previous.participants, next.participants, {}, get_inputs, get_inputs);
}

void update_grant_revisions(const AllianceState& previous, AllianceState& next) {
  const bool concerns_every_child =
      previous.protected_ranges != next.protected_ranges || previous.replicas != next.replicas;
  for (Participant& child : next.participants) {
    if (child.kind != ParticipantKind::kAlliance) continue;
    const auto* before = find_by(previous.participants, &Participant::id, child.id);
    if (concerns_every_child || before == nullptr ||
        derive_delegation(previous, *before) != derive_delegation(next, child)) {
      child.grant_revision = next.version.revision;
    }
  }
}

}  // namespace

void update_ownership(const AllianceState& previous, AllianceState& next) {
  if (has_same_inputs(previous, next)) return;
  const auto claims = resolve_claims(next, previous);
  next.orphaned = (next.orphaned | find_withdrawn_ranges(previous, next, claims)) -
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

Delegation derive_delegation(const AllianceState& state, const Participant& child) {
  RangeSet assignable = RangeSet(child.prefixes) - child.pending;
  if (state.delegation) assignable = assignable & state.delegation->assignable;
  return {{state.version.incarnation, child.grant_revision}, child.owned, std::move(assignable)};
}

RangeSet collect_exclusions(const AllianceState& state) {
  // An exclusion outlives the removal of its member, because the non-member is still there.
  std::vector<RangeSet> exclusions{state.orphaned - state.protected_ranges};
  std::vector<Claim> claims;
  for (std::size_t index = 0; index < state.participants.size(); ++index) {
    const RangeSet excluded = get_excluded_ranges(state.participants[index]);
    if (excluded.empty()) continue;
    if (claims.empty()) claims = resolve_claims(state, state);
    exclusions.push_back(excluded & claims[index].ranges);
  }
  return merge_sets(exclusions);
}

}  // namespace zanmere
