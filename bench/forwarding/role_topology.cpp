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
  TopologyBuilder(const RoleParameters& parameters, const AddressPlan& plan)
      : parameters_(parameters), plan_(plan), topology_{.parameters = parameters} {}

  RoleTopology build_member(bool is_ingress) {
    // A member's only peer with several routers is the edge.
    const std::vector router_counts = list_router_counts(1);
    partitions_ = partition_addresses(plan_, 1 + router_counts.size() + parameters_.is_native);
    const RangeSet last_partition = partitions_.back();
    if (parameters_.is_native) partitions_.pop_back();
    const NeighborNetwork own = add_neighbor(take_partition(), is_ingress);
    add_tested_router().config.member = {allocate_endpoint(), own.endpoint, allocate_endpoint()};
    AllianceState state = make_alliance();
    register_tested_routers(state, add_participant(state, ParticipantKind::kMember, own.owned));
    complete_alliance(Side::kUpper, std::move(state), router_counts, !is_ingress);
    if (parameters_.is_native) add_neighbor(last_partition, !is_ingress);
    return topology_;
  }

  RoleTopology build_border() {
    while (topology_.routers.size() < parameters_.border_count) add_tested_router();
    const std::vector lower_counts = list_router_counts(0);
    const std::vector upper_counts =
        list_router_counts(parameters_.peer_count / kAllianceRouterCount);
    partitions_ = partition_addresses(plan_, lower_counts.size() + upper_counts.size());
    const RangeSet delegated = merge_sets(std::span(partitions_).first(lower_counts.size()));
    AllianceState lower = make_alliance();
    AllianceState upper = make_alliance();
    lower.delegation = {.ranges = delegated};
    register_tested_routers(lower, lower.participants.front());
    register_tested_routers(upper, add_participant(upper, ParticipantKind::kAlliance, delegated));
    complete_alliance(Side::kLower, std::move(lower), lower_counts, true);
    complete_alliance(Side::kUpper, std::move(upper), upper_counts, false);
    return topology_;
  }

 private:
  static constexpr std::uint32_t kAllianceRouterCount = 3;

  Endpoint allocate_endpoint() { return {host_, next_port_++}; }

  TestedRouter& add_tested_router() {
    const DataPlaneConfig config{.signing_key = generate_random<PublicKey>(),
                                 .outside = allocate_endpoint(),
                                 .worker_count = parameters_.worker_count,
                                 .use_offload = parameters_.use_offload};
    return topology_.routers.emplace_back(
        TestedRouter{config, make_exchange_key(generate_random<Secret>())});
  }

  /// Returns the number of routers of each peer participant.
  [[nodiscard]] std::vector<std::uint32_t> list_router_counts(std::size_t alliance_count) const {
    std::vector counts(parameters_.is_wire ? alliance_count : 0, kAllianceRouterCount);
    counts.resize(parameters_.peer_count - counts.size() * (kAllianceRouterCount - 1), 1);
    return counts;
  }

  const RangeSet& take_partition() { return partitions_[used_partition_count_++]; }

  NeighborNetwork& add_neighbor(const RangeSet& owned, bool is_source) {
    const std::uint16_t index = topology_.neighbors.size();
    const Endpoint endpoint{host_, static_cast<std::uint16_t>(kFirstNeighborPort + index)};
    return topology_.neighbors.emplace_back(NeighborNetwork{
        .owned = owned, .is_source = is_source, .endpoint = endpoint, .network_index = index});
  }

  void add_peer_router(AllianceState& state, Participant& participant,
                       NeighborNetwork& peer) const {
    const ExchangeKey key = make_exchange_key(generate_random<Secret>());
    const Router& router = add_router(
        state, participant, {"peer", generate_random<PublicKey>(), key.public_key, peer.endpoint});
    for (const TestedRouter& tested : topology_.routers) {
      peer.links.push_back(make_link(state.id, router, {&key, 1},
                                     *state.find_router(tested.config.signing_key), Epoch{}));
    }
  }

  [[nodiscard]] AllianceState make_alliance() const {
    AllianceState state{.id = generate_random<AllianceId>(),
                        .protected_ranges = merge_sets(partitions_)};
    state.active_version = kReceiverNonceVersion;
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
  void complete_alliance(Side side, AllianceState state,
                         std::span<const std::uint32_t> router_counts, bool are_peers_sources) {
    for (const std::uint32_t router_count : router_counts) {
      const std::uint32_t network_index = topology_.neighbors.size();
      Participant& participant = add_participant(
          state, router_count == 1 ? ParticipantKind::kMember : ParticipantKind::kAlliance,
          take_partition());
      for (std::size_t index = 0; index < router_count; ++index) {
        NeighborNetwork& peer =
            add_neighbor(index == 0 ? participant.owned : RangeSet(), are_peers_sources);
        peer.network_index = network_index;
        peer.router_count = router_count;
        add_peer_router(state, participant, peer);
      }
    }
    topology_.states[side] = std::make_shared<SignedState>(encode_state(std::move(state)));
  }

  RoleParameters parameters_;
  const AddressPlan& plan_;
  std::vector<RangeSet> partitions_;
  std::size_t used_partition_count_ = 0;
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
  TopologyBuilder builder(parameters, plan);
  return role == Role::kBorder ? builder.build_border()
                               : builder.build_member(role == Role::kIngress);
}

std::vector<TrafficFlow> generate_role_flows(const RoleTopology& topology, bool is_native,
                                             std::size_t flow_count, std::uint64_t random_seed) {
  std::vector<TrafficNetwork> networks;
  networks.reserve(topology.neighbors.size());
  for (const NeighborNetwork& neighbor : topology.neighbors) {
    const bool is_own_network = &neighbor == &topology.neighbors.front() && !neighbor.is_peer();
    const bool has_traffic =
        !neighbor.owned.empty() && (is_own_network || neighbor.is_peer() != is_native);
    networks.push_back(
        {neighbor.owned, has_traffic && neighbor.is_source, has_traffic && !neighbor.is_source});
  }
  return generate_flows(networks, flow_count, random_seed);
}

}  // namespace zanmere
