#pragma once

#include "alliance/state.h"

namespace zanmere {

/// The settings of a member router that affect its forwarding rules. A reload can change them.
struct RuleOptions {
  /// Addresses of other networks behind the router, whether they are members or not.
  std::vector<Prefix> customer_prefixes;
  /// A provider's addresses whose packets reach the inside without having left its network.
  std::vector<Prefix> interior_prefixes;
  /// Without a lease, keeps delivering the packets that have no stage in the last known state.
  bool deliver_bare_without_lease = false;
  /// Passes all traffic natively while the router cannot tag, unless an own address is enforced.
  bool pass_until_enrolled = false;
  /// Endpoints of replicas and routers behind the router that its alliance's state does not name.
  std::vector<Endpoint> hosted_nodes;
  /// The addresses at both ends of the routing sessions that cross the router.
  std::vector<Address> routing_peers;
  /// The subnets of the links in which a DPDK router is a bump, without the upstream routers. The
  /// edge router has its addresses there, and they usually belong to the upstream.
  RangeSet link_addresses;
  /// The same subnets with the upstream routers.
  RangeSet link_subnets;
  /// The part of `link_addresses` that the link's configuration does not give to the edge router.
  RangeSet unused_link_addresses;
  /// The content of `alliance_file`, which names the replicas until the router has a newer state.
  std::optional<AllianceDescriptor> alliance;

  bool operator==(const RuleOptions&) const = default;
};

}  // namespace zanmere
