// P2 and the absence of duplicates, for each kind of fault of a border or a path.

#include <gtest/gtest.h>

#include "simulation/paths/path_faults.h"
#include "simulation/paths/test_seed.h"

namespace zanmere::simulation {
namespace {

class FaultTest : public testing::TestWithParam<std::tuple<Fault, int>> {};

TEST_P(FaultTest, LosesAndDuplicatesNothing) {
  const auto& [fault, round_trip_ms] = GetParam();
  const Duration round_trip = round_trip_ms * 1ms;
  const std::uint64_t random_seed =
      1000 * take_random_seed() + round_trip_ms + std::strlen(fault.name);
  SCOPED_TRACE(fmt::format("seed={}", random_seed));
  PathNetwork network(random_seed, {.router_counts = {1, 3, 3, 3, 3, 1 + random_seed / 7 % 2},
                                    .max_worker_count = 3});
  Scheduler& scheduler = network.scheduler;
  PathRouter& border = network.get_router(1 + scheduler.draw_number(4), random_seed % 3);
  // One hop of the border is the long one.
  const std::size_t long_hop = 2 * border.stage + (scheduler.draw_boolean(50) ? 1 : -1);
  network.get_delay = [&](const PathRouter& sender, const PathRouter& receiver) {
    const Duration delay = sender.stage + receiver.stage == long_hop ? round_trip / 2 : 500us;
    return delay + scheduler.draw_duration({}, delay / 20);
  };
  const Duration interval = scheduler.draw_boolean(25) ? Duration(30ms) : 700us;
  scheduler.run_for(7s);
  network.send_traffic(1s, interval);
  const Duration start_time = scheduler.get_time();
  network.send_traffic(300ms, interval);

  fault.start(network, border);
  network.send_traffic(2500ms, interval);

  EXPECT_EQ(network.count_lost_packets(), 0)
      << border.stage << '.' << border.index << network.describe_drops();
  EXPECT_EQ(network.describe_drops().find("malformed"), std::string::npos);
  const Duration usual_delay = round_trip / 2 + 2ms;
  EXPECT_LE((network.get_max_delay(start_time) - usual_delay) / 1ms,
            fault.is_process_fault ? 2 * round_trip_ms + 100 : fault.max_delay_ms);
}

INSTANTIATE_TEST_SUITE_P(Recovery, FaultTest,
                         testing::Combine(testing::ValuesIn(list_border_faults()),
                                          testing::Values(2, 20, 80, 200)),
                         [](const auto& entry) {
                           return std::get<0>(entry.param).name +
                                  std::to_string(std::get<1>(entry.param));
                         });

TEST(RecoveryTest, TenBorderFailuresInOneMinuteLoseNothing) {
  PathNetwork network(take_random_seed(), {.max_worker_count = 3});
  network.get_delay = [](const PathRouter&, const PathRouter&) { return 20ms; };
  network.scheduler.run_for(4s);
  for (int count = 0; count < 10; ++count) {
    PathRouter& border = network.routers[1 + network.scheduler.draw_number(12)];
    PathNetwork::kill_router(border);
    network.send_traffic(network.scheduler.draw_duration(0s, 2s), 4ms);
    network.start_router(border);
    network.send_traffic(4s, 4ms);
  }
  EXPECT_EQ(network.count_lost_packets(), 0) << network.describe_drops();
}

TEST(RecoveryTest, ClockStepThatOnlyThePreviousRouterToleratesLosesNothing) {
  PathNetwork network(take_random_seed(), {});
  PathRouter& border = network.get_router(1, 0);
  for (PathRouter& router : network.routers) router.clock_error = -400ms;
  network.routers.front().clock_error = border.clock_error = 400ms;
  network.scheduler.run_for(4s);
  network.send_traffic(1s, 1ms);
  border.clock_error += 1050ms;
  network.send_traffic(2s, 1ms);
  EXPECT_EQ(network.count_lost_packets(), 0) << network.describe_drops();
}

class PowerLossTest : public testing::TestWithParam<int> {};

TEST_P(PowerLossTest, LosesNoPacketThatTwoBordersOnOneHostHaveAcknowledged) {
  PathNetwork network(take_random_seed(), {.max_worker_count = 2});
  network.get_delay = [](const PathRouter& sender, const PathRouter& receiver) {
    return sender.stage + receiver.stage == kStageCount - 1 ? GetParam() * 500us : 500us;
  };
  network.scheduler.run_for(4s);
  network.send_traffic(2s, 500us);
  for (const std::size_t stage : {1, 2}) {
    PathNetwork::kill_router(network.get_router(stage, 0));
    network.get_router(stage, 0).has_lost_power = true;
  }
  const Duration failure_time = network.scheduler.get_time();
  network.send_traffic(1s, 500us);

  EXPECT_EQ(network.count_lost_packets(), 0) << network.describe_drops();
  EXPECT_LT(network.get_max_delay(failure_time - 500ms), 1s);
}

INSTANTIATE_TEST_SUITE_P(Recovery, PowerLossTest, testing::Values(2, 20, 80, 200, 300));

TEST(RecoveryTest, BorderThatFailsBeforeItCanResendLosesNothing) {
  PathNetwork network(take_random_seed(), {.max_worker_count = 2});
  network.scheduler.run_for(4s);
  network.send_traffic(1s, 500us);
  PathNetwork::kill_router(network.get_router(3, 0));
  network.send_traffic(60ms, 500us);
  PathNetwork::kill_router(network.get_router(2, 0));
  network.send_traffic(1s, 500us);

  EXPECT_EQ(network.count_lost_packets(), 0) << network.describe_drops();
}

TEST(RecoveryTest, RepeatedStallsStopCausingFailovers) {
  PathNetwork network(take_random_seed(), {});
  const auto count_failovers = [&] {
    const std::uint64_t initial_count = network.sum_counters(&ForwardingCounters::failover_count);
    for (int count = 0; count < 10; ++count) {
      network.send_traffic(400ms, 1ms);
      network.get_router(2, 0).paused_until = network.scheduler.get_time() + 100ms;
    }
    return network.sum_counters(&ForwardingCounters::failover_count) - initial_count;
  };
  network.scheduler.run_for(4s);
  // A stall causes one failover on each of the border's six peers, until they expect it.
  EXPECT_GE(count_failovers(), 6);
  EXPECT_LT(count_failovers(), 20);
  EXPECT_EQ(network.count_lost_packets(), 0) << network.describe_drops();
}

TEST(RecoveryTest, StarvedRoutersStillRewindAfterAPowerLoss) {
  PathNetwork network(take_random_seed(), {.router_counts = {1, 2, 1, 1, 1, 1}});
  PathRouter& border = network.get_router(1, 0);
  network.is_one_way = true;
  network.scheduler.run_for(4s);
  for (int count = 0; count < 10; ++count) {
    network.send_traffic(300ms, 1ms);
    (count % 2 == 0 ? border : network.routers.front()).paused_until =
        network.scheduler.get_time() + 100ms;
  }
  network.send_traffic(150ms, 1ms);
  network.faults.emplace_back([&](Transmission& sent) {
    if (&sent.sender == &border && sent.datagram.has_packets()) sent.delays.clear();
  });
  network.send_traffic(40ms, 1ms);
  PathNetwork::kill_router(border);
  network.send_traffic(2s, 1ms);

  EXPECT_EQ(network.count_lost_packets(), 0) << network.describe_drops();
}

TEST(RecoveryTest, UnreachableWorkerDoesNotBlockThePacketsOfOtherWorkers) {
  PathNetwork network(take_random_seed(),
                      {.router_counts = {1, 1, 1, 1, 1, 1}, .max_worker_count = 2});
  PathRouter& member = network.routers.back();
  while (member.workers.size() != 2) network.start_router(member);
  while (network.get_router(4, 0).workers.size() != 1)
    network.start_router(network.get_router(4, 0));
  network.scheduler.run_for(4s);
  network.send_traffic(1s, 1ms);
  drop_datagrams(network, [&](const auto& sent) {
    const TagHeader header = load_tag_header(sent.datagram.bytes);
    return &sent.receiver == &member && header.queue_index == 1 &&
           header.type != DatagramType::kAcknowledgement;
  });
  network.send_traffic(4s, 1ms);

  // That worker gets a quarter of the packets.
  EXPECT_LT(network.count_lost_packets(), 1080);
}

TEST(RecoveryTest, ReceiverWithoutDataAcknowledgesFromSpareSourcePorts) {
  PathNetwork network(take_random_seed(),
                      {.router_counts = {1, 1, 1, 1, 1, 1}, .max_worker_count = 2});
  PathRouter& border = network.get_router(4, 0);
  while (border.workers.size() != 2) network.start_router(border);
  while (network.routers.back().workers.size() != 1) network.start_router(network.routers.back());
  network.is_one_way = true;
  network.scheduler.run_for(4s);
  network.send_traffic(1s, 1ms);
  drop_datagrams(network, [&](const auto& sent) {
    return &sent.sender == &network.routers.back() && sent.datagram.source_port_index < 8;
  });
  network.send_traffic(4s, 1ms);

  EXPECT_EQ(network.count_lost_packets(), 0) << network.describe_drops();
}

TEST(RecoveryTest, CopiesOfAcknowledgedPacketsAreLimitedTo125000PerSecond) {
  PathNetwork network(take_random_seed(), {.router_counts = {1, 2, 1, 1, 1, 1}});
  network.is_one_way = true;
  network.packet_sizes = {64};
  network.scheduler.run_for(4s);
  network.send_traffic(100ms, 1ms);
  network.send_traffic(40ms, 4us);
  network.scheduler.run_for(25ms);
  PathNetwork::kill_router(network.get_router(1, 0));
  // Only the rewind sends that many copies.
  for (int count = 0; count < 100 && network.sum_counters(&ForwardingCounters::resent_count) < 50;
       ++count)
    network.send_traffic(1ms, 1ms);
  network.send_traffic(12ms, 1ms);

  // The rewind began at most 13 ms ago, and the border had acknowledged about 5,000 packets.
  EXPECT_LT(network.sum_counters(&ForwardingCounters::resent_count), 1700);
  EXPECT_EQ(network.count_lost_packets(), 0) << network.describe_drops();
  EXPECT_GT(network.sum_counters(&ForwardingCounters::resent_count), 4000);
}

TEST(RecoveryTest, PacketsOfRemovedSenderAreNeitherResentNorCountedAsForwarded) {
  PathNetwork network(take_random_seed(), {.router_counts = {1, 1, 1, 1, 1, 1}});
  PathRouter& border = network.get_router(1, 0);
  network.scheduler.run_for(4s);
  drop_datagrams(network,
                 [&](const auto& sent) { return sent.sender.stage + sent.receiver.stage == 3; });
  network.send_traffic(100ms, 1ms);
  PathNetwork::remove_first_member(border);
  network.faults.clear();

  EXPECT_EQ(network.count_lost_packets(), network.packets.size());
  EXPECT_EQ(border.counters.forwarded_count.get_value(), 0);
}

}  // namespace
}  // namespace zanmere::simulation
