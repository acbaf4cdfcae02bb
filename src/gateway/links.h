#pragma once

#include <optional>

#include "gateway/announced_nodes.h"
#include "gateway/netlink.h"
#include "gateway/settings.h"
#include "net/range_set.h"

// The host's links and addresses, and the two TUN devices among them.

namespace zanmere::gateway {

struct Link {
  int index = 0;
  bool is_up = false;
  bool has_carrier = false;
  /// Whether it is `lo` or a dummy link, which only holds addresses.
  bool is_loopback = false;
  bool is_bridge = false;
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

/// Returns the names of the inside links, the upstream links and the two devices.
[[nodiscard]] std::set<std::string> list_transit_links(const Settings& settings);

/// Returns the indices of those of `names` that exist.
[[nodiscard]] std::set<int> find_link_indices(const Links& links,
                                              const std::set<std::string>& names);

/// The host's global addresses, by how their packets are treated.
struct HostAddresses {
  /// Those on an upstream link, and all others. The router is asked about both.
  std::set<Address> upstream;
  std::set<Address> non_upstream;
  /// The unprotected ones, and other networks' on upstream links. Their traffic bypasses the
  /// router.
  std::set<Address> native;
  /// The unprotected ones outside upstream links, once the router's lease has ended. They may be
  /// protected by now, so their input from upstream links passes the router.
  std::set<Address> expired;
  /// Where replicas and routers listen at those. That input still bypasses the router.
  NodeEndpoints expired_nodes;
  /// The same for the addresses outside upstream links, while no router has a state to classify
  /// them. The traffic of those nodes bypasses the router in both directions.
  NodeEndpoints unclassified_nodes;
  /// All that are not native. Their upstream traffic passes the router.
  std::set<Address> validated;
  /// The validated addresses of inside and loopback links. An unlisted link cannot reach them.
  std::set<Address> guarded;
  /// The addresses of `local` routes. The router is asked about them too.
  RangeSet routes;
  /// The parts of `routes` that are treated like `native`, `expired` and `guarded`.
  RangeSet native_routes;
  RangeSet expired_routes;
  RangeSet guarded_routes;
  /// The part of `routes` outside the table `local`. The gateway's rules precede those routes and
  /// lead their input to the router, so it is neither native nor moved. Some of it may be
  /// forwarded.
  RangeSet late_routes;
};

/// The prefixes of `local` routes, by their routing table.
using LocalRoutes = std::map<std::uint32_t, std::vector<Prefix>>;

/// Omits the routes of assigned addresses. `RT_TABLE_UNSPEC` selects all tables.
[[nodiscard]] LocalRoutes list_local_routes(NetlinkSocket& socket, std::uint8_t table);

/// `further_routes` count like the routes of the table `local`.
[[nodiscard]] HostAddresses classify_addresses(NetlinkSocket& socket, const Links& links,
                                               const Settings& settings,
                                               const RangeSet& further_routes = {});

/// Returns the prefixes that cover `addresses` and `routes` exactly.
[[nodiscard]] std::vector<Prefix> merge_addresses(const std::set<Address>& addresses,
                                                  const RangeSet& routes);

/// Returns the entries of the global addresses of one link.
[[nodiscard]] std::vector<NetlinkMessage> list_link_addresses(NetlinkSocket& socket,
                                                              int link_index);

/// Returns a descriptor through which packets enter the kernel from `device`. It receives none.
[[nodiscard]] FileDescriptor open_detached_queue(const std::string& device);

/// Makes both TUN devices exist for `user_id`, with `mtu`, and be up. Updates
/// `links`.
void configure_devices(NetlinkSocket& socket, Links& links, std::uint32_t user_id,
                       std::uint32_t mtu);
/// Deletes the devices, unless they have their names and `kept_owner`. Updates `links`.
void delete_devices(NetlinkSocket& socket, Links& links, std::optional<std::uint32_t> kept_owner);

}  // namespace zanmere::gateway
