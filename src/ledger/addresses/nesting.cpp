#include "ledger/addresses/nesting.h"

#include <map>

#include "ledger/addresses/claims.h"

namespace zanmere {
namespace {

/// The index of each registered prefix's participant.
using Registrations = std::map<Prefix, std::size_t>;

/// Returns the prefix that is one bit shorter. Requires `prefix.length > 0`.
Prefix make_covering_prefix(Prefix prefix) {
  prefix.address.value &= ~(Uint128{1} << (get_bit_count(prefix.address.family) - prefix.length));
  --prefix.length;
  return prefix;
}

std::optional<std::size_t> find_holder_index(const Registrations& registrations,
                                             const Prefix& prefix) {
  std::map<std::size_t, std::vector<Prefix>> longer_prefixes;
  for (auto entry = registrations.upper_bound(prefix);
       entry != registrations.end() && prefix.contains(entry->first); ++entry)
    longer_prefixes[entry->second].push_back(entry->first);
  for (const auto& [index, prefixes] : longer_prefixes) {
    if (!registrations.contains(prefix) && RangeSet(prefixes).contains(prefix)) return index;
  }
  for (Prefix covering = prefix;; covering = make_covering_prefix(covering)) {
    if (const auto entry = registrations.find(covering); entry != registrations.end())
      return entry->second;
    if (covering.length == 0) return std::nullopt;
  }
}

}  // namespace

Nesting resolve_nesting(const AllianceState& state, const PrefixList& prefixes, RangeSet scope) {
  Registrations registrations;
  for (std::size_t index = 0; index < state.participants.size(); ++index) {
    for (const Prefix& prefix : scope.select_overlapping(state.participants[index].prefixes))
      registrations.emplace(prefix, index);
  }
  std::map<std::size_t, std::vector<Prefix>> prefixes_by_holder;
  for (const Prefix& prefix : prefixes) {
    if (const auto index = find_holder_index(registrations, prefix))
      prefixes_by_holder[*index].push_back(prefix);
  }

  if (state.delegation)
    scope = select_held_ranges(*state.delegation, scope) | find_held_ranges(state, scope);
  const auto claims = resolve_claims(state, state, scope - state.orphaned);
  std::vector<RangeSet> named;
  std::vector<RangeSet> nested;
  PrefixList aggregates = prefixes;
  for (const auto& [index, candidates] : prefixes_by_holder) {
    const RangeSet& held = claims[index].ranges;
    const PrefixList held_prefixes = held.select_overlapping(PrefixList(candidates));
    const RangeSet ranges = RangeSet(held_prefixes) & scope;
    named.push_back(ranges & held);
    nested.push_back(ranges - held);
    aggregates = aggregates.subtract_elements(held_prefixes);
  }
  return {merge_sets(named), merge_sets(nested),
          RangeSet(aggregates) & merge_field(claims, &Claim::ranges)};
}

PrefixList select_foreign_prefixes(const AllianceState& state, const PrefixList& prefixes) {
  if (!state.delegation) return {};
  const Delegation& delegation = *state.delegation;
  const RangeSet foreign = (RangeSet(prefixes) & state.protected_ranges) - delegation.ranges;
  PrefixList::Builder selected;
  for (const Prefix& prefix : (foreign - delegation.withheld).select_overlapping(prefixes)) {
    const bool is_block =
        delegation.assignable.contains(prefix) &&
        (prefix.length == 0 || !delegation.assignable.contains(make_covering_prefix(prefix)));
    if (!is_block) selected.append_element(prefix);
  }
  PrefixList result = selected.finish_list();
  for (const Participant& participant : state.participants) {
    if (result.empty()) break;
    result = result.subtract_elements(participant.prefixes);
  }
  return result;
}

RangeSet select_unnamed_ranges(const RangeSet& nested, const PrefixList& prefixes,
                               const RangeSet& ranges) {
  const PrefixList concerned = nested.select_overlapping(prefixes);
  const PrefixList covering = (ranges - nested).select_overlapping(concerned);
  return (nested & RangeSet(covering)) - RangeSet(concerned.subtract_elements(covering));
}

}  // namespace zanmere
