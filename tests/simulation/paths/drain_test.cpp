// A drained router still forwards, so it is the last resort before a loss.
#include <gtest/gtest.h>

#include "simulation/paths/linked_network.h"
#include "simulation/paths/test_seed.h"

namespace zanmere::simulation {
namespace {

void drain_router(PathNetwork& network, const PathRouter& drained) {
  for (PathRouter& router : network.routers) {
    router.inputs.first_epoch = {};
    for (auto& [side, signed_state] : router.inputs.states) {
      AllianceState state = signed_state->state;
      for (Participant& participant : state.participants) {
        for (auto& entry : participant.routers)
          entry.is_drained |= entry.descriptor.signing_key == drained.inputs.signing_key;
      }
      signed_state = std::make_shared<SignedState>(SignedState{.state = state});
    }
  }
}

TEST(DrainTest, StartOfAMemberRouterBesideADrainedOneLosesNothing) {
  LinkedNetwork network(take_random_seed(), {.router_counts = {1, 1, 1, 1, 1, 2}});
  const std::size_t index = network.scheduler.draw_number(2);
  PathRouter& restarted = network.get_router(5, index);
  drain_router(network, network.get_router(5, 1 - index));
  network.send_load(1s, 2000);
  network.allow_copies(restarted, 6s);
  PathNetwork::kill_router(restarted);
  network.send_load(3s, 2000);
  const Duration start_time = network.scheduler.get_time();
  network.start_router(restarted);
  network.send_load(5s, 2000);
  EXPECT_EQ(network.describe_losses(), "");
  EXPECT_LT(network.get_max_delay(start_time), 50ms);
}

TEST(DrainTest, DrainedBorderRelaysIfNoOtherHasAPath) {
  LinkedNetwork network(take_random_seed(), {.router_counts = {1, 1, 1, 1, 3, 1}});
  drain_router(network, network.get_router(4, 0));
  network.send_load(1s, 1000);
  for (const std::size_t index : {1, 2})
    network.set_link(network.get_router(4, index), network.routers.back(), {.loss_percent = 100});
  network.send_load(4s, 1000);
  EXPECT_EQ(network.describe_losses(), "");
}

}  // namespace
}  // namespace zanmere::simulation
