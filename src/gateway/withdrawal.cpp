#include "gateway/withdrawal.h"

#include <linux/inet_diag.h>
#include <linux/rtnetlink.h>
#include <linux/sock_diag.h>
#include <netinet/in.h>
#include <netinet/tcp.h>

#include "gateway/sysctls.h"
#include "net/icmp_error.h"

namespace zanmere::gateway {
namespace {

using namespace std::chrono_literals;

/// Every other route to the same prefix precedes a copy. Routing daemons and systemd-networkd
/// ignore the routes of the copies' protocol, `RTPROT_KERNEL`.
constexpr std::uint32_t kCopyMetric = 4'290'007'301;
constexpr const char* kCopiesSubject = "the copies of routes";
/// Copying a full BGP table would delay the withdrawal by seconds.
constexpr std::size_t kMaxCopyCountPerLink = 2000;
/// By default, BIRD waits for 60 s before it reopens a failed session.
constexpr Duration kRestorationTimeout = 2min;
/// The time in which an established session is expected to exchange its routes.
constexpr Duration kConvergenceTime = 3s;
constexpr Duration kSnapshotInterval = 1s;

std::size_t count_bgp_connections() {
  NetlinkSocket socket(NETLINK_SOCK_DIAG);
  std::size_t count = 0;
  for (const Family family : list_kernel_families()) {
    const inet_diag_req_v2 query{.sdiag_family = to_socket_family(family),
                                 .sdiag_protocol = IPPROTO_TCP,
                                 .idiag_states = 1 << TCP_ESTABLISHED};
    for (const auto& entry :
         socket.list_entries({SOCK_DIAG_BY_FAMILY, query}, "the TCP connections")) {
      const inet_diag_sockid ends = entry.parse_payload<inet_diag_msg>().first.id;
      count += ntohs(ends.idiag_sport) == kBgpPort || ntohs(ends.idiag_dport) == kBgpPort;
    }
  }
  return count;
}

/// Returns the matching route of each of `addresses` that is reachable.
std::vector<NetlinkMessage> find_routes(NetlinkSocket& socket, const std::set<Address>& addresses) {
  std::vector<NetlinkMessage> routes;
  for (const Address& address : addresses) {
    NetlinkMessage query(
        RTM_GETROUTE, rtmsg{.rtm_family = to_socket_family(address.family),
                            .rtm_dst_len = static_cast<std::uint8_t>(get_bit_count(address.family)),
                            .rtm_flags = RTM_F_FIB_MATCH});
    query.add_address(RTA_DST, address);
    try {
      routes.push_back(socket.read_entry(query, "a route"));
    } catch (const std::system_error&) {
      // The error number depends on the type of the route that rejects the address.
    }
  }
  return routes;
}

/// Copies those of `routes` that belong to a routing daemon into the main table.
void copy_routes(NetlinkSocket& socket, const std::vector<NetlinkMessage>& routes) {
  for (const NetlinkMessage& route : routes) {
    auto [header, attributes] = route.parse_payload<rtmsg>();
    if (header.rtm_protocol <= RTPROT_STATIC) continue;
    header.rtm_protocol = RTPROT_KERNEL;
    header.rtm_table = RT_TABLE_MAIN;
    header.rtm_flags &= RTNH_F_ONLINK;
    NetlinkMessage request(RTM_NEWROUTE, header);
    request.add_value(RTA_PRIORITY, kCopyMetric);
    // The copy omits RTA_NH_ID, because the daemon deletes its next hop objects too.
    for (const int type : {RTA_DST, RTA_PREFSRC, RTA_OIF, RTA_GATEWAY, RTA_VIA, RTA_MULTIPATH}) {
      if (attributes.contains(type)) request.add_payload(type, attributes.get_payload(type));
    }
    try {
      socket.apply_change(request, kCopiesSubject, NLM_F_CREATE | NLM_F_EXCL);
    } catch (const std::system_error&) {
      // The prefix has a copy already, or its link has failed. Neither may prevent the withdrawal.
    }
  }
}

void add_route_copies(NetlinkSocket& socket, const Settings& settings) {
  copy_routes(socket, find_routes(socket, settings.router.peer_addresses));
  const Links links = list_links(socket);
  for (const Family family : list_kernel_families()) {
    for (const auto& [name, link] : links) {
      if (!settings.inside_links.contains(name) && !settings.upstream_links.contains(name))
        continue;
      NetlinkMessage query(
          RTM_GETROUTE, rtmsg{.rtm_family = to_socket_family(family), .rtm_table = RT_TABLE_MAIN});
      query.add_value(RTA_OIF, link.index);
      NetlinkSocket dump_socket(NETLINK_ROUTE);
      copy_routes(socket, dump_socket.list_entries(query, "the routes", kMaxCopyCountPerLink));
    }
  }
}

}  // namespace

std::optional<Withdrawal::Snapshot> Withdrawal::take_snapshot(const Settings& settings,
                                                              BootTime now) {
  const std::set<Address>& replicas = settings.router.replica_addresses;
  std::vector<NetlinkMessage> routes = find_routes(socket_, replicas);
  if (!replicas.empty() && 2 * routes.size() <= replicas.size()) return std::nullopt;
  // Only a default route matches a dummy address.
  const std::set<Address> dummies{get_dummy_address(Family::kIpv4),
                                  get_dummy_address(Family::kIpv6)};
  std::ranges::move(find_routes(socket_, dummies), std::back_inserter(routes));
  return Snapshot{std::move(routes), count_bgp_connections(), now};
}

void Withdrawal::update_state(Settings& settings, bool is_requested, BootTime now) {
  RoutingState& state = settings.routing_state;
  // After a boot, the host attracts no traffic until its router has started.
  const bool may_have_siblings =
      settings.router.has_siblings || settings.router.udp_endpoints.empty();
  if (!may_have_siblings || settings.inside_links.empty()) {
    snapshot_.reset();
  } else if (!snapshot_ || (!is_requested && now >= snapshot_->time + kSnapshotInterval)) {
    snapshot_ = take_snapshot(settings, now);
  }
  if (is_requested && snapshot_) {
    if (state == RoutingState::kAnnounced)
      settings.bgp_connection_count =
          std::max(snapshot_->bgp_connection_count, count_bgp_connections());
    if (state != RoutingState::kWithdrawn) {
      // The current routes come first, because a prefix keeps its first copy.
      if (const auto current = take_snapshot(settings, now)) copy_routes(socket_, current->routes);
      copy_routes(socket_, snapshot_->routes);
      add_route_copies(socket_, settings);
    }
    snapshot_.reset();
    state = RoutingState::kWithdrawn;
    restoration_deadline_.reset();
  } else if (state != RoutingState::kAnnounced) {
    BootTime deadline = restoration_deadline_.value_or(now + kRestorationTimeout);
    if (count_bgp_connections() >= settings.bgp_connection_count)
      deadline = std::min(deadline, now + kConvergenceTime);
    restoration_deadline_ = deadline;
    if (now >= deadline) remove_route_copies(socket_);
    state = now >= deadline ? RoutingState::kAnnounced : RoutingState::kRestoring;
  }
}

void remove_route_copies(NetlinkSocket& socket) {
  for (const Family family : list_kernel_families()) {
    const rtmsg query{.rtm_family = to_socket_family(family),
                      .rtm_table = RT_TABLE_MAIN,
                      .rtm_protocol = RTPROT_KERNEL};
    for (const auto& entry : socket.list_entries({RTM_GETROUTE, query}, "the routes")) {
      if (entry.parse_payload<rtmsg>().second.get_value(RTA_PRIORITY) == kCopyMetric)
        socket.delete_entry(entry, RTM_DELROUTE, kCopiesSubject);
    }
  }
}

}  // namespace zanmere::gateway
