#pragma once

#include <span>

#include "lab/manifest.h"
#include "packet_io/dpdk/config.h"

namespace zanmere {

/// Returns the memif socket on which `member` exchanges the frames of its network.
[[nodiscard]] Path get_inside_memif(const Lab& lab, const LabNode& member);

/// Returns a memif link from `router` to each of `nodes` that shares its host and an alliance with
/// it, and a member's inside link. Its other peers, which are on other hosts or are added later,
/// get their datagrams through sockets. Throws `InputError` if DPDK supports too few devices.
[[nodiscard]] DpdkConfig plan_dpdk_links(const LabNode& router, std::span<const LabNode> nodes);

}  // namespace zanmere
