#pragma once

#include "gateway/data_path.h"

// Reads the host's own routes.

namespace zanmere::gateway {

/// The metric of the routes that a `Withdrawal` has copied. Every other route to the same prefix
/// precedes a copy.
constexpr std::uint32_t kCopyMetric = 4'290'007'301;

/// Adds the links and gateways to a route that names only a next hop object, as the kernel reports
/// it with `nexthop_compat_mode` 0.
[[nodiscard]] NetlinkMessage expand_next_hops(NetlinkSocket& socket, NetlinkMessage route);

[[nodiscard]] bool is_route_copy(const NetlinkMessage& route);

/// Returns whether a next hop of `route` is on one of `link_indices`.
[[nodiscard]] bool uses_links(const NetlinkMessage& route, const std::set<int>& link_indices);

/// Returns the matching route of each of `addresses` that is reachable.
[[nodiscard]] std::vector<NetlinkMessage> find_routes(NetlinkSocket& socket,
                                                      const std::set<Address>& addresses);

/// Stores in `status` where the host sends delivered packets for `RouterReport::sample_addresses`
/// and for `destinations`. With `ignores_copies`, a sample whose route is a copy counts as
/// unrouted.
void survey_routes(NetlinkSocket& socket, const Settings& settings, const Links& links,
                   const DeliveryLinks& delivery_links, bool ignores_copies,
                   std::span<const Address> destinations, HostStatus& status);

}  // namespace zanmere::gateway
