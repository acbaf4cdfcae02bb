#include "forwarding/role_testbed.h"

#include <fmt/core.h>

#include "forwarding/cpu_layout.h"
#include "forwarding/peer_encapsulator.h"
#include "forwarding/untagged_router.h"
#include "platform/clock.h"

namespace zanmere {
namespace {

constexpr std::uint32_t kFloodTargetCount = 32;
/// The kernel spreads bare packets by a hash of their port, which is even only for many ports.
constexpr std::size_t kMinLaneCountPerWorker = 64;

/// The production data plane, with a lease that needs no registry.
Bytes run_router(const RoleTopology& topology, const TestedRouter& router,
                 const std::function<void()>& wait_for_stop) {
  DataPlane data_plane(router.config, {});
  for (const auto& [side, state] : topology.states) {
    data_plane.install_state(side, state, {router.exchange_key});
  }
  data_plane.set_authorization({BootTime::max(), read_clocks().get_wall_offset()});
  const std::jthread key_thread([&](const std::stop_token& stop_token) {
    for (; !stop_token.stop_requested();
         std::this_thread::sleep_for(std::chrono::milliseconds(100))) {
      data_plane.advance_keys();
    }
  });
  wait_for_stop();
  return {};
}

Bytes run_untagged_router(const RoleTopology& topology, const TestedRouter& router,
                          const std::function<void()>& wait_for_stop) {
  const UntaggedRouter untagged_router(router.config, topology.neighbors);
  wait_for_stop();
  return {};
}

/// Appends flows without weight, which the router would forward if it failed to validate them.
void add_flood_targets(const RoleTopology& topology, LoadScenario& scenario) {
  for (std::uint32_t index = 0; index < kFloodTargetCount; ++index) {
    TrafficFlow flow = scenario.flows[index];
    if (!topology.neighbors[flow.source_index].is_peer()) {
      flow = {flow.destination, flow.source, flow.destination_index, flow.source_index};
    }
    flow.weight = 0;
    const std::vector<Link>& links = topology.neighbors[flow.source_index].links;
    scenario.flood_targets.push_back(
        {links[index % links.size()], static_cast<std::uint32_t>(scenario.flows.size())});
    scenario.flows.push_back(flow);
  }
}

LoadScenario make_scenario(const std::shared_ptr<const RoleTopology>& topology, Device device,
                           std::size_t flow_count, std::uint64_t seed) {
  LoadScenario scenario{.flows = generate_role_flows(*topology, flow_count, seed)};
  const DataPlaneConfig& config = topology->routers.front().config;
  for (const NeighborNetwork& neighbor : topology->neighbors) {
    scenario.ports.push_back(
        {neighbor.is_peer() ? config.outside : *config.member->inside, neighbor.endpoint});
  }
  // The baseline cannot tell a flood from genuine packets, so it gets none.
  if (device == Device::kRouter) add_flood_targets(*topology, scenario);
  scenario.make_encapsulator = [=] {
    return std::make_unique<PeerEncapsulator>(topology, device == Device::kRouter);
  };
  return scenario;
}

}  // namespace

RoleTestbed::RoleTestbed(const Workload& workload, Role role, Device device,
                         const AddressPlan& plan, std::uint64_t seed)
    : testbed_{.options = workload.load} {
  RoleParameters parameters = workload.parameters;
  const std::size_t router_count = role == Role::kBorder ? parameters.border_count : 1;
  const std::vector<int> cpus =
      assign_cpus(list_available_cpus(), router_count * parameters.worker_count, testbed_.options);
  worker_count_ = parameters.worker_count = std::max<std::size_t>(cpus.size() / router_count, 1);
  if (role == Role::kIngress) {
    std::size_t& lane_count = testbed_.options.lane_count;
    lane_count = std::max(lane_count, kMinLaneCountPerWorker * worker_count_);
  }

  const auto topology = std::make_shared<RoleTopology>(make_role_topology(role, parameters, plan));
  for (const TestedRouter& router : topology->routers) {
    const auto run_device = device == Device::kRouter ? run_router : run_untagged_router;
    processes_.emplace_back(std::bind_front(run_device, std::cref(*topology), router));
    testbed_.processes.push_back(processes_.back().get_pid());
  }
  pin_processes(testbed_.processes, cpus);
  testbed_.name = fmt::format("{} {} {} x{}", workload.name, to_string(role),
                              device == Device::kRouter ? "tagged" : "untagged", cpus.size());
  testbed_.scenario = make_scenario(topology, device, workload.flow_count, seed);
}

}  // namespace zanmere
