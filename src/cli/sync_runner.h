#pragma once

#include <map>

#include "cli/registry_session.h"
#include "config/rtr_client.h"
#include "platform/log.h"
#include "procedures/sync_planner.h"

namespace zanmere {

/// Carries out the plans of a `SyncPlanner` for one registry, and logs what it does.
class SyncRunner {
 public:
  struct Progress {
    /// What the sync waits for, or an empty string if nothing more can be done now.
    std::string wait_reason;
    /// Why some steps cannot be saved, or an empty string.
    std::string refusal;
    Revision revision = 0;
    /// The number of requests that have been saved since the start.
    std::uint64_t saved_count = 0;
  };

  /// Each request gets the whole timeout of `session`. Throws `InputError` for an unusable state
  /// file.
  SyncRunner(const RegistrySession& session, SyncConfig config);

  /// Does the work that is due. Call it several times a second. Throws `InputError` if the registry
  /// denies access, and `std::system_error` if the state file cannot be written.
  [[nodiscard]] const Progress& poll();

 private:
  struct Refusal {
    std::string cause;
    BootTime retry_time;
    Duration retry_interval{};
  };

  void run_plan(const RegistrySession& session, const CacheSnapshot& snapshot, BootTime now);
  /// Adds the changes that keep unlisted traffic. Returns false if `step` would cut some off.
  bool prepare_step(const RegistrySession& session, SyncStep& step);
  /// Saves `steps` in one request. If that is refused, it tries each half.
  void submit_steps(const RegistrySession& session, std::span<const SyncStep> steps);
  void record_refusal(const SyncStep& step, std::string cause);
  /// Logs the lines of `plan` that the previous plan lacked.
  void report_plan(const SyncPlan& plan);
  void store_memory();

  const RegistrySession& session_;
  SyncConfig config_;
  SyncMemory stored_memory_;
  SyncPlanner planner_;
  RtrClient cache_;
  TransitionLog connection_log_;

  /// What the last plan was made from.
  std::shared_ptr<const std::vector<RouteOrigin>> origins_;
  std::optional<Ledger> ledger_;
  WallTime plan_time_;
  SyncPlan plan_;
  BootTime next_read_time_ = BootTime::min();
  BootTime next_plan_time_ = BootTime::min();

  /// The addresses of the saved steps that are not yet in force, and their last revision.
  RangeSet unsettled_ranges_;
  Revision saved_revision_ = 0;
  std::map<std::pair<SyncAction, std::string>, Refusal> refusals_;
  Progress progress_;
};

}  // namespace zanmere
