// Open bugs. tests/failures/test_path_known_issues.py runs these tests, and expects them to fail.
#include <gtest/gtest.h>

#include "simulation/paths/linked_network.h"
#include "simulation/paths/test_seed.h"

namespace zanmere::simulation {
namespace {

TEST(KnownIssueTest, DISABLED_BorderFailureLosesNothingAtNinetyPercentUtilization) {
  LinkedNetwork network(take_random_seed(), {.router_counts = {1, 1, 3, 1, 1, 1}});
  network.set_hop(1, {.delay = 100ms, .capacity = 3333});
  network.set_hop(2, {.delay = 100ms});
  network.send_load(30s, 600);
  network.send_load(4s, 6000);
  PathNetwork::kill_router(network.get_router(2, 0));
  network.send_load(6s, 6000);
  EXPECT_EQ(network.describe_losses(), "");
}

TEST(KnownIssueTest, DISABLED_LightMemberWithSmallerPacketsLosesNothingOnALongLink) {
  LinkedNetwork network(take_random_seed(),
                        {.router_counts = {1, 1, 1, 1, 1, 1}, .other_member_count = 1});
  PathRouter& light_router = network.get_router(0, 1);
  network.packet_sizes = {1400};
  network.set_hop(2, {.delay = 100ms, .jitter = 1ms, .capacity = 2320});
  const auto send_load = [&](Duration duration, int heavy_rate_pps) {
    for (auto count = duration / 10ms; count > 0; --count) {
      for (int index = 0; index < 3; ++index) network.send_packet(light_router, 600);
      network.send_load(10ms, heavy_rate_pps);
    }
  };
  send_load(2s, 200);
  send_load(8s, 3600);
  const std::size_t first_number = network.packets.size();
  send_load(40s, 3600);
  network.scheduler.run_for(5s);
  const auto is_light_loss = [&](const auto& packet) {
    return !packet.delay && packet.sender == &light_router;
  };
  EXPECT_EQ(std::ranges::count_if(std::span(network.packets).subspan(first_number), is_light_loss),
            0);
}

}  // namespace
}  // namespace zanmere::simulation
