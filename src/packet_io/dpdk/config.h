#pragma once

#include <optional>
#include <variant>

#include "packet_io/ethernet/frame.h"

// The table [dpdk] of a router's configuration (docs/dpdk.md). This header needs no DPDK.

namespace zanmere {

/// The limit of Debian's build of DPDK.
constexpr std::size_t kMaxDpdkDeviceCount = 32;

/// An IP address is resolved and monitored. A MAC address is used as it is.
using LinkNextHop = std::variant<MacAddress, Address>;

/// Routers whose `outside` endpoint is in `prefix` and, unless `port` is 0, has that port.
struct PeerRoute {
  Prefix prefix;
  std::uint16_t port = 0;

  bool operator==(const PeerRoute&) const = default;
};

/// The router's interface on one side of a link.
struct InterfaceConfig {
  /// A PCI address or the name of a virtual device, and the driver's arguments after commas.
  std::string device;
  LinkNextHop next_hop;
  /// The destinations of the tagged datagrams that may leave here.
  std::vector<PeerRoute> routes;

  bool operator==(const InterfaceConfig&) const = default;
};

/// With both sides, the router is a bump in the wire between them.
struct LinkConfig {
  std::optional<InterfaceConfig> outside;
  std::optional<InterfaceConfig> inside;
  /// A device, such as a TAP device, that gives the kernel access to `outside`. May be empty.
  std::string host_device;
  /// The subnets of the link itself.
  std::vector<Prefix> prefixes;
  /// Whether `outside` leads to the interior of a provider (see `Origin::kInterior`).
  bool is_interior = false;
  /// The VLAN of the frames that the router originates, or 0.
  std::uint16_t vlan = 0;
  std::uint16_t mtu = ETH_DATA_LEN;
  /// Limits the queues of each device, of which there is otherwise one per worker. 0 is no limit.
  std::uint16_t max_queue_count = 0;

  bool operator==(const LinkConfig&) const = default;
};

struct DpdkConfig {
  std::vector<LinkConfig> links;
  /// The CPU of each worker. If empty, the kernel schedules the workers.
  std::vector<unsigned> worker_cpus;
  /// Descriptors of each receive and transmit queue.
  std::uint16_t descriptor_count = 4096;
  /// The frames that each worker can hold beyond those in the devices' queues.
  std::uint32_t backlog_size = 16'384;
  bool use_huge_pages = true;
  /// Also opens the kernel sockets of a router without DPDK, for what no link carries. A lab uses
  /// this for its UDP endpoints and for routers that join later. It is off because it gains no
  /// speed, and needs the address of `outside` in the kernel (journal/design/dpdk-back-end.md).
  bool use_sockets = false;
  /// Appended to the arguments that the router derives for DPDK's environment abstraction layer.
  std::vector<std::string> eal_arguments;

  bool operator==(const DpdkConfig&) const = default;
};

/// Returns `device` without the driver's arguments.
[[nodiscard]] inline std::string get_device_name(const std::string& device) {
  return device.substr(0, device.find(','));
}

}  // namespace zanmere
