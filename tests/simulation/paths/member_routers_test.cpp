// No packet to a member is lost when one of its routers fails. `PathNetwork` checks that no router
// delivers a packet twice, and that two routers do so only around a declared fault.

#include <gtest/gtest.h>

#include "simulation/paths/path_faults.h"
#include "simulation/paths/test_seed.h"

namespace zanmere::simulation {
namespace {

constexpr std::size_t kLastStage = kStageCount - 1;
constexpr Duration kInterval = 1ms;

/// One-way traffic to a member with two or three routers, which is `round_trip` from its borders.
class MemberNetwork : public PathNetwork {
 public:
  MemberNetwork(std::uint64_t random_seed, Duration round_trip)
      : PathNetwork(random_seed, {.router_counts = {1, 2, 2, 3, 3, 2 + mix_bits(random_seed) % 2},
                                  .max_worker_count = 3}),
        router(get_router(kLastStage, scheduler.draw_number(routers.back().index + 1))),
        sibling(get_router(kLastStage, router.index == 0 ? 1 : 0)) {
    is_one_way = true;
    get_delay = [=, this](const PathRouter& sender, const PathRouter& receiver) {
      const std::size_t hop = sender.stage + receiver.stage;
      const Duration delay = hop == 2 * kLastStage - 1 ? round_trip / 2
                             : hop == 2 * kLastStage   ? 5ms
                                                       : 500us;
      return delay + scheduler.draw_duration({}, delay / 20);
    };
    scheduler.run_for(7s);
    send_traffic(scheduler.draw_duration(1s, 1100ms), kInterval);
  }

  /// Kills `failed_router`, which stays down for the rest of the test.
  void kill_member_router(PathRouter& failed_router) {
    kill_router(failed_router);
    allow_copies(failed_router, 1h);
  }

  /// The router that fails first, and another one.
  PathRouter& router;
  PathRouter& sibling;
};

/// The parameter is the round trip in milliseconds.
class MemberRouterTest : public testing::TestWithParam<int> {
 protected:
  void TearDown() override {
    EXPECT_EQ(network_.count_lost_packets(), 0) << network_.describe_drops();
  }

