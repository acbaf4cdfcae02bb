#include "forwarding/role_topology.h"

#include "platform/random.h"

namespace zanmere {
namespace {

Participant& add_participant(AllianceState& state, ParticipantKind kind, const RangeSet& owned) {
  return state.participants.emplace_back(
      Participant{.id = ParticipantId{++state.last_identifier}, .kind = kind, .owned = owned});
}

const Router& add_router(AllianceState& state, Participant& participant,
                         const RouterDescriptor& descriptor) {
  const Seed seed{.exchange_key = descriptor.exchange_key,
                  .salt = generate_random<Salt>(),
                  .phase = SeedPhase::kActive};
  return participant.routers.emplace_back(
      Router{.id = RouterId{++state.last_identifier}, .descriptor = descriptor, .seeds = {seed}});
}

class TopologyBuilder {
 public:
  TopologyBuilder(const RoleParameters& parameters, std::vector<RangeSet> partitions)
      : parameters_(parameters), partitions_(std::move(partitions)) {}

  RoleTopology build_member(bool is_ingress) {
    const MemberEndpoints endpoints{allocate_endpoint(), allocate_endpoint(), allocate_endpoint()};
    add_tested_router().config.member = endpoints;
    const RangeSet owned = add_neighbor(is_ingress, std::get<Endpoint>(endpoints.deliver)).owned;
    AllianceState state = make_alliance();
    register_tested_routers(state, add_participant(state, ParticipantKind::kMember, owned));
    complete_alliance(Side::kUpper, std::move(state), !is_ingress);
    return topology_;
  }

  RoleTopology build_border() {
    while (topology_.routers.size() < parameters_.border_count) add_tested_router();
    const RangeSet delegated = merge_sets(std::span(partitions_).first(parameters_.peer_count));
    AllianceState lower = make_alliance();
    AllianceState upper = make_alliance();
    lower.delegation = {.ranges = delegated};
    register_tested_routers(lower, lower.participants.front());
    register_tested_routers(upper, add_participant(upper, ParticipantKind::kAlliance, delegated));
    complete_alliance(Side::kLower, std::move(lower), true);
    complete_alliance(Side::kUpper, std::move(upper), false);
    return topology_;
  }

 private:
  Endpoint allocate_endpoint() { return {host_, next_port_++}; }

  TestedRouter& add_tested_router() {
    const DataPlaneConfig config{.signing_key = generate_random<PublicKey>(),
                                 .outside = allocate_endpoint(),
                                 .worker_count = parameters_.worker_count,
                                 .use_offload = parameters_.use_offload};
    return topology_.routers.emplace_back(
        TestedRouter{config, make_exchange_key(generate_random<Secret>())});
  }

  NeighborNetwork& add_neighbor(bool is_source, const Endpoint& endpoint) {
    const RangeSet& owned = partitions_[topology_.neighbors.size()];
    return topology_.neighbors.emplace_back(NeighborNetwork{owned, is_source, endpoint});
  }

  [[nodiscard]] AllianceState make_alliance() const {
    AllianceState state{.id = generate_random<AllianceId>(),
                        .protected_ranges = merge_sets(partitions_)};
    add_participant(state, ParticipantKind::kEdge, {});
    return state;
  }

  void register_tested_routers(AllianceState& state, Participant& participant) const {
    for (const auto& [config, key] : topology_.routers) {
      add_router(state, participant,
                 {"tested", config.signing_key, key.public_key, config.outside});
    }
  }

  /// Adds the peers and encodes the state.
  void complete_alliance(Side side, AllianceState state, bool are_peers_sources) {
    for (std::size_t index = 0; index < parameters_.peer_count; ++index) {
      NeighborNetwork& peer = add_neighbor(are_peers_sources, allocate_endpoint());
      const ExchangeKey key = make_exchange_key(generate_random<Secret>());
      const Router& router =
          add_router(state, add_participant(state, ParticipantKind::kMember, peer.owned),
                     {"peer", generate_random<PublicKey>(), key.public_key, peer.endpoint});
      for (const TestedRouter& tested : topology_.routers) {
        peer.links.push_back(make_link(state.id, router, {&key, 1},
                                       *state.find_router(tested.config.signing_key), Epoch{}));
      }
    }
    topology_.states[side] = std::make_shared<SignedState>(encode_state(std::move(state)));
  }

  RoleParameters parameters_;
  std::vector<RangeSet> partitions_;
  Address host_{Family::kIpv4, 0x7f'00'00'01U | generate_random<std::uint16_t>() << 8};
  std::uint16_t next_port_ = 9000;
  RoleTopology topology_;
};

}  // namespace

std::string_view to_string(Role role) {
  constexpr std::string_view kNames[] = {"ingress", "border", "egress"};
  return kNames[static_cast<std::size_t>(role)];
}

RoleTopology make_role_topology(Role role, const RoleParameters& parameters,
                                const AddressPlan& plan) {
  const bool is_border = role == Role::kBorder;
  const auto neighbor_count = parameters.peer_count + (is_border ? parameters.peer_count : 1);
  TopologyBuilder builder(parameters, partition_addresses(plan, neighbor_count));
  return is_border ? builder.build_border() : builder.build_member(role == Role::kIngress);
}

std::vector<TrafficFlow> generate_role_flows(const RoleTopology& topology, std::size_t flow_count,
                                             std::uint64_t seed) {
  std::vector<TrafficNetwork> networks;
  networks.reserve(topology.neighbors.size());
  for (const NeighborNetwork& neighbor : topology.neighbors) {
    networks.push_back({neighbor.owned, neighbor.is_source, !neighbor.is_source});
  }
  return generate_flows(networks, flow_count, seed);
}

}  // namespace zanmere
