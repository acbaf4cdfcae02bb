#include "lab/delegation.h"

#include <algorithm>
#include <set>

#include "alliance/state_limits.h"
#include "base/error.h"
#include "lab/topology.h"
#include "ledger/addresses/claims.h"

namespace zanmere {
namespace {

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

/// Returns the addresses of the `candidates` that lie inside `prefix`.
RangeSet merge_nested(const Prefix& prefix, const std::set<Prefix>& candidates) {
  const auto first = candidates.lower_bound(prefix);
  const std::vector nested(
      first, std::find_if_not(first, candidates.end(),
                              [&](const Prefix& other) { return prefix.contains(other); }));
  return RangeSet(nested);
}

/// Returns the member prefixes inside `ranges`, each with the path of its alliance, and `claims`.
PrefixOwners collect_claims(const AllianceStates& states, const RangeSet& ranges,
                            PrefixOwners claims = {}) {
  for (const auto& [path, state] : states) {
    for (const Participant& participant : state.participants) {
      if (participant.kind != ParticipantKind::kMember) continue;
      for (const Prefix& prefix : participant.prefixes) {
        if (ranges.contains(prefix) && !claims.emplace(prefix, path).second) {
          throw InputError("prefix {} belongs to member {} of alliance {}", to_string(prefix),
                           participant.name, path);
        }
      }
    }
  }
  return claims;
}

PrefixOwners list_registered_prefixes(const AllianceState& state) {
  PrefixOwners registered;
  for (const Participant& participant : state.participants) {
    for (const Prefix& prefix : participant.prefixes) registered[prefix] = participant.name;
  }
  return registered;
}

/// Returns the changes after which `alliance`, which has the `registered` prefixes and the
/// `orphaned` addresses, resolves each claim from below it to the child that leads to the claimant.
std::vector<Change> plan_registrations(const std::string& alliance, PrefixOwners registered,
                                       const RangeSet& orphaned, const PrefixOwners& claims,
                                       const AdditionOptions& options = {}) {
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
    if (is_resolved && !orphaned.overlaps(RangeSet(prefix))) continue;
    registered[prefix] = child;
    additions[child].push_back(prefix);
  }
  std::vector<Change> changes;
  changes.reserve(additions.size());
  for (auto& [child, prefixes] : additions) {
    changes.emplace_back(UpdatePrefixes{child, PrefixAction::kAdd, std::move(prefixes), options});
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
    if (merge_nested(prefix, foreign_prefixes).contains(prefix)) {
      throw InputError("every address of prefix {} belongs to another alliance", to_string(prefix));
    }
  }
}

/// A prefix that moves into a hole of the delegation is assignable before it has moved, so
/// `has_moved` also requires some address of each prefix.
bool can_assign(const AllianceState& state, const std::vector<Prefix>& prefixes, bool has_moved) {
  if (!state.delegation) return true;
  const RangeSet foreign_ranges =
      state.protected_ranges - state.delegation->ranges - state.delegation->pending;
  return std::ranges::all_of(prefixes, [&](const Prefix& prefix) {
    return is_assignable(*state.delegation, prefix) &&
           !(has_moved && foreign_ranges.contains(prefix));
  });
}

}  // namespace

DelegationPlan plan_delegation(const AllianceStates& states, const std::string& alliance,
                               const std::vector<Prefix>& prefixes,
                               const AdditionOptions& options) {
  PrefixOwners claims;
  for (const Prefix& prefix : prefixes) claims[prefix] = alliance;
  claims = collect_claims(states, RangeSet(prefixes), claims);
  DelegationPlan plan;
  for (const auto& [path, state] : states) {
    if (!is_within_alliance(alliance, path)) continue;
    std::vector<Change> changes =
        plan_registrations(path, list_registered_prefixes(state), state.orphaned, claims, options);
    if (!changes.empty()) plan[path] = std::move(changes);
  }
  if (!plan.empty()) require_own_addresses(states, alliance, prefixes);
  return plan;
}

