#include "lab/delegation.h"

#include <algorithm>
#include <set>
#include <thread>

#include "base/error.h"
#include "lab/topology.h"

namespace zanmere {
namespace {

constexpr std::chrono::milliseconds kPollInterval{50};

/// The name of the owner of each prefix, in an order in which covering prefixes come first.
using PrefixOwners = std::map<Prefix, std::string>;

/// Returns the entry with the longest prefix that contains `prefix`, or null.
const PrefixOwners::value_type* find_longest_match(const PrefixOwners& owners, Prefix prefix) {
  for (;; --prefix.length) {
    if (const auto match = owners.find(prefix); match != owners.end()) return &*match;
    if (prefix.length == 0) return nullptr;
    prefix.address.value &= ~(Uint128{1} << (get_bit_count(prefix.address.family) - prefix.length));
  }
}

/// Returns whether the `candidates` that lie inside `prefix` cover all of it.
bool is_covered_by_nested(const Prefix& prefix, const std::set<Prefix>& candidates) {
  const auto first = candidates.lower_bound(prefix);
  const std::vector nested(
      first, std::find_if_not(first, candidates.end(),
                              [&](const Prefix& other) { return prefix.contains(other); }));
  return RangeSet(nested).contains(prefix);
}

/// Returns `prefixes` and the member prefixes inside them, each with the path of its alliance.
PrefixOwners collect_claims(const AllianceStates& states, const std::string& alliance,
                            const std::vector<Prefix>& prefixes) {
  PrefixOwners claims;
  for (const Prefix& prefix : prefixes) claims[prefix] = alliance;
  const RangeSet new_ranges(prefixes);
  for (const auto& [path, state] : states) {
    for (const Participant& participant : state.participants) {
      if (participant.kind != ParticipantKind::kMember) continue;
      for (const Prefix& prefix : participant.prefixes) {
        if (new_ranges.contains(prefix) && !claims.emplace(prefix, path).second) {
          throw InputError("prefix {} belongs to member {} of alliance {}", to_string(prefix),
                           participant.name, path);
        }
      }
    }
  }
  return claims;
}

/// Returns the changes after which `state`, of `alliance`, resolves each claim from below that
/// alliance to the child that leads to the claimant.
std::vector<Change> plan_registrations(const std::string& alliance, const AllianceState& state,
                                       const PrefixOwners& claims) {
  PrefixOwners registered;
  for (const Participant& participant : state.participants) {
    for (const Prefix& prefix : participant.prefixes) registered[prefix] = participant.name;
  }
  const std::size_t depth = list_ancestor_paths(alliance).size();
  std::map<std::string, std::vector<Prefix>> additions;
  for (const auto& [prefix, claimant] : claims) {
    if (claimant == alliance || !is_within_alliance(claimant, alliance)) continue;
    const std::string child = get_participant_name(list_ancestor_paths(claimant)[depth]);
    const auto* match = find_longest_match(registered, prefix);
    const bool is_resolved = match != nullptr && match->second == child;
    if (match != nullptr && match->first == prefix) {
      if (is_resolved) continue;
      throw InputError("alliance {} has delegated prefix {} to {}; `prefix remove` withdraws it",
                       alliance, to_string(prefix), match->second);
    }
    if (is_resolved && (state.orphaned & RangeSet(prefix)).empty()) continue;
    registered[prefix] = child;
    additions[child].push_back(prefix);
  }
  std::vector<Change> changes;
  changes.reserve(additions.size());
  for (auto& [child, prefixes] : additions) {
    changes.emplace_back(UpdatePrefixes{child, PrefixAction::kAdd, std::move(prefixes)});
  }
  return changes;
}

/// A registry refuses a prefix that gives it no address, and by then its ancestors would have
/// registered the prefix.
void require_own_addresses(const AllianceStates& states, const std::string& alliance,
                           const std::vector<Prefix>& prefixes) {
  const RangeSet new_ranges(prefixes);
  std::set<Prefix> foreign_prefixes;
  for (const auto& [path, state] : states) {
    if (is_within_alliance(path, alliance)) continue;
    for (const Participant& participant : state.participants) {
      if (is_within_alliance(alliance, (Path(path) / participant.name).string())) continue;
      for (const Prefix& prefix : participant.prefixes) {
        if (new_ranges.contains(prefix)) foreign_prefixes.insert(prefix);
      }
    }
  }
  for (const Prefix& prefix : prefixes) {
    if (is_covered_by_nested(prefix, foreign_prefixes)) {
      throw InputError("every address of prefix {} belongs to another alliance", to_string(prefix));
    }
  }
}

/// A prefix that moves into a hole of the delegation is assignable before it has moved, so
/// `has_moved` also requires some address of each prefix.
bool can_assign(const AllianceState& state, const std::vector<Prefix>& prefixes, bool has_moved) {
  if (!state.delegation) return true;
  const RangeSet foreign_ranges = state.protected_ranges - state.delegation->ranges;
  return std::ranges::all_of(prefixes, [&](const Prefix& prefix) {
    return state.delegation->assignable.contains(prefix) &&
           !(has_moved && foreign_ranges.contains(prefix));
  });
}

void wait_until_assignable(const Registries& registries, const std::string& alliance,
                           const std::vector<Prefix>& prefixes, bool has_moved) {
  for (;; std::this_thread::sleep_for(kPollInterval)) {
    if (can_assign(registries.read_state(alliance, RangeSet(prefixes)), prefixes, has_moved))
      return;
    if (registries.get_remaining_time() < 2 * kPollInterval) {
      throw IncompleteError(fmt::format(
          "alliance {} cannot assign the prefixes until every alliance protects them", alliance));
    }
  }
}

}  // namespace

DelegationPlan plan_delegation(const AllianceStates& states, const std::string& alliance,
                               const std::vector<Prefix>& prefixes) {
  const PrefixOwners claims = collect_claims(states, alliance, prefixes);
  DelegationPlan plan;
  for (const auto& [path, state] : states) {
    if (!is_within_alliance(alliance, path)) continue;
    std::vector<Change> changes = plan_registrations(path, state, claims);
    if (!changes.empty()) plan[path] = std::move(changes);
  }
  if (!plan.empty()) require_own_addresses(states, alliance, prefixes);
  return plan;
}

bool is_delegated(const AllianceState& state, const std::vector<Prefix>& prefixes) {
  if (!state.delegation) return false;
  std::set<Prefix> registered;
  for (const Participant& participant : state.participants) {
    registered.insert(participant.prefixes.begin(), participant.prefixes.end());
  }
  // If longer prefixes cover all of a prefix, a member elsewhere may have registered it.
  return std::ranges::all_of(prefixes, [&](const Prefix& prefix) {
    return state.delegation->ranges.contains(prefix) && !is_covered_by_nested(prefix, registered);
  });
}

void delegate_prefixes(const Registries& registries, const DelegationPlan& plan,
                       const std::string& alliance, const std::vector<Prefix>& prefixes) {
  for (const std::string& path : list_ancestor_paths(alliance)) {
    if (path != kRootAlliance) wait_until_assignable(registries, path, prefixes, !plan.empty());
    if (plan.contains(path))
      registries.submit_changes(path, plan.at(path), ChangeOutcome::kComplete);
  }
}

}  // namespace zanmere
