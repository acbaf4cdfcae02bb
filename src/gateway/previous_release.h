#pragma once

#include "gateway/links.h"

// Release 0.4.0 leads packets into the devices with routing rules, and keeps the host closed with
// XFRM policies. These functions remove that set-up, and do nothing on a host without it.

namespace zanmere::gateway {

/// Sets the default XFRM policy for transit packets. It keeps the host closed while the gateway has
/// no programs: before it has links, and during a conversion.
void set_forwarding_blocked(bool is_blocked, Changes& changes);

/// Returns the host's firewall rules that name a device, and have no counterpart with a link
/// of `settings`. They would stop matching. Each one is preceded by its table and chain.
[[nodiscard]] std::vector<std::string> list_device_rules(NetlinkSocket& socket,
                                                         const Settings& settings);

/// Removes the routing rules, their routes and the devices' filters. Transit traffic then stops.
void remove_previous_routing(NetlinkSocket& socket, const Links& links, Changes& changes);

/// Removes the XFRM policies, except for the default.
void remove_previous_policies(Changes& changes);

}  // namespace zanmere::gateway
