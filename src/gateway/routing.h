#pragma once

#include "gateway/links.h"

// The routing rules and tables that lead packets into the TUN devices.

namespace zanmere::gateway {

/// Makes the two tables of `family`, and the rules that select them, exactly what `settings` need.
/// Requires both devices in `links`. Returns a fault that it cannot repair, or an empty string.
[[nodiscard]] std::string configure_routing(NetlinkSocket& socket, Family family,
                                            const Settings& settings, const Links& links);

void remove_routing(NetlinkSocket& socket, Family family);

/// Returns why a rule of the host would no longer apply with `settings`, or an empty string.
[[nodiscard]] std::string find_rule_conflict(NetlinkSocket& socket, Family family,
                                             const Settings& settings);

/// Returns whether an IPv4 rule of the host has `fwmark`.
[[nodiscard]] bool has_mark_rules(NetlinkSocket& socket);

}  // namespace zanmere::gateway
