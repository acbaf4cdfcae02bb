// Round trips, capacities and loss change within a run. No outdated estimate may cost a packet.
#include <gtest/gtest.h>

#include "simulation/paths/congested_network.h"
#include "simulation/paths/linked_network.h"
#include "simulation/paths/path_faults.h"
#include "simulation/paths/test_seed.h"

namespace zanmere::simulation {
namespace {

constexpr PathTopology kSingleRouters{.router_counts = {1, 1, 1, 1, 1, 1}};
constexpr std::uint8_t kExpeditedForwarding = 46 << 2;

/// The parameters are the round trips before and after a change, in milliseconds.
class RoundTripChangeTest : public testing::TestWithParam<std::pair<int, int>> {
 protected:
  const Duration old_delay_ = GetParam().first * 500us;
  const Duration new_delay_ = GetParam().second * 500us;
  LinkedNetwork network_{take_random_seed(), kSingleRouters};
};

TEST_P(RoundTripChangeTest, LimitEndsWithinSixSecondsOfARepair) {
  network_.set_hop(2, {.delay = old_delay_});
  network_.send_load(3s, 3000);
  network_.set_hop(2, {.delay = old_delay_, .capacity = 750});
  network_.send_load(network_.scheduler.draw_duration(7s, 9s), 3000);
  network_.set_hop(2, {.delay = new_delay_});
  const Duration repair_time = network_.scheduler.get_time();
  network_.send_load(12s, 3000);
  EXPECT_EQ(network_.describe_losses(repair_time + 6s), "") << "repair_ms=" << repair_time / 1ms;
}

TEST_P(RoundTripChangeTest, ChangeAloneLosesNothing) {
  for (const Duration delay : {old_delay_, new_delay_}) {
    network_.set_hop(2, {.delay = delay});
    network_.send_load(6s, 5000);
  }
  EXPECT_EQ(network_.describe_losses(), "");
}

INSTANTIATE_TEST_SUITE_P(LinkChanges, RoundTripChangeTest,
                         testing::Values(std::pair(20, 20), std::pair(20, 30), std::pair(20, 90),
                                         std::pair(20, 200), std::pair(80, 20), std::pair(80, 100),
                                         std::pair(200, 200), std::pair(200, 220),
                                         std::pair(100, 500), std::pair(20, 800)));

class NoisyLinkTest : public testing::TestWithParam<LinkProperties> {};

TEST_P(NoisyLinkTest, LimitEndsDespiteRandomLossAndJitter) {
  LinkedNetwork network(take_random_seed(), kSingleRouters);
  LinkProperties congested_link = GetParam();
  congested_link.delay = 1ms;
  network.set_hop(2, congested_link);
  network.send_load(2s, 4000);
  congested_link.capacity = 1200;
  network.set_hop(2, congested_link);
  network.send_load(6s, 4000);
  network.set_hop(2, GetParam());
  const Duration repair_time = network.scheduler.get_time();
  network.send_load(16s, 4000);
  EXPECT_EQ(network.describe_losses(repair_time + 10s), "") << "repair_ms=" << repair_time / 1ms;
}

INSTANTIATE_TEST_SUITE_P(
    LinkChanges, NoisyLinkTest,
    testing::Values(LinkProperties{.loss_percent = 1}, LinkProperties{.loss_percent = 3},
                    LinkProperties{.loss_percent = 10}, LinkProperties{.jitter = 5ms},
                    LinkProperties{.jitter = 20ms},
                    LinkProperties{.jitter = 10ms, .loss_percent = 1},
                    LinkProperties{.delay = 15ms, .jitter = 5ms, .loss_percent = 1}));

/// The parameters are the round trip in milliseconds, the random loss in percent, the length of the
/// bottleneck's queue in milliseconds, and an offset of the seed.
class LossyLinkRepairTest : public testing::TestWithParam<std::tuple<int, unsigned, int, int>> {};

TEST_P(LossyLinkRepairTest, LimitEndsWithinEightSeconds) {
  const auto [round_trip_ms, loss_percent, queue_delay_ms, seed_offset] = GetParam();
  LinkedNetwork network(seed_offset + take_random_seed(), kSingleRouters);
  const LinkProperties link{.delay = round_trip_ms * 500us, .loss_percent = loss_percent};
  LinkProperties congested_link = link;
  congested_link.capacity = 750;
  congested_link.max_queue_delay = queue_delay_ms * 1ms;
  network.set_hop(2, link);
  network.send_load(3s, 3000);
  network.set_hop(2, congested_link);
  network.send_load(network.scheduler.draw_duration(6s, 9s), 3000);
  network.set_hop(2, link);
  const Duration repair_time = network.scheduler.get_time();
  network.send_load(16s, 3000);
  EXPECT_EQ(network.describe_losses(repair_time + 8s), "") << "repair_ms=" << repair_time / 1ms;
}

INSTANTIATE_TEST_SUITE_P(LinkChanges, LossyLinkRepairTest,
                         testing::Combine(testing::Values(20, 80, 200), testing::Values(2, 5),
                                          testing::Values(3, 20), testing::Values(0)));
// On these seeds, the first estimate of the random loss is far too low.
INSTANTIATE_TEST_SUITE_P(LowEstimate, LossyLinkRepairTest,
                         testing::Values(std::tuple(80, 5, 20, 7013), std::tuple(80, 5, 3, 7008),
                                         std::tuple(20, 2, 3, 7015)),
                         [](const auto& entry) {
                           return std::to_string(std::get<3>(entry.param));
                         });

// An open bug, which tests/failures/test_path_known_issues.py runs.
TEST(LinkChangeTest, DISABLED_RandomLossOnAVeryLongLinkLosesNothing) {
  LinkedNetwork network(take_random_seed(), kSingleRouters);
  network.packet_sizes = {200};
  network.set_hop(2, {.delay = 300ms, .loss_percent = 10});
  network.send_load(45s, 3000);
  EXPECT_EQ(network.describe_losses(), "");
}

TEST(LinkChangeTest, DrainingQueueLosesNothing) {
  LinkedNetwork network(take_random_seed(), kSingleRouters);
  network.set_hop(2, {.delay = 10ms, .capacity = 4200, .max_queue_delay = 2s});
  network.send_load(3s, 4000);
  network.send_load(200ms, 12'400);
  network.send_load(10s, 4000);
  EXPECT_EQ(network.describe_losses(), "");
}

TEST(LinkChangeTest, LightSenderLosesNothingInALastingOverloadOfALongLink) {
  CongestedNetwork congested(
      take_random_seed(),
      {.name = "VeryLongLink", .capacity = 1800, .hop_delay = 100ms, .light_load = 0.15});
  congested.send_load(8s);
  const CongestedNetwork::Result result = congested.measure_load(40s);
  EXPECT_EQ(result.light_lost_count, 0) << congested.network.describe_drops();
  EXPECT_GT(result.goodput, 0.9);
}

/// The parameter is added to the random seed.
class LongLinkTest : public testing::TestWithParam<int> {};

// The round trip rises just before the overload, so the limit starts with an outdated min_rtt.
TEST_P(LongLinkTest, LightMemberWithSmallerPacketsLosesNothing) {
  LinkedNetwork network(GetParam() + take_random_seed(),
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

INSTANTIATE_TEST_SUITE_P(LinkChanges, LongLinkTest, testing::Range(0, 8));

/// The parameters are whether CPU time limits the packets instead of a link the bytes, and the
/// light member's rate in packets per millisecond.
class SmallPacketsTest : public testing::TestWithParam<std::pair<bool, int>> {};

TEST_P(SmallPacketsTest, LightMemberThatStartsUnderALimitLosesNothing) {
  const auto [is_cpu_bound, light_rate] = GetParam();
  LinkedNetwork network(take_random_seed(),
                        {.router_counts = {1, 1, 1, 1, 1, 1}, .other_member_count = 1});
  PathRouter& light_router = network.get_router(0, 1);
  network.packet_sizes = {1200};
  network.set_hop(2, {.delay = 40ms, .capacity = is_cpu_bound ? 0.0 : 2400});
  if (is_cpu_bound) network.get_router(3, 0).processing_time = 250us;
  network.send_load(8s, 200);
  const int heavy_rate_pps = is_cpu_bound ? 8000 : 4000;
  network.send_load(12s, heavy_rate_pps);
  for (int count = 0; count < 15'000; ++count) {
    for (int index = 0; index < light_rate; ++index) network.send_packet(light_router, 64);
    network.send_load(1ms, heavy_rate_pps);
  }
  network.scheduler.run_for(5s);
  const auto is_light_loss = [&](const auto& packet) {
    return !packet.delay && packet.sender == &light_router;
  };
  EXPECT_EQ(std::ranges::count_if(network.packets, is_light_loss), 0) << network.describe_drops();
}

INSTANTIATE_TEST_SUITE_P(LinkChanges, SmallPacketsTest,
                         testing::Values(std::pair(false, 3), std::pair(true, 1),
                                         std::pair(true, 2)));

/// The parameter is the number of seconds of traffic before the round trips rise.
class EqualRiseTest : public testing::TestWithParam<int> {};

TEST_P(EqualRiseTest, CausesNoDetourAndNoLoss) {
  LinkedNetwork network(take_random_seed(), {.router_counts = {1, 1, 3, 3, 1, 1}});
  network.set_hop(2, {.delay = 10ms, .capacity = 500});
  network.scheduler.run_for(10s);
  network.send_load(GetParam() * 1s, 2700);
  std::size_t detour_count = 0;
  network.faults.emplace_back([&](const Transmission& sent) {
    if (sent.sender.stage != sent.receiver.stage) return;
    visit_stamped_packets(
        ByteView(sent.datagram.bytes).subspan(kTagHeaderSize),
        [&](Stamp stamp, ByteView) { detour_count += stamp.get_relay_count() == 0; });
  });
  network.set_hop(2, {.delay = 20ms, .capacity = 500});
  if (GetParam() == 0) network.send_load(2s, 270);
  network.send_load(20s, 2700);
  EXPECT_EQ(network.describe_losses(), "");
  EXPECT_EQ(detour_count, 0);
}

INSTANTIATE_TEST_SUITE_P(LinkChanges, EqualRiseTest, testing::Values(0, 3, 20));

// An open bug, which tests/failures/test_path_known_issues.py runs.
TEST(LinkChangeTest, DISABLED_LargeRiseOfRoundTripsUnderLoadLosesNothing) {
  LinkedNetwork network(take_random_seed(), {.router_counts = {1, 1, 3, 3, 1, 1}});
  for (const Duration delay : {10ms, 120ms}) {
    network.set_hop(2, {.delay = delay, .jitter = 200us, .capacity = 500});
    network.send_load(12s, 2700);
  }
  EXPECT_EQ(network.describe_losses(), "");
}

/// The parameters are the new round trip of all links, and the time from that change to the rise of
/// the traffic, both in milliseconds.
class LoadStepTest : public testing::TestWithParam<std::pair<int, int>> {};

// The idle member has polled one border, so only that border's min_rtt is outdated. The timeouts of
// the first packets make all three report congestion.
TEST_P(LoadStepTest, TenfoldTrafficAfterARiseOfRoundTripsLosesNothing) {
  LinkedNetwork network(take_random_seed(), {.router_counts = {1, 3, 1, 1, 1, 1}});
  network.scheduler.run_for(1500ms);
  const Duration delay = GetParam().first * 500us;
  network.set_hop(0, {.delay = delay, .jitter = 200us, .capacity = 3333});
  network.set_hop(1, {.delay = delay});
  for (std::size_t index = 0; index < 3; ++index) {
    network.set_link(network.get_router(1, index), network.get_router(1, (index + 1) % 3),
                     {.delay = delay});
  }
  network.send_load(GetParam().second * 1ms, 600);
  network.send_load(5s, 6000);
  EXPECT_EQ(network.describe_losses(), "");
}

INSTANTIATE_TEST_SUITE_P(LinkChanges, LoadStepTest,
                         testing::Values(std::pair(200, 1000), std::pair(200, 2000),
                                         std::pair(210, 500), std::pair(300, 2000),
                                         std::pair(300, 4000)));

TEST(LinkChangeTest, ShorterDetourWithoutTheCapacityLosesNothing) {
  LinkedNetwork network(take_random_seed(), {.router_counts = {1, 1, 3, 1, 1, 1}});
  network.set_hop(2, {.delay = 20ms, .capacity = 1500});
  network.set_link(network.get_router(2, 0), network.get_router(3, 0),
                   {.delay = 10ms, .capacity = 1500});
  network.send_load(2s, 270);
  network.send_load(30s, 2700);
  EXPECT_EQ(network.describe_losses(), "");
}

/// The parameter is the capacity of each border's link to the last member, in packets per second.
class UnequalLinksTest : public testing::TestWithParam<std::array<double, 3>> {};

TEST_P(UnequalLinksTest, LimitFromABurstDropsNothingWhileSiblingsHaveCapacity) {
  LinkedNetwork network(take_random_seed(), {.router_counts = {1, 1, 1, 3, 3, 1}});
  network.set_hop(3, {.delay = 10ms});
  for (std::size_t index = 0; index < 3; ++index) {
    network.set_link(network.get_router(4, index), network.routers.back(),
                     {.capacity = GetParam()[index]});
  }
  network.send_load(4s, 600);
  network.send_load(6s, 12'000);
  const Duration end_time = network.scheduler.get_time();
  network.send_load(25s, 3600);
  EXPECT_EQ(network.describe_losses(end_time + 10s), "") << "end_ms=" << end_time / 1ms;
}

INSTANTIATE_TEST_SUITE_P(LinkChanges, UnequalLinksTest,
                         testing::Values(std::array{600.0, 3000.0, 3000.0},
                                         std::array{1000.0, 2000.0, 2000.0},
                                         std::array{600.0, 600.0, 5000.0}));

/// Caps one border's output, after a hop that loses `loss_percent` of its datagrams at random.
void expect_lossless_cap(unsigned loss_percent) {
  LinkedNetwork network(take_random_seed(), {.router_counts = {1, 1, 1, 3, 3, 1}});
  network.set_hop(3, {.delay = 40ms, .loss_percent = loss_percent});
  network.packet_sizes = {500};
  network.send_load(3s, 500);
  network.send_load(4s, 5000);
  // The output to the member and the siblings shares 2 Mbit/s, and a queue of 50 ms.
  Duration idle_time{};
  network.faults.emplace_back([&](Transmission& sent) {
    if (&sent.sender != &network.get_router(4, 0) || sent.receiver.stage < 4) return;
    const Duration now = network.scheduler.get_time();
    if (idle_time > now + 50ms) return sent.delays.clear();
    idle_time = std::max(idle_time, now) + 4us * (std::ssize(sent.datagram.bytes) + 28);
    sent.delays[0] += idle_time - now;
  });
  network.send_load(10s, 5000);
  EXPECT_EQ(network.describe_losses(), "");
}

// The rise of the round trips sheds flows, which must not keep them from leaving the capped border.
TEST(LinkChangeTest, CapOnOneSideOfABorderLosesNothing) { expect_lossless_cap(0); }

/// The parameter is the random loss in percent, which leaves all borders without weight.
class CapBehindLossyHopTest : public testing::TestWithParam<unsigned> {};

TEST_P(CapBehindLossyHopTest, FlowsLeaveTheCappedBorder) { expect_lossless_cap(GetParam()); }

INSTANTIATE_TEST_SUITE_P(LinkChanges, CapBehindLossyHopTest, testing::Values(1, 2, 5));

struct SlowLinkScenario {
  int capacity_mbps;
  Duration max_queue_delay;
  /// The datagrams from the router's sibling share the link.
  bool includes_sibling;
  std::size_t border_count;
};

class SlowMemberLinkTest : public testing::TestWithParam<SlowLinkScenario> {};

TEST_P(SlowMemberLinkTest, LosesNothingWhileTheOtherRouterHasCapacity) {
  const SlowLinkScenario& scenario = GetParam();
  LinkedNetwork network(take_random_seed(),
                        {.router_counts = {1, 1, 1, 1, scenario.border_count, 2}});
  network.set_hop(4, {.delay = 10ms});
  network.send_load(6s, 4000);
  PathRouter& slow_router = network.get_router(5, network.scheduler.draw_number(2));
  // A link that loses most datagrams can cut the router off.
  network.allow_copies(slow_router, 1h);
  Duration idle_time{};
  network.faults.emplace_back([&](Transmission& sent) {
    if (&sent.receiver != &slow_router || (sent.sender.stage == 5 && !scenario.includes_sibling))
      return;
    const Duration now = network.scheduler.get_time();
    if (idle_time > now + scenario.max_queue_delay) return sent.delays.clear();
    idle_time = std::max(idle_time, now) +
                8000ns * std::ssize(sent.datagram.bytes) / scenario.capacity_mbps;
    sent.delays[0] += idle_time - now;
  });
  network.send_load(10s, 4000);
  EXPECT_EQ(network.describe_losses(), "");
}

INSTANTIATE_TEST_SUITE_P(LinkChanges, SlowMemberLinkTest,
                         testing::Values(SlowLinkScenario{2, 20ms, false, 1},
                                         SlowLinkScenario{2, 500ms, false, 3},
                                         SlowLinkScenario{5, 20ms, true, 1},
                                         SlowLinkScenario{5, 500ms, true, 1}));
// An open bug, which tests/failures/test_path_known_issues.py runs.
INSTANTIATE_TEST_SUITE_P(DISABLED_LongQueue, SlowMemberLinkTest,
                         testing::Values(SlowLinkScenario{2, 500ms, true, 3}));

struct OutageScenario {
  Duration duration;
  Duration round_trip;
  double utilization;
};

class OutageTest : public testing::TestWithParam<OutageScenario> {};

TEST_P(OutageTest, BacklogFitsTheSpareCapacity) {
  const auto [duration, round_trip, utilization] = GetParam();
  LinkedNetwork network(take_random_seed(), kSingleRouters);
  const LinkProperties link{.delay = round_trip / 2, .capacity = 5000 / utilization};
  network.set_hop(2, link);
  network.send_load(3s, 5000);
  for (int count = 0; count < 2; ++count) {
    network.set_hop(2, {.loss_percent = 100});
    network.send_load(duration, 5000);
    network.set_hop(2, link);
    network.send_load(7s, 5000);
  }
  EXPECT_EQ(network.describe_losses(), "");
}

INSTANTIATE_TEST_SUITE_P(LinkChanges, OutageTest,
                         testing::Values(OutageScenario{900ms, 20ms, 0.5},
                                         OutageScenario{300ms, 20ms, 0.8},
                                         OutageScenario{600ms, 20ms, 0.8},
                                         OutageScenario{200ms, 100ms, 0.7},
                                         OutageScenario{600ms, 200ms, 0.6}));

/// The parameter is the loss of datagrams in one direction, in percent.
class SplitPacketLossTest : public testing::TestWithParam<unsigned> {};

TEST_P(SplitPacketLossTest, LosesUnderOneInTenThousand) {
  LinkedNetwork network(take_random_seed(), kSingleRouters);
  network.packet_sizes = {1500};
  network.set_hop(2, {.delay = 10ms});
  network.send_load(1s, 2000);
  drop_datagrams(network, [&](const Transmission& sent) {
    return sent.sender.stage == 2 && sent.receiver.stage == 3 &&
           network.scheduler.draw_boolean(GetParam());
  });
  network.send_load(19s, 2000);
  EXPECT_LT(network.count_lost_packets(), network.packets.size() / 10'000)
      << network.describe_drops();
}

INSTANTIATE_TEST_SUITE_P(LinkChanges, SplitPacketLossTest, testing::Values(15, 20));

/// The parameters are the packet size, the loss of datagrams in percent, and an offset of the seed.
class JumboPacketTest
    : public testing::TestWithParam<std::tuple<std::pair<std::uint16_t, unsigned>, int>> {};

TEST_P(JumboPacketTest, SurvivesRandomLoss) {
  const auto [packet_size, loss_percent] = std::get<0>(GetParam());
  LinkedNetwork network(std::get<1>(GetParam()) + take_random_seed(), kSingleRouters);
  network.packet_sizes = {packet_size};
  // Two different datagrams with one nonce would break the MAC.
  std::map<std::pair<std::uint64_t, std::uint32_t>, Bytes> datagrams_by_nonce;
  std::size_t reused_nonce_count = 0;
  network.faults.emplace_back([&](const Transmission& sent) {
    if (sent.sender.stage != 2 || sent.receiver.stage != 3) return;
    const Bytes& bytes = sent.datagram.bytes;
    const TagHeader& header = load_tag_header(bytes);
    const auto entry = datagrams_by_nonce.try_emplace({header.stream_id, header.sequence}, bytes);
    reused_nonce_count += entry.first->second != bytes;
  });
  network.send_load(1s, 200);
  network.set_hop(2, {.loss_percent = loss_percent});
  network.send_load(10s, 200);
  EXPECT_EQ(network.describe_losses(), "");
  EXPECT_EQ(reused_nonce_count, 0);
}

INSTANTIATE_TEST_SUITE_P(LinkChanges, JumboPacketTest,
                         testing::Combine(testing::Values(std::pair(4000, 15), std::pair(9000, 15),
                                                          std::pair(9000, 20),
                                                          std::pair(30'000, 15)),
                                          testing::Range(0, 8)));

class SmallMtuTest : public testing::TestWithParam<std::size_t> {};

TEST_P(SmallMtuTest, SearchEndsAlthoughEveryPacketIsTooLarge) {
  LinkedNetwork network(take_random_seed(), kSingleRouters);
  network.packet_sizes = {1200};
  network.set_hop(2, {.delay = 5ms, .mtu = GetParam()});
  network.send_load(15s, 500);
  EXPECT_EQ(network.describe_losses(), "");
}

INSTANTIATE_TEST_SUITE_P(LinkChanges, SmallMtuTest, testing::Values(576, 1000, 1240));

struct NarrowPathScenario {
  std::size_t mtu;
  Duration round_trip;
  unsigned loss_percent;
  int rate_pps;
  std::uint16_t packet_size;
};

class LossyNarrowPathTest : public testing::TestWithParam<NarrowPathScenario> {
 protected:
  LinkProperties link_{.delay = GetParam().round_trip / 2, .loss_percent = GetParam().loss_percent};
  LinkedNetwork network_{take_random_seed(), kSingleRouters};
};

TEST_P(LossyNarrowPathTest, FallingMtuLosesNothing) {
  network_.packet_sizes = {GetParam().packet_size};
  network_.set_hop(2, {.delay = link_.delay});
  network_.send_load(2s, 100);
  network_.set_hop(2, link_);
  network_.send_load(4s, GetParam().rate_pps);
  link_.mtu = GetParam().mtu;
  network_.set_hop(2, link_);
  network_.send_load(10s, GetParam().rate_pps);
  EXPECT_EQ(network_.describe_losses(), "");
}

TEST_P(LossyNarrowPathTest, FirstLargePacketsAreDelivered) {
  link_.mtu = GetParam().mtu;
  network_.set_hop(2, link_);
  network_.packet_sizes = {64};
  network_.send_load(4s, 200);
  network_.packet_sizes = {64, GetParam().packet_size};
  network_.send_load(10s, GetParam().rate_pps);
  EXPECT_EQ(network_.describe_losses(), "");
}

INSTANTIATE_TEST_SUITE_P(LinkChanges, LossyNarrowPathTest,
                         testing::Values(NarrowPathScenario{1400, 80ms, 5, 3000, 1400},
                                         NarrowPathScenario{1400, 200ms, 1, 5000, 1400},
                                         NarrowPathScenario{1400, 80ms, 1, 10'000, 1400},
                                         NarrowPathScenario{1200, 80ms, 5, 400, 1170},
                                         NarrowPathScenario{1200, 80ms, 1, 3000, 1170},
                                         NarrowPathScenario{1000, 100ms, 5, 400, 1170},
                                         NarrowPathScenario{1200, 80ms, 5, 4, 1170}));

TEST(LinkChangeTest, PolicedTrafficClassCostsOtherClassesNothing) {
  LinkedNetwork network(take_random_seed(),
                        {.router_counts = {1, 1, 1, 1, 1, 1}, .other_member_count = 1});
  PathRouter& marking_router = network.get_router(0, 1);
  marking_router.traffic_class = kExpeditedForwarding;
  drop_datagrams(network, [&](const Transmission& sent) {
    return sent.receiver.stage == 3 && sent.datagram.traffic_class == kExpeditedForwarding &&
           network.scheduler.draw_boolean(90);
  });
  for (int count = 0; count < 12'000; ++count) {
    network.send_packet(marking_router, LinkedNetwork::kPacketSize);
    network.send_load(1ms, 6000);
  }
  network.scheduler.run_for(5s);
  const auto is_unmarked_loss = [&](const auto& packet) {
    return !packet.delay && packet.sender != &marking_router;
  };
  EXPECT_EQ(std::ranges::count_if(network.packets, is_unmarked_loss), 0)
      << network.describe_drops();
}

/// The parameter is the length of each of the link's two priority queues, in datagrams.
class PreferredClassTest : public testing::TestWithParam<std::size_t> {};

TEST_P(PreferredClassTest, HeavySenderCostsALightBestEffortSenderNothing) {
  // The link carries 4,000 datagrams/s, and reserves one in 40 for best-effort traffic.
  constexpr Duration kTransmissionTime = 250us;
  constexpr int kReservedSlotInterval = 40;
  LinkedNetwork network(take_random_seed(),
                        {.router_counts = {1, 1, 1, 1, 1, 1}, .other_member_count = 1});
  PathRouter& light_router = network.get_router(0, 0);
  PathRouter& heavy_router = network.get_router(0, 1);
  heavy_router.traffic_class = kExpeditedForwarding;
  std::deque<PortOutput> preferred_queue;
  std::deque<PortOutput> best_effort_queue;
  network.faults.emplace_back([&](Transmission& sent) {
    if (sent.receiver.stage != 3 || !sent.datagram.has_packets()) return;
    auto& queue = sent.datagram.traffic_class == 0 ? best_effort_queue : preferred_queue;
    if (queue.size() < GetParam()) queue.push_back(sent.datagram);
    sent.delays.clear();
  });
  const auto send_load = [&](Duration duration) {
    for (auto count = duration / kTransmissionTime; count > 0; --count) {
      for (int index = 0; index < 2; ++index)
        network.send_packet(heavy_router, LinkedNetwork::kPacketSize);
      if (count % 4 == 0) network.send_packet(light_router, LinkedNetwork::kPacketSize);
      const bool is_reserved = count % kReservedSlotInterval == 0 && !best_effort_queue.empty();
      auto& queue = is_reserved || preferred_queue.empty() ? best_effort_queue : preferred_queue;
      if (!queue.empty()) {
        network.deliver_datagram(queue.front());
        queue.pop_front();
      }
      network.scheduler.run_for(kTransmissionTime);
    }
    return network.packets.size();
  };
  const std::size_t first_number = send_load(10s);
  const std::size_t end_number = send_load(10s);
  send_load(3s);

  const auto is_light_loss = [&](const auto& packet) {
    return !packet.delay && packet.sender == &light_router;
  };
  const std::span packets(&network.packets[first_number], end_number - first_number);
  EXPECT_EQ(std::ranges::count_if(packets, is_light_loss), 0) << network.describe_drops();
}

INSTANTIATE_TEST_SUITE_P(LinkChanges, PreferredClassTest, testing::Values(20, 90, 400));

}  // namespace
}  // namespace zanmere::simulation
