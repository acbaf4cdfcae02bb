// The part of `SyncPlanner` that registers new prefixes.

#include <fmt/format.h>

#include "ledger/addresses/claims.h"
#include "procedures/sync_planner.h"

namespace zanmere {
namespace {

/// The registry refuses a shorter prefix without `--force`.
constexpr unsigned kMinPrefixLength = 8;

RangeSet select_enforced(const AllianceState& state, const RangeSet& scope) {
  return (scope & state.protected_ranges) - state.stages.unenforced;
}

/// Returns `source` without `removed_prefixes`, and without the new prefixes for which the registry
/// would refuse the whole step.
ImportSource select_registrable(ImportSource source, const AllianceState& state,
                                const Participant& participant, const PrefixList& removed_prefixes,
                                bool is_cache_complete, SyncPlan& plan) {
  const RangeSet withdrawn = select_enforced(state, state.orphaned);
  const std::set<Prefix> removed(removed_prefixes.begin(), removed_prefixes.end());
  std::vector<Prefix> awaited;
  PrefixList::Builder skipped;
  for (const Prefix& prefix :
       source.prefixes.subtract_elements(get_registered_prefixes(participant))) {
    if (source.conflicts.contains(prefix)) continue;
    const auto add_alert = [&](std::string_view cause) {
      plan.alerts.insert(fmt::format("{}: not registering {}, because {}", participant.name,
                                     to_string(prefix), cause));
    };
    const RangeSet ranges(prefix);
    if (prefix.length < kMinPrefixLength) {
      add_alert("it is shorter than /8");
    } else if (withdrawn.overlaps(ranges) || removed.contains(prefix)) {
      add_alert("an administrator has withdrawn addresses in it; use `prefix add`");
    } else if (state.delegation && !state.delegation->assignable.contains(prefix)) {
      if (!select_tagged(state, ranges).contains(prefix)) {
        awaited.push_back(prefix);
      } else {
        add_alert("another alliance has it; use `prefix transfer`");
      }
    } else if (is_cache_complete || !participant.imported_exclusions.overlaps(ranges)) {
      // A faulty cache may only have lost the ROA for which the addresses are excluded.
      continue;
    }
    skipped.append_element(prefix);
  }
  plan.awaited_ranges = plan.awaited_ranges | RangeSet(awaited);
  source.prefixes = source.prefixes.subtract_elements(skipped.finish_list());
  return source;
}

/// Returns those `added` prefixes that bring `participant` addresses which are already enforced,
/// such as free space of the alliance's block. A trial would lower their stage.
std::vector<Prefix> select_enforced_additions(const AllianceState& state,
                                              const Participant& participant,
                                              const std::vector<Prefix>& added) {
  const PrefixList prefixes(added);
  const RangeSet enforced = select_enforced(state, RangeSet(added)) - get_held_ranges(participant);
  if (enforced.empty()) return {};
  RangeSet gained = predict_claim(state, prefixes) & enforced;
  if (state.delegation) gained = gained & state.delegation->ranges;
  return gained.select_overlapping(prefixes).to_vector();
}

/// Returns the part of `source` whose outermost prefixes contain one of `prefixes`. An import
/// treats each of those independently.
ImportSource restrict_source(const ImportSource& source, const std::vector<Prefix>& prefixes) {
  const RangeSet blocks(RangeSet(prefixes).select_overlapping(source.prefixes));
  ImportSource part{source.format, blocks.select_overlapping(source.prefixes)};
  std::ranges::copy_if(source.conflicts, std::inserter(part.conflicts, part.conflicts.end()),
                       [&](const auto& entry) { return blocks.contains(entry.first); });
  return part;
}

/// Adds to `common_state` only `participant` and those others of `state` that have addresses in
/// `scope`. An import's plan takes several set operations for each participant.
AllianceState select_involved(AllianceState common_state, const AllianceState& state,
                              const Participant& participant, const RangeSet& scope) {
  std::ranges::copy_if(state.participants, std::back_inserter(common_state.participants),
                       [&](const Participant& other) {
                         return other.id == participant.id ||
                                (!other.sendable.empty() && other.sendable.overlaps(scope)) ||
                                !scope.select_overlapping(other.prefixes).empty();
                       });
  return common_state;
}

/// Returns the conflicts of `source` that it has reported.
std::set<Prefix> report_contested_ranges(const ImportSource& source, const RangeSet& contested,
                                         const AllianceState& state, const Participant& participant,
                                         SyncPlan& plan) {
  const RangeSet tagged =
      select_tagged(state, (contested & participant.owned) - participant.withheld);
  std::set<Prefix> reported;
  if (tagged.empty()) return reported;
  for (const auto& [prefix, conflict] : source.conflicts) {
    if (!tagged.overlaps(RangeSet(prefix))) continue;
    reported.insert(prefix);
    plan.alerts.insert(fmt::format(
        "{}: {} keeps its stage, although {}; if that network sends from it, use `prefix "
        "exclude` or `prefix share`",
        participant.name, to_string(prefix), conflict.cause));
  }
  return reported;
}

/// Omits the prefixes that are `reported`. A first sync has 100,000 notes, which no log should get.
void report_notes(const std::vector<ImportNote>& notes, const std::set<Prefix>& reported,
                  const std::string& name, SyncPlan& plan) {
  constexpr std::size_t kMaxNoteCount = 5;
  std::size_t note_count = 0;
  for (const auto& [prefix, reason, text] : notes) {
    if (reported.contains(prefix)) continue;
    if (reason == ImportReason::kOtherParticipant) {
      plan.alerts.insert(fmt::format("{}: {}", name, text));
    } else if (++note_count <= kMaxNoteCount) {
      plan.notes.insert(fmt::format("{}: {}", name, text));
    }
  }
  if (note_count <= kMaxNoteCount) return;
  plan.notes.insert(
      fmt::format("{}: {} more prefixes get no protection; `prefix import --dry-run` lists them",
                  name, note_count - kMaxNoteCount));
}

}  // namespace

void SyncPlanner::plan_registration(Subject& subject, const AllianceState& state,
                                    const Participant& participant, bool is_cache_complete,
                                    SyncPlan& plan) {
  // Other autonomous systems inside a child's blocks may be its members.
  const std::set<Prefix> reported =
      participant.kind == ParticipantKind::kMember
          ? report_contested_ranges(subject.source, subject.contested_ranges, state, participant,
                                    plan)
          : std::set<Prefix>();
  // A child alliance has 100,000 prefixes, of which few change.
  std::vector<Prefix> changed(subject.new_conflicts.begin(), subject.new_conflicts.end());
  std::ranges::copy_if(
      subject.source.prefixes.subtract_elements(get_registered_prefixes(participant)),
      std::back_inserter(changed),
      [&](const Prefix& prefix) { return !subject.source.conflicts.contains(prefix); });
  if (changed.empty()) return;
  const ImportSource source =
      select_registrable(restrict_source(subject.source, changed), state, participant,
                         memory_.participants[participant.name].removed, is_cache_complete, plan);
  const AllianceState involved =
      select_involved(common_state_, state, participant, RangeSet(source.prefixes));
  ImportPlan import = plan_import(source, involved, participant, {});
  // An exclusion ends the tagging of its addresses, which only an administrator may decide.
  const RangeSet excluded(import.excluded);
  import.excluded = (excluded - select_tagged(state, excluded)).to_prefixes();
  const RangeSet tagged = select_tagged(state, RangeSet(import.native));
  std::erase_if(import.native, [&](const Prefix& prefix) { return tagged.contains(prefix); });
  report_notes(import.notes, reported, participant.name, plan);

  const std::vector<Prefix> added = import.added;
  const std::vector<Prefix> enforced = select_enforced_additions(involved, participant, added);
  const std::vector<Prefix> on_trial = subtract_prefixes(added, enforced);
  // `make_changes` registers the announced prefixes on trial, and the others with the options.
  import.announced = on_trial;
  std::vector<Change> changes = make_changes(import, state, participant, kSyncOptions);
  if (changes.empty()) return subject.new_conflicts.clear();
  if (participant.kind == ParticipantKind::kMember) {
    RangeSet& unenforced = memory_.participants[participant.name].unenforced;
    unenforced = unenforced | (RangeSet(on_trial) - participant.owned);
  }
  plan.steps.push_back({SyncAction::kRegister, participant.name, added, std::move(changes)});
}

}  // namespace zanmere
