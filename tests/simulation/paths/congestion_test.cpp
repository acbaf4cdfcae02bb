// Congestion costs light senders nothing, and is not taken for a failure or a narrow path.

#include <gtest/gtest.h>

#include "simulation/paths/congested_network.h"
#include "simulation/paths/test_seed.h"

namespace zanmere::simulation {
namespace {

constexpr PathTopology kSingleRouters{.router_counts = {1, 1, 1, 1, 1, 1}};

std::string get_scenario_name(const testing::TestParamInfo<CongestionScenario>& entry) {
  return entry.param.name;
}

/// Checks the 6 s that begin 5 s from now.
void expect_isolation(CongestedNetwork& congested) {
  congested.send_load(5s);
  const CongestedNetwork::Result result = congested.measure_load(6s);

  EXPECT_EQ(result.light_lost_count, 0) << congested.network.describe_drops();
  EXPECT_LT(result.light_p99_delay / 1ms, 110);
  EXPECT_GT(result.goodput, 0.9 * congested.link_capacity);
  EXPECT_EQ(congested.network.reported_mtus.size(), 0);
}

void expect_counted_losses(PathNetwork& network) {
  const std::size_t lost_count = network.count_lost_packets();
  EXPECT_GE(network.sum_drop_counts(), lost_count) << network.describe_drops();
}

const CongestionScenario kOverloads[] = {
    {.name = "FirstBorder", .stage = 1, .is_cpu_bound = true, .queue_delay = 100ms},
    {.name = "FirstBorderWithDeepQueue", .stage = 1, .is_cpu_bound = true, .queue_delay = 3s},
    {.name = "LaterBorder", .is_cpu_bound = true, .queue_delay = 400ms},
    {.name = "ThreeLaterBorders",
     .is_cpu_bound = true,
     .capacity = 12000,
     .border_count = 3,
     .queue_delay = 400ms},
    {.name = "FirstLink", .stage = 1},
    {.name = "FirstLinkWithLargeLightSender", .stage = 1, .light_load = 0.3},
    {.name = "FirstLinkWithFourHeavySenders", .stage = 1, .heavy_sender_count = 4},
    {.name = "ThreeFirstLinks",
     .stage = 1,
     .capacity = 12000,
     .border_count = 3,
     .max_worker_count = 3},
    {.name = "LaterLink", .packet_size = 1400},
    {.name = "LaterLinkWithLargeLightSender", .light_load = 0.3},
    {.name = "LaterLinkWithFourHeavySenders", .heavy_sender_count = 4},
    {.name = "LaterLinkWithShallowQueue", .queue_delay = 5ms},
    {.name = "LaterLinkWithMediumQueue", .queue_delay = 35ms},
    {.name = "LaterLinkWithDeepQueue", .queue_delay = 200ms},
    {.name = "LaterLinkAtFiveTimesItsCapacity", .heavy_load = 5},
    {.name = "LaterLinkAtSlightOverload", .heavy_load = 1.3},
    {.name = "LongLink", .hop_delay = 40ms},
    {.name = "ThreeLaterLinks", .capacity = 12000, .border_count = 3, .max_worker_count = 3},
    {.name = "ThreeLaterLinksAtVersion4",
     .capacity = 12000,
     .border_count = 3,
     .max_worker_count = 3,
     .active_version = kProtocolVersion4},
    {.name = "LastLinkBehindThreeBorders",
     .stage = 5,
     .capacity = 12000,
     .border_count = 3,
     .max_worker_count = 3},
};

class IsolationTest : public testing::TestWithParam<CongestionScenario> {};

TEST_P(IsolationTest, OnlyHeavySendersLosePackets) {
  CongestedNetwork congested(take_random_seed(), GetParam());
  expect_isolation(congested);
  expect_counted_losses(congested.network);
}

TEST_P(IsolationTest, LightSenderLosesNothingBeforeTheLimitStarts) {
  CongestedNetwork congested(take_random_seed(), GetParam());
  EXPECT_EQ(congested.measure_load(5s).light_lost_count, 0);
}

INSTANTIATE_TEST_SUITE_P(Congestion, IsolationTest, testing::ValuesIn(kOverloads),
                         get_scenario_name);

// On these seeds, the queue of a border has the same length in two successive intervals.
TEST(CongestionTest, SendersDoNotTolerateTheirSharedQueue) {
  const auto* scenario = std::ranges::find(kOverloads, std::string_view("ThreeLaterBorders"),
                                           &CongestionScenario::name);
  for (const std::uint64_t random_seed : {103, 109}) {
    CongestedNetwork congested(random_seed, *scenario);
    expect_isolation(congested);
  }
}

TEST(CongestionTest, LightSenderLosesNothingWhileTheCapacityFalls) {
  CongestedNetwork congested(take_random_seed(),
                             {.name = "FallingCapacity", .hop_delay = 10ms, .light_load = 0.1});
  congested.send_load(10s);
  for (int second = 1; second <= 8; ++second)
    congested.network.scheduler.call_after(second * 1s, [&] { congested.link_capacity -= 0.04; });

  EXPECT_EQ(congested.measure_load(15s).light_lost_count, 0);
}

TEST(CongestionTest, LightSenderLosesNothingBehindAPolicer) {
  CongestedNetwork congested(take_random_seed(), {.name = "Policer",
                                                  .capacity = 2400,
                                                  .queue_delay = 1ms,
                                                  .hop_delay = 10ms,
                                                  .light_load = 0.1});
  congested.send_load(8s);

  EXPECT_EQ(congested.measure_load(18s).light_lost_count, 0);
}

const CongestionScenario kSuddenOverloads[] = {
    {.name = "FirstLink", .stage = 1, .capacity = 11'500, .heavy_load = 3},
    {.name = "LaterLink", .capacity = 11'500, .heavy_load = 3},
    {.name = "LaterBorder",
     .is_cpu_bound = true,
     .capacity = 15'000,
     .queue_delay = 500ms,
     .heavy_load = 3},
    {.name = "LongLink", .capacity = 11'500, .hop_delay = 40ms},
};

class OnsetTest : public testing::TestWithParam<CongestionScenario> {};

TEST_P(OnsetTest, LightSenderIsPromptAfterAQuarterOfASecond) {
  CongestedNetwork congested(take_random_seed(), GetParam());
  congested.send_load(250ms);
  const CongestedNetwork::Result result = congested.measure_load(3s);

  EXPECT_EQ(result.light_lost_count, 0) << congested.network.describe_drops();
  EXPECT_LT(result.light_p99_delay / 1ms, 15);
  EXPECT_GT(congested.measure_load(1s).goodput, 0.95);
}

INSTANTIATE_TEST_SUITE_P(Congestion, OnsetTest, testing::ValuesIn(kSuddenOverloads),
                         get_scenario_name);

TEST(CongestionTest, BurstOfThreeTimesTheCapacityLosesNothing) {
  CongestedNetwork congested(take_random_seed(), {.name = "Burst", .heavy_load = 3});
  congested.send_load(200ms);
  congested.scenario.heavy_load = 0.5;
  congested.send_load(3s);

  EXPECT_EQ(congested.network.count_lost_packets(), 0) << congested.network.describe_drops();
}

TEST(CongestionTest, BacklogOfARemovedSenderGoesNoFurther) {
  CongestedNetwork congested(take_random_seed(), {.name = "Removal", .stage = 2});
  PathNetwork& network = congested.network;
  congested.send_load(800ms);
  PathRouter& border = network.get_router(1, 0);
  PathNetwork::remove_first_member(border);
  std::size_t sent_count = 0;
  network.faults.emplace_back([&](const Transmission& sent) {
    sent_count += &sent.sender == &border && sent.datagram.has_packets();
  });

  // The backlog has about 3,000 packets.
  EXPECT_GT(network.count_lost_packets(), 2000);
  EXPECT_EQ(sent_count, 0);
}

TEST(CongestionTest, RandomLossIsRepairedBeforeTheTimeout) {
  PathNetwork network(take_random_seed(), kSingleRouters);
  network.is_one_way = true;
  network.scheduler.run_for(4s);
  network.send_traffic(1s, 100us);
  std::size_t datagram_count = 0;
  network.faults.emplace_back([&](Transmission& sent) {
    if (sent.receiver.stage == 3 && sent.datagram.has_packets() && ++datagram_count % 997 == 0)
      sent.delays.clear();
  });
  network.send_traffic(500ms, 100us);
  const Duration start_time = network.scheduler.get_time();
  network.send_traffic(1s, 100us);
  network.faults.clear();
  network.send_traffic(100ms, 100us);

  EXPECT_EQ(network.count_lost_packets(), 0) << network.describe_drops();
  EXPECT_GT(network.sum_counters(&ForwardingCounters::resent_count), 5);
  EXPECT_LT(network.get_max_delay(start_time) / 1ms, 35);
}

/// The parameter is the packet size.
class CapacityStepTest : public testing::TestWithParam<std::uint16_t> {};

TEST_P(CapacityStepTest, LimitFollowsTheCapacityAndEndsWithTheOverload) {
  CongestedNetwork congested(take_random_seed(),
                             {.name = "CapacitySteps", .packet_size = GetParam()});
  congested.send_load(4s);
  for (const double link_capacity : {0.3, 0.6}) {
    congested.link_capacity = link_capacity;
    expect_isolation(congested);
  }
  congested.link_capacity = 3;
  congested.send_load(8s);

  EXPECT_NEAR(congested.measure_load(1s).goodput, 2.05, 0.01);
}

INSTANTIATE_TEST_SUITE_P(Congestion, CapacityStepTest, testing::Values(1000, 1400));

const CongestionScenario kFloods[] = {
    {.name = "Flood40", .heavy_load = 1, .native_load = 0.4, .packet_size = 1400},
    {.name = "Flood70", .heavy_load = 1, .native_load = 0.7, .packet_size = 1400},
    {.name = "Flood110", .heavy_load = 0.3, .native_load = 1.1, .packet_size = 1400},
    {.name = "Flood200", .heavy_load = 0.5, .native_load = 2, .packet_size = 1400},
    {.name = "Flood500", .heavy_load = 0.5, .native_load = 5, .packet_size = 1400},
    {.name = "Flood70AtVersion4",
     .heavy_load = 1,
     .native_load = 0.7,
     .packet_size = 1400,
     .active_version = kProtocolVersion4},
    {.name = "DeepQueue", .queue_delay = 200ms, .heavy_load = 0.5, .native_load = 2},
};

class NativeFloodTest : public testing::TestWithParam<CongestionScenario> {};

TEST_P(NativeFloodTest, TaggedTrafficKeepsItsPartAndItsMtu) {
  CongestedNetwork congested(take_random_seed(), GetParam());
  const double load = GetParam().heavy_load + GetParam().light_load;
  const double native_goodput = load / (load + GetParam().native_load);

  const double goodput = congested.measure_load(15s).goodput;
  expect_counted_losses(congested.network);
  EXPECT_GT(goodput, 0.85 * native_goodput);
  EXPECT_EQ(congested.network.reported_mtus.size(), 0);
}

INSTANTIATE_TEST_SUITE_P(Congestion, NativeFloodTest, testing::ValuesIn(kFloods),
                         get_scenario_name);

/// The parameters are the number of connections, their round trip and the link's queue, the last
/// two in milliseconds.
class NativeTcpTest : public testing::TestWithParam<std::tuple<int, int, int>> {};

TEST_P(NativeTcpTest, TaggedTrafficKeepsItsPart) {
  const auto [connection_count, round_trip_ms, queue_delay_ms] = GetParam();
  CongestedNetwork congested(take_random_seed(), {.name = "NativeTcp",
                                                  .capacity = 8000,
                                                  .queue_delay = queue_delay_ms * 1ms,
                                                  .heavy_load = 0.5});
  for (int index = 0; index < connection_count; ++index)
    congested.start_native_connection(round_trip_ms * 1ms);
  congested.send_load(5s);
  const CongestedNetwork::Result result = congested.measure_load(10s);

  EXPECT_GT(result.goodput, 0.45);
  EXPECT_EQ(result.light_lost_count, 0);
}

INSTANTIATE_TEST_SUITE_P(Congestion, NativeTcpTest,
                         testing::Values(std::tuple(1, 1, 20), std::tuple(8, 1, 20),
                                         std::tuple(8, 30, 20), std::tuple(4, 10, 10),
                                         std::tuple(8, 10, 100)));

/// Drops `percent` of the datagrams from `sender_stage` to `receiver_stage`.
void add_random_loss(PathNetwork& network, std::size_t sender_stage, std::size_t receiver_stage,
                     unsigned percent) {
  network.faults.emplace_back([=, &network](Transmission& sent) {
    if (sent.sender.stage == sender_stage && sent.receiver.stage == receiver_stage &&
        network.scheduler.draw_boolean(percent))
      sent.delays.clear();
  });
}

TEST(CongestionTest, RandomLossOnTheOnlyPathStartsNoLimit) {
  PathNetwork network(take_random_seed(), kSingleRouters);
  network.scheduler.run_for(4s);
  add_random_loss(network, 2, 3, 10);
  network.send_traffic(8s, 500us);

  EXPECT_EQ(network.count_lost_packets(), 0) << network.describe_drops();
  EXPECT_EQ(network.reported_mtus.size(), 0);
}

TEST(CongestionTest, PeerThatAnswersOnlyProbesIsNotLimitedAfterItsRepair) {
  PathNetwork network(take_random_seed(), kSingleRouters);
  network.is_one_way = true;
  network.scheduler.run_for(4s);
  network.send_traffic(1s, 500us);
  network.faults.emplace_back([](Transmission& sent) {
    if (sent.receiver.stage == 5 && sent.datagram.has_packets()) sent.delays.clear();
  });
  network.send_traffic(12s, 500us);
  network.faults.clear();
  network.send_traffic(1s, 500us);
  const std::size_t first_number = network.packets.size();
  network.send_traffic(2s, 500us);
  network.scheduler.run_for(2s);

  const auto is_lost = [](const auto& packet) { return !packet.delay; };
  EXPECT_EQ(std::ranges::count_if(std::span(network.packets).subspan(first_number), is_lost), 0)
      << network.describe_drops();
}

TEST(CongestionTest, LossyPathThatNarrowsReportsOnlyItsTrueMtu) {
  PathNetwork network(take_random_seed(), kSingleRouters);
  network.scheduler.run_for(4s);
  add_random_loss(network, 2, 3, 2);
  network.send_traffic(3s, 1ms);
  network.faults.emplace_back([](Transmission& sent) {
    if (sent.receiver.stage == 3 && sent.datagram.bytes.size() > 1372) sent.delays.clear();
  });
  network.send_traffic(15s, 1ms);

  EXPECT_EQ(network.count_lost_packets(), 0) << network.describe_drops();
  ASSERT_FALSE(network.reported_mtus.empty());
  EXPECT_EQ(std::ranges::count(network.reported_mtus, 1400 - 76), network.reported_mtus.size());
}

class ReverseLossTest : public testing::TestWithParam<unsigned> {};

TEST_P(ReverseLossTest, DelaysNoForwardPacket) {
  PathNetwork network(take_random_seed(), kSingleRouters);
  network.is_one_way = true;
  network.scheduler.run_for(4s);
  network.send_traffic(1s, 500us);
  const Duration start_time = network.scheduler.get_time();
  add_random_loss(network, 3, 2, GetParam());
  network.send_traffic(10s, 500us);

  EXPECT_EQ(network.count_lost_packets(), 0) << network.describe_drops();
  EXPECT_LT(network.get_max_delay(start_time) / 1ms, 110);
}

INSTANTIATE_TEST_SUITE_P(Congestion, ReverseLossTest, testing::Values(50, 80));

/// Keeps each router off the CPU for random times of up to 300 ms.
void send_traffic_on_starved_host(PathNetwork& network, Duration duration,
                                  Duration interval = 1ms) {
  Scheduler& scheduler = network.scheduler;
  for (auto count = duration / 2ms; count > 0; --count) {
    for (PathRouter& router : network.routers) {
      if (scheduler.get_time() > router.paused_until + 2ms)
        router.paused_until = scheduler.get_time() + scheduler.draw_duration(0ms, 300ms);
    }
    network.send_traffic(2ms, interval);
  }
}

TEST(CongestionTest, SlowPeersAreNotTakenForDeadOnes) {
  PathNetwork network(take_random_seed(), {.max_clock_error = 0ms});
  network.scheduler.run_for(4s);
  send_traffic_on_starved_host(network, 3s);
  const std::uint64_t initial_count = network.sum_counters(&ForwardingCounters::resent_count);
  send_traffic_on_starved_host(network, 5s);

  EXPECT_LT(network.sum_counters(&ForwardingCounters::resent_count) - initial_count, 50);
  EXPECT_EQ(network.count_lost_packets(), 0) << network.describe_drops();
}

TEST(CongestionTest, WaitsForACpuStartNoLimit) {
  PathNetwork network(take_random_seed(),
                      {.router_counts = {1, 1, 1, 1, 1, 1}, .max_clock_error = 0ms});
  network.max_queue_length = 100'000;
  network.scheduler.run_for(4s);
  for (PathRouter& router : network.routers) router.counters.scheduling_delay = 5ms;
  send_traffic_on_starved_host(network, 10s, 100us);

  EXPECT_EQ(network.count_lost_packets(), 0) << network.describe_drops();
}

TEST(CongestionTest, WaitsForACpuDoNotHideAnOverload) {
  CongestedNetwork congested(take_random_seed(), kSuddenOverloads[2]);
  for (PathRouter& router : congested.network.routers) router.counters.scheduling_delay = 1ms;
  congested.send_load(500ms);
  const CongestedNetwork::Result result = congested.measure_load(3s);

  EXPECT_EQ(result.light_lost_count, 0) << congested.network.describe_drops();
  EXPECT_LT(result.light_p99_delay / 1ms, 15);
}

TEST(CongestionTest, SenderThatRunsOnlyBrieflyStillFillsItsBottleneck) {
  CongestedNetwork congested(take_random_seed(), {.name = "LateSender", .queue_delay = 200ms});
  Scheduler& scheduler = congested.network.scheduler;
  PathRouter& sender = congested.network.get_router(congested.scenario.stage - 1, 0);
  std::function<void()> pause_sender = [&] {
    const Duration duration = scheduler.draw_duration(10ms, 30ms);
    sender.paused_until = scheduler.get_time() + duration;
    scheduler.call_after(duration + 2ms, pause_sender);
  };
  pause_sender();
  congested.send_load(3s);
  const CongestedNetwork::Result result = congested.measure_load(4s);

  EXPECT_GT(result.goodput, 0.95);
  EXPECT_EQ(result.light_lost_count, 0);
}

TEST(CongestionTest, JitterThatKeepsTheOrderLosesNothing) {
  for (const std::uint64_t random_seed : {0, 1, 2, 3}) {
    PathNetwork network(random_seed, kSingleRouters);
    network.is_one_way = true;
    network.packet_sizes = {1000};
    std::array<Duration, 2> arrival_times{};
    network.faults.emplace_back([&](Transmission& sent) {
      if (sent.sender.stage + sent.receiver.stage != 5) return;
      const Duration now = network.scheduler.get_time();
      Duration& time = arrival_times[sent.sender.stage % 2];
      time = std::max(time, now + network.scheduler.draw_duration(50ms, 90ms));
      sent.delays = {time - now};
    });
    network.scheduler.run_for(5s);
    network.send_traffic(10s, 700us);

    EXPECT_EQ(network.count_lost_packets(), 0) << random_seed << network.describe_drops();
  }
}

TEST(CongestionTest, WorkerThatWaitsForACpuToleratesTheFirstStallOfAPeer) {
  PathNetwork network(take_random_seed(), {});
  network.scheduler.run_for(4s);
  network.send_traffic(1s, 2ms);
  for (PathRouter& router : network.routers) router.counters.scheduling_delay = 1ms;
  network.get_router(2, 0).paused_until = network.scheduler.get_time() + 300ms;
  network.send_traffic(1s, 2ms);

  EXPECT_EQ(network.sum_counters(&ForwardingCounters::failover_count), 0);
  EXPECT_EQ(network.sum_counters(&ForwardingCounters::resent_count), 0);
}

TEST(CongestionTest, WorkerThatWaitsForACpuLosesNoPacketToADeadBorder) {
  PathNetwork network(take_random_seed(), {});
  network.scheduler.run_for(4s);
  for (PathRouter& router : network.routers) router.counters.scheduling_delay = 50ms;
  network.send_traffic(1s, 2ms);
  const Duration start_time = network.scheduler.get_time();
  PathNetwork::kill_router(network.get_router(2, 0));
  network.send_traffic(2s, 2ms);

  EXPECT_EQ(network.count_lost_packets(), 0) << network.describe_drops();
  EXPECT_LT(network.get_max_delay(start_time - 100ms) / 1ms, 1200);
}

TEST(CongestionTest, BorderThatLosesItsInputTakesNoPeerForDead) {
  PathNetwork network(take_random_seed(), {.router_counts = {1, 1, 3, 1, 1, 1}});
  network.is_one_way = true;
  network.scheduler.run_for(4s);
  network.send_traffic(1s, 200us);
  PathRouter& border = network.get_router(1, 0);
  border.may_lose_acknowledgements = true;
  network.faults.emplace_back([&](Transmission& transmission) {
    if (&transmission.receiver == &border && transmission.sender.stage == 2 &&
        border.may_lose_acknowledgements && network.scheduler.draw_number(2) == 0) {
      transmission.delays.clear();
    }
  });
  network.send_traffic(3s, 200us);
  border.may_lose_acknowledgements = false;

  EXPECT_EQ(border.counters.failover_count.get_value(), 0);
  EXPECT_LT(border.counters.resent_count.get_value(), 50);
  EXPECT_EQ(network.count_lost_packets(), 0) << network.describe_drops();
}

TEST(CongestionTest, BorderThatHangsEverySixSecondsStillFailsOverQuickly) {
  PathNetwork network(take_random_seed(), {});
  network.scheduler.run_for(4s);
  network.send_traffic(1s, 2ms);
  const Duration start_time = network.scheduler.get_time();
  for (int count = 0; count < 4; ++count) {
    network.get_router(2, 0).paused_until = network.scheduler.get_time() + 1s;
    network.send_traffic(6s, 2ms);
  }
  EXPECT_LT(network.get_max_delay(start_time) / 1ms, 100);
}

class DeadMemberTest : public testing::TestWithParam<std::size_t> {};

TEST_P(DeadMemberTest, GetsFewRelaysUntilOneBorderReachesIt) {
  const std::uint64_t random_seed = take_random_seed();
  PathNetwork network(random_seed,
                      {.router_counts = {1, 1, 1, 1, GetParam(), 1}, .max_worker_count = 2});
  network.is_one_way = true;
  network.scheduler.run_for(4s);
  network.send_traffic(1s, 1ms);
  std::optional<std::size_t> connected_index;
  std::size_t relay_count = 0;
  network.faults.emplace_back([&](Transmission& sent) {
    if (sent.receiver.stage == 5 && sent.sender.index != connected_index) sent.delays.clear();
    if (sent.sender.stage != sent.receiver.stage) return;
    visit_stamped_packets(ByteView(sent.datagram.bytes).subspan(kTagHeaderSize),
                          [&](Stamp, ByteView) { ++relay_count; });
  });
  network.send_traffic(200ms, 100us);
  relay_count = 0;
  network.send_traffic(1s, 100us);
  // Relays would otherwise add at least the 10,000 packets of that second.
  EXPECT_LT(relay_count, 1000);

  connected_index = random_seed % GetParam();
  network.send_traffic(1s, 1ms);
  const std::size_t lost_count = network.count_lost_packets();
  network.send_traffic(1s, 1ms);
  EXPECT_EQ(network.count_lost_packets(), lost_count) << network.describe_drops();
}

INSTANTIATE_TEST_SUITE_P(Congestion, DeadMemberTest, testing::Values(2, 3, 4));

}  // namespace
}  // namespace zanmere::simulation
