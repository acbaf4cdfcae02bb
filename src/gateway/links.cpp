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

namespace zanmere::gateway {
namespace {

/// Identifies a device even after it has been renamed.
constexpr const char* kDeviceAlias = "zanmere-gateway";
constexpr std::uint32_t kQueueLength = 4096;

void create_device(const std::string& name, std::uint32_t user_id) {
  const std::string context = "cannot create the TUN device " + name;
  const FileDescriptor queue(
      check_system_call(open("/dev/net/tun", O_RDWR | O_CLOEXEC), context.c_str()));
  ifreq request{};
  name.copy(request.ifr_name, IFNAMSIZ - 1);
  request.ifr_flags =
      static_cast<short>(IFF_TUN | IFF_NO_PI | IFF_MULTI_QUEUE | IFF_VNET_HDR | IFF_TUN_EXCL);
  check_system_call(ioctl(queue.get(), TUNSETIFF, &request), context.c_str());
  check_system_call(ioctl(queue.get(), TUNSETOWNER, std::uintptr_t{user_id}), context.c_str());
  check_system_call(ioctl(queue.get(), TUNSETPERSIST, 1UL), context.c_str());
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
              .has_master = attributes.contains(IFLA_MASTER),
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

HostAddresses classify_addresses(NetlinkSocket& socket, const Links& links,
                                 const Settings& settings) {
  std::map<int, std::vector<Address>> addresses_by_index;
  for (const auto& entry : socket.list_entries({RTM_GETADDR, ifaddrmsg{}}, "the addresses")) {
    const auto [header, attributes] = entry.parse_payload<ifaddrmsg>();
    if (header.ifa_family != AF_INET && header.ifa_family != AF_INET6) continue;
    if (header.ifa_scope >= RT_SCOPE_LINK) continue;
    // On a point-to-point link, IFA_ADDRESS is the peer's.
    const Address address =
        attributes.get_address(attributes.contains(IFA_LOCAL) ? IFA_LOCAL : IFA_ADDRESS,
                               header.ifa_family == AF_INET ? Family::kIpv4 : Family::kIpv6);
    addresses_by_index[header.ifa_index].push_back(address);
  }

  std::set<Address> upstream;
  for (const auto& [name, link] : links) {
    const std::vector<Address>& addresses = addresses_by_index[link.index];
    if (settings.upstream_links.contains(name)) upstream.insert(addresses.begin(), addresses.end());
  }
  HostAddresses result{.native = upstream};
  for (const auto& [name, link] : links) {
    for (const Address& address : addresses_by_index[link.index]) {
      if (is_device_name(name) || upstream.contains(address)) continue;
      result.non_upstream.insert(address);
      if (settings.router.unprotected_addresses.contains(address)) {
        result.native.insert(address);
        continue;
      }
      result.validated.insert(address);
      if (link.is_loopback || settings.inside_links.contains(name)) result.guarded.insert(address);
    }
  }
  return result;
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
    } else if (link.is_up && link.mtu == mtu && link.alias == kDeviceAlias && !link.has_master) {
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
