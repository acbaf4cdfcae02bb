#include "gateway/route_lookup.h"

#include <linux/rtnetlink.h>

#include "gateway/constants.h"
#include "net/icmp_error.h"

namespace zanmere::gateway {
namespace {

NetlinkMessage make_route_query(const Address& destination) {
  NetlinkMessage query(
      RTM_GETROUTE,
      rtmsg{.rtm_family = to_socket_family(destination.family),
            .rtm_dst_len = static_cast<std::uint8_t>(get_bit_count(destination.family)),
            .rtm_src_len = static_cast<std::uint8_t>(get_bit_count(destination.family)),
            .rtm_flags = RTM_F_FIB_MATCH});
  query.add_address(RTA_DST, destination);
  return query;
}

/// Throws `std::system_error` if the host drops delivered packets for `destination`.
NetlinkMessage find_delivery_route(NetlinkSocket& socket, const Links& links,
                                   const Address& destination) {
  NetlinkMessage query = make_route_query(destination);
  query.add_address(RTA_SRC, get_dummy_address(destination.family));
  query.add_value(RTA_IIF, links.at(kInsideDevice).index);
  return socket.read_entry(query, "a route");
}

}  // namespace

bool is_route_copy(const NetlinkMessage& route) {
  return route.parse_payload<rtmsg>().second.get_value(RTA_PRIORITY) == kCopyMetric;
}

bool uses_links(const NetlinkMessage& route, const std::set<int>& link_indices) {
  const NetlinkAttributes attributes = route.parse_payload<rtmsg>().second;
  rtnexthop next_hop{};
  for (std::string_view rest = attributes.get_payload(RTA_MULTIPATH);
       rest.size() >= sizeof next_hop; rest = rest.substr(next_hop.rtnh_len)) {
    rest.copy(reinterpret_cast<char*>(&next_hop), sizeof next_hop);
    if (link_indices.contains(next_hop.rtnh_ifindex)) return true;
  }
  return link_indices.contains(attributes.get_value<int>(RTA_OIF));
}

std::vector<NetlinkMessage> find_routes(NetlinkSocket& socket, const std::set<Address>& addresses) {
  std::vector<NetlinkMessage> routes;
  for (const Address& address : addresses) {
    try {
      routes.push_back(socket.read_entry(make_route_query(address), "a route"));
    } catch (const std::system_error&) {
      // The error number depends on the type of the route that rejects the address.
    }
  }
  return routes;
}

RouteSurvey survey_routes(NetlinkSocket& socket, const Settings& settings, const Links& links,
                          bool ignores_copies) {
  const std::set<int> inside_indices = find_link_indices(links, settings.inside_links);
  RouteSurvey survey;
  for (const Address& address : settings.router.sample_addresses) {
    RouteCounts& counts = survey[static_cast<std::size_t>(address.family)];
    ++counts.sample_count;
    try {
      const NetlinkMessage route = find_delivery_route(socket, links, address);
      if (route.parse_payload<rtmsg>().first.rtm_type != RTN_UNICAST) continue;
      const bool is_inside =
          uses_links(route, inside_indices) && !(ignores_copies && is_route_copy(route));
      ++(is_inside ? counts.inside_count : counts.unrouted_count);
    } catch (const std::system_error& error) {
      // A route that discards packets gives another error number.
      counts.unrouted_count += error.code() == std::errc::network_unreachable;
    }
  }
  return survey;
}

DestinationRoutes survey_destinations(const Settings& settings,
                                      std::span<const Address> destinations) {
  NetlinkSocket socket(NETLINK_ROUTE);
  const Links links = list_links(socket);
  std::set<int> indices = find_link_indices(links, settings.inside_links);
  indices.merge(find_link_indices(links, settings.interior_links));
  DestinationRoutes routes;
  for (const Address& address : destinations) {
    try {
      const NetlinkMessage route = find_delivery_route(socket, links, address);
      routes.emplace_back(address, route.parse_payload<rtmsg>().first.rtm_type != RTN_UNICAST ||
                                       uses_links(route, indices));
    } catch (const std::system_error&) {
      routes.emplace_back(address, false);
    }
  }
  return routes;
}

}  // namespace zanmere::gateway
