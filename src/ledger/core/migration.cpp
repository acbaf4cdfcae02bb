#include "ledger/core/migration.h"

#include <algorithm>

#include "base/search.h"
#include "ledger/addresses/attachment.h"
#include "ledger/addresses/holders.h"
#include "ledger/addresses/transitions.h"

namespace zanmere {
namespace {

RangeSet make_address_space() {
  return RangeSet(std::array{Prefix{{Family::kIpv4}}, Prefix{{Family::kIpv6}}});
}

/// Returns the part of `candidates` in the longest prefix that covers `prefix` and overlaps them,
/// or all of them if they are of the other family.
RangeSet select_nearest_ranges(const RangeSet& candidates, Prefix prefix) {
  while (prefix.length > 0) {
    prefix.address.value &= ~(Uint128{1} << (get_bit_count(prefix.address.family) - prefix.length));
    --prefix.length;
    if (RangeSet nearest = candidates & RangeSet(prefix); !nearest.empty()) return nearest;
  }
  return candidates;
}

/// Returns the addresses whose target stage at the root may be another than enforced.
RangeSet find_unenforced_targets(const AllianceState& state) {
  RangeSet ranges = compute_detached_target(state).unenforced;
  return state.delegation ? ranges | state.delegation->unsettled : ranges;
}

bool has_own_administrator(const AllianceState& state, const Participant& member) {
  return find_by(state.administrators, &Administrator::participant, member.name) != nullptr;
}

}  // namespace

void start_stage_alignment(const AllianceState& previous, AllianceState& next) {
  if (!tracks_holders(next) ||
      (tracks_holders(previous) && (!previous.delegation || has_holder_tracking_parent(previous) ||
                                    !has_holder_tracking_parent(next))))
    return;
  // This includes the exclusions that alliances above have made.
  const RangeSet scope =
      next.delegation ? next.delegation->assignable
                      : merge_sets(transform_elements(next.participants, get_excluded_ranges));
  const auto claims = resolve_claims(next, next, scope - next.protected_ranges - next.orphaned);
  for (auto claim = claims.begin(); const Participant& member : next.participants) {
    const RangeSet& excluded = claim++->ranges;
    if (member.kind != ParticipantKind::kMember) continue;
    start_transition(
        next, {.ranges = excluded, .participant = member.id, .action = AddressAction::kAlignStage});
  }
}

bool can_align_stages(const AllianceState& state, const Transition& transition) {
  const Participant* member =
      state.find_participant(transition.participant.value_or(ParticipantId{}));
  return member == nullptr || !state.delegation ||
         !state.delegation->unsettled.overlaps(member->owned - transition.ranges);
}

void align_stages(AllianceState& next, const Transition& transition) {
  const Participant* member =
      next.find_participant(transition.participant.value_or(ParticipantId{}));
  if (member == nullptr) return;
  const RangeSet others = (member->owned | member->pending) - transition.ranges;
  if (others.empty()) return;
  const StageMap target = compute_detached_target(next);
  const RangeSet awaited = collect_awaited_ranges(next, *member, AddressAction::kStartTrial);
  std::vector<Prefix> enforced;
  std::vector<Prefix> on_trial;
  std::vector<Prefix> announced;
  std::vector<Prefix> awaiting_trial;
  const RangeSet excluded = find_claim(next, member->id, transition.ranges) - next.orphaned;
  for (const Prefix& prefix : excluded.to_prefixes()) {
    const RangeSet nearest = select_nearest_ranges(others, prefix);
    if (!(nearest - target.unenforced).empty()) {
      enforced.push_back(prefix);
    } else if (!(nearest - target.untagged).empty()) {
      on_trial.push_back(prefix);
    } else {
      announced.push_back(prefix);
      if (nearest.overlaps(awaited)) awaiting_trial.push_back(prefix);
    }
  }
  perform_action(next, AddressAction::kEnforce, RangeSet(enforced));
  // This action does not lower the stage of an address that has been included meanwhile.
  perform_action(next, AddressAction::kAnnounce, RangeSet(announced) | RangeSet(on_trial));
  perform_action(next, AddressAction::kStartTrial, RangeSet(on_trial));
  start_transition(next, {.end = TransitionEnd::kRouterStart,
                          .ranges = RangeSet(awaiting_trial) - awaited,
                          .participant = member->id,
                          .action = AddressAction::kStartTrial});
}

void discard_unreported_exclusions(const AllianceState& previous, AllianceState& next) {
  if (previous.delegation && !tracks_holders(previous) && tracks_holders(next))
    next.orphaned_exclusions = next.orphaned_exclusions - previous.delegation->ranges;
}

void restore_self_relaxations(AllianceState& next, const std::vector<SelfRelaxation>& relaxations) {
  if (relaxations.empty() || !tracks_holders(next)) return;
  const RangeSet unenforced = find_unenforced_targets(next);
  for (const auto& [id, ranges] : relaxations) {
    if (Participant* member = find_by(next.participants, &Participant::id, id))
      member->self_relaxed = ranges & unenforced & get_held_ranges(*member);
  }
}

bool SelfRelaxationScanner::is_required(const AllianceState& state,
                                        const std::vector<Change>& changes) {
  const auto* activation =
      changes.empty() ? nullptr : std::get_if<ActivateVersion>(&changes.front());
  return state.active_version == kRollingUpgradeVersion && activation != nullptr &&
         activation->version >= kProtocolVersion4;
}

void SelfRelaxationScanner::scan_entry(const AllianceState& state, const AuditEntry& entry) {
  ++entry_count_;
  // A recovery may have lost entries, so each member that could have relaxed itself counts.
  if (entry.actor == kOperatorName && entry.revision > 1) {
    for (const Participant& member : state.participants) {
      if (has_own_administrator(state, member)) relaxed_ranges_[member.name] = make_address_space();
    }
  }
  if (!entry.request) return;
  const std::vector<Change> changes = decode_request(*entry.request).changes;
  for (const Change& change : changes) {
    if (const auto* addition = std::get_if<AddAdministrator>(&change))
      administrator_scopes_[addition->administrator.key] = addition->administrator.participant;
    if (const auto* removal = std::get_if<RemoveParticipant>(&change))
      relaxed_ranges_.erase(removal->name);
    if (const auto* stage = std::get_if<SetStage>(&change))
      scan_stage_change(state, entry.actor_key, *stage);
  }
  for (const PrefixUpdateView& update : list_prefix_updates(changes)) {
    const auto relaxed = relaxed_ranges_.find(update.participant);
    if (relaxed != relaxed_ranges_.end() && update.options.is_trial)
      relaxed->second = relaxed->second - RangeSet(update.prefixes);
  }
}

void SelfRelaxationScanner::scan_stage_change(const AllianceState& state,
                                              const PublicKey& actor_key, const SetStage& change) {
  const Administrator* present = state.find_administrator(actor_key);
  if (const auto member =
          get_or_default(administrator_scopes_, actor_key,
                         present != nullptr ? present->participant : std::nullopt)) {
    relaxed_ranges_[*member] = make_address_space();
    return;
  }
  const RangeSet named = change.prefixes.empty() ? make_address_space() : RangeSet(change.prefixes);
  for (auto& [name, ranges] : relaxed_ranges_) {
    if (change.participant.value_or(name) == name) ranges = ranges - named;
  }
}

std::vector<SelfRelaxation> SelfRelaxationScanner::list_relaxations(
    const AllianceState& state) const {
  const RangeSet unenforced = find_unenforced_targets(state);
  std::vector<SelfRelaxation> relaxations;
  for (const Participant& member : state.participants) {
    if (member.kind != ParticipantKind::kMember) continue;
    RangeSet ranges = get_or_default(relaxed_ranges_, member.name);
    // A relaxation can precede the activation in the log although it is not applied yet.
    if (has_own_administrator(state, member))
      ranges = ranges | (make_address_space() - (unenforced & get_held_ranges(member)));
    if (!ranges.empty()) relaxations.push_back({member.id, std::move(ranges)});
  }
  return relaxations;
}

}  // namespace zanmere
