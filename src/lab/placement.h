#pragma once

#include <span>
#include <vector>

#include "lab/manifest.h"
#include "lab/topology.h"

// Decides the name, clock offset, host and ports of each node.

namespace zanmere {

/// By alliance path: the hosts that each run one of its borders, and no other node.
using BorderHosts = std::multimap<std::string, Address>;

struct LabHosts {
  /// These run all nodes that have no host of their own.
  std::vector<Address> shared_hosts;
  BorderHosts border_hosts;
};

/// Returns the nodes of `topology`, grouped by alliance and without endpoints. Generated names
/// avoid those of members and of the nodes in `manifest`. An alliance in `border_hosts` gets one
/// border for each of its hosts.
[[nodiscard]] std::vector<LabNode> plan_nodes(const Topology& topology, const Manifest& manifest,
                                              const BorderHosts& border_hosts = {});

/// Returns a random address in 127.0.0.0/8. With one address per lab and no port in the ephemeral
/// range, nothing takes the ports of a lab that is down, or those that it leaves unbound.
[[nodiscard]] Address generate_loopback_address();

/// Divides `hosts` into one consecutive group per top-level alliance, and spreads the nodes below
/// that alliance over its group. The nodes of the root are spread over all hosts. The borders of
/// an alliance in `border_hosts` get those hosts instead, in order.
void assign_hosts(std::span<LabNode> nodes, const std::vector<Address>& hosts,
                  BorderHosts border_hosts = {});

using PortRange = Range<std::uint16_t>;

/// Returns the ports that this machine's kernel gives to unbound sockets.
[[nodiscard]] PortRange read_ephemeral_ports();

/// Gives each of `nodes` ports on its host that no node of `manifest` has and, on the local host,
/// that no socket is bound to. Throws `InputError` if a host has too few.
void assign_ports(std::span<LabNode> nodes, const Manifest& manifest,
                  PortRange ephemeral_ports = read_ephemeral_ports());

/// Reads one IP address per line. The path of an alliance of `topology` follows the address of a
/// border's own host. Empty lines and comments from `#` are skipped.
/// Throws `InputError` with `FILE:LINE`.
[[nodiscard]] LabHosts read_hosts_file(const Path& path, const Topology& topology);

}  // namespace zanmere