std::vector<Change> plan_nested_registrations(const AllianceStates& states,
                                              const std::string& alliance,
                                              const std::vector<Prefix>& prefixes,
                                              const std::string& new_owner) {
  PrefixOwners claims = collect_claims(states, RangeSet(prefixes));
  PrefixOwners registered = list_registered_prefixes(states.at(alliance));
  for (const Prefix& prefix : prefixes) {
    claims.erase(prefix);
    registered[prefix] = new_owner;
  }
  return plan_registrations(alliance, std::move(registered), {}, claims);
}

std::vector<Change> plan_withdrawal(const AllianceStates& states, const std::string& alliance,
                                    const std::string& child, std::vector<Prefix> prefixes) {
  const PrefixOwners claims = collect_claims(states, RangeSet(prefixes));
  const PrefixOwners registered = list_registered_prefixes(states.at(alliance));
  std::erase_if(prefixes, [&](const Prefix& prefix) {
    return claims.contains(prefix) || !registered.contains(prefix) ||
           registered.at(prefix) != child;
  });
  if (prefixes.empty()) return {};
  std::vector<Change> changes = plan_nested_registrations(states, alliance, prefixes, {});
  changes.emplace_back(UpdatePrefixes{child, PrefixAction::kRemove, std::move(prefixes)});
  return changes;
}

bool is_delegated(const AllianceState& state, const std::vector<Prefix>& prefixes,
                  const std::set<Prefix>& foreign_prefixes) {
  if (!state.delegation) return false;
  std::set<Prefix> registered = foreign_prefixes;
  for (const Participant& participant : state.participants) {
    registered.insert(participant.prefixes.begin(), participant.prefixes.end());
  }
  // If longer prefixes cover all of a prefix, a member elsewhere may have registered it.
  return std::ranges::all_of(prefixes, [&](const Prefix& prefix) {
    return state.delegation->assignable.contains(prefix) &&
           (state.delegation->ranges | merge_nested(prefix, foreign_prefixes)).contains(prefix) &&
           !merge_nested(prefix, registered).contains(prefix);
  });
}

void validate_new_name(const AllianceState& state, const std::string& name) {
  AllianceState next = state;
  next.participants.push_back({.name = name});
  validate_new_names(state, next);
}

void validate_trial_prefixes(const AllianceStates& states, const std::string& alliance,
                             const std::vector<Prefix>& prefixes) {
  const AllianceState& root = states.at(std::string(kRootAlliance));
  std::set<Prefix> other_prefixes;
  for (const std::string& path : list_ancestor_paths(alliance)) {
    for (const Participant& participant : states.at(path).participants) {
      if (!is_within_alliance(alliance, (Path(path) / participant.name).string()))
        other_prefixes.insert(participant.prefixes.begin(), participant.prefixes.end());
    }
  }
  for (const Prefix& prefix : prefixes) {
    const RangeSet gained = RangeSet(prefix) - merge_nested(prefix, other_prefixes);
    if ((gained - root.stages.unenforced).overlaps(root.protected_ranges)) {
      throw InputError(
          "{} cannot be on trial, because addresses in it are already enforced; lower them first "
          "with `prefix relax --announced`, or omit --trial",
          to_string(prefix));
    }
  }
}

void delegate_prefixes(const Registries& registries, const DelegationPlan& plan,
                       const std::string& alliance, const std::vector<Prefix>& prefixes,
                       ChangeOutcome outcome) {
  const auto is_ready = [&](const AllianceState& state) {
    return can_assign(state, prefixes, !plan.empty());
  };
  for (const std::string& path : list_ancestor_paths(alliance)) {
    if (path != kRootAlliance) {
      registries.wait_for_state(path, RangeSet(prefixes), is_ready,
                                "cannot assign the prefixes until every alliance protects them");
    }
    if (plan.contains(path)) registries.submit_changes(path, plan.at(path), outcome);
  }
}

}  // namespace zanmere
