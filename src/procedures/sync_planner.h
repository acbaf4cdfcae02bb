#pragma once

#include <set>

#include "procedures/import_plan.h"
#include "procedures/roa_index.h"
#include "procedures/sync_memory.h"

namespace zanmere {

/// The sync forces nothing.
constexpr AdditionOptions kSyncOptions{
    .refuses_takeover = true, .refuses_short_prefix = true, .refuses_disconnection = true};

[[nodiscard]] inline PrefixList get_registered_prefixes(const Participant& participant) {
  return participant.prefixes.subtract_elements(participant.draining_prefixes);
}

/// Returns the addresses in `scope` that are on trial or enforced.
[[nodiscard]] inline RangeSet select_tagged(const AllianceState& state, const RangeSet& scope) {
  return (scope & state.protected_ranges) - state.stages.untagged;
}

/// In the order in which they are saved. A ROA that replaces another thus leaves no gap.
enum class SyncAction : std::uint8_t { kRegister, kEnforce, kWithdraw };

/// Changes for one participant that a registry must save or refuse together.
struct SyncStep {
  SyncAction action{};
  std::string participant;
  std::vector<Prefix> prefixes;
  std::vector<Change> changes;
};

struct SyncPlan {
  /// They all have the same action.
  std::vector<SyncStep> steps;
  /// Conditions that an operator should know of, each as one line. An alert needs a decision.
  std::set<std::string> notes;
  std::set<std::string> alerts;
  /// The prefixes that wait for another alliance: for its delegation, or for its withdrawal.
  RangeSet awaited_ranges;
};

/// Decides what makes an alliance follow the RPKI. It does no I/O, and its only clock is the time
/// until which the cache has confirmed its records. No timer ends while the cache is unreachable.
class SyncPlanner {
 public:
  /// A cache that has lost at least this many records of unlisted networks, and this part of them,
  /// may lack a trust anchor. RTR does not name them, and the smallest has about 4% of all records.
  static constexpr std::uint64_t kMinLostCount = 3;
  static constexpr std::uint64_t kMinLostPercentage = 1;

  /// Says whether a step must wait, because the registry has just refused it.
  using StepFilter = std::function<bool(SyncAction, const std::string& participant)>;

  SyncPlanner(SyncConfig config, SyncMemory memory);

  /// Must precede the first plan.
  void set_records(std::vector<RouteOrigin> origins, WallTime now);
  /// Updates the memory from `state`, which must have all addresses. Store the memory before
  /// submitting the steps, or a crash would leave new prefixes on trial for ever.
  [[nodiscard]] SyncPlan make_plan(const AllianceState& state, WallTime now,
                                   const StepFilter& is_deferred);

  /// Calls its second argument with each change of the audit log from the given record on.
  using AuditSource =
      std::function<void(std::uint64_t first_index, const std::function<void(const Change&)>&)>;
  /// Stops waiting to enforce what an administrator has relaxed since the last call. A state does
  /// not show an enforcement and a relaxation that have both happened between two plans.
  void read_relaxations(std::uint64_t record_count, const AuditSource& source);

  [[nodiscard]] const SyncMemory& get_memory() const { return memory_; }
  /// Returns whether a timer has ended after `earlier` and until `now`.
  [[nodiscard]] bool has_ended_timer(WallTime earlier, WallTime now) const;

 private:
  struct Subject {
    SyncParticipant config;
    ImportSource source;
    /// The addresses of `source`, and those of them that another network may use.
    RangeSet ranges;
    RangeSet contested_ranges;
    /// The conflicts of `source` for which no plan has found nothing to change yet.
    std::set<Prefix> new_conflicts;
  };

  /// Returns why the cache's silence about a ROA proves nothing, or an empty string.
  [[nodiscard]] std::string find_cache_fault(WallTime now) const;
  void update_memory(const Subject& subject, const AllianceState& state,
                     const Participant& participant, WallTime now);
  void plan_registration(Subject& subject, const AllianceState& state,
                         const Participant& participant, bool is_cache_complete, SyncPlan& plan);
  void plan_enforcement(const Subject& subject, const Participant& participant, WallTime now,
                        SyncPlan& plan) const;
  void plan_withdrawal(const AllianceState& state, const Participant& participant, WallTime now,
                       SyncPlan& plan) const;

  SyncConfig config_;
  SyncMemory memory_;
  std::vector<Subject> subjects_;
  RoaIndex index_{{}};
  std::size_t foreign_count_ = 0;
  /// The state of the current plan, without its participants.
  AllianceState common_state_;
  /// Of the same state: the addresses whose target stage is not enforced, and the settled trials.
  RangeSet unenforced_targets_;
  RangeSet settled_trials_;
};

}  // namespace zanmere
