#pragma once

#include "cli/registry_group.h"

namespace zanmere {

/// Adds the command `import` to the group `prefix`.
void define_prefix_import(const RegistryGroup& group);

}  // namespace zanmere
