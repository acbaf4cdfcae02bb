#pragma once

#include "gateway/netlink.h"

namespace zanmere::gateway {

/// Blocks the host's routing sessions on exactly `links`, until the next call or until the nftables
/// tables are replaced. It does nothing if they are absent. `socket` is of the protocol
/// NETLINK_NETFILTER, and must have no other use.
///
/// It opens no file, and does not wait for the kernel's RTNL lock. It avoids libnftables, which
/// would first read the elements of other programs' sets.
void block_routing_sessions(const NetlinkSocket& socket, const std::set<std::string>& links);

}  // namespace zanmere::gateway
