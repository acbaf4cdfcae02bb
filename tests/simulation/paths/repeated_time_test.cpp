// Routers challenge each stream while a time repeats, which they also assume after a reboot.

#include <gtest/gtest.h>

#include "simulation/paths/path_faults.h"
#include "simulation/paths/test_seed.h"

namespace zanmere::simulation {
namespace {

constexpr std::size_t kLastStage = kStageCount - 1;

/// Sends the first packets to a member with two routers, which is `round_trip` from its borders.
/// `PathNetwork` throws if both routers deliver one.
void check_first_packets(Duration round_trip) {
  PathNetwork network(take_random_seed(),
                      {.router_counts = {1, 2, 2, 3, 3, 2}, .max_worker_count = 3});
  network.is_one_way = true;
  network.get_delay = [&](const PathRouter& sender, const PathRouter& receiver) {
    const std::size_t hop = sender.stage + receiver.stage;
    const Duration delay = hop == 2 * kLastStage - 1 ? round_trip / 2
                           : hop == 2 * kLastStage   ? 5ms
                                                     : 500us;
    return delay + network.scheduler.draw_duration({}, delay / 20);
  };
  for (PathRouter& router : network.routers) {
    router.snapshot.authorization.clock_history = {network.read_clock(router).wall + 20min, 1};
  }
  network.scheduler.run_for(7s);

  network.send_traffic(2s, 1ms);

  EXPECT_EQ(network.count_lost_packets(), 0) << network.describe_drops();
}

TEST(RepeatedTimeTest, FirstPacketsArriveOnceOnAShortLink) { check_first_packets(2ms); }

TEST(RepeatedTimeTest, FirstPacketsArriveOnceOnALongLink) { check_first_packets(200ms); }

}  // namespace
}  // namespace zanmere::simulation
