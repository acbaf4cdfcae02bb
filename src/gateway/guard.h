#pragma once

#include "gateway/links.h"

// The part of the configuration that makes a gateway fail closed. It uses the kernel's IPsec (XFRM)
// policy checks, which depend on no process, route, routing rule, nftables table, qdisc or device.
// Everything else that the gateway configures only makes exceptions, so its loss stops traffic.
// `socket` is of the protocol NETLINK_XFRM.

namespace zanmere::gateway {

/// Sets the default policy, which applies to packets from every link without `disable_policy`.
void set_forwarding_blocked(NetlinkSocket& socket, bool is_blocked);
[[nodiscard]] bool is_forwarding_blocked(NetlinkSocket& socket);

/// Returns why a policy of the host can override the block of a guarded address, or blocks all
/// forwarding, or an empty string.
[[nodiscard]] std::string find_policy_conflict(NetlinkSocket& socket, const Settings& settings,
                                               const Links& links, const HostAddresses& addresses);

/// Lets packets be forwarded into the devices, and blocks those to a guarded address unless they
/// have `kAdmitMark`. That mark also lets a packet be forwarded.
/// Blocks all input with `kIngressMark`. Requires both devices in `links`.
void configure_policies(NetlinkSocket& socket, const Links& links, const HostAddresses& addresses);
void remove_policies(NetlinkSocket& socket);

}  // namespace zanmere::gateway
