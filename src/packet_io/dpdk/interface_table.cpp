#include "packet_io/dpdk/interface_table.h"

#include <algorithm>
#include <functional>

#include "packet_io/dpdk/af_xdp.h"
#include "packet_io/dpdk/environment.h"

namespace zanmere {
namespace {

/// DPDK's own objects, rings and queues.
constexpr std::size_t kBaseMemorySize = 64 << 20;
constexpr std::uint16_t kHostDescriptorCount = 256;

std::vector<DeviceConfig> list_devices(const DpdkConfig& config, const Endpoint& outside,
                                       std::uint16_t worker_count) {
  std::vector<DeviceConfig> devices;
  const bool has_host_device = std::ranges::any_of(
      config.links, [](const LinkConfig& link) { return !link.host_device.empty(); });
  for (const LinkConfig& link : config.links) {
    const DeviceConfig device{
        .queue_count =
            link.max_queue_count == 0 ? worker_count : std::min(link.max_queue_count, worker_count),
        .descriptor_count = config.descriptor_count,
        .mtu = link.mtu,
        .is_promiscuous = link.inside.has_value(),
        .should_offload_udp_checksum = outside.address.family == Family::kIpv6};
    for (const auto& interface : {link.outside, link.inside}) {
      if (!interface) continue;
      devices.emplace_back(device).specification = interface->device;
      devices.back().guards_host =
          has_host_device && link.inside && interface->device != link.inside->device;
      if (!interface->routes.empty() && device.queue_count == worker_count)
        devices.back().steered_endpoint = outside;
    }
    if (!link.host_device.empty()) {
      // The host device keeps the default MTU, because the driver of TAP devices refuses more.
      devices.push_back(
          {.specification = link.host_device, .descriptor_count = kHostDescriptorCount});
    }
  }
  return devices;
}

/// Parallel links between the same two routers in the same subnets form an aggregated link.
bool are_aggregated(const LinkConfig& left, const LinkConfig& right) {
  return left.inside && left.outside && right.inside && right.outside && !left.prefixes.empty() &&
         std::ranges::is_permutation(left.prefixes, right.prefixes) && left.vlan == right.vlan &&
         left.inside->next_hop == right.inside->next_hop &&
         left.outside->next_hop == right.outside->next_hop;
}

}  // namespace

InterfaceTable::InterfaceTable(DpdkConfig config, const Endpoint& outside, std::size_t worker_count,
                               std::size_t extra_buffer_count)
    : config_(std::move(config)), outside_(outside) {
  const std::vector devices = list_devices(config_, outside, worker_count);
  std::vector<std::string> specifications;
  std::size_t buffer_count = extra_buffer_count;
  for (const DeviceConfig& device : devices) {
    specifications.push_back(device.specification);
    buffer_count += Device::count_buffers(device);
  }
  const std::size_t mtu = std::ranges::max(devices, {}, &DeviceConfig::mtu).mtu;
  const bool uses_af_xdp = std::ranges::any_of(specifications, is_af_xdp_device);
  start_environment(
      config_, specifications,
      kBaseMemorySize + BufferPool::estimate_memory_size(buffer_count, mtu, uses_af_xdp));
  pool_.emplace(buffer_count, mtu, uses_af_xdp);
  for (const DeviceConfig& device : devices) {
    devices_.push_back(Device::open_device(device, *pool_));
  }
  for (const LinkConfig& link : config_.links) add_link(link);
  for (const auto& interface : interfaces_) join_aggregate(*interface);
  std::ranges::stable_sort(routes_, std::greater(), &Route::length);
}

Device& InterfaceTable::get_device(const std::string& specification) const {
  return **std::ranges::find(devices_, get_device_name(specification), &Device::get_name);
}

void InterfaceTable::add_link(const LinkConfig& link) {
  Interface* outside = add_interface(link, Exit::kUpstream);
  Interface* inside = add_interface(link, Exit::kInside);
  if (inside != nullptr) inside->opposite = outside;
  if (outside != nullptr) outside->opposite = inside;
}

void InterfaceTable::join_aggregate(Interface& interface) const {
  for (const auto& other : interfaces_) {
    const bool is_own_link = &other->link == &interface.link;
    if (other->side != interface.side ||
        !(is_own_link || are_aggregated(other->link, interface.link)))
      continue;
    interface.aggregate.push_back(other.get());
    if (!other->link.host_device.empty() && (is_own_link || interface.host_device == nullptr))
      interface.host_device = &get_device(other->link.host_device);
  }
  if (interface.side == Exit::kUpstream && !interface.link.host_device.empty())
    interface.host_device->set_mac_address(interface.aggregate.front()->device.get_mac_address());
}

Interface* InterfaceTable::add_interface(const LinkConfig& link, Exit side) {
  const std::optional<InterfaceConfig>& config = side == Exit::kInside ? link.inside : link.outside;
  if (!config) return nullptr;
  Interface& interface = *interfaces_.emplace_back(std::make_unique<Interface>(
      interfaces_.size(), side, link, *config, outside_, get_device(config->device)));
  for (const auto& [prefix, port] : config->routes) {
    routes_.push_back({.first_address = prefix.address,
                       .last_address = prefix.get_last_address().value,
                       .port = port,
                       .length = prefix.length + (port != 0 ? 1U : 0U),
                       .interface = &interface});
  }
  return &interface;
}

Interface* InterfaceTable::find_longest_route(const Endpoint& destination, std::size_t entropy,
                                              const auto& is_eligible) const noexcept {
  const Route* best = nullptr;
  // Rendezvous hashing: the failure of one interface moves no path between the others.
  const auto compute_score = [&](const Route& route) {
    return mix_bits(mix_bits(destination.address.value + entropy) + route.interface->index);
  };
  for (const Route& route : routes_) {
    if (best != nullptr && route.length < best->length) break;
    if (!route.contains(destination) || !is_eligible(*route.interface)) continue;
    if (best == nullptr || compute_score(route) > compute_score(*best)) best = &route;
  }
  return best == nullptr ? nullptr : best->interface;
}

Interface* InterfaceTable::find_route(const Endpoint& destination,
                                      std::size_t entropy) const noexcept {
  Interface* usable = find_longest_route(destination, entropy, std::mem_fn(&Interface::is_usable));
  if (usable == nullptr || usable->is_working()) return usable;
  Interface* working = find_longest_route(destination, entropy, [&](const Interface& interface) {
    return interface.side == usable->side && interface.is_working();
  });
  return working != nullptr ? working : usable;
}

bool InterfaceTable::has_route(const Endpoint& destination) const noexcept {
  return std::ranges::any_of(routes_,
                             [&](const Route& route) { return route.contains(destination); });
}

Interface* InterfaceTable::find_exit(Exit side) const noexcept {
  Interface* last_resort = nullptr;
  for (const auto& interface : interfaces_) {
    if (interface->side != side || (side != Exit::kInside && interface->opposite == nullptr))
      continue;
    if (interface->is_working()) return interface.get();
    if (last_resort == nullptr && interface->is_usable()) last_resort = interface.get();
  }
  return last_resort;
}

const Interface* InterfaceTable::find_host_interface() const noexcept {
  for (const auto& interface : interfaces_) {
    if (interface->host_device != nullptr) return interface.get();
  }
  return nullptr;
}

}  // namespace zanmere
