#include "ledger/addresses/stages.h"

#include "ledger/addresses/transitions.h"

namespace zanmere {
namespace {

void announce_ranges(StageMap& stages, const RangeSet& ranges) {
  stages = {stages.unenforced | ranges, stages.untagged | ranges};
}

void restrict_stages(StageMap& stages, const RangeSet& scope) {
  stages = {stages.unenforced & scope, stages.untagged & scope};
}

void protect_new_ranges(AllianceState& root, const RangeSet& added, const RangeSet& newly_claimed) {
  // A join without a trial must never pass unvalidated (P4). All else starts as announced.
  RangeSet enforced = root.active_version < kLifeCycleVersion
                          ? added
                          : (added & newly_claimed) - root.target_stages.unenforced;
  RangeSet announced = added - enforced;
  announce_ranges(root.stages, announced);
  start_transition(root, {.ranges = std::move(announced)});
  if (!enforced.empty())
    root.quarantines.push_back({root.version.revision, {}, std::move(enforced)});
}

/// Returns the addresses that members claim in their own `native_prefixes`. Those carry traffic,
/// which a quarantine would drop.
RangeSet find_native_claims(const AllianceState& root, const std::vector<Claim>& claims) {
  RangeSet ranges;
  for (auto claim = claims.begin(); const Participant& member : root.participants) {
    const RangeSet& claimed = claim++->ranges;
    if (member.kind == ParticipantKind::kMember && !member.native_prefixes.empty())
      ranges = ranges | (claimed & RangeSet(member.native_prefixes));
  }
  return ranges;
}

/// Returns the addresses whose last step is not yet settled everywhere.
RangeSet collect_blocked_ranges(const AllianceState& root) {
  RangeSet blocked = merge_field(root.quarantines, &Quarantine::ranges);
  for (const Transition& transition : root.transitions) {
    if (!transition.participant) blocked = blocked | transition.ranges;
  }
  return blocked;
}

void advance_stages(AllianceState& root) {
  StageMap& stages = root.stages;
  StageMap target = root.target_stages;
  // `target_stages` keeps the stage to which an included address returns.
  announce_ranges(target, collect_draining_ranges(root));
  if (stages == target) return;
  const RangeSet blocked = collect_blocked_ranges(root);
  const RangeSet on_trial = stages.unenforced - stages.untagged - blocked;
  const RangeSet tagged = stages.untagged - target.untagged - blocked;
  const RangeSet enforced = on_trial - target.unenforced;
  const RangeSet relaxed =
      (target.unenforced & root.protected_ranges) - stages.unenforced - blocked;
  const RangeSet untagged = on_trial & target.untagged;
  stages = {(stages.unenforced - enforced) | relaxed, (stages.untagged - tagged) | untagged};

  // The step after these drops the packets that were sent before them.
  const RangeSet delayed = untagged | (tagged - target.unenforced);
  start_transition(root, {.end = TransitionEnd::kGracePeriod, .ranges = delayed});
  start_transition(root, {.ranges = (tagged | enforced | relaxed) - delayed});
}

}  // namespace

std::size_t count_ranges(const StageMap& stages) {
  return std::max(stages.unenforced.get_range_count(), stages.untagged.get_range_count());
}

bool concerns_stages(AddressAction action) {
  using enum AddressAction;
  constexpr std::array kActions{kNone,  kAnnounce, kStartTrial,   kStopTagging,
                                kRelax, kEnforce,  kSuspendTrial, kResumeTrial};
  return std::ranges::count(kActions, action) > 0;
}

void set_target_stage(StageMap& target, const RangeSet& protected_ranges, AddressAction action,
                      const RangeSet& ranges) {
  if (action == AddressAction::kAnnounce) announce_ranges(target, ranges - protected_ranges);
  if (action == AddressAction::kStopTagging) announce_ranges(target, ranges);
  if (action == AddressAction::kStartTrial) target.untagged = target.untagged - ranges;
  if (action == AddressAction::kSuspendTrial) announce_ranges(target, ranges & target.unenforced);
  if (action == AddressAction::kRelax) target.unenforced = target.unenforced | ranges;
  if (action == AddressAction::kEnforce)
    target = {target.unenforced - ranges, target.untagged - ranges};
}

void apply_transitions(StageMap& target, const AllianceState& state,
                       const std::function<RangeSet(const Transition&)>& select_ranges) {
  // A sync starts one transition for each member, and each application rebuilds much of `target`.
  // Consecutive transitions with the same action are therefore applied together.
  AddressAction action = AddressAction::kNone;
  std::vector<RangeSet> sets;
  const auto apply_sets = [&] {
    if (sets.empty()) return;
    set_target_stage(target, state.protected_ranges, action,
                     sets.size() == 1 ? sets.front() : merge_sets(sets));
    sets.clear();
  };
  for (const Transition& transition : state.transitions) {
    if (transition.action == AddressAction::kNone) continue;
    RangeSet ranges = select_ranges(transition);
    if (ranges.empty()) continue;
    if (transition.action != action) apply_sets();
    action = transition.action;
    sets.push_back(std::move(ranges));
  }
  apply_sets();
}

RangeSet select_draining_ranges(const AllianceState& state, const RangeSet& excluded) {
  if (excluded.empty()) return {};
  if (state.delegation) return excluded & state.delegation->ranges;
  return excluded - (state.stages.untagged - collect_blocked_ranges(state));
}

void update_protection(AllianceState& root, const std::vector<Claim>& claims) {
  const RangeSet required = merge_field(root.participants, &Participant::owned);
  const RangeSet previous = root.protected_ranges;
  protect_new_ranges(
      root, required - previous,
      merge_field(claims, &Claim::changed_ranges) - find_native_claims(root, claims));
  const RangeSet withdrawn = root.orphaned & previous;
  // An excluded address must not fall back to a covering prefix either.
  root.orphaned = tracks_holders(root)
                      ? withdrawn | (root.orphaned & merge_field(claims, &Claim::ranges))
                      : withdrawn;
  root.protected_ranges = required | withdrawn | merge_field(root.quarantines, &Quarantine::ranges);
  start_transition(root, {.ranges = previous - root.protected_ranges});

  restrict_stages(root.stages, root.protected_ranges);
  // An excluded address keeps its target, and returns to it.
  restrict_stages(root.target_stages, root.protected_ranges | merge_field(claims, &Claim::ranges));
  advance_stages(root);
}

}  // namespace zanmere
