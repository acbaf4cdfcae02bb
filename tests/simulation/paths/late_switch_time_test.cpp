#include <gtest/gtest.h>

#include "simulation/paths/linked_network.h"
#include "simulation/paths/test_seed.h"

namespace zanmere::simulation {
namespace {

TEST(LateSwitchTimeTest, BorderWithoutTheSwitchTimeSendsNothingToThePreviousOwner) {
  LinkedNetwork network(take_random_seed(),
                        {.router_counts = {1, 1, 1, 1, 3, 1}, .other_member_count = 1});
  network.send_load(3s, 1000);
  network.scheduler.run_for(100ms);

  // Only this border still waits for the switch time of a transfer to the last member.
  PathRouter& border = network.get_router(4, 0);
  AllianceState state = border.inputs.states[Side::kLower]->state;
  Participant& previous_owner = state.participants[1];
  previous_owner.receivable = state.participants[2].owned;
  state.transitions = {{.end = TransitionEnd::kSwitchTime,
                        .ranges = previous_owner.receivable,
                        .participant = previous_owner.id}};
  border.inputs.states[Side::kLower] = std::make_shared<SignedState>(SignedState{.state = state});
  border.inputs.first_epoch = {};
  border.snapshot.host_fault = "the border is not ready";
  network.scheduler.run_for(100ms);

  std::size_t misdirected_count = 0;
  network.faults.emplace_back([&](const Transmission& sent) {
    misdirected_count += &sent.receiver == &network.get_router(5, 0) && sent.datagram.has_packets();
  });
  network.send_load(1s, 1000);
  for (const std::size_t index : {1, 2})
    network.get_router(4, index).paused_until = network.scheduler.get_time() + 400ms;
  network.send_load(2s, 1000);
  EXPECT_EQ(network.describe_losses(), "");
  EXPECT_EQ(misdirected_count, 0);
}

}  // namespace
}  // namespace zanmere::simulation
