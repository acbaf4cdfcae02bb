#include "ledger/core/preview.h"

#include "alliance/state_limits.h"
#include "base/error.h"
#include "ledger/addresses/attachment.h"
#include "ledger/addresses/claims.h"
#include "ledger/addresses/ownership.h"
#include "ledger/addresses/prefix_editor.h"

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
    if (addition.options.is_trial || !adds_removed_child(ledger, change)) continue;
    throw InputError(
        "the addition would enforce {}, which a member of {} may have on trial; add --trial, with "
        "which each address keeps its stage",
        describe_ranges(ranges), addition.name);
  }
}

/// Only an explicit command lowers a stage, so an addition cannot put enforced addresses on trial.
void refuse_enforced_trials(const AllianceState& previous, const AllianceState& next,
                            const std::vector<Change>& changes) {
  const auto trial_prefixes = collect_trial_prefixes(changes);
  if (trial_prefixes.empty()) return;
  // Their stage is lowered only until their exclusion is in force or ends.
  const RangeSet draining = collect_draining_ranges(previous) | previous.orphaned_exclusions;
  const StageMap target = compute_detached_target(next);
  for (const auto& [name, prefixes] : trial_prefixes) {
    const RangeSet excluded = RangeSet(prefixes) & draining;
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
    if (knows_target_stages(next)) enforced = enforced | (RangeSet(prefixes) - target.unenforced);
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

/// Returns whether `changes` would alter addresses by the rules before `kProtocolVersion4`, which
/// remain only for the replay of old logs. An expulsion must always be possible, so it does not
/// count.
bool needs_activation(const AllianceState& state, const std::vector<Change>& changes) {
  const auto changes_addresses = [](const Change& change) {
    const auto* addition = std::get_if<AddParticipant>(&change);
    return (addition != nullptr && !addition->prefixes.empty()) ||
           std::holds_alternative<UpdatePrefixes>(change) ||
           std::holds_alternative<ReleasePrefix>(change) ||
           std::holds_alternative<SetStage>(change) || std::holds_alternative<DetachParent>(change);
  };
  return !tracks_holders(state) && std::ranges::any_of(changes, changes_addresses);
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

/// Returns the addresses that `changes` exclude although they have a further sender. In a parent
/// before `kProtocolVersion4`, that right would pass to their next holder.
RangeSet find_shared_exclusions(const AllianceState& state, const std::vector<Change>& changes) {
  if (!state.delegation || has_holder_tracking_parent(state)) return {};
  std::vector<RangeSet> excluded;
  for (const PrefixUpdateView& update : list_prefix_updates(changes)) {
    if (update.action != PrefixAction::kExclude) continue;
    if (const Participant* holder = state.find_participant(update.participant))
      excluded.push_back(RangeSet(update.prefixes) & holder->owned);
  }
  if (excluded.empty()) return {};
  return merge_sets(excluded) & (state.delegation->edge_sendable - state.delegation->receivable);
}

}  // namespace

bool needs_preview(const AllianceState& state, const std::vector<Change>& changes) {
  return needs_activation(state, changes) ||
         std::ranges::any_of(
             changes,
             [&](const Change& change) { return !find_withdrawn_trials(state, change).empty(); }) ||
         !collect_trial_prefixes(changes).empty() || find_unroutable_prefix(changes) ||
         !find_leftover_transfers(state, changes).empty() ||
         !find_shared_exclusions(state, changes).empty();
}

void preview_changes(const Ledger& ledger, const std::vector<Change>& changes,
                     const ChangeContext& context) {
  if (needs_activation(ledger.state, changes)) {
    throw InputError(
        "alliance {} has active version {}, and a change of addresses needs version {}; run "
        "`alliance activate` first",
        ledger.state.name, ledger.state.active_version, kProtocolVersion4);
  }
  AllianceState next = edit_state(ledger, changes, context);
  if (const auto prefix = find_unroutable_prefix(changes)) {
    throw InputError(
        "prefix {} is multicast or link-local; if that is intended, register it with `prefix add "
        "--force`",
        to_string(*prefix));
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
  update_ownership(ledger.state, next);
  validate_growth(ledger.state, next);
  refuse_enforced_trials(ledger.state, next, changes);
  refuse_enforced_readdition(ledger, changes);
}

}  // namespace zanmere
