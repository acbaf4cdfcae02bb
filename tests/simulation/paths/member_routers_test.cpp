// Failures of one router of a member that has several.

#include <gtest/gtest.h>

#include "simulation/paths/path_network.h"
#include "simulation/paths/test_seed.h"

namespace zanmere::simulation {
namespace {

constexpr std::size_t kLastStage = kStageCount - 1;

/// Counts only the packets to the last member.
std::size_t count_packets_lost_since(PathNetwork& network, Duration first_send_time) {
  network.scheduler.run_for(5s);
  return std::ranges::count_if(network.packets, [&](const auto& packet) {
    return packet.send_time >= first_send_time && packet.flow_index % 2 == 0 && !packet.delay;
  });
}

class MemberRouterFailureTest : public testing::TestWithParam<int> {};

TEST_P(MemberRouterFailureTest, CostsUnderOneRoundTripAnd15Ms) {
  const Duration round_trip = GetParam() * 1ms;
  PathNetwork network(take_random_seed(),
                      {.router_counts = {1, 1, 1, 1, 3, 2}, .max_worker_count = 2});
  network.get_delay = [&](const PathRouter& sender, const PathRouter& receiver) {
    return sender.stage + receiver.stage == 2 * kLastStage - 1 ? round_trip / 2 : 100us;
  };
  network.scheduler.run_for(4s);
  network.send_traffic(2s, 200us);
  PathNetwork::kill_router(network.get_router(kLastStage, 0));
  network.send_traffic(1s, 200us);

  ASSERT_GT(network.count_lost_packets(), 0);
  std::erase_if(network.packets, [](const auto& packet) { return packet.delay.has_value(); });
  EXPECT_LT(network.packets.size(), (round_trip * 5 / 4 + 15ms) / 200us / 4);
  EXPECT_LT((network.packets.back().send_time - network.packets.front().send_time) / 1ms,
            GetParam() + 30);
}

INSTANTIATE_TEST_SUITE_P(MemberRouters, MemberRouterFailureTest, testing::Values(2, 20, 200));

TEST(MemberRoutersTest, StallsOfOneRouterKeepThePacketOrder) {
  PathNetwork network(take_random_seed(),
                      {.router_counts = {1, 1, 1, 1, 3, 2}, .max_worker_count = 2});
  network.scheduler.run_for(4s);
  for (const Duration stall : {8ms, 15ms, 30ms, 50ms}) {
    network.send_traffic(1s, 500us);
    network.get_router(kLastStage, 0).paused_until = network.scheduler.get_time() + stall;
  }
  network.send_traffic(1s, 500us);

  EXPECT_EQ(network.count_lost_packets(), 0);
  EXPECT_EQ(network.reordered_count, 0);
}

/// The parameter selects the number of the member's routers, and which of them fails.
class FenceTest : public testing::TestWithParam<unsigned> {
 protected:
  FenceTest() { scheduler_.run_for(20s); }

  const unsigned router_count_ = 2 + GetParam() % 2;
  PathNetwork network_{100 * take_random_seed() + GetParam(),
                       {.router_counts = {1, 2, 1, 1, 3, router_count_}, .max_worker_count = 3}};
  Scheduler& scheduler_ = network_.scheduler;
  PathRouter& router_ = network_.get_router(kLastStage, GetParam() / 2 % router_count_);
};

TEST_P(FenceTest, BorderFailuresLoseNothingWhileOneRouterIsDown) {
  const Duration interval = scheduler_.draw_boolean(25) ? 20ms : 1ms;
  network_.send_traffic(1s, interval);
  PathNetwork::kill_router(router_);
  network_.send_traffic(6s, interval);
  const Duration start_time = scheduler_.get_time();
  for (const std::size_t stage : {1, 4}) {
    PathNetwork::kill_router(network_.get_router(stage, 0));
    network_.send_traffic(2s, interval);
  }

  EXPECT_EQ(count_packets_lost_since(network_, start_time), 0) << network_.describe_drops();
}

TEST_P(FenceTest, LossyBorderLosesNothingWhileOneRouterRestarts) {
  PathNetwork::kill_router(router_);
  network_.send_traffic(6s, 2ms);
  const Duration start_time = scheduler_.get_time();
  network_.faults.emplace_back([&](Transmission& sent) {
    if (sent.receiver.stage == 2 && scheduler_.draw_boolean(3)) sent.delays.clear();
  });
  network_.start_router(router_);
  const Authorization authorization = std::exchange(router_.snapshot.authorization, {});
  network_.send_traffic(4s, 2ms);
  router_.snapshot.authorization = authorization;
  network_.send_traffic(4s, 2ms);

  EXPECT_EQ(count_packets_lost_since(network_, start_time), 0) << network_.describe_drops();
}

TEST_P(FenceTest, FencedRouterResumesWithoutLoss) {
  network_.send_traffic(1s, 2ms);
  router_.paused_until = scheduler_.get_time() + 6s;
  network_.send_traffic(5s, 2ms);
  const Duration start_time = scheduler_.get_time();
  network_.send_traffic(5s, 2ms);

  EXPECT_EQ(count_packets_lost_since(network_, start_time), 0) << network_.describe_drops();
}

// The member's routers cannot reach each other. Their acknowledgements are dropped for long enough
// to fence them, and those of a border are dropped so that it forwards packets that are also
// resent.
TEST_P(FenceTest, SelectiveDropsDuplicateNothing) {
  std::uint64_t silenced_routers = 0;
  std::size_t silenced_border = 0;
  network_.faults.emplace_back([&](Transmission& sent) {
    const bool is_dropped = sent.sender.stage == kLastStage
                                ? sent.receiver.stage == kLastStage ||
                                      ((silenced_routers >> sent.sender.index & 1) != 0 &&
                                       DatagramType{sent.datagram.bytes[0]} != DatagramType::kProbe)
                                : sent.sender.stage == 4 && sent.receiver.stage == 3 &&
                                      sent.sender.index == silenced_border;
    if (is_dropped) sent.delays.clear();
  });
  for (int round = 0; round < 8; ++round) {
    silenced_routers = round % 2 == 0 ? 1 + scheduler_.draw_number(7) : 0;
    for (int step = 0; step < (round % 2 == 0 ? 36 : 12); ++step) {
      silenced_border = step % 3;
      network_.send_traffic(150ms, 4ms);
    }
  }

  EXPECT_LT(network_.count_lost_packets(), network_.packets.size());
  EXPECT_GT(network_.sum_counters(&ForwardingCounters::duplicate_count), 0);
}

INSTANTIATE_TEST_SUITE_P(MemberRouters, FenceTest, testing::Range(0U, 6U));

}  // namespace
}  // namespace zanmere::simulation
