#pragma once

#include "packet_io/dpdk/interface_table.h"

namespace zanmere {

/// Asks each device with a queue per worker to select the queue of a tagged datagram by its UDP
/// source port, which a DPDK peer derives from the receiving worker. `Handoff` corrects the choice
/// of a device that takes no such rules, so they affect only the speed.
void install_flow_rules(const InterfaceTable& table, std::size_t worker_count);

}  // namespace zanmere
