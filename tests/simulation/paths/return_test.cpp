#include <gtest/gtest.h>

#include "simulation/paths/linked_network.h"
#include "simulation/paths/test_seed.h"

namespace zanmere::simulation {
namespace {

TEST(ReturnTest, TakesBackAPacketWhoseSourceIsValidInBothDirections) {
  LinkedNetwork network(take_random_seed(), {.router_counts = {1, 1, 1, 1, 2, 1}});

  // The source is shared with the destination's alliance, and the destination has a prepared
  // transfer to the source's alliance.
  TableInputs& inputs = network.get_router(3, 0).inputs;
  AllianceState upper = inputs.states[Side::kUpper]->state;
  AllianceState lower = inputs.states[Side::kLower]->state;
  upper.participants[2].sendable = lower.participants[1].sendable = upper.participants[1].owned;
  upper.participants[1].receivable = lower.participants[1].owned;
  inputs.states[Side::kUpper] = std::make_shared<SignedState>(SignedState{.state = upper});
  inputs.states[Side::kLower] = std::make_shared<SignedState>(SignedState{.state = lower});
  inputs.first_epoch = {};
  network.get_router(4, 0).inputs.states[Side::kUpper] = inputs.states[Side::kLower];
  network.get_router(4, 0).inputs.first_epoch = {};

  network.send_load(1s, 1000);
  for (const PathRouter* peer : {&network.get_router(4, 1), &network.routers.back()})
    network.set_link(network.get_router(4, 0), *peer, {.loss_percent = 100});
  network.send_load(3s, 1000);
  EXPECT_EQ(network.describe_losses(), "");
}

}  // namespace
}  // namespace zanmere::simulation
