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

}  // namespace zanmere
