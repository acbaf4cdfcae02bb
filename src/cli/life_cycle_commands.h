#pragma once

#include "cli/registry_group.h"
#include "procedures/enforcement.h"

namespace zanmere {

/// Adds `--trial`, and `--force` and `--disconnect-members` with the guards that they lift.
void add_addition_options(CLI::App& command, AdditionOptions& options);
void add_trial_option(CLI::App& command, AdditionOptions& options);
void add_disconnection_option(CLI::App& command, AdditionOptions& options);

/// Adds `enforce` and `relax`.
void define_stage_changes(const RegistryGroup& prefix_group);
void define_leave(const RegistryGroup& member_group);

/// Adds the arguments that select the addresses of `change`.
void add_stage_targets(CLI::App& command, SetStage& change);
void define_enforcement(const RegistryGroup& prefix_group);
/// Asks the routers what `change` would cut off. The result is empty if an earlier run has saved
/// the session's request.
[[nodiscard]] std::vector<TrafficDecision> survey_traffic(const RegistrySession& session,
                                                          const SetStage& change);

}  // namespace zanmere
