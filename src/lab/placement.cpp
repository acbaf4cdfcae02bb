#include "lab/placement.h"

#include <algorithm>
#include <boost/algorithm/string/trim.hpp>
#include <random>
#include <set>
#include <sstream>

#include "alliance/state.h"
#include "packet_io/udp/udp_socket.h"
#include "platform/random.h"

namespace zanmere {
namespace {

constexpr unsigned kPortCount = 65'536;
/// Leaves space in a node's name for its kind and index.
constexpr std::size_t kMaxNameStemLength = 48;

/// Returns a name such as "t0-r1-border2", with the lowest index that `used_names` lacks.
std::string reserve_name(const std::string& alliance, NodeKind kind,
                         std::set<std::string>& used_names) {
  std::string stem = alliance == kRootAlliance ? "root" : alliance.substr(1, kMaxNameStemLength);
  std::ranges::replace(stem, '/', '-');
  for (std::size_t index = 0;; ++index) {
    std::string name = fmt::format("{}-{}{}", stem, to_string(kind), index);
    if (used_names.insert(name).second) return name;
  }
}

/// Spreads the offsets evenly and includes both extremes.
void assign_clock_offsets(std::vector<LabNode>& nodes, NodeKind kind, const LabSettings& settings) {
  std::vector<LabNode*> selected;
  for (LabNode& node : nodes) {
    if (node.kind == kind) selected.push_back(&node);
  }
  std::ranges::shuffle(selected, std::mt19937_64(settings.random_seed));
  const std::int64_t skew_ms = settings.skew_ms;
  const std::int64_t step_count = std::max<std::int64_t>(std::ssize(selected) - 1, 1);
  for (std::int64_t index = 0; index < std::ssize(selected); ++index) {
    selected[index]->clock_offset_ms = index * skew_ms / step_count - skew_ms / 2;
  }
}

bool is_bound(const Endpoint& endpoint, int socket_type) {
  const SocketAddress address = make_socket_address(endpoint);
  const FileDescriptor probe(socket(address.generic.sa_family, socket_type, 0));
  return bind(probe.get(), &address.generic, sizeof address) != 0 && errno == EADDRINUSE;
}

bool is_any_port_bound(Endpoint endpoint) {
  for (unsigned offset = 0; offset < kPortsPerNode; ++offset, ++endpoint.port) {
    if (is_bound(endpoint, SOCK_STREAM) || is_bound(endpoint, SOCK_DGRAM)) return true;
  }
  return false;
}

void add_border_host(BorderHosts& hosts, const std::string& alliance, const Address& host,
                     const Topology& topology) {
  if (alliance == kRootAlliance || !topology.alliances.contains(alliance))
    throw InputError("the lab has no alliance {} with borders", alliance);
  if (hosts.count(alliance) == kMaxRoutersPerParticipant)
    throw InputError("alliance {} can have at most {} borders", alliance,
                     kMaxRoutersPerParticipant);
  hosts.emplace(alliance, host);
}

}  // namespace

std::vector<LabNode> plan_nodes(const Topology& topology, const Manifest& manifest,
                                const BorderHosts& border_hosts) {
  std::set<std::string> used_names;
  for (const LabNode& node : manifest.nodes) used_names.insert(node.name);
  std::vector<LabNode> nodes;
  for (const MemberRecord& member : topology.members) {
    used_names.insert(member.name);
    nodes.push_back({member.name, NodeKind::kMember, member.alliance, member.prefixes});
  }
  const auto add_nodes = [&](const std::string& alliance, NodeKind kind, std::size_t count) {
    for (std::size_t index = 0; index < count; ++index) {
      nodes.push_back({reserve_name(alliance, kind, used_names), kind, alliance});
    }
  };
  for (const auto& [alliance, prefixes] : topology.alliances) {
    add_nodes(alliance, NodeKind::kReplica, kReplicaCount);
    if (alliance != kRootAlliance) {
      const std::size_t host_count = border_hosts.count(alliance);
      add_nodes(alliance, NodeKind::kBorder,
                host_count > 0 ? host_count : manifest.settings.border_count);
    }
  }
  std::ranges::stable_sort(nodes, {},
                           [](const LabNode& node) { return std::tie(node.alliance, node.kind); });
  for (const NodeKind kind : {NodeKind::kReplica, NodeKind::kBorder, NodeKind::kMember}) {
    assign_clock_offsets(nodes, kind, manifest.settings);
  }
  return nodes;
}

Address generate_loopback_address() {
  // Services use the first /16, and the last address is the broadcast address.
  const Uint128 first = parse_address("127.1.0.0").value;
  const Uint128 end = parse_address("127.255.255.255").value;
  return {Family::kIpv4, first + generate_random<std::uint64_t>() % (end - first)};
}

void assign_hosts(std::span<LabNode> nodes, const std::vector<Address>& hosts,
                  BorderHosts border_hosts) {
  std::map<std::string, std::vector<LabNode*>> top_level_groups;
  std::size_t root_index = 0;
  for (LabNode& node : nodes) {
    if (node.kind == NodeKind::kBorder && border_hosts.contains(node.alliance)) {
      node.first_endpoint.address =
          border_hosts.extract(border_hosts.lower_bound(node.alliance)).mapped();
      continue;
    }
    if (node.alliance != kRootAlliance) {
      top_level_groups[list_ancestor_paths(node.alliance)[1]].push_back(&node);
      continue;
    }
    // Consecutive nodes, and so the replicas, are a third of the list apart.
    const std::size_t position =
        root_index % kReplicaCount * hosts.size() / kReplicaCount + root_index / kReplicaCount;
    node.first_endpoint.address = hosts[position % hosts.size()];
    ++root_index;
  }
  std::size_t group_index = 0;
  for (const auto& [alliance, group] : top_level_groups) {
    const std::size_t first = group_index * hosts.size() / top_level_groups.size();
    const std::size_t end = ++group_index * hosts.size() / top_level_groups.size();
    const std::size_t host_count = std::max<std::size_t>(end - first, 1);
    for (std::size_t index = 0; index < group.size(); ++index) {
      group[index]->first_endpoint.address = hosts[first + index % host_count];
    }
  }
}

PortRange read_ephemeral_ports() {
  PortRange ports{};
  std::istringstream(read_file("/proc/sys/net/ipv4/ip_local_port_range")) >> ports.first >>
      ports.last;
  return ports;
}

void assign_ports(std::span<LabNode> nodes, const Manifest& manifest, PortRange ephemeral_ports) {
  std::set<Endpoint> assigned;
  for (const auto* list : {&manifest.nodes, &manifest.reserved_nodes}) {
    for (const LabNode& node : *list) assigned.insert(node.first_endpoint);
  }
  const auto is_usable = [&](const Endpoint& endpoint) {
    return (endpoint.port + kPortsPerNode <= ephemeral_ports.first ||
            endpoint.port > ephemeral_ports.last) &&
           !assigned.contains(endpoint) &&
           !(endpoint.address == manifest.local_host && is_any_port_bound(endpoint));
  };
  std::map<Address, unsigned> next_ports;
  for (LabNode& node : nodes) {
    Endpoint& endpoint = node.first_endpoint;
    unsigned& next_port =
        next_ports.try_emplace(endpoint.address, manifest.settings.first_port).first->second;
    do {
      endpoint.port = std::exchange(next_port, next_port + kPortsPerNode);
      if (next_port > kPortCount) {
        throw InputError(
            "each node needs {} ports from first_port={} outside the ephemeral range {}-{}; lower "
            "--first-port or use more hosts",
            kPortsPerNode, manifest.settings.first_port, ephemeral_ports.first,
            ephemeral_ports.last);
      }
    } while (!is_usable(endpoint));
  }
}

LabHosts read_hosts_file(const Path& path, const Topology& topology) {
  std::istringstream lines(read_text_file(path));
  LabHosts hosts;
  std::set<Address> addresses;
  std::string line;
  for (std::size_t line_number = 1; std::getline(lines, line); ++line_number) {
    const std::string text = boost::trim_copy(line.substr(0, line.find('#')));
    if (text.empty()) continue;
    try {
      const std::string address = text.substr(0, text.find_first_of(" \t"));
      const Address host = parse_address(address);
      if (!addresses.insert(host).second) throw InputError("host {} is listed twice", address);
      if (const std::string alliance = boost::trim_copy(text.substr(address.size()));
          alliance.empty()) {
        hosts.shared_hosts.push_back(host);
      } else {
        add_border_host(hosts.border_hosts, parse_alliance_path(alliance), host, topology);
      }
    } catch (const InputError& error) {
      throw InputError("{}:{}: {}", path.string(), line_number, error.what());
    }
  }
  if (hosts.shared_hosts.empty())
    throw InputError("{}:1: the file lists no host for members and replicas", path.string());
  return hosts;
}

}  // namespace zanmere
