// Forwards without tags in place of all routers of a socket lab, on their endpoints and paths. The
// lab's replicas must run, and its routers must not. It prints "started", and ends with its input.

#include <CLI/CLI.hpp>
#include <deque>
#include <iostream>

#include "forwarding/untagged_router.h"
#include "lab/registries.h"
#include "lab/topology.h"
#include "router/router_config.h"

namespace zanmere {
namespace {

/// Appends the routers of `participant` as the next hops for `addresses`.
void add_participant(const Participant& participant, const RangeSet& addresses,
                     std::vector<NeighborNetwork>& neighbors) {
  const std::size_t first_index = neighbors.size();
  for (const Router& router : participant.routers) {
    neighbors.push_back({.endpoint = router.descriptor.outside,
                         .links = std::vector<Link>(1),
                         .router_count = static_cast<std::uint32_t>(participant.routers.size())});
  }
  neighbors.at(first_index).owned = addresses;
}

/// A later neighbor overrides the addresses of an earlier one, so the edge is a default route.
std::vector<NeighborNetwork> list_neighbors(const LabNode& node, const AllianceStates& states) {
  const bool is_border = node.kind == NodeKind::kBorder;
  std::vector<NeighborNetwork> neighbors;
  const auto add_alliance = [&](const std::string& alliance) {
    for (const Participant& participant : states.at(alliance).participants) {
      const bool is_own = std::ranges::any_of(participant.routers, [&](const Router& router) {
        return router.descriptor.name == node.name;
      });
      const bool is_edge = participant.kind == ParticipantKind::kEdge;
      if (is_own && !is_border) neighbors.push_back({.owned = participant.owned});
      if (!is_own && !participant.routers.empty())
        add_participant(participant, is_edge ? get_all_addresses() : participant.owned, neighbors);
    }
  };
  if (is_border) add_alliance(get_parent_alliance(node.alliance));
  add_alliance(node.alliance);
  return neighbors;
}

void run_routers(const Lab& lab) {
  const AllianceStates states =
      Registries(lab, std::chrono::seconds(30)).read_states(lab.manifest.alliances);
  std::deque<std::vector<NeighborNetwork>> neighbors;
  std::deque<UntaggedRouter> routers;
  for (const LabNode& node : lab.list_local_nodes()) {
    if (node.kind == NodeKind::kReplica) continue;
    // A socket router also uses one source port below its multipath threshold.
    routers.emplace_back(read_router_config(lab.get_config_file(node)).data_plane,
                         neighbors.emplace_back(list_neighbors(node, states)), open_kernel_ports,
                         /*source_port_count=*/1);
  }
  std::cout << "started\n" << std::flush;
  std::cin.get();
}

}  // namespace
}  // namespace zanmere

int main(int argc, char** argv) {
  CLI::App app("Forwards without tags in place of the stopped routers of a lab");
  std::string directory;
  app.add_option("DIR", directory, "The lab's directory")->required();
  CLI11_PARSE(app, argc, argv);
  zanmere::run_routers(zanmere::read_lab(directory));
}
