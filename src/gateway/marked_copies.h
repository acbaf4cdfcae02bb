#pragma once

#include "gateway/netlink.h"

// The router's output has the gateway's mark bits while it is routed, so it misses each routing
// rule whose `fwmark` mask includes them. A marked copy of such a rule gives the output the same
// result.

namespace zanmere::gateway {

/// Returns why one of the rules in `entries` can have no equivalent copy, or an empty string.
[[nodiscard]] std::string find_mark_conflict(const std::vector<NetlinkMessage>& entries);

/// Leaves exactly the copies that the host's rules need. The result is that of
/// `find_mark_conflict`.
[[nodiscard]] std::string configure_marked_copies(NetlinkSocket& socket, Family family);

void remove_marked_copies(NetlinkSocket& socket, Family family);

}  // namespace zanmere::gateway
