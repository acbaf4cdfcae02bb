#pragma once

#include "lab/load/load_threads.h"
#include "lab/load/pacer.h"

namespace zanmere {

/// Returns the tasks that send the flows whose source has an entry on this host. Each flow belongs
/// to one lane and each lane to one task, so a flow's packets leave in order.
[[nodiscard]] LoadTasks make_generator_tasks(const LoadContext& context);

/// Calls `send_burst(packet_count, send_time)` for each burst of `pacer`, and sleeps in between.
void follow_schedule(Pacer& pacer, BootTime start_time, const std::stop_token& stop_token,
                     const std::function<void(std::size_t, Duration)>& send_burst);

}  // namespace zanmere
