// Several faults overlap. No packet may be lost while a path remains.

#include <gtest/gtest.h>

#include "simulation/paths/faulty_federation.h"
#include "simulation/paths/path_faults.h"
#include "simulation/paths/test_seed.h"

namespace zanmere::simulation {
namespace {

using enum FaultKind;

constexpr std::size_t kLastStage = kStageCount - 1;
constexpr int kRandomCaseCount = 4;

class RandomFaultsTest : public testing::TestWithParam<int> {};

TEST_P(RandomFaultsTest, LoseNothing) {
  FaultyFederation network(kRandomCaseCount * take_random_seed() + GetParam(), 3);
  Scheduler& scheduler = network.scheduler;
  const int rate_pps = scheduler.draw_element(std::array{100, 300, 1000, 1000, 3000, 10'000});
  if (scheduler.draw_boolean(30)) {
    std::erase_if(network.senders, [](const PathRouter* router) { return router->stage != 0; });
    std::erase_if(network.receivers, [](const PathRouter* router) { return router->stage == 0; });
  }
  // With few flows, some workers only receive.
  if (scheduler.draw_boolean(50))
    network.draw_flow_index = [&] { return scheduler.draw_number(2); };
  // An earlier outage leaves state behind.
  network.add_fault(
      kNoReception,
      network.get_router(kLastStage * scheduler.draw_number(2), 2 + scheduler.draw_number(2)), 0s,
      1s);
  network.send_load(2s, rate_pps);

  Duration end_time{};
  const auto add_fault = [&](PathRouter& router, FaultKind first, FaultKind last) {
    const int kind_count = 1 + static_cast<int>(last) - static_cast<int>(first);
    const auto kind = FaultKind(static_cast<int>(first) + scheduler.draw_number(kind_count));
    const Duration delay = scheduler.draw_duration({}, 6s);
    const Duration duration = scheduler.draw_element(std::array{1s, 3s, 8s, 12s});
    network.add_fault(kind, router, delay, duration);
    end_time = std::max(end_time, delay + duration);
  };
  // Most faults hit one stage, and each border has at most one.
  const std::size_t stage = 1 + scheduler.draw_number(4);
  const std::size_t first_index = scheduler.draw_number(3);
  const auto draw_border = [&](std::size_t offset) -> PathRouter& {
    return network.get_router(scheduler.draw_boolean(60) ? stage : 1 + scheduler.draw_number(4),
                              (first_index + offset) % 3);
  };
  const auto draw_member_router = [&](std::size_t first, std::size_t count) -> PathRouter& {
    return network.get_router(kLastStage * scheduler.draw_number(2),
                              first + scheduler.draw_number(count));
  };
  add_fault(draw_border(0), kKill, kNoLease);
  add_fault(draw_border(1), kKill, kNarrowPath);
  add_fault(draw_border(2), kBlockedPorts, kNarrowPath);
  // These hit one of a member's two routers, a member's only router, and any member's link.
  add_fault(draw_member_router(0, 2), kKill, kNoTransmission);
  add_fault(draw_member_router(2, 2), kKill, kNoTransmission);
  add_fault(draw_member_router(0, 4), kBlockedPorts, kTenPercentLoss);
  const Duration max_stall = scheduler.draw_element(std::array{0ms, 0ms, 0ms, 60ms, 300ms});
  if (max_stall > 0ms) network.add_stalls(max_stall);
  network.send_load(end_time + 6s, rate_pps);

  EXPECT_EQ(network.describe_losses(), "")
      << "rate_pps=" << rate_pps << " max_stall_ms=" << max_stall / 1ms;
}

INSTANTIATE_TEST_SUITE_P(OverlappingFaults, RandomFaultsTest, testing::Range(0, kRandomCaseCount));

/// The parameter is added to the random seed.
class BusyBorderTest : public testing::TestWithParam<int> {};

// A busy border keeps its flows despite the loss, and the other border gets their resends.
TEST_P(BusyBorderTest, RandomLossAtABusyBorderStartsNoLimit) {
  FaultyFederation network(GetParam() + take_random_seed(), 2);
  network.packet_sizes = {200};
  for (PathRouter& router : network.routers) {
    if (router.stage == 3) router.processing_time = 150us * router.workers.size();
  }
  network.add_fault(kKill, network.get_router(3, 1), 0s, 1h);
  network.add_fault(kTenPercentLoss, network.get_router(3, 2), 3s, 6s);
  network.add_fault(kPause, network.get_router(3, 2), 3500ms, 250ms);
  network.send_load(8s, 12'000);

  EXPECT_EQ(network.describe_losses(), "");
}

// With 23 and 47, the stall leaves a queue that causes false timeouts.
INSTANTIATE_TEST_SUITE_P(OverlappingFaults, BusyBorderTest, testing::Values(0, 23, 47));

/// The parameter is added to the random seed.
class LossyLinksTest : public testing::TestWithParam<int> {};

TEST_P(LossyLinksTest, TwoLossyLinksOnTheOnlyPathLoseNothing) {
  FaultyFederation network(GetParam() + take_random_seed(), 3);
  network.senders = {&network.get_router(0, 2)};
  network.receivers = {&network.get_router(0, 3)};
  network.send_load(1s, 10'000);
  for (PathRouter* router : {network.senders[0], network.receivers[0]})
    network.add_fault(kTenPercentLoss, *router, 0s, 1h);
  network.send_load(8s, 10'000);

  EXPECT_EQ(network.describe_losses(), "");
}

// With 143, one packet is lost seven times.
INSTANTIATE_TEST_SUITE_P(OverlappingFaults, LossyLinksTest, testing::Values(0, 143));

/// The parameters are the rate in packets per second, and whether the member also sends.
class LostLeaseTest : public testing::TestWithParam<std::tuple<int, bool>> {};

TEST_P(LostLeaseTest, OnlyRouterLosesNothingAfterItsRenewalEvenOnALossyLink) {
  const auto [rate_pps, is_sending] = GetParam();
  FaultyFederation network(take_random_seed(), 2);
  PathRouter& router = network.get_router(kLastStage, 2);
  network.senders = {&network.get_router(0, 2)};
  network.receivers = {&router};
  if (is_sending) network.senders = network.receivers = {network.senders[0], &router};
  network.add_fault(kNoLease, router, 1s, 20s);
  network.add_fault(kTenPercentLoss, router, 21s, 5s);
  network.send_load(26s, rate_pps);

  EXPECT_EQ(network.describe_losses(), "");
}

INSTANTIATE_TEST_SUITE_P(OverlappingFaults, LostLeaseTest,
                         testing::Combine(testing::Values(200, 2000), testing::Bool()));

TEST(OverlappingFaultsTest, RestartOfAnOnlyRouterBesideALossyBorderLosesNothingAfterwards) {
  FaultyFederation network(take_random_seed(), 2);
  network.add_fault(kTenPercentLoss, network.get_router(3, 0), 0s, 1h);
  network.add_fault(kKill, network.get_router(kLastStage, 2), 1s, 2s);
  network.send_load(10s, 3000);

  EXPECT_EQ(network.describe_losses(), "");
}

TEST(OverlappingFaultsTest, BorderThatReachesOnlyAnUnreadyRouterRelays) {
  FaultyFederation network(take_random_seed(), 2);
  network.send_load(1s, 1000);
  network.faults.emplace_back([&](Transmission& sent) {
    if (&sent.sender == &network.get_router(4, 0) &&
        &sent.receiver == &network.get_router(kLastStage, 0))
      sent.delays.clear();
  });
  network.add_fault(kNoLease, network.get_router(kLastStage, 1), 0s, 4s);
  network.send_load(4s, 1000);

  EXPECT_EQ(network.describe_losses(), "");
}

/// The parameters are the time for which each path is blocked, and the rate in packets per second.
class BlockedPathTest : public testing::TestWithParam<std::pair<Duration, int>> {};

// An outage leaves a router with one usable path to a peer for which it has no data.
TEST_P(BlockedPathTest, ReceiverAcknowledgesWhenItsOnlyUsablePathFails) {
  FaultyFederation network(take_random_seed(), 3);
  PathRouter& sender = network.get_router(0, 2);
  PathRouter& receiver = network.get_router(0, 3);
  network.senders = {&receiver};
  network.receivers = {&sender};
  network.send_load(1s, 1000);
  network.add_fault(kNoReception, sender, 0s, 4s);
  network.send_load(1s, 1000);
  network.scheduler.run_for(10s);
  std::swap(network.senders, network.receivers);
  std::size_t blocked_index = 0;
  drop_datagrams(network, [&](const Transmission& sent) {
    return &sent.sender == &receiver &&
           sent.datagram.source_port_index / sender.workers.size() == blocked_index;
  });
  for (; blocked_index < kMaxPathCount; ++blocked_index)
    network.send_load(GetParam().first, GetParam().second);

  EXPECT_EQ(network.describe_losses(), "");
}

INSTANTIATE_TEST_SUITE_P(OverlappingFaults, BlockedPathTest,
                         testing::Values(std::pair(2500ms, 200), std::pair(4s, 100)));

TEST(OverlappingFaultsTest, BorderRelaysAroundPathsThatPassOnlyProbes) {
  FaultyFederation network(take_random_seed(), 2);
  network.send_load(1s, 300);
  drop_datagrams(network, [&](const Transmission& sent) {
    return &sent.sender == &network.get_router(4, 0) && sent.receiver.stage == kLastStage &&
           sent.datagram.has_packets();
  });
  network.send_load(3s, 300);

  EXPECT_EQ(network.describe_losses(), "");
}

// Random loss delays the MTU search, so the resends are too large as well.
TEST(OverlappingFaultsTest, LossyOnlyPathThatNarrowsLosesNothing) {
  FaultyFederation network(6 + take_random_seed(), 3);
  network.senders = {&network.get_router(0, 2)};
  network.receivers = {&network.get_router(0, 3)};
  network.packet_sizes = {64, 64, 1400};
  network.add_fault(kTenPercentLoss, *network.senders[0], 0s, 1h);
  network.add_fault(kNarrowPath, *network.receivers[0], 3s, 1h);
  network.send_load(6s, 1000);

  EXPECT_EQ(network.describe_losses(), "");
}

TEST(OverlappingFaultsTest, MemberWithoutALeaseIsNoSignOfACongestedLink) {
  FaultyFederation network(take_random_seed(), 2);
  network.senders = {&network.get_router(0, 2)};
  network.receivers = {&network.get_router(kLastStage, 0), &network.get_router(kLastStage, 2)};
  for (const std::size_t index : {0, 1})
    network.add_fault(kTenPercentLoss, network.get_router(kLastStage, index), 1s, 1h);
  network.add_fault(kNoLease, *network.receivers[1], 1s, 1h);
  std::size_t report_count = 0;
  network.faults.emplace_back([&](Transmission& sent) {
    const ByteView bytes = sent.datagram.bytes;
    if (DatagramType{bytes[0]} != DatagramType::kAcknowledgement) return;
    const std::optional acknowledgement = parse_acknowledgement(bytes.subspan(kTagHeaderSize));
    report_count += acknowledgement && acknowledgement->header.is_congested != 0;
  });
  network.send_load(4s, 2000);

  EXPECT_EQ(report_count, 0);
}

/// The parameter is added to the random seed.
class ReturnedPacketsTest : public testing::TestWithParam<int> {};

TEST_P(ReturnedPacketsTest, AvoidTheirBorderBesideALossySibling) {
  FaultyFederation network(GetParam() + take_random_seed(), 2);
  network.senders = {&network.get_router(0, 2)};
  network.receivers = {&network.get_router(kLastStage, 2)};
  network.add_fault(kKill, network.get_router(4, 0), 0s, 1h);
  network.add_fault(kTenPercentLoss, network.get_router(4, 1), 0s, 1h);
  network.send_load(2s, 1000);
  network.faults.emplace_back([&](Transmission& sent) {
    if (&sent.sender == &network.get_router(4, 2) && sent.receiver.stage >= 4) sent.delays.clear();
  });
  network.send_load(3s, 1000);

  EXPECT_EQ(network.describe_losses(), "");
}

INSTANTIATE_TEST_SUITE_P(OverlappingFaults, ReturnedPacketsTest,
                         testing::Values(0, 152, 161, 7174, 7218));

}  // namespace
}  // namespace zanmere::simulation
