#include "ledger/addresses/attachment.h"

#include <fmt/core.h>

#include <algorithm>

#include "ledger/addresses/claims.h"
#include "ledger/addresses/ownership.h"
#include "ledger/addresses/stages.h"
#include "ledger/addresses/transitions.h"
#include "ledger/core/departed_keys.h"

namespace zanmere {

std::optional<std::string> describe_attachment_conflict(const AllianceState& state,
                                                        const AllianceState& parent,
                                                        const Participant& child) {
  const Delegation delegation = derive_delegation(parent, child);
  const RangeSet owned = merge_field(state.participants, &Participant::owned);
  // The first grant replaces the target stages, and so would discard a saved request.
  for (const auto set : {&StageMap::unenforced, &StageMap::untagged}) {
    const auto [added, removed] = compute_delta(state.stages.*set, state.target_stages.*set);
    if (const RangeSet changing = (added | removed) & owned; !changing.empty()) {
      return fmt::format("the change of stage of {} in alliance {}", describe_ranges(changing),
                         state.name);
    }
  }
  const RangeSet kept = owned & delegation.ranges;
  struct Conflict {
    RangeSet ranges;
    std::string_view remedy;
    std::string_view effect;
  };
  const std::array conflicts{
      // An assignable and protected address outside `ranges` is in another network's longer prefix.
      Conflict{owned - (delegation.assignable & parent.protected_ranges), "delegate and protect",
               "cut off"},
      Conflict{(kept - state.stages.unenforced) & parent.stages.unenforced, "enforce",
               "end the enforcement of"},
      Conflict{(kept & collect_unenforceable_ranges(state)) - parent.stages.unenforced, "relax",
               "enforce"}};
  for (const auto& [ranges, remedy, effect] : conflicts) {
    if (ranges.empty()) continue;
    return fmt::format(
        "an administrator of alliance {} to {} {} for {}, because the attachment would {} those "
        "addresses; `alliance detach` cancels it",
        parent.name, remedy, describe_ranges(ranges), child.name, effect);
  }
  return std::nullopt;
}

bool has_removed_child_key(const AllianceState& state, const std::vector<PublicKey>& replica_keys) {
  return std::ranges::any_of(replica_keys, [&](const PublicKey& key) {
    return std::ranges::count(state.removed_child_keys, truncate_key(key)) > 0;
  });
}

bool adds_removed_child(const Ledger& ledger, const Change& change) {
  const auto* addition = std::get_if<AddParticipant>(&change);
  return addition != nullptr && has_removed_child_key(ledger.state, addition->replica_keys);
}

void mark_unattached_child(const Ledger& ledger, const AllianceState& next, Participant& child) {
  if (next.active_version >= kProtocolVersion4 && child.kind == ParticipantKind::kAlliance &&
      child.admission_revision == 0 && !ledger.children.contains(child.id))
    child.admission_revision = child.grant_revision = next.version.revision;
}

bool awaits_granted_stage(const AllianceState& state, const Transition& request) {
  if (state.active_version < kProtocolVersion4) return false;
  if (state.delegation->has_target_stages) return false;
  StageMap requested = state.stages;
  set_target_stage(requested, state.protected_ranges, request.action,
                   request.ranges & state.delegation->unsettled);
  return requested != state.stages;
}

bool awaits_removal_quarantine(const AllianceState& state, const AllianceState& parent,
                               const Participant& child) {
  if (!state.delegation || child.pending.empty()) return false;
  const RangeSet used = child.pending & state.delegation->ranges;
  return std::ranges::any_of(parent.quarantines, [&](const Quarantine& quarantine) {
    return quarantine.previous_owner && quarantine.ranges.overlaps(used) &&
           parent.find_participant(*quarantine.previous_owner) == nullptr;
  });
}

StageMap compute_detached_target(const AllianceState& state) {
  StageMap target = state.delegation ? state.stages : state.target_stages;
  if (state.delegation && state.delegation->has_target_stages) {
    const Delegation& delegation = *state.delegation;
    const auto replace_held = [&](const RangeSet& ranges, const RangeSet& granted) {
      return (ranges - delegation.ranges - delegation.withheld) | granted;
    };
    target = {replace_held(target.unenforced, delegation.target_unenforced),
              replace_held(target.untagged, delegation.target_untagged)};
  } else if (state.delegation) {
    // The target of an excluded address is unknown, and a lower guess could end its enforcement.
    set_target_stage(target, state.protected_ranges, AddressAction::kEnforce,
                     merge_field(state.participants, &Participant::withheld));
  }
  apply_transitions(target, state, [](const Transition& transition) {
    return transition.end == TransitionEnd::kAcknowledgement ? transition.ranges : RangeSet();
  });
  return target;
}

void delegate_target_stages(const AllianceState& state, Delegation& delegation) {
  delegation.has_target_stages =
      knows_target_stages(state) && state.active_version >= kGrantedTargetVersion;
  if (!delegation.has_target_stages) return;
  StageMap target = compute_detached_target(state);
  // A child's request to start a trial or to enforce is acknowledged while it still waits here.
  apply_transitions(target, state, [&](const Transition& transition) {
    if (transition.end != TransitionEnd::kSettlement) return RangeSet();
    const bool starts_trial = transition.action == AddressAction::kStartTrial;
    return starts_trial ? transition.ranges - state.stopped_ranges : transition.ranges;
  });
  delegation.target_unenforced = select_held_ranges(delegation, target.unenforced);
  delegation.target_untagged = select_held_ranges(delegation, target.untagged);
}

}  // namespace zanmere
