#include "router/router_config.h"

#include <net/if.h>

#include "alliance/state.h"
#include "config/public_files.h"
#include "router/dpdk_config.h"
#include "router/rule_config.h"
#include "trace/trace_messages.h"

namespace zanmere {
namespace {

constexpr std::int64_t kMinPathMtu = 1280;
constexpr std::int64_t kMaxPathMtu = 65535;
/// For each worker.
constexpr std::int64_t kMinRecoveryMemoryMib = 16;
constexpr std::int64_t kMaxRecoveryMemoryMib = 1 << 20;

/// The two alternative keys of a `BareTarget`.
struct TargetKeys {
  std::string_view endpoint;
  std::string_view device;
};
constexpr TargetKeys kDeliverKeys{"deliver", "inside_device"};
constexpr TargetKeys kUpstreamKeys{"upstream", "upstream_device"};
constexpr std::string_view kNamespaceKey = "device_namespace";

std::array<std::pair<TargetKeys, BareTarget>, 2> list_targets(const MemberEndpoints& endpoints) {
  return {{{kDeliverKeys, endpoints.deliver}, {kUpstreamKeys, endpoints.upstream}}};
}

void read_packet_settings(const TomlReader& root, DataPlaneConfig& config) {
  config.outside = root.parse_string("outside", parse_endpoint);
  config.worker_count =
      root.get_integer("worker_count", 1, kMaxConfiguredWorkerCount, config.worker_count);
  config.path_mtu = root.get_integer("path_mtu", kMinPathMtu, kMaxPathMtu, config.path_mtu);
  if (root.contains("multipath_threshold_mbps"))
    config.multipath_threshold_mbps = root.get_integer("multipath_threshold_mbps", 0, 1'000'000);
  config.use_offload = root.get_boolean("use_offload", config.use_offload);
  config.recovery_memory_mib =
      root.get_integer("recovery_memory_mib", kMinRecoveryMemoryMib * config.worker_count,
                       kMaxRecoveryMemoryMib, config.recovery_memory_mib);
  if (!root.contains("dpdk")) return;
  config.dpdk = read_dpdk_table(root.get_table("dpdk"), {.is_member = !root.contains("border"),
                                                         .family = config.outside.address.family,
                                                         .worker_count = config.worker_count});
}

std::string parse_contact(const std::string& text) {
  validate_contact(text);
  return text;
}

std::string parse_device_name(const std::string& name) {
  validate_name(name);
  if (name.size() >= IF_NAMESIZE) {
    throw InputError("device name {} has more than {} characters", quote_text(name),
                     IF_NAMESIZE - 1);
  }
  return name;
}

BareTarget read_target(const TomlReader& table, const TargetKeys& keys) {
  if (!table.contains(keys.device) && !table.contains(keys.endpoint))
    table.reject_value(
        keys.endpoint,
        fmt::format("the key is missing; a TUN device needs {} instead", keys.device));
  if (!table.contains(keys.device)) return table.parse_string(keys.endpoint, parse_endpoint);
  if (table.contains(keys.endpoint))
    table.reject_value(keys.endpoint, fmt::format("conflicts with {}", keys.device));
  return TunDevice{table.parse_string(keys.device, parse_device_name),
                   table.contains(kNamespaceKey) ? table.get_string(kNamespaceKey) : ""};
}

void write_targets(TomlWriter& writer, const MemberEndpoints& endpoints) {
  std::string network_namespace;
  for (const auto& [keys, target] : list_targets(endpoints)) {
    if (const auto* device = std::get_if<TunDevice>(&target)) {
      writer.add_string(keys.device, device->name);
      network_namespace = device->network_namespace;
    } else {
      writer.add_string(keys.endpoint, to_string(std::get<Endpoint>(target)));
    }
  }
  if (!network_namespace.empty()) writer.add_string(kNamespaceKey, network_namespace);
}

MemberEndpoints read_member_endpoints(const TomlReader& table) {
  MemberEndpoints endpoints;
  if (table.contains("inside") || !table.contains(kDeliverKeys.device))
    endpoints.inside = table.parse_string("inside", parse_endpoint);
  endpoints.deliver = read_target(table, kDeliverKeys);
  endpoints.upstream = read_target(table, kUpstreamKeys);
  // The kernel would spread one device's packets over the inside and the outside queues.
  if (table.contains(kUpstreamKeys.device) && endpoints.upstream == endpoints.deliver) {
    table.reject_value(kUpstreamKeys.device,
                       fmt::format("must differ from {}", kDeliverKeys.device));
  }
  return endpoints;
}

/// Such a router would confuse its two sides, or forward each packet to itself for ever.
void reject_loops(const TomlReader& table, const MemberEndpoints& member, const Endpoint& outside) {
  if (member.inside == outside) table.reject_value("inside", "must differ from outside");
  for (const auto& [keys, target] : list_targets(member)) {
    const auto* endpoint = std::get_if<Endpoint>(&target);
    if (endpoint != nullptr && (*endpoint == member.inside || *endpoint == outside))
      table.reject_value(keys.endpoint, "must differ from inside and outside");
  }
}

void set_link_addresses(const DpdkConfig& config, RuleOptions& options) {
  const auto make_host_prefix = [](const Address& address) {
    return make_prefix(address, get_bit_count(address.family));
  };
  std::vector<Prefix> subnets;
  std::vector<Prefix> upstream_routers;
  std::vector<Prefix> edge_routers;
  for (const LinkConfig& link : config.links) {
    if (!link.inside || !link.outside) continue;
    const auto* edge_address = std::get_if<Address>(&link.inside->next_hop);
    const auto* upstream_address = std::get_if<Address>(&link.outside->next_hop);
    if (edge_address != nullptr) edge_routers.push_back(make_host_prefix(*edge_address));
    if (upstream_address != nullptr)
      upstream_routers.push_back(make_host_prefix(*upstream_address));
    for (const Prefix& subnet : link.prefixes) {
      subnets.push_back(subnet);
      const unsigned host_bit_count = get_bit_count(subnet.address.family) - subnet.length;
      const bool has_upstream = upstream_address != nullptr && subnet.contains(*upstream_address);
      // On an unnumbered link, an entry for one address can also be the upstream router's.
      const bool is_nested = std::ranges::any_of(link.prefixes, [&](const Prefix& other) {
        return other.length < subnet.length && other.contains(subnet.address);
      });
      if ((host_bit_count == 1 && has_upstream) || (host_bit_count == 0 && is_nested))
        edge_routers.push_back(subnet);
    }
  }
  options.link_subnets = RangeSet(subnets);
  options.link_addresses = options.link_subnets - RangeSet(upstream_routers);
  options.unused_link_addresses = options.link_addresses - RangeSet(edge_routers);
}

void read_member_table(const TomlReader& table, RouterConfig& config) {
  config.data_plane.member =
      config.data_plane.uses_sockets() ? read_member_endpoints(table) : MemberEndpoints();
  reject_loops(table, *config.data_plane.member, config.data_plane.outside);
  config.options = read_rule_options(table);
  for (const TomlReader& peer : table.get_tables("peer")) {
    config.peers.push_back({peer.parse_string("name", parse_name),
                            peer.parse_string("address", parse_address),
                            peer.get_paths("routers")});
  }
  if (config.data_plane.dpdk) set_link_addresses(*config.data_plane.dpdk, config.options);
}

void write_member_table(TomlWriter& writer, const MemberEndpoints& endpoints,
                        const RuleOptions& options) {
  writer.start_table("member");
  if (endpoints.inside) writer.add_string("inside", to_string(*endpoints.inside));
  if (endpoints != MemberEndpoints()) write_targets(writer, endpoints);
  write_rule_options(writer, options);
}

BorderConfig read_border_table(const TomlReader& table) {
  return {table.get_path("parent_alliance_file"), table.parse_string("control", parse_endpoint)};
}

void write_border_table(TomlWriter& writer, const BorderConfig& border) {
  writer.start_table("border");
  writer.add_path("parent_alliance_file", border.parent_alliance_file);
  writer.add_string("control", to_string(border.control));
}

}  // namespace

RouterConfig read_router_config(const Path& path) {
  RouterConfig config;
  read_toml_file(path, kRouterConfigFormat, [&](const TomlReader& root) {
    config.node = read_node_config(root);
    read_packet_settings(root, config.data_plane);
    config.ipfix = read_ipfix_table(root);
    if (root.contains("contact")) config.contact = root.parse_string("contact", parse_contact);
    if (root.contains("member") == root.contains("border")) {
      root.reject_value("member", "expected exactly one of the tables [member] and [border]");
    }
    if (root.contains("member")) {
      read_member_table(root.get_table("member"), config);
    } else {
      config.border = read_border_table(root.get_table("border"));
    }
  });
  return config;
}

void write_router_config(const Path& path, const RouterConfig& config, Durability durability) {
  const DataPlaneConfig& data_plane = config.data_plane;
  TomlWriter writer(path, kRouterConfigFormat);
  write_node_config(writer, config.node);
  if (config.contact) writer.add_string("contact", *config.contact);
  writer.add_string("outside", to_string(data_plane.outside));
  writer.add_integer("worker_count", data_plane.worker_count);
  writer.add_integer("path_mtu", data_plane.path_mtu);
  if (data_plane.multipath_threshold_mbps)
    writer.add_integer("multipath_threshold_mbps", *data_plane.multipath_threshold_mbps);
  writer.add_boolean("use_offload", data_plane.use_offload);
  if (data_plane.recovery_memory_mib != 0)
    writer.add_integer("recovery_memory_mib", data_plane.recovery_memory_mib);
  if (data_plane.member) write_member_table(writer, *data_plane.member, config.options);
  for (const PeerEntry& peer : config.peers) {
    writer.start_array_element("member.peer");
    writer.add_string("name", peer.name);
    writer.add_string("address", to_string(peer.address));
    writer.add_paths("routers", peer.router_files);
  }
  if (config.border) write_border_table(writer, *config.border);
  if (config.ipfix) write_ipfix_table(writer, *config.ipfix);
  if (data_plane.dpdk) write_dpdk_table(writer, *data_plane.dpdk);
  writer.write_file(durability);
}

}  // namespace zanmere
