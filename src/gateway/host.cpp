#include "gateway/host.h"

#include <fmt/format.h>

#include <atomic>
#include <thread>

#include "base/error.h"
#include "gateway/attachment.h"
#include "gateway/data_path.h"
#include "gateway/previous_release.h"
#include "gateway/route_lookup.h"
#include "gateway/sysctls.h"
#include "gateway/withdrawal.h"
#include "platform/clock.h"
#include "rules/drop_reason.h"

namespace zanmere::gateway {
namespace {

using namespace std::chrono_literals;

constexpr std::uint32_t kMinIpv6Mtu = 1280;
/// A running router opens a new device within 20 ms.
constexpr auto kQueueOpenTimeout = 500ms;
/// Lets the router forward the packets that are still in the devices.
constexpr auto kFlushDuration = 200ms;

/// Returns the smallest and the largest MTU of the upstream links. The devices pass whatever any of
/// them does, and the router limits the packets that it tags.
std::pair<std::uint32_t, std::uint32_t> find_upstream_mtus(const Settings& settings,
                                                           const Links& links) {
  std::set<std::uint32_t> mtus;
  for (const auto& [name, link] : links) {
    if (settings.upstream_links.contains(name)) mtus.insert(link.mtu);
  }
  if (mtus.empty()) return {kMinIpv6Mtu, kMinIpv6Mtu};
  return {*mtus.begin(), std::max(*mtus.rbegin(), kMinIpv6Mtu)};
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

}  // namespace

void Host::prepare_programs(Settings& settings) {
  if (const auto rules = list_device_rules(route_socket_, settings); !rules.empty()) {
    throw InputError(
        "packets no longer pass {} and {} in the host's firewall, so these rules would stop "
        "matching; name the inside or upstream links in them too: {}",
        kInsideDevice, kUpstreamDevice, fmt::join(rules, "; "));
  }
  if (!programs_ || programs_->get_ids() != settings.programs)
    programs_ = std::make_shared<Programs>(settings.programs);
  settings.programs = programs_->get_ids();
}

HostStatus Host::apply_settings(bool ignores_route_copies, std::span<const Address> destinations) {
  Settings settings = store_.load_settings();
  if (settings.inside_links.empty()) {
    set_forwarding_blocked(true, changes_);
    return {.fault = "zanmere-gateway has been given no links"};
  }
  const ProgramIds previous_ids = settings.programs;
  prepare_programs(settings);
  if (settings.programs != previous_ids) store_.save_or_retain_settings(settings);
  programs_->get_state().is_withdrawn = settings.routing_state == RoutingState::kWithdrawn;

  Links links = list_links(route_socket_);
  const auto [min_mtu, max_mtu] = find_upstream_mtus(settings, links);
  for (const char* device : {kInsideDevice, kUpstreamDevice}) {
    if (!links.contains(device) || !links.at(device).is_up) report_damage_();
  }
  configure_devices(route_socket_, links, settings.user_id, max_mtu);
  SysctlEditor sysctls(links, settings, store_, changes_);
  sysctls.keep_router_advertisements();
  sysctls.configure_links();
  // A host that forwards natively keeps doing so until the programs lead into open queues.
  const BootTime deadline = read_clocks().boot + kQueueOpenTimeout;
  while (!settings.is_converted && is_forwarding_enabled() && !has_open_queues(links) &&
         read_clocks().boot < deadline) {
    std::this_thread::sleep_for(10ms);
    links = list_links(route_socket_);
  }
  const LinkAddresses addresses = list_addresses(route_socket_);
  const DeliveryLinks delivery_links = select_delivery_links(route_socket_, settings, links);
  configure_maps(route_socket_, *programs_, settings, links, addresses, delivery_links);

  if (!settings.is_converted) remove_previous_routing(route_socket_, links, changes_);
  // The tables close a link that has refused its program, and must not precede any other program.
  const std::string link_fault =
      attach_programs(route_socket_, *programs_, settings, links, [&](bool is_listed) {
        changes_.insert("the BPF programs of the links");
        if (is_listed) report_damage_();
      });
  firewall_.load_tables(format_tables(settings, min_mtu));
  for (const auto& [counter_name, reason] :
       {std::pair("unchecked", DropReason::kNoRoute), {"unrouted", DropReason::kSourceNotOwned}}) {
    std::atomic_ref(programs_->get_table().drop_counts[0][static_cast<int>(reason)].packet_count) +=
        firewall_.take_count(counter_name);
  }
  if (!link_fault.empty()) throw std::runtime_error(link_fault);
  if (!settings.is_converted) {
    remove_previous_policies(changes_);
    set_forwarding_blocked(false, changes_);
    sysctls.restore_previous_values();
    settings.is_converted = true;
    store_.save_or_retain_settings(settings);
  }
  sysctls.enable_forwarding();

  HostStatus status{
      find_link_fault(settings, links),
      settings.routing_state == RoutingState::kRestoring && settings.bgp_connection_count > 0};
  survey_routes(route_socket_, settings, links, delivery_links, ignores_route_copies, destinations,
                status);
  for (const auto& [name, link] : links) {
    if (link.index == delivery_links[0]) sysctls.relax_reverse_path_filter(name);
    if (!settings.upstream_links.contains(name)) continue;
    for (auto [entry, end] = addresses.equal_range(link.index); entry != end; ++entry)
      status.upstream_addresses.insert(entry->second);
  }
  if (firewall_probe_.is_traffic_blocked(route_socket_, firewall_, programs_->get_state(),
                                         settings.router, links)) {
    status.fault = fmt::format(
        "the host's firewall or IPsec policy drops every forwarded packet; if it passes some, let "
        "it accept the probes from source port {}",
        bpf::kProbePort);
  }
  return status;
}

void Host::suspend_settings() {
  Settings settings = store_.load_settings();
  set_forwarding_blocked(true, changes_);
  firewall_.load_tables(format_closed_tables(settings));
  for (const auto& [name, link] : list_links(route_socket_))
    detach_programs(route_socket_, link.index);
  settings.programs = {};
  settings.is_converted = false;
  store_.save_settings(settings);
}

void Host::undo_settings() {
  const SysctlValues original_sysctls = store_.load_settings().original_sysctls;
  restore_forwarding(original_sysctls);
  // If the host forwarded natively before, it does so again as soon as the programs are gone.
  Links links = list_links(route_socket_);
  remove_previous_routing(route_socket_, links, changes_);
  remove_previous_policies(changes_);
  set_forwarding_blocked(false, changes_);
  firewall_.delete_tables();
  for (const auto& [name, link] : links) {
    if (!is_device_name(name)) detach_programs(route_socket_, link.index);
  }
  remove_route_copies(route_socket_);
  std::this_thread::sleep_for(kFlushDuration);
  delete_devices(route_socket_, links, std::nullopt);
  restore_sysctls(original_sysctls);
  store_.remove_directory();
}

}  // namespace zanmere::gateway
