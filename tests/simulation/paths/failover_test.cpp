// The order of the packets in a failover, and the packets that a failed border had acknowledged.

#include <gtest/gtest.h>

#include <set>

#include "simulation/paths/path_faults.h"
#include "simulation/paths/test_seed.h"

namespace zanmere::simulation {
namespace {

/// One-way traffic. The parameter is the round trip between the stages 2 and 3, in milliseconds.
class FailoverTest : public testing::TestWithParam<int> {
 protected:
  FailoverTest() {
    network_.is_one_way = true;
    network_.get_delay = [](const PathRouter& sender, const PathRouter& receiver) {
      return sender.stage + receiver.stage == 5 ? GetParam() * 500us : 500us;
    };
    scheduler_.run_for(7s);
    network_.send_traffic(scheduler_.draw_duration(2s, 2100ms), 250us);
  }

  void cut_power(std::size_t stage) {
    PathNetwork::kill_router(network_.get_router(stage, 0));
    network_.get_router(stage, 0).has_lost_power = true;
  }

  PathNetwork network_{1000 * take_random_seed() + GetParam(), {.max_worker_count = 3}};
  Scheduler& scheduler_ = network_.scheduler;
};

TEST_P(FailoverTest, ResentPacketsPrecedeTheNewOnesOfTheirFlows) {
  // The first packets of each flow have waited for probes.
  network_.reordered_count = 0;
  PathNetwork::kill_router(network_.get_router(3, 0));
  network_.send_traffic(1500ms, 250us);

  EXPECT_EQ(network_.count_lost_packets(), 0) << network_.describe_drops();
  EXPECT_GT(network_.sum_counters(&ForwardingCounters::resent_count), 50);
  EXPECT_EQ(network_.reordered_count, 0);
}

TEST_P(FailoverTest, OnlyTheFlowsOfTheFailedBorderWait) {
  const std::size_t first_index = network_.packets.size();
  PathNetwork::kill_router(network_.get_router(3, 0));
  network_.send_traffic(1500ms, 250us);
  ASSERT_EQ(network_.count_lost_packets(), 0);

  std::set<std::uint32_t> flows;
  std::set<std::uint32_t> delayed_flows;
  for (const auto& packet : std::span(network_.packets).subspan(first_index)) {
    flows.insert(packet.flow_index);
    if (packet.delay > GetParam() * 500us + 4ms) delayed_flows.insert(packet.flow_index);
  }
  EXPECT_LT(delayed_flows.size(), flows.size() / 2);
}

TEST_P(FailoverTest, IdleSenderNoticesAPowerLoss) {
  // The border's last packets never leave its host, but their acknowledgements do.
  drop_datagrams(network_, [&](const Transmission& sent) {
    return &sent.sender == &network_.get_router(2, 0) && sent.datagram.has_packets();
  });
  const Duration start_time = scheduler_.get_time();
  network_.send_traffic(20ms, 250us);
  scheduler_.run_for(25ms);
  cut_power(2);

  EXPECT_EQ(network_.count_lost_packets(), 0) << network_.describe_drops();
  EXPECT_LT(network_.get_max_delay(start_time), 1s);
}

TEST_P(FailoverTest, TwoBordersInSeriesLoseNothingAfterALossyInterval) {
  drop_datagrams(network_, [&](const Transmission& sent) {
    return &sent.receiver == &network_.get_router(2, 0) && scheduler_.draw_boolean(20);
  });
  network_.send_traffic(100ms, 500us);
  network_.faults.clear();
  network_.send_traffic(800ms, 500us);
  cut_power(3);
  network_.send_traffic(scheduler_.draw_duration({}, 2 * GetParam() * 1ms + 200ms), 500us);
  cut_power(2);
  network_.send_traffic(1s, 500us);

  EXPECT_EQ(network_.count_lost_packets(), 0) << network_.describe_drops();
}

TEST_P(FailoverTest, RewoundPacketsWaitForAPath) {
  drop_datagrams(network_, [&](const Transmission& sent) {
    return &sent.sender == &network_.get_router(1, 0) && sent.datagram.has_packets();
  });
  network_.send_traffic(40ms, 500us);
  cut_power(1);
  drop_datagrams(network_, [](const Transmission& sent) { return sent.sender.stage == 0; });
  network_.send_traffic(400ms, 500us);
  network_.faults.clear();

  EXPECT_EQ(network_.count_lost_packets(), 0) << network_.describe_drops();
  EXPECT_EQ(network_.routers.front().counters.forwarded_count.get_value(), network_.packets.size());
}

INSTANTIATE_TEST_SUITE_P(Recovery, FailoverTest, testing::Values(2, 20, 80, 200),
                         testing::PrintToStringParamName());

}  // namespace
}  // namespace zanmere::simulation
