#pragma once

#include "lab/manifest.h"
#include "platform/files.h"

namespace zanmere {

/// Takes the lock under which commands change the manifest or start and stop processes, and
/// refreshes `lab.manifest`.
[[nodiscard]] FileDescriptor lock_lab(Lab& lab);

}  // namespace zanmere
