#pragma once

#include "gateway/links.h"
#include "gateway/nat_rules.h"

namespace zanmere::gateway {

/// NAT chains see a connection only once, when its first packet has a device in place of a link.
/// Describes a rule of `tables` that this disables, or returns an empty string.
[[nodiscard]] std::string find_nat_conflict(NetlinkSocket& route_socket,
                                            const std::vector<NatTable>& tables,
                                            const Settings& settings, const Links& links,
                                            const HostAddresses& addresses);

}  // namespace zanmere::gateway
