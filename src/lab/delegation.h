#pragma once

#include <map>
#include <set>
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
                                             const std::vector<Prefix>& prefixes,
                                             const AdditionOptions& options = {});

/// Returns the registrations in `alliance` by which the member prefixes nested in `prefixes` keep
/// their owners when `prefixes` go to the participant `new_owner`, or to none if that is empty.
[[nodiscard]] std::vector<Change> plan_nested_registrations(const AllianceStates& states,
                                                            const std::string& alliance,
                                                            const std::vector<Prefix>& prefixes,
                                                            const std::string& new_owner);

/// Returns the changes in `alliance` that withdraw from `child` those `prefixes` that it has and
/// that no member has, and cut off no member.
[[nodiscard]] std::vector<Change> plan_withdrawal(const AllianceStates& states,
                                                  const std::string& alliance,
                                                  const std::string& child,
                                                  std::vector<Prefix> prefixes);

/// Returns whether `state` alone proves that the plan for `prefixes` in its alliance is empty.
/// `foreign_prefixes` belong to members of other alliances, and explain holes in the delegation.
[[nodiscard]] bool is_delegated(const AllianceState& state, const std::vector<Prefix>& prefixes,
                                const std::set<Prefix>& foreign_prefixes = {});

/// These two throw the `InputError` with which an alliance would refuse a new participant, before
/// its ancestors save any step of a plan.
void validate_new_name(const AllianceState& state, const std::string& name);
void validate_trial_prefixes(const AllianceStates& states, const std::string& alliance,
                             const std::vector<Prefix>& prefixes);

/// Submits `plan` from the root down, and returns once `alliance` can assign `prefixes`. Each step
/// waits for `outcome`.
void delegate_prefixes(const Registries& registries, const DelegationPlan& plan,
                       const std::string& alliance, const std::vector<Prefix>& prefixes,
                       ChangeOutcome outcome = ChangeOutcome::kComplete);

}  // namespace zanmere
