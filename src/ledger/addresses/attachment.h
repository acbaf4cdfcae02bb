#pragma once

#include <optional>
#include <string>

#include "ledger/core/ledger.h"

namespace zanmere {

/// The first grant replaces the protected ranges and the stages that `state` has as a root. Returns
/// what an administrator must do first, if the grant of `parent` to its participant `child` would
/// cut off a member or lower an enforced address.
[[nodiscard]] std::optional<std::string> describe_attachment_conflict(const AllianceState& state,
                                                                      const AllianceState& parent,
                                                                      const Participant& child);

/// Sets the `admission_revision` of `child`, a participant of `next`, if it is an alliance that has
/// not reported to `ledger`.
void mark_unattached_child(const Ledger& ledger, const AllianceState& next, Participant& child);

/// Returns whether the alliances above are still moving addresses to the stage that `request` asks
/// for. Unless its grant has the target stages, the child keeps the request until then, because a
/// detachment must not lose it.
[[nodiscard]] bool awaits_granted_stage(const AllianceState& state, const Transition& request);

/// Returns whether `parent` has removed the alliance of `state` and added it again as `child`, and
/// the removal still quarantines addresses that it uses. That quarantine ends without the child.
[[nodiscard]] bool awaits_removal_quarantine(const AllianceState& state,
                                             const AllianceState& parent, const Participant& child);

/// Returns whether `change` adds a child alliance that was removed after it had attached.
[[nodiscard]] bool adds_removed_child(const Ledger& ledger, const Change& change);

/// Returns whether one of `replica_keys` is that of a removed child, which may still have a grant.
[[nodiscard]] bool has_removed_child_key(const AllianceState& state,
                                         const std::vector<PublicKey>& replica_keys);

/// Returns the target stages of `state` as a root, including its requests to the parent.
[[nodiscard]] StageMap compute_detached_target(const AllianceState& state);

/// Returns whether that result is exact for the alliance's own addresses.
[[nodiscard]] inline bool knows_target_stages(const AllianceState& state) {
  return !state.delegation || state.delegation->has_target_stages;
}

/// Sets the target stages of `delegation`, which `state` grants to a child and which has its
/// `ranges` and `withheld`.
void delegate_target_stages(const AllianceState& state, Delegation& delegation);

}  // namespace zanmere
