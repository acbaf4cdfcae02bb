#include "gateway/links.h"

#include <fcntl.h>
#include <linux/if.h>
#include <linux/if_tun.h>
#include <linux/pkt_sched.h>
#include <linux/rtnetlink.h>
#include <sys/ioctl.h>

#include "base/error.h"
#include "gateway/constants.h"
#include "gateway/sysctls.h"
#include "platform/clock.h"

namespace zanmere::gateway {
namespace {

/// Identifies a device even after it has been renamed.
constexpr const char* kDeviceAlias = "zanmere-gateway";
constexpr std::uint32_t kQueueLength = 4096;
/// Covers the interval between two checks of the watcher, and the change of the tables.
constexpr std::chrono::seconds kExpiryMargin{1};

FileDescriptor open_queue(const std::string& name, int flags, const std::string& context) {
  FileDescriptor queue(
      check_system_call(open("/dev/net/tun", O_RDWR | O_NONBLOCK | O_CLOEXEC), context.c_str()));
  ifreq request{};
  name.copy(request.ifr_name, IFNAMSIZ - 1);
  request.ifr_flags =
      static_cast<short>(IFF_TUN | IFF_NO_PI | IFF_MULTI_QUEUE | IFF_VNET_HDR | flags);
  check_system_call(ioctl(queue.get(), TUNSETIFF, &request), context.c_str());
  return queue;
}

void create_device(const std::string& name, std::uint32_t user_id) {
  const std::string context = "cannot create the TUN device " + name;
  const FileDescriptor queue = open_queue(name, IFF_TUN_EXCL, context);
  check_system_call(ioctl(queue.get(), TUNSETOWNER, std::uintptr_t{user_id}), context.c_str());
  check_system_call(ioctl(queue.get(), TUNSETPERSIST, 1UL), context.c_str());
}

struct AddressEntry {
  int link_index = 0;
  Address address;
  NetlinkMessage message;
};

bool is_host_or_link_scope(const Address& address) {
  static const RangeSet local_ranges(
      std::vector{parse_prefix("127.0.0.0/8"), parse_prefix("169.254.0.0/16"),
                  parse_prefix("::1/128"), parse_prefix("fe80::/10")});
  return local_ranges.contains(address);
}

RangeSet make_range_set(const std::set<Address>& addresses) {
  return RangeSet(merge_addresses(addresses, {}));
}

/// Requires that `addresses` has `routes` and the assigned addresses, which keep their own class.
void classify_local_routes(const RouterReport& report, bool has_report_expired,
                           HostAddresses& addresses) {
  if (addresses.routes.empty()) return;
  const RangeSet guarded = make_range_set(addresses.guarded);
  const RangeSet validated = make_range_set(addresses.validated);
  const RangeSet native = make_range_set(addresses.native);
  addresses.native_routes = (addresses.routes & RangeSet(report.unprotected_routes)) - validated;
  addresses.guarded_routes =
      addresses.routes - addresses.native_routes - native - (validated - guarded);
  addresses.native_routes = addresses.native_routes - addresses.late_routes;
  if (has_report_expired)
    addresses.expired_routes = addresses.native_routes - make_range_set(addresses.upstream);
}

/// The scope alone omits no address, because in IPv4 it does not limit who reaches it.
std::vector<AddressEntry> list_global_addresses(NetlinkSocket& socket) {
  std::vector<AddressEntry> entries;
  for (const auto& entry : socket.list_entries({RTM_GETADDR, ifaddrmsg{}}, "the addresses")) {
    const auto [header, attributes] = entry.parse_payload<ifaddrmsg>();
    if (header.ifa_family != AF_INET && header.ifa_family != AF_INET6) continue;
    // On a point-to-point link, IFA_ADDRESS is the peer's.
    const Address address =
        attributes.get_address(attributes.contains(IFA_LOCAL) ? IFA_LOCAL : IFA_ADDRESS,
                               from_socket_family(header.ifa_family));
    if (header.ifa_scope < RT_SCOPE_LINK || !is_host_or_link_scope(address))
      entries.push_back({static_cast<int>(header.ifa_index), address, entry});
  }
  return entries;
}

void configure_device(NetlinkSocket& socket, const std::string& name, std::uint32_t mtu) {
  disable_link_local_address(name);
  NetlinkMessage request(RTM_SETLINK, ifinfomsg{.ifi_flags = IFF_UP, .ifi_change = IFF_UP});
  request.add_string(IFLA_IFNAME, name);
  request.add_string(IFLA_IFALIAS, kDeviceAlias);
  request.add_value(IFLA_MTU, mtu);
  request.add_value(IFLA_TXQLEN, kQueueLength);
  request.add_value<std::uint32_t>(IFLA_MASTER, 0);
  socket.apply_change(request, "device " + name);
  // A TUN device has queues of its own, so a qdisc before them only costs time.
  NetlinkMessage qdisc(RTM_NEWQDISC, tcmsg{.tcm_ifindex = list_links(socket).at(name).index,
                                           .tcm_parent = TC_H_ROOT});
  qdisc.add_string(TCA_KIND, "noqueue");
  socket.apply_change(qdisc, "the qdisc of " + name, NLM_F_CREATE | NLM_F_REPLACE);
}

}  // namespace

Links list_links(NetlinkSocket& socket) {
  NetlinkMessage request(RTM_GETLINK, ifinfomsg{});
  request.add_value<std::uint32_t>(IFLA_EXT_MASK, RTEXT_FILTER_SKIP_STATS);
  Links links;
  for (const auto& entry : socket.list_entries(request, "the links")) {
    const auto [header, attributes] = entry.parse_payload<ifinfomsg>();
    const NetlinkAttributes type = attributes.get_nested(IFLA_LINKINFO);
    const std::string kind = type.get_string(IFLA_INFO_KIND);
    Link link{.index = header.ifi_index,
              .is_up = (header.ifi_flags & IFF_UP) != 0,
              .has_carrier = (header.ifi_flags & IFF_LOWER_UP) != 0,
              .is_loopback = (header.ifi_flags & IFF_LOOPBACK) != 0 || kind == "dummy",
              .is_bridge = kind == "bridge",
              .master_index = attributes.get_value<int>(IFLA_MASTER),
              .mtu = attributes.get_value(IFLA_MTU),
              .alias = attributes.get_string(IFLA_IFALIAS)};
    const NetlinkAttributes tun = type.get_nested(IFLA_INFO_DATA);
    if (kind == "tun" && tun.get_value<bool>(IFLA_TUN_MULTI_QUEUE) &&
        tun.contains(IFLA_TUN_OWNER)) {
      link.tun_owner = tun.get_value(IFLA_TUN_OWNER);
      link.open_queue_count = tun.get_value(IFLA_TUN_NUM_QUEUES);
    }
    links.emplace(attributes.get_string(IFLA_IFNAME), std::move(link));
  }
  return links;
}

std::set<std::string> list_transit_links(const Settings& settings) {
  std::set<std::string> links{kInsideDevice, kUpstreamDevice};
  links.insert(settings.inside_links.begin(), settings.inside_links.end());
  links.insert(settings.upstream_links.begin(), settings.upstream_links.end());
  return links;
}

std::set<int> find_link_indices(const Links& links, const std::set<std::string>& names) {
  std::set<int> indices;
  for (const std::string& name : names) {
    if (links.contains(name)) indices.insert(links.at(name).index);
  }
  return indices;
}

LocalRoutes list_local_routes(NetlinkSocket& socket, std::uint8_t table) {
  LocalRoutes routes;
  for (const Family family : list_kernel_families()) {
    const rtmsg filter{
        .rtm_family = to_socket_family(family), .rtm_table = table, .rtm_type = RTN_LOCAL};
    for (const auto& entry : socket.list_entries({RTM_GETROUTE, filter}, "the local routes")) {
      const auto [header, attributes] = entry.parse_payload<rtmsg>();
      const Address address = attributes.get_address(RTA_DST, family);
      const bool is_assigned =
          header.rtm_protocol == RTPROT_KERNEL && header.rtm_dst_len == get_bit_count(family);
      if (header.rtm_type == RTN_LOCAL && !is_assigned && !is_host_or_link_scope(address))
        routes[attributes.get_value(RTA_TABLE)].push_back(make_prefix(address, header.rtm_dst_len));
    }
  }
  return routes;
}

HostAddresses classify_addresses(NetlinkSocket& socket, const Links& links,
                                 const Settings& settings, const RangeSet& further_routes) {
  std::map<int, std::vector<Address>> addresses_by_index;
  for (const AddressEntry& entry : list_global_addresses(socket))
    addresses_by_index[entry.link_index].push_back(entry.address);

  std::set<Address> upstream;
  for (const auto& [name, link] : links) {
    const std::vector<Address>& addresses = addresses_by_index[link.index];
    if (settings.upstream_links.contains(name)) upstream.insert(addresses.begin(), addresses.end());
  }
  HostAddresses result{.upstream = upstream};
  const bool has_report_expired =
      read_clocks().boot + kExpiryMargin >= BootTime(Duration(settings.router.expiry_time_ns));
  for (const Address& address : upstream) {
    const bool is_own = settings.router.own_upstream_addresses.contains(address);
    (is_own ? result.validated : result.native).insert(address);
  }
  for (const auto& [name, link] : links) {
    for (const Address& address : addresses_by_index[link.index]) {
      if (is_device_name(name) || upstream.contains(address)) continue;
      result.non_upstream.insert(address);
      if (settings.router.unprotected_addresses.contains(address)) {
        result.native.insert(address);
        if (has_report_expired) result.expired.insert(address);
        continue;
      }
      result.validated.insert(address);
      if (link.is_loopback || settings.inside_links.contains(name)) result.guarded.insert(address);
    }
  }
  const RangeSet local_routes(list_local_routes(socket, RT_TABLE_LOCAL)[RT_TABLE_LOCAL]);
  result.routes = local_routes | further_routes;
  result.late_routes = further_routes - local_routes;
  classify_local_routes(settings.router, has_report_expired, result);
  const std::set<uid_t> user_ids{0, settings.user_id};
  if (!settings.router.has_state || settings.router.udp_endpoints.empty())
    result.unclassified_nodes =
        list_node_endpoints(result.non_upstream, result.guarded_routes, user_ids);
  result.expired_nodes = list_node_endpoints(result.expired, result.expired_routes, user_ids);
  // A replica of release 0.3.0 announces nothing.
  result.expired_nodes.tcp.insert(settings.router.replica_endpoints.begin(),
                                  settings.router.replica_endpoints.end());
  return result;
}

std::vector<Prefix> merge_addresses(const std::set<Address>& addresses, const RangeSet& routes) {
  std::vector<Prefix> prefixes = routes.to_prefixes();
  for (const Address& address : addresses) {
    if (!routes.contains(address))
      prefixes.push_back(make_prefix(address, get_bit_count(address.family)));
  }
  return prefixes;
}

FileDescriptor open_detached_queue(const std::string& device) {
  const std::string context = "cannot open the TUN device " + device;
  FileDescriptor queue = open_queue(device, 0, context);
  ifreq request{};
  request.ifr_flags = IFF_DETACH_QUEUE;
  check_system_call(ioctl(queue.get(), TUNSETQUEUE, &request), context.c_str());
  return queue;
}

void configure_devices(NetlinkSocket& socket, Links& links, std::uint32_t user_id,
                       std::uint32_t mtu) {
  delete_devices(socket, links, user_id);
  for (const std::string name : {kInsideDevice, kUpstreamDevice}) {
    if (!links.contains(name)) {
      create_device(name, user_id);
    } else if (const Link& link = links.at(name); !link.tun_owner) {
      throw InputError("the link {} exists and is not a multi-queue TUN device with an owner",
                       name);
    } else if (link.is_up && link.mtu == mtu && link.alias == kDeviceAlias &&
               link.master_index == 0) {
      continue;
    }
    configure_device(socket, name, mtu);
    links = list_links(socket);
  }
}

std::vector<NetlinkMessage> list_link_addresses(NetlinkSocket& socket, int link_index) {
  std::vector<NetlinkMessage> messages;
  for (const AddressEntry& entry : list_global_addresses(socket)) {
    if (entry.link_index == link_index) messages.push_back(entry.message);
  }
  return messages;
}

void delete_devices(NetlinkSocket& socket, Links& links, std::optional<std::uint32_t> kept_owner) {
  std::erase_if(links, [&](const auto& entry) {
    const auto& [name, link] = entry;
    const bool is_obsolete = link.tun_owner && (is_device_name(name) ? link.tun_owner != kept_owner
                                                                     : link.alias == kDeviceAlias);
    if (is_obsolete)
      socket.apply_change({RTM_DELLINK, ifinfomsg{.ifi_index = link.index}}, "device " + name);
    return is_obsolete;
  });
}

}  // namespace zanmere::gateway
