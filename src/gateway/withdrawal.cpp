#include "gateway/withdrawal.h"

#include <linux/inet_diag.h>
#include <linux/rtnetlink.h>
#include <linux/sock_diag.h>
#include <netinet/in.h>
#include <netinet/tcp.h>

#include "gateway/route_lookup.h"
#include "gateway/sysctls.h"
#include "net/icmp_error.h"
#include "net/range_set.h"
#include "rules/exemptions.h"

namespace zanmere::gateway {
namespace {

using namespace std::chrono_literals;

constexpr const char* kCopiesSubject = "the copies of routes";
/// Copying a full BGP table would delay the withdrawal by seconds.
constexpr std::size_t kMaxCopyCountPerLink = 2000;
/// By default, BIRD waits for 60 s before it reopens a failed session.
constexpr Duration kRestorationTimeout = 2min;
/// The time in which an established session is expected to exchange its routes.
constexpr Duration kConvergenceTime = 3s;
constexpr Duration kSnapshotInterval = 1s;
constexpr Duration kPruningInterval = 500ms;

std::vector<NetlinkMessage> find_default_routes(NetlinkSocket& socket) {
  // Only a default route matches a dummy address.
  return find_routes(socket, {get_dummy_address(Family::kIpv4), get_dummy_address(Family::kIpv6)});
}

/// Returns about the first `kMaxCopyCountPerLink` routes of each link and family.
std::vector<NetlinkMessage> list_link_routes(NetlinkSocket& socket,
                                             const std::set<int>& link_indices) {
  std::vector<NetlinkMessage> routes;
  for (const Family family : list_kernel_families()) {
    for (const int index : link_indices) {
      NetlinkMessage query(
          RTM_GETROUTE, rtmsg{.rtm_family = to_socket_family(family), .rtm_table = RT_TABLE_MAIN});
      query.add_value(RTA_OIF, index);
      for (const NetlinkMessage& route :
           NetlinkSocket(NETLINK_ROUTE).list_entries(query, "the routes", kMaxCopyCountPerLink))
        routes.push_back(expand_next_hops(socket, route));
    }
  }
  return routes;
}

std::vector<NetlinkMessage> list_route_copies(NetlinkSocket& socket) {
  std::vector<NetlinkMessage> copies;
  for (const Family family : list_kernel_families()) {
    const rtmsg query{.rtm_family = to_socket_family(family),
                      .rtm_table = RT_TABLE_MAIN,
                      .rtm_protocol = RTPROT_KERNEL};
    std::ranges::copy_if(socket.list_entries({RTM_GETROUTE, query}, "the routes"),
                         std::back_inserter(copies), is_route_copy);
  }
  return copies;
}

Prefix get_destination(const NetlinkMessage& route) {
  const auto [header, attributes] = route.parse_payload<rtmsg>();
  return {attributes.get_address(RTA_DST, from_socket_family(header.rtm_family)),
          header.rtm_dst_len};
}

/// A copy precedes every route to a shorter prefix. This deletes the stale copies that hide a
/// working route through a link of the same side. A copy is stale if its link has no carrier, and
/// always with `are_sessions_overdue`.
void prune_route_copies(NetlinkSocket& socket, const Settings& settings,
                        bool are_sessions_overdue) {
  const Links links = list_links(socket);
  for (std::set<std::string> names : {settings.inside_links, settings.upstream_links}) {
    const std::set<int> side_indices = find_link_indices(links, names);
    std::erase_if(names, [&](const auto& name) {
      return links.contains(name) && !links.at(name).has_carrier;
    });
    const std::set<int> working_indices = find_link_indices(links, names);
    if (!are_sessions_overdue && working_indices == side_indices) continue;
    const auto is_working = [&](const NetlinkMessage& route) {
      return uses_links(route, working_indices) && !(are_sessions_overdue && is_route_copy(route));
    };
    std::vector<Prefix> prefixes;
    for (const auto& routes :
         {find_default_routes(socket), list_link_routes(socket, working_indices)}) {
      for (const NetlinkMessage& route : routes) {
        if (is_working(route)) prefixes.push_back(get_destination(route));
      }
    }
    const RangeSet routed_addresses(prefixes);
    for (const NetlinkMessage& copy : list_route_copies(socket)) {
      if (uses_links(copy, side_indices) && !is_working(copy) &&
          routed_addresses.contains(get_destination(copy)))
        socket.delete_entry(copy, RTM_DELROUTE, kCopiesSubject);
    }
  }
}

/// Copies those of `routes` that belong to a routing daemon into the main table. Routing daemons
/// and systemd-networkd ignore the routes of the copies' protocol, `RTPROT_KERNEL`.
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
    for (const int type : {RTA_DST, RTA_PREFSRC, RTA_OIF, RTA_GATEWAY, RTA_VIA, RTA_MULTIPATH,
                           RTA_METRICS, RTA_ENCAP_TYPE, RTA_ENCAP}) {
      if (attributes.contains(type)) request.add_payload(type, attributes.get_payload(type));
    }
    try {
      socket.apply_change(request, kCopiesSubject, NLM_F_CREATE | NLM_F_EXCL);
    } catch (const std::system_error&) {
      // The prefix has a copy already, or its link has failed. Neither may prevent the withdrawal.
    }
  }
}

}  // namespace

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

