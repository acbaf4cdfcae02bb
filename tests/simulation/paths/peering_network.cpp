#include "simulation/paths/peering_network.h"

#include "unit/forward/state_fixture.h"

namespace zanmere::simulation {

PeeringNetwork::PeeringNetwork(std::uint64_t random_seed, std::size_t member_router_count,
                               std::uint32_t max_worker_count)
    : SignalNetwork(random_seed,
                    {.router_counts = {member_router_count, 3, 3, 3, 3, member_router_count},
                     .max_worker_count = max_worker_count,
                     .other_member_count = 1},
                    make_handlers) {
  for (const std::size_t stage : {std::size_t{0}, kLastStage}) {
    edit_member(stage, [&](Participant& member) {
      member.owned = make_ranges({stage == 0 ? "10.1.0.0/24" : "10.2.0.0/24"});
    });
    for (PathRouter* router : list_routers(stage))
      set_peers(*router, {make_peer_config(kLastStage - stage)});
  }
  scheduler.run_for(2s);
}

std::shared_ptr<void> PeeringNetwork::make_handlers(SignalNetwork& network, PathRouter& router,
                                                    SignalRouter& signal_router) {
  const auto publish_peers = [&network, &router](std::shared_ptr<const DirectPeers> peers) {
    router.inputs.direct_peers = std::move(peers);
    network.publish_table(router);
  };
  router.inputs.direct_peers.reset();
  network.publish_table(router);
  std::shared_ptr<Handlers> handlers(
      new Handlers{{{.public_key = router.inputs.signing_key},
                    [&network] { return network.scheduler.draw_secret(); },
                    publish_peers}});
  signal_router.add_handler(
      router.inputs.is_border ? static_cast<SignalHandler&>(handlers->checker) : handlers->agent,
      {SignalKind::kOfferRequest, SignalKind::kOfferPart});
  return handlers;
}

std::vector<PathRouter*> PeeringNetwork::list_routers(std::size_t stage) {
  std::vector<PathRouter*> result;
  for (PathRouter& router : routers) {
    if (router.stage == stage && router.address.ends_with(".0.1")) result.push_back(&router);
  }
  return result;
}

PeerConfig PeeringNetwork::make_peer_config(std::size_t stage) {
  PeerConfig config{"peer", parse_address(get_router(stage, 0).address)};
  for (const PathRouter* router : list_routers(stage)) {
    const AllianceState& state = router->inputs.states.at(Side::kUpper)->state;
    config.routers.push_back(state.find_router(router->inputs.signing_key)->router->descriptor);
  }
  return config;
}

void PeeringNetwork::set_peers(PathRouter& router, const std::vector<PeerConfig>& peers) {
  get_agent(router).set_peers(peers);
  schedule_poll(router);
}

void PeeringNetwork::edit_member(std::size_t stage, const std::function<void(Participant&)>& edit) {
  edit_state(std::min(stage, kLastStage - 1), [&](AllianceState& state) {
    ++state.version.revision;
    edit(state.participants[1]);
  });
}

std::string_view PeeringNetwork::describe_path(const PathRouter& router) {
  const std::optional<FallbackCause> cause =
      get_agent(router).list_statuses(*router.snapshot.table, read_clock(router).boot).at(0).cause;
  return cause ? to_string(*cause) : "direct";
}

std::uint64_t PeeringNetwork::count_border_packets() const {
  std::uint64_t count = 0;
  for (const PathRouter& router : routers)
    count += router.inputs.is_border ? router.counters.forwarded_count.get_value() : 0;
  return count;
}

void PeeringNetwork::exchange_packets(Duration duration) {
  const std::array members{list_routers(0), list_routers(kLastStage)};
  for (auto count = duration / 1ms; count > 0; --count) {
    for (const unsigned end : {0, 1}) {
      PathRouter& sender = *scheduler.draw_element(members[end]);
      if (!sender.workers.empty())
        send_packet(sender, *members[1 - end].front(), 2 * scheduler.draw_number(256) + end, 200);
    }
    scheduler.run_for(1ms);
  }
}

}  // namespace zanmere::simulation
