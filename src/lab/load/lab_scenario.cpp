#include "lab/load/lab_scenario.h"

#include <algorithm>
#include <set>

#include "base/error.h"
#include "base/search.h"
#include "config/identity.h"
#include "lab/registries.h"
#include "lab/topology.h"
#include "router/nonce_file.h"

namespace zanmere {
namespace {

constexpr std::chrono::seconds kRegistryTimeout{30};
constexpr std::size_t kMaxFloodTargetCount = 32;

struct Member {
  const LabNode* node;
  const AllianceState* state;
  const Participant* participant;
};

bool matches_pattern(const LabNode& node, const std::string& pattern) {
  return pattern.starts_with('/') ? is_within_alliance(node.alliance, parse_alliance_path(pattern))
                                  : node.name == pattern;
}

bool matches_any(const LabNode& node, const std::vector<std::string>& patterns) {
  return std::ranges::any_of(patterns, std::bind_front(matches_pattern, std::cref(node)));
}

void validate_patterns(const std::vector<Member>& members,
                       const std::vector<std::string>& patterns) {
  for (const std::string& pattern : patterns) {
    const auto matches = [&](const Member& member) {
      return matches_pattern(*member.node, pattern);
    };
    if (std::ranges::none_of(members, matches)) {
      throw InputError("{} matches no registered member", quote_text(pattern));
    }
  }
}

std::vector<Member> list_registered_members(const Lab& lab, const AllianceStates& states) {
  std::vector<Member> members;
  for (const LabNode& node : lab.manifest.nodes) {
    const auto state = states.find(node.alliance);
    if (node.kind != NodeKind::kMember || state == states.end()) continue;
    const Participant* participant = state->second.find_participant(node.name);
    if (participant != nullptr) members.push_back({&node, &state->second, participant});
  }
  return members;
}

class FloodPlanner {
 public:
  explicit FloodPlanner(const Lab& lab) : lab_(lab) {}

  std::vector<FloodTarget> list_targets(const std::vector<Member>& members,
                                        const std::vector<TrafficFlow>& flows) && {
    for (std::size_t index = 0; index < flows.size(); ++index) {
      const Member& source = members[flows[index].source_index];
      const Member& destination = members[flows[index].destination_index];
      if (source.state == destination.state) {
        add_target(*source.state, *source.participant, *destination.participant, index);
      } else {
        add_target(*source.state, *source.participant, source.state->participants.front(), index);
        add_target(*destination.state, destination.state->participants.front(),
                   *destination.participant, index);
      }
    }
    return std::move(targets_);
  }

 private:
  void add_target(const AllianceState& state, const Participant& from, const Participant& to,
                  std::uint32_t flow_index) {
    if (targets_.size() == kMaxFloodTargetCount || from.routers.empty() || to.routers.empty()) {
      return;
    }
    const Router& sender = from.routers[flow_index % from.routers.size()];
    const Router& receiver = to.routers[flow_index % to.routers.size()];
    if (!hops_.emplace(&sender, &receiver).second) return;
    const LabNode* node = find_by(lab_.manifest.nodes, &LabNode::name, sender.descriptor.name);
    if (node == nullptr || !lab_.is_local(*node)) return;
    const Identity identity = read_identity(lab_.get_identity_directory(*node));
    targets_.push_back(
        {make_link(state.id, sender, identity.exchange_keys, {&to, &receiver}, Epoch{}), flow_index,
         state.active_version >= kReceiverNonceVersion ? read_nonce(receiver) : kNoNonce});
  }

  /// The nonce of a router on another host is unknown, so all tags for it are forged ones.
  [[nodiscard]] ReceiverNonce read_nonce(const Router& router) const {
    const LabNode* node = find_by(lab_.manifest.nodes, &LabNode::name, router.descriptor.name);
    if (node == nullptr || !lab_.is_local(*node)) return kNoNonce + 1;
    return NonceFile(lab_.get_data_directory(*node)).read_nonce();
  }

  const Lab& lab_;
  std::set<std::pair<const Router*, const Router*>> hops_;
  std::vector<FloodTarget> targets_;
};

}  // namespace

LabScenario make_lab_scenario(const Lab& lab, const TrafficSelection& selection,
                              std::uint64_t random_seed) {
  const auto states = Registries(lab, kRegistryTimeout).read_member_states(lab.manifest.alliances);
  std::vector<Member> members = list_registered_members(lab, states);
  for (const auto& patterns : {selection.sources, selection.destinations, selection.exclusions}) {
    validate_patterns(members, patterns);
  }
  std::erase_if(members, [&](const Member& member) {
    return matches_any(*member.node, selection.exclusions) ||
           !(matches_any(*member.node, selection.sources) ||
             matches_any(*member.node, selection.destinations));
  });

  LabScenario result;
  std::vector<TrafficNetwork> networks;
  for (const auto& [node, state, participant] : members) {
    const TrafficNetwork network{participant->owned, matches_any(*node, selection.sources),
                                 matches_any(*node, selection.destinations)};
    const bool is_local = lab.is_local(*node);
    NetworkPorts& ports = result.scenario.ports.emplace_back();
    if (is_local && network.is_source) ports.entry = node->get_endpoint(NodePort::kInside);
    if (is_local && network.is_destination) ports.exit = node->get_endpoint(NodePort::kDeliver);
    result.member_hosts.insert(node->first_endpoint.address);
    result.member_names.push_back(node->name);
    networks.push_back(network);
  }
  result.scenario.flows =
      generate_flows(networks, selection.flow_count, random_seed, selection.flow_exponent);
  std::set<Address> hosts;
  for (const LabNode& node : lab.manifest.nodes) hosts.insert(node.first_endpoint.address);
  result.scenario.host_index = std::distance(hosts.begin(), hosts.find(lab.manifest.local_host));
  result.scenario.host_count = hosts.size();
  result.scenario.flood_targets = FloodPlanner(lab).list_targets(members, result.scenario.flows);
  return result;
}

}  // namespace zanmere
