#pragma once

#include <map>
#include <vector>

#include "forwarding/address_plan.h"
#include "lab/load/traffic.h"
#include "router/data_plane.h"
#include "rules/link.h"

namespace zanmere {

enum class Role : std::uint8_t {
  kIngress,  ///< Adds tags.
  kBorder,   ///< Verifies and replaces tags.
  kEgress,   ///< Verifies and strips tags.
};

[[nodiscard]] std::string_view to_string(Role role);

struct RoleParameters {
  /// Peer routers in each of the router's alliances.
  std::size_t peer_count = 3;
  /// For the border role: the siblings over which the peers spread their flows.
  std::size_t border_count = 1;
  std::size_t worker_count = 1;
  bool use_offload = true;
  /// As on a real link, each alliance among the peers has three routers.
  bool is_wire = false;
  /// Otherwise each datagram that arrives has one packet.
  bool has_bundled_input = true;
  /// The card gives each datagram of a peer to its worker, as one with the router's flow rules
  /// does.
  bool has_steering = true;
  /// For a member router: the last neighbor is no member, and is the other end of all flows.
  bool is_native = false;
  /// Rules for single addresses of the neighbors, with a protocol that no packet has.
  std::size_t filter_rule_count = 0;
};

/// The port of each neighbor is this value plus its index.
constexpr std::uint16_t kFirstNeighborPort = 10'000;

/// A network beside the tested routers, which the generator and the sink stand in for.
struct NeighborNetwork {
  RangeSet owned;
  /// The neighbor sends the benchmark's traffic; otherwise it receives it.
  bool is_source = false;
  /// Where the tested routers send to this neighbor.
  Endpoint endpoint;
  /// From this neighbor to each tested router. Empty for a member's own network.
  std::vector<Link> links;
  /// The routers of one participant are consecutive neighbors. The first stands for the network.
  std::uint32_t network_index = 0;
  std::uint32_t router_count = 1;

  [[nodiscard]] bool is_peer() const noexcept { return !links.empty(); }
};

struct TestedRouter {
  DataPlaneConfig config;
  ExchangeKey exchange_key;
};

/// Routers in one role, and the alliance states that a registry would give them.
struct RoleTopology {
  RoleParameters parameters;
  std::vector<TestedRouter> routers;
  std::map<Side, SignedStatePointer> states;
  std::vector<NeighborNetwork> neighbors;
  /// That of every tested router and of every peer.
  ReceiverNonce nonce = generate_random<ReceiverNonce>();
};

/// The neighbors share all of `plan`, so the lookup table has an owner for every prefix of a
/// federation. Endpoints are on a random loopback address.
[[nodiscard]] RoleTopology make_role_topology(Role role, const RoleParameters& parameters,
                                              const AddressPlan& plan);

/// Returns flows through the tested routers. Their network indexes are those of the neighbors.
/// With `is_native` their other end is the neighbor that is no member, and otherwise a peer.
[[nodiscard]] std::vector<TrafficFlow> generate_role_flows(const RoleTopology& topology,
                                                           bool is_native, std::size_t flow_count,
                                                           std::uint64_t random_seed);

}  // namespace zanmere
