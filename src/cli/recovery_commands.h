#pragma once

#include "cli/registry_group.h"

namespace zanmere {

/// Adds `recover` and `recovery-key` to the `registry` commands.
void add_recovery_commands(const RegistryGroup& group);

}  // namespace zanmere
