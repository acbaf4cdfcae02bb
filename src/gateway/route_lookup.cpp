#include "gateway/route_lookup.h"

#include <linux/nexthop.h>
#include <linux/rtnetlink.h>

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

NetlinkMessage read_next_hop(NetlinkSocket& socket, std::uint32_t id) {
  NetlinkMessage query(RTM_GETNEXTHOP, nhmsg{});
  query.add_value(NHA_ID, id);
  return socket.read_entry(query, "a next hop");
}

/// Returns the type and the payload of the attribute that gives a route of `family` the gateway of
/// `next_hop`. The payload is empty if that has none.
std::pair<std::uint16_t, std::string> encode_gateway(const NetlinkMessage& next_hop, int family) {
  const auto [header, attributes] = next_hop.parse_payload<nhmsg>();
  const std::string address(attributes.get_payload(NHA_GATEWAY));
  if (header.nh_family == family || address.empty()) return {RTA_GATEWAY, address};
  return {RTA_VIA, encode_entry<sa_family_t>(header.nh_family) + address};
}

/// Throws `std::system_error` if the host drops delivered packets for `destination`.
NetlinkMessage find_delivery_route(NetlinkSocket& socket, const DeliveryLinks& delivery_links,
                                   const Address& destination) {
  NetlinkMessage query = make_route_query(destination);
  query.add_address(RTA_SRC, get_dummy_address(destination.family));
  query.add_value(RTA_IIF, delivery_links[static_cast<std::size_t>(destination.family)]);
  return expand_next_hops(socket, socket.read_entry(query, "a route"));
}

}  // namespace

NetlinkMessage expand_next_hops(NetlinkSocket& socket, NetlinkMessage route) try {
  const auto [header, attributes] = route.parse_payload<rtmsg>();
  if (!attributes.contains(RTA_NH_ID) || attributes.contains(RTA_OIF) ||
      attributes.contains(RTA_MULTIPATH))
    return route;
  NetlinkMessage result = route;
  const NetlinkMessage object = read_next_hop(socket, attributes.get_value(RTA_NH_ID));
  const auto [object_header, object_attributes] = object.parse_payload<nhmsg>();
  if (object_attributes.contains(NHA_OIF)) {
    result.add_value(RTA_OIF, object_attributes.get_value(NHA_OIF));
    const auto [type, gateway] = encode_gateway(object, header.rtm_family);
    if (!gateway.empty()) result.add_payload(type, gateway);
    static_cast<rtmsg*>(mnl_nlmsg_get_payload(result.get()))->rtm_flags |= object_header.nh_flags;
  }
  std::string paths;
  nexthop_grp member{};
  for (std::string_view rest = object_attributes.get_payload(NHA_GROUP);
       rest.size() >= sizeof member; rest.remove_prefix(sizeof member)) {
    rest.copy(reinterpret_cast<char*>(&member), sizeof member);
    const NetlinkMessage next_hop = read_next_hop(socket, member.id);
    const auto [member_header, member_attributes] = next_hop.parse_payload<nhmsg>();
    auto [type, gateway] = encode_gateway(next_hop, header.rtm_family);
    if (!gateway.empty())
      gateway.insert(0, encode_entry(rtattr{static_cast<__u16>(RTA_LENGTH(gateway.size())), type}));
    gateway.resize(RTA_ALIGN(gateway.size()));
    paths += encode_entry(rtnexthop{static_cast<__u16>(RTNH_LENGTH(gateway.size())),
                                    static_cast<__u8>(member_header.nh_flags & RTNH_F_ONLINK),
                                    member.weight, member_attributes.get_value<int>(NHA_OIF)});
    paths += gateway;
  }
  if (!paths.empty()) result.add_payload(RTA_MULTIPATH, paths);
  return result;
} catch (const std::system_error&) {
  // The daemon has deleted the object since.
  return route;
}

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
      routes.push_back(
          expand_next_hops(socket, socket.read_entry(make_route_query(address), "a route")));
    } catch (const std::system_error&) {
      // The error number depends on the type of the route that rejects the address.
    }
  }
  return routes;
}

void survey_routes(NetlinkSocket& socket, const Settings& settings, const Links& links,
                   const DeliveryLinks& delivery_links, bool ignores_copies,
                   std::span<const Address> destinations, HostStatus& status) {
  std::set<int> indices = find_link_indices(links, settings.inside_links);
  for (const Address& address : settings.router.sample_addresses) {
    RouteCounts& counts = status.routes[static_cast<std::size_t>(address.family)];
    ++counts.sample_count;
    try {
      const NetlinkMessage route = find_delivery_route(socket, delivery_links, address);
      if (route.parse_payload<rtmsg>().first.rtm_type != RTN_UNICAST) continue;
      const bool is_inside =
          uses_links(route, indices) && !(ignores_copies && is_route_copy(route));
      ++(is_inside ? counts.inside_count : counts.unrouted_count);
    } catch (const std::system_error& error) {
      // A route that discards packets gives another error number.
      counts.unrouted_count += error.code() == std::errc::network_unreachable;
    }
  }
  indices.merge(find_link_indices(links, settings.interior_links));
  DestinationRoutes& routes = status.destination_routes;
  for (const Address& address : destinations) {
    try {
      const NetlinkMessage route = find_delivery_route(socket, delivery_links, address);
      routes.emplace_back(address, route.parse_payload<rtmsg>().first.rtm_type != RTN_UNICAST ||
                                       uses_links(route, indices));
    } catch (const std::system_error& error) {
      // The reverse path filter has refused only the source of the query.
      routes.emplace_back(address, error.code() == std::errc::cross_device_link);
    }
  }
}

}  // namespace zanmere::gateway