  const Duration round_trip_ = GetParam() * 1ms;
  MemberNetwork network_{1000 * take_random_seed() + GetParam(), round_trip_};
  Scheduler& scheduler_ = network_.scheduler;
  PathRouter& router_ = network_.router;
};

TEST_P(MemberRouterTest, KillDuplicatesOnlyWhatWasNotAcknowledged) {
  const Duration start_time = scheduler_.get_time() - round_trip_;
  network_.kill_member_router(router_);
  network_.send_traffic(1s, kInterval);

  // Each of up to 27 channels has delayed its acknowledgement by at most 2 ms.
  EXPECT_LE(network_.copy_count, 4);
  // The borders time out, and then the siblings do twice.
  EXPECT_LT(network_.get_max_delay(start_time), 2 * round_trip_ + 300ms);
}

TEST_P(MemberRouterTest, PowerLossDuplicatesUnderOneRoundTrip) {
  network_.kill_member_router(router_);
  router_.has_lost_power = true;
  network_.send_traffic(1s, kInterval);

  EXPECT_LE(network_.copy_count, (round_trip_ / 2 + 4ms) / kInterval);
}

TEST_P(MemberRouterTest, HangLosesNothing) {
  for (const Duration duration : {100ms, 500ms, 2000ms}) {
    router_.paused_until = scheduler_.get_time() + duration;
    network_.allow_copies(router_, duration);
    network_.send_traffic(duration + 500ms, kInterval);
  }
}

TEST_P(MemberRouterTest, FailureWhilePassingPacketsToASiblingLosesNothing) {
  // The failure of a border causes diverted packets, and the router takes the first with it.
  PathNetwork::kill_router(network_.get_router(4, 0));
  bool has_passed_packet = false;
  drop_datagrams(network_, [&](const Transmission& sent) {
    const bool is_passed = &sent.sender == &router_ && sent.receiver.stage == kLastStage &&
                           sent.datagram.has_packets();
    has_passed_packet |= is_passed;
    return is_passed;
  });
  network_.allow_copies(router_, 1h);
  for (int count = 0; count < 500 && !has_passed_packet; ++count)
    network_.send_traffic(2 * kInterval, kInterval);
  network_.send_traffic(40ms, kInterval);
  network_.kill_member_router(router_);
  network_.faults.clear();

  EXPECT_TRUE(has_passed_packet);
}

TEST_P(MemberRouterTest, SiblingFailsJustAfterARecovery) {
  network_.kill_member_router(router_);
  network_.send_traffic(5s, 20ms);
  network_.start_router(router_);
  network_.send_traffic(3s, 4ms);
  network_.kill_member_router(network_.sibling);
  network_.send_traffic(1s, kInterval);
}

TEST_P(MemberRouterTest, RecoveredRouterStopsTheCopies) {
  PathNetwork::kill_router(router_);
  network_.allow_copies(router_, 4s);
  network_.send_traffic(1s, 20ms);
  network_.start_router(router_);
  network_.send_traffic(5s, 20ms);
  network_.send_traffic(500ms, kInterval);
  PathNetwork::kill_router(network_.get_router(4, 0));
  network_.send_traffic(1s, kInterval);

  EXPECT_GT(network_.sum_counters(&ForwardingCounters::duplicate_count), 0);
}

TEST_P(MemberRouterTest, LossyLinkLosesNothingWhileARouterAndABorderAreDown) {
  network_.kill_member_router(router_);
  PathNetwork::kill_router(network_.get_router(4, 0));
  drop_datagrams(network_, [&](const Transmission& sent) {
    return sent.receiver.stage >= 2 && scheduler_.draw_boolean(1);
  });
  network_.send_traffic(3s, 2ms);
  // The router returns without a lease at first.
  network_.start_router(router_);
  const Authorization authorization = std::exchange(router_.snapshot.authorization, {});
  network_.send_traffic(4s, 4ms);
  router_.snapshot.authorization = authorization;
  network_.send_traffic(1s, 4ms);
}

TEST_P(MemberRouterTest, UnnoticedRestartLosesNothing) {
  // The router then gets stamps that are older than its process may deliver.
  scheduler_.run_for(1s);
  for (PathRouter& other : network_.routers) other.clock_error = {};
  network_.routers.front().clock_error = -400ms;
  network_.start_router(network_.routers.front());
  scheduler_.run_for(5s);
  network_.start_router(router_);
  network_.allow_copies(router_, 3s);
  scheduler_.run_for(1550ms);
  network_.send_traffic(500ms, kInterval);
}

TEST_P(MemberRouterTest, RouterThatCannotDeliverDelegatesEachPacketOnce) {
  scheduler_.run_for(1s);
  const std::size_t first_index = network_.packets.size();
  router_.snapshot.host_fault = "the inside link is down";
  router_.snapshot.can_deliver = false;
  network_.allow_copies(router_, 1h);
  // The borders resend to a sibling the packets that the router also delegates to it.
  drop_datagrams(network_, [&](const Transmission& sent) {
    return &sent.sender == &router_ && sent.receiver.stage != kLastStage;
  });
  network_.send_traffic(1s, kInterval);

  EXPECT_GT(network_.sum_counters(&ForwardingCounters::duplicate_count), 0);
  for (const auto& packet : std::span(network_.packets).subspan(first_index))
    ASSERT_EQ(packet.delivering_routers >> router_.index & 1, 0);
}

TEST_P(MemberRouterTest, RoutersThatAreCutOffFromEachOtherLoseNothing) {
  // The acknowledgements of one router after another are dropped too.
  drop_datagrams(network_, [&](const Transmission& sent) {
    const std::size_t silent_index = scheduler_.get_time() / 1s % 2;
    return sent.sender.stage == kLastStage &&
           (sent.receiver.stage == kLastStage || sent.sender.index == silent_index);
  });
  for (PathRouter& router : network_.routers) network_.allow_copies(router, 4s);
  network_.send_traffic(4s, 2ms);
  network_.faults.clear();

  EXPECT_GT(network_.copy_count, 0);
}

TEST_P(MemberRouterTest, ShutdownDuplicatesNothing) {
  router_.snapshot.is_shutting_down = true;
  network_.send_traffic(500ms, kInterval);
  PathNetwork::kill_router(router_);
  network_.send_traffic(1s, kInterval);
}

TEST_P(MemberRouterTest, RandomLossOnAllLinksDuplicatesNothing) {
  drop_datagrams(network_, [&](const Transmission&) { return scheduler_.draw_boolean(3); });
  network_.send_traffic(3s, 2ms);
}

TEST_P(MemberRouterTest, RandomLossOfProbeAcknowledgementsDuplicatesNothing) {
  // Without jitter, a round of probes arrives in one batch.
  network_.get_delay = [](const PathRouter&, const PathRouter&) { return GetParam() * 50us; };
  drop_datagrams(network_, [&](const Transmission& sent) {
    return scheduler_.draw_boolean(sent.sender.stage == kLastStage ? 10 : 3);
  });
  network_.send_traffic(3s, 2ms);
}

TEST_P(MemberRouterTest, LostAcknowledgementsAloneDuplicateNothing) {
  drop_datagrams(network_, [&](const Transmission& sent) {
    const std::size_t silent_index = scheduler_.get_time() / 1s % 2;
    return sent.sender.stage == kLastStage && sent.receiver.stage != kLastStage &&
           sent.sender.index == silent_index;
  });
  network_.send_traffic(4s, 2ms);

  EXPECT_GT(network_.sum_counters(&ForwardingCounters::duplicate_count), 0);
}

INSTANTIATE_TEST_SUITE_P(MemberRouters, MemberRouterTest, testing::Values(2, 20, 80, 200),
                         testing::PrintToStringParamName());

TEST(MemberRoutersTest, StarvedBorderThatFailsBeforeItsLongerTimeoutLosesNothing) {
  MemberNetwork network(take_random_seed(), 20ms);
  PathRouter& border = network.get_router(kLastStage - 1, 0);
  border.counters.scheduling_delay = 1ms;
  network.send_traffic(500ms, kInterval);

  network.kill_member_router(network.router);
  network.send_traffic(300ms, kInterval);
  PathNetwork::kill_router(border);
  network.send_traffic(1s, kInterval);

  EXPECT_EQ(network.count_lost_packets(), 0) << network.describe_drops();
}

class DoubleFaultTest : public testing::TestWithParam<std::tuple<Fault, int>> {};

TEST_P(DoubleFaultTest, RouterFailureAroundABorderFaultLosesNothing) {
  const auto& [fault, round_trip_ms] = GetParam();
  const std::uint64_t random_seed =
      1000 * take_random_seed() + round_trip_ms + std::strlen(fault.name);
  MemberNetwork network(random_seed, round_trip_ms * 1ms);
  Scheduler& scheduler = network.scheduler;
  PathRouter& border = network.get_router(3 + scheduler.draw_number(2), scheduler.draw_number(3));
  scheduler.call_after(scheduler.draw_duration({}, 800ms), [&] {
    if (scheduler.draw_boolean(30)) {
      const Duration duration = scheduler.draw_duration(100ms, 2s);
      network.router.paused_until = scheduler.get_time() + duration;
      return network.allow_copies(network.router, duration);
    }
    network.kill_member_router(network.router);
    network.router.has_lost_power = scheduler.draw_boolean(50);
  });
  network.send_traffic(400ms, kInterval);
  fault.start(network, border);
  network.send_traffic(1500ms, kInterval);
  scheduler.run_for(5s);

  const auto is_lost = [](const auto& packet) {
    return packet.flow_index % 2 == 0 && !packet.delay;
  };
  EXPECT_EQ(std::ranges::count_if(network.packets, is_lost), 0)
      << "seed=" << random_seed << ' ' << border.stage << '.' << border.index
      << network.describe_drops();
}

INSTANTIATE_TEST_SUITE_P(MemberRouters, DoubleFaultTest,
                         testing::Combine(testing::ValuesIn(list_border_faults()),
                                          testing::Values(2, 200)),
                         [](const auto& entry) {
                           return std::get<0>(entry.param).name +
                                  std::to_string(std::get<1>(entry.param));
                         });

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

}  // namespace
}  // namespace zanmere::simulation
