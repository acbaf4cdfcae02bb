#pragma once

#include <map>
#include <string>
#include <vector>

#include "lab/registries.h"

namespace zanmere {

/// By alliance path: the changes to submit as one revision.
using DelegationPlan = std::map<std::string, std::vector<Change>>;

/// Returns the registrations above `alliance` that a new member with `prefixes` needs, given the
/// `states` of the whole federation.
///
/// A registry does not know the member prefixes inside the blocks that it delegates. So the plan
/// also registers each one that a new prefix would otherwise take from its owner.
///
/// Throws `InputError` if a member or another alliance has registered one of `prefixes`.
[[nodiscard]] DelegationPlan plan_delegation(const AllianceStates& states,
                                             const std::string& alliance,
                                             const std::vector<Prefix>& prefixes);

/// Returns whether `state` alone proves that the plan for `prefixes` in its alliance is empty.
[[nodiscard]] bool is_delegated(const AllianceState& state, const std::vector<Prefix>& prefixes);

/// Submits `plan` from the root down, and returns once `alliance` can assign `prefixes`.
void delegate_prefixes(const Registries& registries, const DelegationPlan& plan,
                       const std::string& alliance, const std::vector<Prefix>& prefixes);

}  // namespace zanmere
