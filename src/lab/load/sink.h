#pragma once

#include "lab/load/load_threads.h"

namespace zanmere {

/// Binds the exits of the scenario, or throws `std::system_error`, and returns the tasks that check
/// what arrives there.
[[nodiscard]] LoadTasks make_sink_tasks(const LoadContext& context);

}  // namespace zanmere
