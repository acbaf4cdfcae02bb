#pragma once

#include "cli/registry_group.h"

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
/// One enforced prefix ends the trial of a whole member, in which unlisted addresses pass. Throws
/// an `InputError` that ends with `override_hint` if `changes` would thus cut off traffic. A caller
/// that has the `whole_state` passes it, which spares a query for each member that is not on trial.
void refuse_cut_traffic(const RegistrySession& session, const std::vector<Change>& changes,
                        std::string_view override_hint, const AllianceState* whole_state = nullptr);

}  // namespace zanmere
