#include "gateway/host.h"

#include <fmt/format.h>

#include "gateway/constants.h"
#include "gateway/guard.h"
#include "gateway/routing.h"
#include "gateway/sysctls.h"

namespace zanmere::gateway {
namespace {

constexpr std::uint32_t kMinIpv6Mtu = 1280;

/// The devices pass whatever any upstream link does. The router limits the packets that it tags.
std::uint32_t choose_device_mtu(const Settings& settings, const Links& links) {
  std::uint32_t mtu = kMinIpv6Mtu;
  for (const auto& [name, link] : links) {
    if (settings.upstream_links.contains(name)) mtu = std::max(mtu, link.mtu);
  }
  return mtu;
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
  for (const char* device : {kInsideDevice, kUpstreamDevice}) {
    if (links.at(device).attached_queue_count == 0) {
      return fmt::format("no router is attached to {}", device);
    }
  }
  return {};
}

}  // namespace

Host::Host(SettingsStore& store)
    : store_(store), route_socket_(NETLINK_ROUTE), xfrm_socket_(NETLINK_XFRM) {}

HostStatus Host::apply_settings(Changes& changes) {
  set_forwarding_blocked(xfrm_socket_, true, changes);
  Settings settings = store_.load_settings();
  if (settings.inside_links.empty()) return {.fault = "zanmere-gateway has been given no links"};

  Links links = list_links(route_socket_);
  configure_devices(route_socket_, links, settings.user_id, choose_device_mtu(settings, links),
                    changes);
  const HostAddresses addresses = classify_addresses(route_socket_, links, settings);
  std::string tables;
  for (const Family family : list_kernel_families()) {
    tables += format_firewall_table(family, settings, links, addresses);
  }
  // The tables come first, since they admit the genuine packets to a guarded address.
  firewall_.load_tables(tables, changes);
  configure_policies(xfrm_socket_, links, addresses, changes);
  configure_sysctls(links, settings, store_, changes);
  copy_answer_sources(route_socket_, links, addresses, changes);

  HostStatus status{find_link_fault(settings, links), addresses.non_upstream};
  for (const Family family : list_kernel_families()) {
    const auto fault = configure_routing(route_socket_, family, settings, links, changes);
    if (!fault.empty()) status.fault = fault;
  }
  return status;
}

void Host::undo_settings() {
  Changes changes;
  restore_sysctls(store_.load_settings().original_sysctls);
  for (const Family family : list_kernel_families()) remove_routing(route_socket_, family);
  delete_devices(route_socket_);
  remove_policies(xfrm_socket_);
  firewall_.delete_tables();
  set_forwarding_blocked(xfrm_socket_, false, changes);
  store_.remove_directory();
}

}  // namespace zanmere::gateway
