#include "procedures/sync_planner.h"

#include <fmt/format.h>

#include "base/search.h"
#include "base/time_format.h"
#include "ledger/addresses/attachment.h"
#include "ledger/addresses/claims.h"
#include "ledger/addresses/imports.h"
#include "ledger/addresses/transitions.h"

namespace zanmere {
namespace {

/// Returns the addresses for which the longest ROA is another network's, or not only the member's.
RangeSet find_contested_ranges(const ImportSource& source) {
  const RangeSet scope(
      transform_elements(source.conflicts, [](const auto& entry) { return entry.first; }));
  std::map<Prefix, std::size_t> labels;
  for (const Prefix& prefix : scope.select_overlapping(source.prefixes)) labels[prefix] = 0;
  for (const auto& [prefix, conflict] : source.conflicts) labels[prefix] = 1;
  const auto prefixes = transform_elements(labels, [](const auto& entry) {
    return LabelledPrefix{entry.first, entry.second};
  });
  return resolve_longest_match(prefixes, 2)[1];
}

}  // namespace

SyncPlanner::SyncPlanner(SyncConfig config, SyncMemory memory)
    : config_(std::move(config)), memory_(std::move(memory)) {
  for (const SyncParticipant& participant : config_.participants)
    subjects_.push_back({participant});
  std::erase_if(memory_.participants, [&](const auto& entry) {
    return find_by(config_.participants, &SyncParticipant::name, entry.first) == nullptr;
  });
}

void SyncPlanner::set_records(std::vector<RouteOrigin> origins, WallTime now) {
  const RoaIndex previous_index = std::exchange(index_, RoaIndex(std::move(origins)));
  std::vector<Prefix> changed_prefixes;
  std::vector<std::uint32_t> changed_asns;
  for (const RouteOrigin& origin : index_.list_differences(previous_index)) {
    changed_prefixes.push_back(origin.prefix);
    changed_asns.push_back(origin.asn);
  }
  std::ranges::sort(changed_asns);
  const auto has_changed = [&](std::uint32_t asn) {
    return std::ranges::binary_search(changed_asns, asn);
  };
  const RangeSet changed_ranges(changed_prefixes);
  std::set<std::uint32_t> asns;
  for (Subject& subject : subjects_) {
    asns.insert(subject.config.asns.begin(), subject.config.asns.end());
    if (std::ranges::none_of(subject.config.asns, has_changed) &&
        !subject.ranges.overlaps(changed_ranges))
      continue;
    ImportSource source = index_.select_source(subject.config);
    for (const auto& [prefix, conflict] : source.conflicts) {
      if (get_or_default(subject.source.conflicts, prefix) != conflict)
        subject.new_conflicts.insert(prefix);
    }
    subject.ranges = RangeSet(source.prefixes);
    subject.contested_ranges = find_contested_ranges(source);
    subject.source = std::move(source);
  }
  foreign_count_ = index_.get_record_count();
  for (const std::uint32_t asn : asns) {
    const std::uint64_t record_count = index_.count_records(asn);
    foreign_count_ -= record_count;
    // The records of a newly listed AS are no loss of foreign ones.
    if (!std::ranges::binary_search(memory_.listed_asns, asn))
      memory_.max_foreign_count -= std::min(record_count, memory_.max_foreign_count);
  }
  if (index_.get_record_count() > 0) memory_.listed_asns.assign(asns.begin(), asns.end());
  memory_.max_foreign_count = std::max<std::uint64_t>(memory_.max_foreign_count, foreign_count_);
  const std::uint64_t fingerprint = index_.compute_fingerprint();
  if (fingerprint != memory_.fingerprint) memory_.change_time = now;
  memory_.fingerprint = fingerprint;
}

std::string SyncPlanner::find_cache_fault(WallTime now) const {
  const std::size_t record_count = index_.get_record_count();
  if (record_count == 0) return "the cache is empty";
  if (now > memory_.change_time + kMaxExportAge) {
    return fmt::format("the cache is stale, because it has not changed since {}",
                       format_time(std::chrono::floor<std::chrono::seconds>(memory_.change_time)));
  }
  const std::uint64_t lost_count = memory_.max_foreign_count - foreign_count_;
  std::size_t absent_count = 0;
  for (const Subject& subject : subjects_) {
    const auto entry = memory_.participants.find(subject.config.name);
    if (entry != memory_.participants.end())
      absent_count += entry->second.seen.subtract_elements(subject.source.prefixes).size();
  }
  if (absent_count > record_count ||
      (lost_count >= kMinLostCount &&
       100 * lost_count >= kMinLostPercentage * memory_.max_foreign_count)) {
    return fmt::format(
        "the cache may lack a trust anchor, because it has lost {} records and has {}",
        lost_count + absent_count, record_count);
  }
  return {};
}

void SyncPlanner::update_memory(const Subject& subject, const AllianceState& state,
                                const Participant& participant, WallTime now) {
  ParticipantMemory& memory = memory_.participants[participant.name];
  if (memory.id != participant.id) memory = {participant.id};
  const PrefixList registered = get_registered_prefixes(participant);
  std::vector<Prefix> ignored = subject.config.ignored_prefixes;
  std::ranges::sort(ignored);
  ignored.erase(std::unique(ignored.begin(), ignored.end()), ignored.end());
  // The sync itself withdraws only prefixes whose ROA is absent.
  memory.removed = memory.seen.subtract_elements(registered)
                       .subtract_elements(select_started(memory.absences, WallTime::max()))
                       .add_elements(memory.removed.subtract_elements(registered));
  memory.seen = select_common(registered, memory.seen.add_elements(subject.source.prefixes))
                    .subtract_elements(PrefixList(ignored));
  if (memory.unenforced.empty()) return memory.trials.clear();
  // An administrator who relaxes an address later must not be overruled, so each is enforced once.
  // `plan_registration` lists those again that are not registered yet.
  const RangeSet pending = memory.unenforced & participant.pending;
  const RangeSet owned = memory.unenforced & participant.owned & unenforced_targets_;
  memory.unenforced = owned | pending;
  // Another network's ROA can be absent for a moment, so the trial of its range starts anew then.
  const PrefixList started = (owned - subject.contested_ranges).select_overlapping(registered);
  const RangeSet untagged = (owned & state.stages.untagged) | pending;
  update_timers(memory.trials, started.subtract_elements(untagged.select_overlapping(started)),
                now);
}

void SyncPlanner::read_relaxations(std::uint64_t record_count, const AuditSource& source) {
  const auto has_unenforced = [](const auto& entry) { return !entry.second.unenforced.empty(); };
  if (memory_.audit_record_count < record_count &&
      std::ranges::any_of(memory_.participants, has_unenforced)) {
    source(memory_.audit_record_count, [&](const Change& change) {
      const auto* request = std::get_if<SetStage>(&change);
      if (request == nullptr || request->stage == Stage::kEnforced) return;
      const RangeSet ranges(request->prefixes);
      for (auto& [name, memory] : memory_.participants) {
        if (request->participant.value_or(name) == name)
          memory.unenforced = ranges.empty() ? RangeSet() : memory.unenforced - ranges;
      }
    });
  }
  memory_.audit_record_count = record_count;
}

void SyncPlanner::plan_enforcement(const Subject& subject, const Participant& participant,
                                   WallTime now, SyncPlan& plan) const {
  const ParticipantMemory& memory = memory_.participants.at(participant.name);
  const PrefixList due = select_common(
      select_started(memory.trials, now - config_.enforcement_delay), subject.source.prefixes);
  if (due.empty()) return;
  // Enforcement would drop the packets of another network that has a ROA.
  const RangeSet ranges = (RangeSet(due) & memory.unenforced & settled_trials_) -
                          subject.contested_ranges - participant.withheld;
  if (ranges.empty()) return;
  plan.steps.push_back({SyncAction::kEnforce,
                        participant.name,
                        ranges.select_overlapping(due).to_vector(),
                        {SetStage{participant.name, ranges.to_prefixes()}}});
}

void SyncPlanner::plan_withdrawal(const AllianceState& state, const Participant& participant,
                                  WallTime now, SyncPlan& plan) const {
  if (!config_.withdrawal_delay) return;
  const ParticipantMemory& memory = memory_.participants.at(participant.name);
  PrefixList due = select_started(memory.absences, now - *config_.withdrawal_delay);
  if (due.empty()) return;
  const PrefixList registered = get_registered_prefixes(participant);
  if (participant.kind != ParticipantKind::kMember) {
    // The member's own alliance must first return the prefix to native traffic.
    const RangeSet lost = find_lost_ranges(state, participant.id, due);
    const PrefixList in_use =
        (select_tagged(state, lost) | (lost & collect_unsettled_ranges(state)))
            .select_overlapping(due);
    plan.awaited_ranges = plan.awaited_ranges | RangeSet(in_use);
    due = due.subtract_elements(in_use);
  } else if (const std::size_t count = select_started(memory.absences, now).size();
             count > 1 && 2 * count > registered.size()) {
    // One publication point can fail, and have all ROAs of one network.
    plan.alerts.insert(
        fmt::format("{}: withdrawing nothing, because {} of its {} prefixes have lost their ROAs; "
                    "if that is intended, use `prefix import --prune --force`",
                    participant.name, count, registered.size()));
    return;
  }
  const ImportSource remaining{PrefixFileFormat::kPlainList, registered.subtract_elements(due)};
  const ImportPlan import =
      plan_import(remaining, state, participant, {.allows_withdrawals = true});
  for (const ImportNote& note : import.notes) {
    if (note.reason == ImportReason::kStillRegistered)
      plan.alerts.insert(participant.name + ": " + note.text);
  }
  if (import.withdrawn.empty()) return;
  plan.steps.push_back(
      {SyncAction::kWithdraw, participant.name, import.withdrawn,
       make_changes({.withdrawn = import.withdrawn}, state, participant, kSyncOptions)});
}

SyncPlan SyncPlanner::make_plan(const AllianceState& state, WallTime now,
                                const StepFilter& is_deferred) {
  SyncPlan plan;
  common_state_ = state;
  common_state_.participants = {};
  unenforced_targets_ = compute_detached_target(state).unenforced;
  settled_trials_ = collect_settled_trials(state);
  const std::string fault = find_cache_fault(now);
  if (!fault.empty()) plan.alerts.insert(fault + "; enforcing and withdrawing nothing");
  for (Subject& subject : subjects_) {
    const Participant* participant = state.find_participant(subject.config.name);
    if (participant == nullptr || participant->has_left()) {
      plan.alerts.insert(
          fmt::format("alliance {} has no participant {}", state.name, subject.config.name));
      continue;
    }
    update_memory(subject, state, *participant, now);
    ParticipantMemory& memory = memory_.participants[participant->name];
    // A faulty cache starts no timer, but the return of a ROA ends one.
    const PrefixList suspects = fault.empty() ? memory.seen : select_started(memory.absences, now);
    update_timers(memory.absences,
                  select_common(suspects, memory.seen).subtract_elements(subject.source.prefixes),
                  now);
    plan_registration(subject, state, *participant, fault.empty(), plan);
    if (!fault.empty()) continue;
    plan_enforcement(subject, *participant, now, plan);
    plan_withdrawal(state, *participant, now, plan);
  }
  std::erase_if(plan.steps,
                [&](const SyncStep& step) { return is_deferred(step.action, step.participant); });
  // The other steps were planned without the effects of these.
  if (plan.steps.empty()) return plan;
  const SyncAction first_action =
      std::ranges::min(transform_elements(plan.steps, &SyncStep::action));
  std::erase_if(plan.steps, [&](const SyncStep& step) { return step.action != first_action; });
  return plan;
}

bool SyncPlanner::has_ended_timer(WallTime earlier, WallTime now) const {
  const auto has_ended = [&](const std::vector<PrefixTimer>& timers, std::chrono::seconds delay) {
    return std::ranges::any_of(timers, [&](const PrefixTimer& timer) {
      return earlier < timer.start_time + delay && timer.start_time + delay <= now;
    });
  };
  return std::ranges::any_of(memory_.participants, [&](const auto& entry) {
    return has_ended(entry.second.trials, config_.enforcement_delay) ||
           (config_.withdrawal_delay &&
            has_ended(entry.second.absences, *config_.withdrawal_delay));
  });
}

}  // namespace zanmere
