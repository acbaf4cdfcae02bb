// How soon a sender leaves a failed border, and that stalls and jitter do not make it leave.

#include <gtest/gtest.h>

#include "simulation/paths/path_faults.h"
#include "simulation/paths/test_seed.h"

namespace zanmere::simulation {
namespace {

constexpr std::size_t kStage = 1;

/// One-way traffic through three borders in `kStage`. The other stages have one router each.
class DetectionNetwork : public PathNetwork {
 public:
  /// `round_trip` is that between the first member and its borders.
  DetectionNetwork(Duration round_trip, Duration packet_interval)
      : PathNetwork(take_random_seed(), {.router_counts = {1, 3, 1, 1, 1, 1}}),
        packet_interval_(packet_interval) {
    is_one_way = true;
    packet_sizes = {64};
    max_queue_length = 100'000;
    get_delay = [=](const PathRouter& sender, const PathRouter& receiver) {
      return sender.stage + receiver.stage == kStage ? round_trip / 2 : Duration(50us);
    };
    scheduler.run_for(4s);
    send_packets(scheduler.draw_duration(1s, 1100ms));
    reordered_count = 0;
  }

  void send_packets(Duration duration) { send_traffic(duration, packet_interval_); }
  [[nodiscard]] std::uint64_t count_failovers() const {
    return sum_counters(&ForwardingCounters::failover_count);
  }
  /// Kills a border, and returns by how much that delays a packet at most.
  Duration measure_failure() {
    const Duration start_time = scheduler.get_time();
    const Duration usual_delay = get_max_delay(start_time - 400ms);
    kill_router(get_router(kStage, 0));
    send_packets(600ms);
    EXPECT_EQ(count_lost_packets(), 0) << describe_drops();
    const Duration extra_delay = get_max_delay(start_time) - usual_delay;
    testing::Test::RecordProperty("extra_delay_us", extra_delay / 1us);
    return extra_delay;
  }

 private:
  Duration packet_interval_;
};

/// The parameters are the round trip in microseconds, and the packets per second.
class DeadBorderTest : public testing::TestWithParam<std::tuple<int, int>> {};

TEST_P(DeadBorderTest, DelaysPacketsByLessThanFiftyMillisecondsAndTwoRoundTrips) {
  const Duration round_trip = std::get<0>(GetParam()) * 1us;
  const Duration packet_interval = Duration(1s) / std::get<1>(GetParam());
  DetectionNetwork network(round_trip, packet_interval);
  // Two borders are 80% busy.
  for (std::size_t index = 0; index < 3; ++index)
    network.get_router(kStage, index).processing_time =
        std::min<Duration>(packet_interval, 100us) * 8 / 5;
  network.send_packets(500ms);

  EXPECT_LT(network.measure_failure(), 50ms + 2 * round_trip);
}

INSTANTIATE_TEST_SUITE_P(FailureDetection, DeadBorderTest,
                         testing::Combine(testing::Values(200, 4'000, 16'000, 80'000),
                                          testing::Values(50, 2'000, 30'000)));

TEST(FailureDetectionTest, BusyChannelLeavesADeadBorderWithinTwentyMilliseconds) {
  DetectionNetwork network(200us, 33us);

  EXPECT_LT(network.measure_failure(), 20ms);
  EXPECT_EQ(network.reordered_count, 0);
}

TEST(FailureDetectionTest, BorderThatHasHungOnceStillFailsOverWithinFiftyMilliseconds) {
  DetectionNetwork network(200us, 200us);
  network.get_router(kStage, 0).paused_until = network.scheduler.get_time() + 500ms;
  network.send_packets(2s);

  EXPECT_LT(network.measure_failure(), 50ms);
}

TEST(FailureDetectionTest, StallsOfTheWholeHostCauseNoFailover) {
  DetectionNetwork network(200us, 33us);
  for (const Duration stall : {10ms, 14ms, 18ms, 24ms, 40ms, 100ms}) {
    // The routers resume in any order.
    for (PathRouter& router : network.routers) {
      router.paused_until =
          network.scheduler.get_time() + stall + network.scheduler.draw_duration({}, 3ms);
    }
    network.send_packets(300ms);
  }

  EXPECT_EQ(network.count_failovers(), 0);
  EXPECT_EQ(network.count_lost_packets(), 0) << network.describe_drops();
}

TEST(FailureDetectionTest, InterruptionOfTheOwnLinkCausesNoFailover) {
  DetectionNetwork network(200us, 33us);
  drop_datagrams(network, [](const Transmission& sent) { return sent.receiver.stage == 0; });
  network.send_packets(40ms);
  network.faults.clear();
  network.send_packets(200ms);

  EXPECT_EQ(network.count_failovers(), 0);
}

TEST(FailureDetectionTest, BorderThatStallsRepeatedlyCausesFewFailoversAndNoReordering) {
  DetectionNetwork network(200us, 33us);
  for (int count = 0; count < 30; ++count) {
    network.get_router(kStage, 0).paused_until = network.scheduler.get_time() + 30ms;
    network.send_packets(150ms);
  }

  EXPECT_LE(network.count_failovers(), 2);
  EXPECT_EQ(network.reordered_count, 0);
  EXPECT_EQ(network.count_lost_packets(), 0) << network.describe_drops();
}

/// The parameters are the most jitter in each direction in milliseconds, and the packets per
/// second.
class JitterTest : public testing::TestWithParam<std::tuple<int, int>> {};

TEST_P(JitterTest, CausesNoFailover) {
  DetectionNetwork network(10ms, Duration(1s) / std::get<1>(GetParam()));
  network.faults.emplace_back([&](Transmission& sent) {
    if (sent.sender.stage + sent.receiver.stage == kStage)
      sent.delays[0] += network.scheduler.draw_duration({}, std::get<0>(GetParam()) * 1ms);
  });
  network.send_packets(5s);

  EXPECT_EQ(network.count_failovers(), 0);
}

INSTANTIATE_TEST_SUITE_P(FailureDetection, JitterTest,
                         testing::Combine(testing::Values(4, 15), testing::Values(50, 5'000)));

}  // namespace
}  // namespace zanmere::simulation
