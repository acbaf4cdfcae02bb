#include "gateway/host.h"

#include <fmt/format.h>
#include <linux/rtnetlink.h>

#include <thread>

#include "base/error.h"
#include "gateway/constants.h"
#include "gateway/guard.h"
#include "gateway/nat_conflict.h"
#include "gateway/route_lookup.h"
#include "gateway/routing.h"
#include "gateway/sysctls.h"
#include "gateway/withdrawal.h"
#include "platform/clock.h"

namespace zanmere::gateway {
namespace {

using namespace std::chrono_literals;

constexpr std::uint32_t kMinIpv6Mtu = 1280;
/// A running router opens a new device within 20 ms.
constexpr auto kQueueOpenTimeout = 500ms;
/// Lets the router forward the packets that are still in the devices.
constexpr auto kFlushDuration = 200ms;

/// The devices pass whatever any upstream link does. The router limits the packets that it tags.
std::uint32_t choose_device_mtu(const Settings& settings, const Links& links) {
  std::uint32_t mtu = kMinIpv6Mtu;
  for (const auto& [name, link] : links) {
    if (settings.upstream_links.contains(name)) mtu = std::max(mtu, link.mtu);
  }
  return mtu;
}

bool has_open_queues(const Links& links) {
  return links.at(kInsideDevice).open_queue_count > 0 &&
         links.at(kUpstreamDevice).open_queue_count > 0;
}

std::string find_link_fault(const Settings& settings, const Links& links) {
  const auto has_carrier = [&](const std::string& name) {
    return links.contains(name) && links.at(name).has_carrier;
  };
  for (const auto& [side, names] :
       {std::pair("inside", &settings.inside_links), {"upstream", &settings.upstream_links}}) {
    if (std::none_of(names->begin(), names->end(), has_carrier)) {
      return fmt::format("no {} link is up: {}", side, fmt::join(*names, ", "));
    }
  }
  if (!has_open_queues(links)) return "no router has opened the TUN devices";
  return {};
}

/// Release 0.2.0 gave the inside device copies of addresses.
/// FRR clears a session's next hop when any link loses that address, so the
/// deletion waits until the host has no session.
void delete_address_copies(NetlinkSocket& socket, const Settings& settings, const Links& links) {
  const auto entries = list_link_addresses(socket, links.at(kInsideDevice).index);
  if (entries.empty() ||
      (settings.routing_state != RoutingState::kWithdrawn && count_bgp_connections() > 0))
    return;
  for (const NetlinkMessage& entry : entries)
    socket.delete_entry(entry, RTM_DELADDR, "the addresses of the inside device");
}

}  // namespace

HostStatus Host::apply_settings(bool ignores_route_copies) {
  Settings settings = store_.load_settings();
  if (settings.inside_links.empty()) return {.fault = "zanmere-gateway has been given no links"};

  Links links = list_links(route_socket_);
  configure_devices(route_socket_, links, settings.user_id, choose_device_mtu(settings, links));
  delete_address_copies(route_socket_, settings, links);
  SysctlEditor sysctls(links, settings, store_, changes_);
  sysctls.distribute_reverse_path_filter();
  sysctls.configure_source_marks([&] { return has_mark_rules(route_socket_); });
  sysctls.keep_router_advertisements();
  sysctls.configure_devices();
  ingress_mark_.configure_filters(route_socket_, links);
  // A host that forwards natively keeps doing so until the rules lead into open queues.
  if (is_forwarding_enabled() && !is_forwarding_blocked(xfrm_socket_)) wait_for_router(links);

  const HostAddresses addresses = classify_addresses(
      route_socket_, links, settings, local_route_monitor_.list_addresses(route_socket_, settings));
  HostStatus status{
      find_link_fault(settings, links), addresses.non_upstream,
      settings.routing_state == RoutingState::kRestoring && settings.bgp_connection_count > 0};
  status.upstream_addresses = addresses.upstream;
  status.local_routes = addresses.routes.to_prefixes();
  const bool has_nat_rules = firewall_.has_nat_rules();
  std::string tables = format_bridge_table(links) + format_arp_table(settings);
  for (const Family family : list_kernel_families()) {
    const auto fault = configure_routing(route_socket_, family, settings, links);
    if (!fault.empty()) status.fault = fault;
    tables += format_firewall_table(family, settings, links, addresses, has_nat_rules);
  }
  // The tables precede the policies, since they admit the genuine packets to a guarded address.
  firewall_.load_tables(tables);
  configure_policies(xfrm_socket_, links, addresses);
  sysctls.remove_policy_exemptions();
  block_forwarding();
  sysctls.enable_forwarding();
  if (auto fault = find_policy_conflict(xfrm_socket_, settings, links, addresses); !fault.empty())
    status.fault = std::move(fault);
  status.routes = survey_routes(route_socket_, settings, links, ignores_route_copies);
  if (firewall_probe_.is_traffic_blocked(firewall_, settings.router, links)) {
    status.fault = fmt::format(
        "the host's firewall drops every forwarded packet; if it passes some, let it accept the "
        "probes from source port {}",
        kProbePort);
  }
  return status;
}

void Host::check_conflicts(const Settings& previous, const Settings& settings) {
  // At a boot, a refusal would keep the router from starting. The conflict is a fault then.
  if (!is_forwarding_enabled() ||
      (previous.inside_links.empty() && is_forwarding_blocked(xfrm_socket_)))
    return;
  const Links links = list_links(route_socket_);
  NatDetector nat_detector;
  const auto find_conflict = [&](const Settings& candidate) {
    for (const Family family : list_kernel_families()) {
      if (auto conflict = find_rule_conflict(route_socket_, family, candidate); !conflict.empty())
        return conflict;
    }
    const HostAddresses addresses = classify_addresses(route_socket_, links, candidate);
    if (auto conflict = find_policy_conflict(xfrm_socket_, candidate, links, addresses);
        !conflict.empty())
      return conflict;
    return find_nat_conflict(route_socket_, nat_detector.list_tables(), candidate, links,
                             addresses);
  };
  if (const std::string conflict = find_conflict(settings);
      !conflict.empty() && (previous.inside_links.empty() || find_conflict(previous).empty()))
    throw InputError("{}", conflict);
}

void Host::block_forwarding() { set_forwarding_blocked(xfrm_socket_, true); }

void Host::undo_settings() {
  const SysctlValues original_sysctls = store_.load_settings().original_sysctls;
  restore_forwarding(original_sysctls);
  // If the host forwarded natively before, it does so again as soon as the rules are gone.
  set_forwarding_blocked(xfrm_socket_, false);
  remove_policies(xfrm_socket_);
  firewall_.delete_tables();
  for (const Family family : list_kernel_families()) remove_routing(route_socket_, family);
  remove_route_copies(route_socket_);
  std::this_thread::sleep_for(kFlushDuration);
  Links links = list_links(route_socket_);
  delete_devices(route_socket_, links, std::nullopt);
  restore_sysctls(original_sysctls);
  store_.remove_directory();
}

void Host::wait_for_router(Links& links) {
  const BootTime deadline = read_clocks().boot + kQueueOpenTimeout;
  while (!has_open_queues(links) && read_clocks().boot < deadline) {
    std::this_thread::sleep_for(10ms);
    links = list_links(route_socket_);
  }
}

}  // namespace zanmere::gateway
