#pragma once

#include "lab/load/load_threads.h"

namespace zanmere {

/// Returns the tasks that send 64-byte spoofed packets to the scenario's flood targets, one per
/// datagram. A third are bare, a third are replayed, and a third have a wrong tag in an otherwise
/// valid header, so that only the MAC can reject them.
[[nodiscard]] LoadTasks make_flood_tasks(const LoadContext& context);

}  // namespace zanmere
