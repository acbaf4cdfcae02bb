// Long links whose queue other traffic fills, or which channels of unequal round trips share.

#include <gtest/gtest.h>

#include "simulation/paths/linked_network.h"
#include "simulation/paths/test_seed.h"

namespace zanmere::simulation {
namespace {

TEST(SharedLinkTest, DISABLED_LargeJitterThatKeepsTheOrderLosesNothing) {
  LinkedNetwork network(take_random_seed(), {.router_counts = {1, 1, 1, 1, 1, 1}});
  network.set_hop(2, {.delay = 50ms, .jitter = 100ms});
  std::array<Duration, kStageCount> arrival_times{};
  network.faults.emplace_back([&](Transmission& sent) {
    if (sent.sender.stage + sent.receiver.stage != 5) return;
    const Duration now = network.scheduler.get_time();
    Duration& arrival_time = arrival_times[sent.receiver.stage];
    arrival_time = std::max(arrival_time, now + sent.delays[0]);
    sent.delays = {arrival_time - now};
  });
  network.scheduler.run_for(4s);
  network.send_load(10s, 1400);

  EXPECT_EQ(network.describe_losses(), "");
}

// TCP grows as slowly, and does not stop before it loses a packet.
TEST(SharedLinkTest, DISABLED_SlightLastingExcessBuildsNoLongBacklog) {
  LinkedNetwork network(take_random_seed(), {.router_counts = {1, 1, 1, 1, 1, 1}});
  network.set_hop(2, {.delay = 50ms, .jitter = 3ms, .capacity = 2000, .max_queue_delay = 100ms});
  network.send_load(2s, 1600);
  network.send_load(10s, 2030);
  const Duration start_time = network.scheduler.get_time();
  network.send_load(10s, 2030);

  EXPECT_LT(network.get_max_delay(start_time) / 1ms, 50 + 200);
}

TEST(SharedLinkTest, DISABLED_LightMemberLosesNothingAmongUnequalRoundTrips) {
  constexpr int kCapacityPps = 4000;
  LinkedNetwork network(take_random_seed(), {.other_member_count = 1});
  for (std::size_t first = 0; first < 3; ++first) {
    for (std::size_t second = 0; second < 3; ++second) {
      network.set_link(network.get_router(2, first), network.get_router(3, second),
                       {.delay = 10ms + (first + second) % 3 * 50ms});
    }
  }
  Duration idle_time{};
  network.faults.emplace_back([&](Transmission& sent) {
    if (sent.sender.stage != 2 || sent.receiver.stage != 3) return;
    const Duration now = network.scheduler.get_time();
    if (idle_time > now + 50ms) return sent.delays.clear();
    const Duration duration =
        Duration(1s) * std::ssize(sent.datagram.bytes) / LinkedNetwork::kPacketSize / kCapacityPps;
    idle_time = std::max(idle_time, now) + duration;
    sent.delays[0] += idle_time - now;
  });
  network.send_load(3s, kCapacityPps / 4);
  PathRouter& light_router = network.get_router(0, 1);
  for (int count = 0; count < 1200; ++count) {
    network.send_packet(light_router, LinkedNetwork::kPacketSize);
    network.send_load(5ms, 2 * kCapacityPps);
  }
  network.scheduler.run_for(5s);

  const auto is_light_loss = [&](const PathNetwork::PacketRecord& packet) {
    return !packet.delay && packet.sender == &light_router;
  };
  EXPECT_EQ(std::ranges::count_if(network.packets, is_light_loss), 0) << network.describe_drops();
}

}  // namespace
}  // namespace zanmere::simulation
