#include "gateway/data_path.h"

#include <linux/rtnetlink.h>
#include <netinet/in.h>

#include "gateway/announced_nodes.h"
#include "gateway/attachment.h"
#include "gateway/route_lookup.h"
#include "gateway/sysctls.h"
#include "net/icmp_error.h"
#include "platform/random.h"

namespace zanmere::gateway {
namespace {

using bpf::LinkRole;
using Entries = std::map<std::string, std::string>;

LinkRole find_role(const Settings& settings, const std::string& name) {
  using enum LinkRole;
  // The router's output enters the stack on a device only while no upstream link can take it.
  if (is_device_name(name)) return kUpstream;
  if (settings.upstream_links.contains(name))
    return settings.interior_links.contains(name) ? kInterior : kUpstream;
  if (!settings.inside_links.contains(name)) return kUnlisted;
  return settings.customer_links.contains(name)  ? kCustomer
         : settings.sibling_links.contains(name) ? kSibling
                                                 : kInside;
}

/// By link index.
std::map<int, bpf::LinkEntry> make_link_entries(const Settings& settings, const Links& links) {
  std::map<int, bpf::LinkEntry> entries;
  for (const auto& [name, link] : links) {
    entries[link.index] = {
        static_cast<__u32>(link.index),
        link.is_intermediate ? LinkRole::kIntermediate : find_role(settings, name),
        link.is_ethernet, link.is_bridge};
    std::ranges::copy(link.mac_address, entries[link.index].mac_address);
  }
  for (const auto& [name, link] : links) {
    if (!entries.contains(link.master_index) || !entries[link.master_index].is_bridge) continue;
    bpf::LinkEntry& entry = entries[link.index] = entries[link.master_index];
    entry.is_bridge = false;
    entry.is_port = true;
  }
  return entries;
}

std::map<Address, std::uint32_t> classify_addresses(const Settings& settings, const Links& links,
                                                    const LinkAddresses& addresses) {
  std::map<Address, std::uint32_t> flags;
  std::set<Address> inner_addresses;
  for (const auto& [name, link] : links) {
    if (is_device_name(name)) continue;
    const LinkRole role = find_role(settings, name);
    const auto [first, last] = addresses.equal_range(link.index);
    for (const auto& [index, address] : std::ranges::subrange(first, last)) {
      if (link.is_loopback || is_inside_role(role)) inner_addresses.insert(address);
      flags[address] |= bpf::kLocal | (is_upstream_role(role) ? bpf::kOnUpstreamLink
                                       : is_inside_role(role) ? bpf::kOnInsideLink
                                                              : bpf::kOnUnlistedLink);
    }
  }
  for (auto& [address, value] : flags) {
    if (inner_addresses.contains(address) || (value & bpf::kOnUpstreamLink) != 0)
      value &= ~bpf::kOnUnlistedLink;
    if (settings.router.own_upstream_addresses.contains(address)) value |= bpf::kReportedOwn;
  }
  return flags;
}

/// Adds to `addresses` those of `local` routes at which a node listens.
Entries make_endpoint_entries(NetlinkSocket& socket, const Settings& settings,
                              std::map<Address, std::uint32_t>& addresses) {
  const RouterReport& router = settings.router;
  std::set<Address> assigned;
  for (const auto& [address, flags] : addresses) assigned.insert(address);
  const RangeSet routes = list_local_routes(socket);
  std::map<std::pair<Endpoint, int>, std::uint32_t> flags;
  const auto add_endpoints = [&](const std::set<Endpoint>& endpoints, int protocol,
                                 std::uint32_t flag) {
    for (const auto& [address, port] : endpoints) {
      if (assigned.contains(address) || routes.contains(address))
        flags[{{address, port}, protocol}] |= flag;
      for (auto other = assigned.begin(); address.value == 0 && other != assigned.end(); ++other)
        flags[{{*other, port}, protocol}] |= flag;
    }
  };
  const NodeEndpoints announced = list_node_endpoints({0, settings.user_id});
  add_endpoints(announced.tcp, IPPROTO_TCP, bpf::kAnnouncedNode);
  add_endpoints(announced.udp, IPPROTO_UDP, bpf::kAnnouncedNode);
  add_endpoints(router.udp_endpoints, IPPROTO_UDP, bpf::kOwnRouter);
  Entries entries;
  for (const auto& [key, value] : flags) {
    const auto& [endpoint, protocol] = key;
    addresses[endpoint.address] |= bpf::kLocal;
    entries[encode_entry(bpf::EndpointKey{to_address_key(endpoint.address), endpoint.port,
                                          static_cast<__u16>(protocol)})] = encode_entry(value);
  }
  for (const std::uint16_t port : router.peer_ports)
    entries[encode_entry(bpf::EndpointKey{{}, port, IPPROTO_UDP})] = encode_entry(bpf::kPeerPort);
  return entries;
}

}  // namespace

bpf::AddressKey to_address_key(const Address& address) {
  bpf::AddressKey key{{bpf::kIpv4Marker}};
  store_address(address, reinterpret_cast<std::uint8_t*>(
                             &key.words[address.family == Family::kIpv4 ? 3 : 0]));
  return key;
}

Address from_address_key(const bpf::AddressKey& key) {
  const bool is_ipv4 = key.words[0] == bpf::kIpv4Marker;
  return load_address(is_ipv4 ? Family::kIpv4 : Family::kIpv6,
                      reinterpret_cast<const std::uint8_t*>(&key.words[is_ipv4 ? 3 : 0]));
}

DeliveryLinks select_delivery_links(NetlinkSocket& socket, const Settings& settings,
                                    const Links& links) {
  DeliveryLinks indices;
  for (const Family family : {Family::kIpv4, Family::kIpv6}) {
    const std::vector<NetlinkMessage> routes = find_routes(socket, {get_dummy_address(family)});
    std::pair best(-1, links.at(kInsideDevice).index);
    for (const auto& [name, link] : links) {
      if (!settings.upstream_links.contains(name) || !link.is_up ||
          (family == Family::kIpv6 && !has_ipv6(name)))
        continue;
      const int rank = link.has_carrier + (!routes.empty() && uses_links(routes[0], {link.index}));
      if (rank > best.first) best = {rank, link.index};
    }
    indices[static_cast<std::size_t>(family)] = best.second;
  }
  return indices;
}

void configure_maps(NetlinkSocket& socket, const Programs& programs, const Settings& settings,
                    const Links& links, const LinkAddresses& addresses,
                    const DeliveryLinks& delivery_links) {
  const std::map<int, bpf::LinkEntry> link_entries = make_link_entries(settings, links);
  std::map<Address, std::uint32_t> address_flags = classify_addresses(settings, links, addresses);
  bpf::HostSettings& old_values = programs.get_state().settings;
  bpf::HostSettings values{
      .inside_device_index = static_cast<__u32>(links.at(kInsideDevice).index),
      .upstream_device_index = static_cast<__u32>(links.at(kUpstreamDevice).index),
      .router_mark = old_values.router_mark,
      .router_user_id = settings.router.user_id};
  while (values.router_mark == 0)
    values.router_mark = generate_random<std::uint32_t>() & ~bpf::kMarkMask;
  for (std::size_t family = 0; family < delivery_links.size(); ++family) {
    if (delivery_links[family] != links.at(kInsideDevice).index)
      values.delivery_links[family] = link_entries.at(delivery_links[family]);
  }
  for (const auto& [name, link] : links) {
    if (settings.inside_links.contains(name) && link.has_carrier)
      values.probe_link = link_entries.at(link.index);
  }
  for (const auto& [address, flags] : address_flags) {
    bpf::AddressKey& source = values.error_sources[static_cast<std::size_t>(address.family)];
    if ((flags & bpf::kOnInsideLink) != 0 && source.words[0] == 0) source = to_address_key(address);
  }
  if (encode_entry(values) != encode_entry(old_values)) old_values = values;

  Entries entries;
  for (const auto& [index, entry] : link_entries)
    entries[encode_entry(index)] = encode_entry(entry);
  programs.set_entries("links", entries);
  programs.set_entries("node_endpoints", make_endpoint_entries(socket, settings, address_flags));
  entries.clear();
  for (const auto& [address, flags] : address_flags)
    entries[encode_entry(to_address_key(address))] = encode_entry(flags);
  programs.set_entries("host_addresses", entries);
}

std::string attach_programs(NetlinkSocket& socket, const Programs& programs,
                            const Settings& settings, const Links& links,
                            const std::function<void(bool)>& report_change) {
  const auto attach = [&](const std::string& link, Hook hook, const std::string& name) {
    if (attach_program(socket, links.at(link).index, hook,
                       {programs.get_program(name), programs.get_ids().programs.at(name)}))
      report_change(find_role(settings, link) != LinkRole::kUnlisted);
  };
  for (const char* device : {kInsideDevice, kUpstreamDevice})
    attach(device, Hook::kIngress, "zanmere_resume");
  std::string fault;
  for (const auto& [name, link] : links) {
    if (link.is_loopback || link.is_intermediate || is_device_name(name)) continue;
    try {
      if (link.is_bond_port) {
        detach_programs(socket, link.index);
        continue;
      }
      attach(name, Hook::kIngress, "zanmere_ingress");
      attach(name, Hook::kEgress, "zanmere_egress");
    } catch (const std::system_error& error) {
      if (find_role(settings, name) != LinkRole::kUnlisted && error.code().value() != ENODEV)
        fault = "link " + name + ": " + error.what();
    }
  }
  return fault;
}

}  // namespace zanmere::gateway
