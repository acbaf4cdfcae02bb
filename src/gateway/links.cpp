#include "gateway/links.h"

#include <fcntl.h>
#include <linux/if.h>
#include <linux/if_arp.h>
#include <linux/if_tun.h>
#include <linux/pkt_sched.h>
#include <linux/rtnetlink.h>
#include <sys/ioctl.h>

#include "base/error.h"
#include "gateway/sysctls.h"

namespace zanmere::gateway {
namespace {

/// Identifies a device even after it has been renamed.
constexpr const char* kDeviceAlias = "zanmere-gateway";
constexpr std::uint32_t kQueueLength = 4096;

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

bool is_host_or_link_scope(const Address& address) {
  static const RangeSet local_ranges(
      std::vector{parse_prefix("127.0.0.0/8"), parse_prefix("::1/128"), parse_prefix("fe80::/10")});
  return local_ranges.contains(address);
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
    const std::string master_kind = type.get_string(IFLA_INFO_SLAVE_KIND);
    Link link{.index = header.ifi_index,
              .is_up = (header.ifi_flags & IFF_UP) != 0,
              .has_carrier = (header.ifi_flags & IFF_LOWER_UP) != 0,
              .is_loopback = (header.ifi_flags & IFF_LOOPBACK) != 0 || kind == "dummy",
              .is_intermediate = kind == "ifb",
              .is_ethernet = header.ifi_type == ARPHRD_ETHER,
              .is_bridge = kind == "bridge",
              .is_bond_port = master_kind == "bond" || master_kind == "team",
              .mac_address = attributes.get_value<decltype(Link::mac_address)>(IFLA_ADDRESS),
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

std::set<int> find_link_indices(const Links& links, const std::set<std::string>& names) {
  std::set<int> indices;
  for (const std::string& name : names) {
    if (links.contains(name)) indices.insert(links.at(name).index);
  }
  return indices;
}

LinkAddresses list_addresses(NetlinkSocket& socket) {
  LinkAddresses addresses;
  for (const auto& entry : socket.list_entries({RTM_GETADDR, ifaddrmsg{}}, "the addresses")) {
    const auto [header, attributes] = entry.parse_payload<ifaddrmsg>();
    if (header.ifa_family != AF_INET && header.ifa_family != AF_INET6) continue;
    // On a point-to-point link, IFA_ADDRESS is the peer's.
    const Address address =
        attributes.get_address(attributes.contains(IFA_LOCAL) ? IFA_LOCAL : IFA_ADDRESS,
                               from_socket_family(header.ifa_family));
    if (!is_host_or_link_scope(address)) addresses.emplace(header.ifa_index, address);
  }
  return addresses;
}

RangeSet list_local_routes(NetlinkSocket& socket) {
  std::vector<Prefix> prefixes;
  for (const Family family : list_kernel_families()) {
    const rtmsg filter{
        .rtm_family = to_socket_family(family), .rtm_table = RT_TABLE_LOCAL, .rtm_type = RTN_LOCAL};
    for (const auto& entry : socket.list_entries({RTM_GETROUTE, filter}, "the local routes")) {
      const auto [header, attributes] = entry.parse_payload<rtmsg>();
      const Address address = attributes.get_address(RTA_DST, family);
      const bool is_assigned =
          header.rtm_protocol == RTPROT_KERNEL && header.rtm_dst_len == get_bit_count(family);
      if (header.rtm_type == RTN_LOCAL && !is_assigned && !is_host_or_link_scope(address))
        prefixes.push_back(make_prefix(address, header.rtm_dst_len));
    }
  }
  return RangeSet(prefixes);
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
