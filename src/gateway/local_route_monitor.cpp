#include "gateway/local_route_monitor.h"

#include <linux/filter.h>

#include "gateway/route_lookup.h"
#include "gateway/routing_rule.h"
#include "gateway/sysctls.h"
#include "platform/clock.h"

namespace zanmere::gateway {
namespace {

/// The kernel does not announce that a route has been replaced, or has vanished with its link.
constexpr std::chrono::seconds kRefreshInterval{5};

bool selects_by_destination_only(const HostRule& rule) {
  return rule.action == FR_ACT_TO_TBL && rule.input_link.empty() && !rule.is_inverted &&
         rule.tos == 0 && rule.source.length == 0 && rule.selectors.empty();
}

/// Tests both ends of `prefix`, and the `samples` in it.
bool is_delivered_locally(NetlinkSocket& socket, const Prefix& prefix,
                          const std::vector<Address>& samples) {
  std::set<Address> addresses{prefix.address, prefix.get_last_address()};
  std::ranges::copy_if(samples, std::inserter(addresses, addresses.end()),
                       [&](const Address& address) { return prefix.contains(address); });
  return std::ranges::all_of(find_routes(socket, addresses), [](const NetlinkMessage& route) {
    return route.parse_payload<rtmsg>().first.rtm_type == RTN_LOCAL;
  });
}

}  // namespace

LocalRouteMonitor::LocalRouteMonitor()
    : event_socket_(NETLINK_ROUTE, nullptr, {RTNLGRP_IPV4_ROUTE, RTNLGRP_IPV6_ROUTE}) {
  // Accepts only the notifications of such routes.
  std::array<sock_filter, 6> instructions{
      {BPF_STMT(BPF_LD | BPF_B | BPF_ABS, NLMSG_HDRLEN + offsetof(rtmsg, rtm_type)),
       BPF_JUMP(BPF_JMP | BPF_JEQ | BPF_K, RTN_LOCAL, 0, 3),
       BPF_STMT(BPF_LD | BPF_B | BPF_ABS, NLMSG_HDRLEN + offsetof(rtmsg, rtm_table)),
       BPF_JUMP(BPF_JMP | BPF_JEQ | BPF_K, RT_TABLE_LOCAL, 1, 0),
       BPF_STMT(BPF_RET | BPF_K, UINT32_MAX), BPF_STMT(BPF_RET | BPF_K, 0)}};
  const sock_fprog program{instructions.size(), instructions.data()};
  check_system_call(setsockopt(event_socket_.get_descriptor(), SOL_SOCKET, SO_ATTACH_FILTER,
                               &program, sizeof program),
                    "cannot filter the notifications of routes");
}

RangeSet LocalRouteMonitor::list_addresses(NetlinkSocket& socket, const Settings& settings) {
  const BootTime now = read_boot_clock();
  if (recv(event_socket_.get_descriptor(), nullptr, 0, MSG_DONTWAIT) >= 0 || errno == ENOBUFS ||
      now >= refresh_time_) {
    event_socket_.discard_notifications();
    routes_.reset();
  }
  if (!routes_) {
    routes_ = list_local_routes(socket, RT_TABLE_UNSPEC);
    routes_->erase(RT_TABLE_LOCAL);
    refresh_time_ = BootTime::max();
  }
  if (routes_->empty()) return {};

  std::vector<Prefix> prefixes;
  for (const Family family : list_kernel_families()) {
    for (const NetlinkMessage& entry : list_rules(socket, family)) {
      const HostRule rule = parse_host_rule(entry);
      if (!selects_by_destination_only(rule) || !routes_->contains(rule.table)) continue;
      // Unlike a route, a rule can have bits beyond its length.
      const unsigned shift = get_bit_count(family) - rule.destination.length;
      const Uint128 value =
          rule.destination.length == 0 ? 0 : rule.destination.address.value >> shift << shift;
      const Prefix destination{{family, value}, rule.destination.length};
      for (const Prefix& route : routes_->at(rule.table)) {
        if (!route.contains(destination) && !destination.contains(route)) continue;
        const Prefix& prefix = route.length > destination.length ? route : destination;
        if (prefix.length > 0 &&
            is_delivered_locally(socket, prefix, settings.router.sample_addresses))
          prefixes.push_back(prefix);
      }
    }
  }
  if (!prefixes.empty()) refresh_time_ = std::min(refresh_time_, now + kRefreshInterval);
  return RangeSet(prefixes);
}

}  // namespace zanmere::gateway
