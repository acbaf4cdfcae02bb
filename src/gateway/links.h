#pragma once

#include <optional>

#include "gateway/netlink.h"
#include "gateway/settings.h"
#include "net/range_set.h"
#include "packet_io/tun/gateway_devices.h"

// The host's links and addresses, and the two TUN devices among them.

namespace zanmere::gateway {

struct Link {
  int index = 0;
  bool is_up = false;
  bool has_carrier = false;
  /// Whether it is `lo` or a dummy link, which only holds addresses.
  bool is_loopback = false;
  /// Whether it is an ifb device, which only queues the packets of other links.
  bool is_intermediate = false;
  bool is_ethernet = false;
  bool is_bridge = false;
  /// Whether it is a port of a bond or team, whose own programs see its packets.
  bool is_bond_port = false;
  std::array<std::uint8_t, 6> mac_address{};
  /// The bridge, bond or VRF of which it is a port, and which receives its packets, or 0.
  int master_index = 0;
  std::uint32_t mtu = 0;
  std::string alias;
  /// Absent unless it is a multi-queue TUN device with an owner.
  std::optional<std::uint32_t> tun_owner;
  std::uint32_t open_queue_count = 0;
};

/// By name.
using Links = std::map<std::string, Link>;

[[nodiscard]] Links list_links(NetlinkSocket& socket);

/// Returns the indices of those of `names` that exist.
[[nodiscard]] std::set<int> find_link_indices(const Links& links,
                                              const std::set<std::string>& names);

/// By link index: the host's addresses, without those that no other host can reach by routing.
using LinkAddresses = std::multimap<int, Address>;

[[nodiscard]] LinkAddresses list_addresses(NetlinkSocket& socket);

/// Returns the addresses of the routes in the table `local` that no link has.
[[nodiscard]] RangeSet list_local_routes(NetlinkSocket& socket);

/// Returns a descriptor through which packets enter the kernel from `device`. It receives none.
[[nodiscard]] FileDescriptor open_detached_queue(const std::string& device);

/// Makes both TUN devices exist for `user_id`, with `mtu`, and be up. Updates
/// `links`.
void configure_devices(NetlinkSocket& socket, Links& links, std::uint32_t user_id,
                       std::uint32_t mtu);
/// Deletes the devices, unless they have their names and `kept_owner`. Updates `links`.
void delete_devices(NetlinkSocket& socket, Links& links, std::optional<std::uint32_t> kept_owner);

}  // namespace zanmere::gateway