std::optional<Withdrawal::Snapshot> Withdrawal::take_snapshot(const Settings& settings,
                                                              BootTime now) {
  const std::set<Address>& replicas = settings.router.replica_addresses;
  std::vector<NetlinkMessage> routes = find_routes(socket_, replicas);
  if (!replicas.empty() && 2 * routes.size() <= replicas.size()) return std::nullopt;
  std::set<Address> others = settings.router.peer_addresses;
  others.insert(settings.router.sample_addresses.begin(), settings.router.sample_addresses.end());
  std::ranges::move(find_routes(socket_, others), std::back_inserter(routes));
  std::ranges::move(find_default_routes(socket_), std::back_inserter(routes));
  return Snapshot{std::move(routes), count_bgp_connections(), now};
}

void Withdrawal::update_state(Settings& settings, bool is_requested, BootTime now) {
  RoutingState& state = settings.routing_state;
  const RoutingState previous_state = state;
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
      const Links links = list_links(socket_);
      for (const auto& names : {settings.inside_links, settings.upstream_links})
        copy_routes(socket_, list_link_routes(socket_, find_link_indices(links, names)));
    }
    snapshot_.reset();
    state = RoutingState::kWithdrawn;
    restoration_deadline_.reset();
  } else if (state != RoutingState::kAnnounced) {
    BootTime deadline = restoration_deadline_.value_or(now + kRestorationTimeout);
    const std::size_t connection_count = count_bgp_connections();
    if (connection_count >= settings.bgp_connection_count) {
      convergence_time_ = BootTime::max();
      deadline = std::min(deadline, now + kConvergenceTime);
    } else if (connection_count > 0) {
      convergence_time_ = std::min(convergence_time_, now + kConvergenceTime);
    }
    restoration_deadline_ = deadline;
    if (now >= deadline) remove_route_copies(socket_);
    state = now >= deadline ? RoutingState::kAnnounced : RoutingState::kRestoring;
  }
  if (state != RoutingState::kRestoring) convergence_time_ = BootTime::max();
  if (state != RoutingState::kAnnounced && state == previous_state && now >= next_pruning_time_) {
    next_pruning_time_ = now + kPruningInterval;
    prune_route_copies(socket_, settings, are_sessions_overdue(now));
  }
}

void remove_route_copies(NetlinkSocket& socket) {
  for (const NetlinkMessage& copy : list_route_copies(socket))
    socket.delete_entry(copy, RTM_DELROUTE, kCopiesSubject);
}

}  // namespace zanmere::gateway
