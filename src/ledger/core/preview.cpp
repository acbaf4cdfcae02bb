#include "ledger/core/preview.h"

#include "alliance/state_limits.h"
#include "base/error.h"
#include "ledger/addresses/attachment.h"
#include "ledger/addresses/claims.h"
#include "ledger/addresses/ownership.h"
#include "ledger/addresses/prefix_editor.h"
#include "ledger/core/upgrade_guard.h"

namespace zanmere {
namespace {

/// Returns the prefixes that `changes` register on trial, by participant name.
std::map<std::string, std::vector<Prefix>> collect_trial_prefixes(
    const std::vector<Change>& changes) {
  std::map<std::string, std::vector<Prefix>> prefixes;
  for (const PrefixUpdateView& update : list_prefix_updates(changes)) {
    if (update.action == PrefixAction::kAdd && update.options.is_trial)
      std::ranges::copy(update.prefixes, std::back_inserter(prefixes[update.participant]));
  }
  return prefixes;
}

/// Returns the withdrawn and unenforced addresses in the prefixes of `change`, if it adds a child
/// alliance. A removed child's members on trial may still use them.
RangeSet find_withdrawn_trials(const AllianceState& state, const Change& change) {
  const auto* addition = std::get_if<AddParticipant>(&change);
  if (addition == nullptr || addition->replica_keys.empty()) return {};
  return RangeSet(addition->prefixes) & state.orphaned & state.stages.unenforced;
}

void refuse_enforced_readdition(const Ledger& ledger, const std::vector<Change>& changes) {
  for (const Change& change : changes) {
    const RangeSet ranges = find_withdrawn_trials(ledger.state, change);
    if (ranges.empty()) continue;
    const auto& addition = std::get<AddParticipant>(change);
    // Only version 4 records the keys of a removed child.
    if (addition.options.is_trial ||
        (tracks_holders(ledger.state) && !adds_removed_child(ledger, change)))
      continue;
    throw InputError(
        "the addition would enforce {}, which a member of {} may have on trial; add --trial, with "
        "which each address keeps its stage",
        describe_ranges(ranges), addition.name);
  }
}

/// Only an explicit command lowers a stage, so an addition cannot put enforced addresses on trial.
void refuse_enforced_trials(const AllianceState& previous, const AllianceState& next,
                            const std::vector<Change>& changes) {
  for (const auto& [name, prefixes] : collect_trial_prefixes(changes)) {
    // Their stage is lowered only until their exclusion is in force or ends.
    const RangeSet excluded =
        RangeSet(prefixes) & (collect_draining_ranges(previous) | previous.orphaned_exclusions);
    if (const Participant* holder = excluded.empty() ? nullptr : next.find_participant(name)) {
      const RangeSet included = (excluded & (holder->owned | holder->pending)) - holder->withheld;
      if (!included.empty()) {
        throw InputError(
            "{} cannot have {} on trial until the exclusion of those addresses is in force", name,
            describe_ranges(included));
      }
    }
    RangeSet enforced = RangeSet(prefixes) - next.stages.unenforced;
    // The root is returning these to their target stage.
    if (!next.delegation && tracks_holders(next))
      enforced = enforced | (RangeSet(prefixes) - next.target_stages.unenforced);
    // The block of a removed alliance can have members in several stages, each of which stays.
    if (const Participant* child = next.find_participant(name);
        child != nullptr && child->kind == ParticipantKind::kAlliance) {
      const RangeSet kept = previous.orphaned & previous.stages.unenforced;
      enforced = enforced - RangeSet(kept.select_overlapping(sort_prefixes(prefixes)));
      for (const Change& change : changes) {
        if (!find_withdrawn_trials(previous, change).empty() &&
            std::get<AddParticipant>(change).name == name)
          enforced = enforced - previous.orphaned;
      }
    }
    const auto select_held = [&](const Participant* holder) {
      return holder == nullptr ? RangeSet()
                               : (enforced & holder->owned) | (enforced & holder->pending);
    };
    const RangeSet gained =
        select_held(next.find_participant(name)) - select_held(previous.find_participant(name));
    if (gained.empty()) continue;
    throw InputError(
        "{} cannot have {} on trial, because those addresses are already enforced; lower them "
        "first with `prefix relax --announced`, or omit --trial",
        name, describe_ranges(gained));
  }
}

/// Returns a prefix that `changes` register although no network can send from it to another.
std::optional<Prefix> find_unroutable_prefix(const std::vector<Change>& changes) {
  static const RangeSet unroutable(std::array{parse_prefix("169.254.0.0/16"),
                                              parse_prefix("224.0.0.0/4"),
                                              parse_prefix("fe80::/10"), parse_prefix("ff00::/8")});
  for (const PrefixUpdateView& update : list_prefix_updates(changes)) {
    if (update.action != PrefixAction::kAdd || !update.options.refuses_short_prefix) continue;
    for (const Prefix& prefix : update.prefixes) {
      if (unroutable.contains(prefix)) return prefix;
    }
  }
  return std::nullopt;
}

/// Before `kProtocolVersion4`, a detachment discards the requests to the parent.
bool discards_stage_request(const AllianceState& state, const std::vector<Change>& changes) {
  const auto is_detachment = [](const Change& change) {
    return std::holds_alternative<DetachParent>(change);
  };
  return state.active_version < kProtocolVersion4 && std::ranges::any_of(changes, is_detachment) &&
         compute_detached_target(state) != state.stages;
}

/// Returns the withdrawn addresses that `changes` assign, although an ancestor before
/// `kProtocolVersion4` keeps their transfer prepared. Its receiver could spoof the new owner.
RangeSet find_leftover_transfers(const AllianceState& state, const std::vector<Change>& changes) {
  if (!state.delegation) return {};
  const Delegation& delegation = *state.delegation;
  const RangeSet offered = (delegation.receivable & delegation.ranges & state.orphaned) -
                           RangeSet(delegation.outgoing_prefixes);
  if (offered.empty()) return {};
  std::vector<RangeSet> assigned;
  for (const PrefixUpdateView& update : list_prefix_updates(changes)) {
    if (update.action != PrefixAction::kAdd) continue;
    PrefixList prefixes = sort_prefixes(update.prefixes);
    if (const Participant* participant = state.find_participant(update.participant))
      prefixes = prefixes.subtract_elements(participant->prefixes);
    assigned.emplace_back(prefixes);
  }
  for (const Change& change : changes) {
    if (const auto* release = std::get_if<ReleasePrefix>(&change))
      assigned.emplace_back(release->prefix);
  }
  return offered & merge_sets(assigned);
}

/// Returns the addresses that `changes` exclude although they have a further sender. Before
/// `kProtocolVersion4`, that right would pass to their next holder.
RangeSet find_shared_exclusions(const AllianceState& state, const std::vector<Change>& changes) {
  if (has_holder_tracking_parent(state) || (tracks_holders(state) && !state.delegation)) return {};
  std::vector<RangeSet> excluded;
  for (const PrefixUpdateView& update : list_prefix_updates(changes)) {
    if (update.action != PrefixAction::kExclude) continue;
    if (const Participant* holder = state.find_participant(update.participant))
      excluded.push_back(RangeSet(update.prefixes) & holder->owned);
  }
  if (excluded.empty()) return {};
  RangeSet shared = state.delegation
                        ? state.delegation->edge_sendable - state.delegation->receivable
                        : RangeSet();
  if (!tracks_holders(state))
    shared = shared | merge_field(state.participants, &Participant::shared);
  return merge_sets(excluded) & shared;
}

/// Returns the excluded addresses of children whose stage `changes` would leave outdated. Before
/// `kProtocolVersion4`, a change of stage omits them, and an activation corrects that only in
/// their member's alliance and its parent.
RangeSet find_omitted_exclusions(const AllianceState& state, const std::vector<Change>& changes) {
  if (tracks_holders(state)) return {};
  RangeSet omitted;
  for (const Change& change : changes) {
    const auto* setting = std::get_if<SetStage>(&change);
    if (setting == nullptr) continue;
    for (const Participant& child : state.participants) {
      if (child.kind != ParticipantKind::kAlliance ||
          setting->participant.value_or(child.name) != child.name)
        continue;
      RangeSet ranges = get_excluded_ranges(child) - state.protected_ranges;
      if (!setting->prefixes.empty()) ranges = ranges & RangeSet(setting->prefixes);
      // Only the root knows their target stage.
      const StageMap& target = state.target_stages;
      if (!state.delegation && setting->stage == Stage::kEnforced)
        ranges = ranges & target.unenforced;
      if (!state.delegation && setting->stage == Stage::kTrial) ranges = ranges - target.unenforced;
      if (!state.delegation && setting->stage == Stage::kAnnounced)
        ranges = ranges - target.untagged;
      omitted = omitted | find_claim(state, child.id, ranges);
    }
  }
  return omitted;
}

}  // namespace

bool needs_preview(const AllianceState& state, const std::vector<Change>& changes) {
  return (state.active_version < kProtocolVersion4 && !list_prefix_updates(changes).empty()) ||
         std::ranges::any_of(
             changes,
             [&](const Change& change) { return !find_withdrawn_trials(state, change).empty(); }) ||
         !collect_trial_prefixes(changes).empty() || find_unroutable_prefix(changes) ||
         discards_stage_request(state, changes) ||
         !find_leftover_transfers(state, changes).empty() ||
         !find_shared_exclusions(state, changes).empty() ||
         !find_omitted_exclusions(state, changes).empty();
}

void preview_changes(const Ledger& ledger, const std::vector<Change>& changes,
                     const ChangeContext& context) {
  AllianceState next = edit_state(ledger, changes, context);
  if (const auto prefix = find_unroutable_prefix(changes)) {
    throw InputError(
        "prefix {} is multicast or link-local; if that is intended, register it with `prefix add "
        "--force`",
        to_string(*prefix));
  }
  if (discards_stage_request(ledger.state, changes)) {
    throw InputError(
        "a detachment would discard a saved change of stage; run `alliance activate` first");
  }
  if (const RangeSet ranges = find_leftover_transfers(ledger.state, changes); !ranges.empty()) {
    throw InputError(
        "an alliance above still has a prepared transfer of {}; cancel it there with `prefix "
        "remove`",
        describe_ranges(ranges));
  }
  if (const RangeSet ranges = find_shared_exclusions(ledger.state, changes); !ranges.empty()) {
    throw InputError(
        "before protocol version {}, a right to send from {} would outlive its owner; run `prefix "
        "unshare` where the share began, or `alliance activate` up to there",
        kProtocolVersion4, describe_ranges(ranges));
  }
  if (const RangeSet ranges = find_omitted_exclusions(ledger.state, changes); !ranges.empty()) {
    throw InputError(
        "before protocol version {}, the change of stage would omit the excluded {}; run it in the "
        "member's alliance, or `alliance activate` first",
        kProtocolVersion4, describe_ranges(ranges));
  }
  update_ownership(ledger.state, next);
  validate_growth(ledger.state, next);
  refuse_enforced_trials(ledger.state, next, changes);
  refuse_enforced_readdition(ledger, changes);
  if (next.active_version < kProtocolVersion4)
    refuse_uncorrected_effects(ledger.state, next, changes);
}

}  // namespace zanmere
