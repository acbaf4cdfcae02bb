// The direct path between two members: its use, and its fallback to the hierarchy.

#include <gtest/gtest.h>

#include "simulation/paths/peering_network.h"
#include "simulation/paths/test_seed.h"
#include "unit/forward/state_fixture.h"

namespace zanmere::simulation {
namespace {

constexpr int kCapacity = 4000;

/// The parameter is the number of routers of each member.
class PeeringTest : public testing::TestWithParam<std::size_t> {
 protected:
  explicit PeeringTest(std::uint32_t max_worker_count = 3)
      : network_(take_random_seed(), GetParam(), max_worker_count) {}

  /// Returns the part of the packets of `duration` that has passed the four borders.
  double measure_border_ratio(Duration duration = 1s) {
    network_.scheduler.run_for(100ms);
    const std::uint64_t border_count = network_.count_border_packets();
    const std::size_t packet_count = network_.packets.size();
    network_.exchange_packets(duration);
    network_.scheduler.run_for(100ms);
    return (network_.count_border_packets() - border_count) / 4.0 /
           (network_.packets.size() - packet_count);
  }
  /// Gives the links from `first_` to the peer's routers `kCapacity` in all.
  void limit_links() {
    const std::vector receivers = network_.list_routers(PeeringNetwork::kLastStage);
    for (const PathRouter* receiver : receivers)
      network_.set_link(first_, *receiver, {.capacity = 1.0 * kCapacity / receivers.size()});
  }
  /// Sends from `first_`, and returns the part of the packets that has passed the four borders.
  double measure_load(Duration duration, int rate_pps, bool is_peer_busy = false) {
    const std::uint64_t border_count = network_.count_border_packets();
    const Duration interval = Duration(1s) / rate_pps;
    for (auto count = duration / interval; count > 0; --count) {
      network_.send_packet(first_, last_, 2 * network_.scheduler.draw_number(256),
                           LinkedNetwork::kPacketSize);
      network_.scheduler.run_for(interval);
      for (PathRouter* router : network_.list_routers(PeeringNetwork::kLastStage)) {
        const BootTime now = network_.read_clock(*router).boot;
        if (is_peer_busy) router->counters.utilization.record_busy_interval(now - interval, now);
      }
    }
    return (network_.count_border_packets() - border_count) / 4.0 / (duration / interval);
  }
  void drop_datagrams(const std::function<bool(const Transmission&)>& is_lost) {
    network_.faults.emplace_back([=](Transmission& sent) {
      if (is_lost(sent)) sent.delays.clear();
    });
  }

  PeeringNetwork network_;
  PathRouter& first_ = network_.get_router(0, 0);
  PathRouter& last_ = network_.get_router(PeeringNetwork::kLastStage, 0);
};

/// With several workers, a channel can have too few of the test's packets to get a rate limit.
class OneWorkerPeeringTest : public PeeringTest {
 protected:
  OneWorkerPeeringTest() : PeeringTest(1) {}
};

TEST_P(PeeringTest, NoPacketPassesABorderAcrossRotations) {
  EXPECT_EQ(network_.describe_path(first_), "direct");
  EXPECT_EQ(network_.describe_path(last_), "direct");
  EXPECT_EQ(measure_border_ratio(12s), 0);
  EXPECT_EQ(network_.describe_losses(), "");
  EXPECT_EQ(network_.sum_drop_counts(), 0) << network_.describe_drops();
}

TEST_P(PeeringTest, CutLinkLosesAndDuplicatesNothing) {
  // The stage whose datagrams still arrive, if any. A copy would throw `Violation`.
  for (const std::size_t working_stage : {0, 5, 9}) {
    SCOPED_TRACE(working_stage);
    network_.exchange_packets(500ms);
    drop_datagrams([=](const Transmission& sent) {
      return PeeringNetwork::is_direct(sent) && sent.sender.stage != working_stage;
    });
    const Duration cut_time = network_.scheduler.get_time();
    network_.exchange_packets(2s);
    EXPECT_EQ(network_.describe_path(first_), "unreachable");
    EXPECT_LT(network_.get_max_delay(cut_time), 250ms);
    network_.faults.pop_back();
    network_.exchange_packets(500ms);
    EXPECT_EQ(network_.describe_losses(), "");
    EXPECT_EQ(network_.describe_path(first_), "direct");
    EXPECT_EQ(measure_border_ratio(), 0);
  }
}

TEST_P(PeeringTest, NoResendTakesTheDirectLink) {
  std::size_t resend_count = 0;
  drop_datagrams([&](const Transmission& sent) {
    if (!PeeringNetwork::is_direct(sent)) return false;
    visit_stamped_packets(
        ByteView(sent.datagram.bytes).subspan(kTagHeaderSize),
        [&](Stamp stamp, ByteView) { resend_count += stamp.has_flag(Stamp::kResent); });
    return network_.scheduler.draw_boolean(1);
  });
  network_.exchange_packets(3s);
  EXPECT_EQ(network_.describe_losses(), "");
  EXPECT_GT(network_.sum_counters(&ForwardingCounters::resent_count), 0);
  EXPECT_EQ(resend_count, 0);
}

TEST_P(PeeringTest, ModerateLossMovesOnlyTheLostPackets) {
  drop_datagrams([&](const Transmission& sent) {
    return PeeringNetwork::is_direct(sent) && sent.datagram.has_packets() &&
           network_.scheduler.draw_boolean(5);
  });
  EXPECT_NEAR(measure_border_ratio(4s), 0.05, 0.03);
  EXPECT_EQ(network_.describe_losses(), "");
}

TEST_P(PeeringTest, HeavyLossMovesFlowsToTheHierarchyUntilItEnds) {
  drop_datagrams([&](const Transmission& sent) {
    return PeeringNetwork::is_direct(sent) && sent.datagram.has_packets() &&
           network_.scheduler.draw_boolean(30);
  });
  network_.exchange_packets(2s);
  // Successive losses can also make the peer unreachable for a moment.
  std::multiset<std::string_view> paths;
  for (int count = 0; count < 20; ++count) {
    network_.exchange_packets(100ms);
    paths.insert(network_.describe_path(first_));
  }
  EXPECT_GT(paths.count("lossy"), 0);
  EXPECT_GT(measure_border_ratio(10s), 0.6);
  network_.faults.pop_back();
  EXPECT_EQ(network_.describe_losses(), "");
  EXPECT_EQ(measure_border_ratio(), 0);
}

TEST_P(PeeringTest, LargePacketsPassANarrowLink) {
  for (const PathRouter* sender : network_.list_routers(0)) {
    for (const PathRouter* receiver : network_.list_routers(PeeringNetwork::kLastStage))
      network_.set_link(*sender, *receiver, {.mtu = 1300});
  }
  for (int index = 0; index < 2000; ++index) {
    network_.send_packet(first_, last_, 2 * (index % 64), 1400);
    network_.scheduler.run_for(1ms);
  }
  EXPECT_EQ(network_.describe_losses(), "");
}

TEST_P(OneWorkerPeeringTest, FullLinkKeepsABurstAndPassesOnOnlyALastingExcess) {
  limit_links();
  EXPECT_EQ(measure_load(1s, kCapacity / 2), 0);
  // Only the packets that the link has lost before the limit take the hierarchy.
  EXPECT_LT(measure_load(500ms, kCapacity * 3 / 2), 1.0 / 3);
  EXPECT_LT(measure_load(2s, kCapacity / 2), 0.05);
  EXPECT_LE(network_.count_border_packets(),
            4 * network_.sum_counters(&ForwardingCounters::resent_count));
  std::ignore = measure_load(3s, 2 * kCapacity);
  EXPECT_NEAR(measure_load(2s, 2 * kCapacity), 0.5, 0.1);
  EXPECT_EQ(network_.describe_path(first_), "lossy");
  EXPECT_EQ(network_.describe_losses(), "");
}

TEST_P(OneWorkerPeeringTest, ExcessForABusyRouterAvoidsTheHierarchy) {
  limit_links();
  std::ignore = measure_load(3s, 2 * kCapacity, /*is_peer_busy=*/true);
  EXPECT_LT(measure_load(2s, 2 * kCapacity, /*is_peer_busy=*/true), 0.05);
  EXPECT_EQ(network_.describe_path(first_), "direct");
  EXPECT_GT(network_.sum_drop_counts(), 0);
}

TEST_P(PeeringTest, CutOfAFullLinkLosesNoQueuedPacket) {
  limit_links();
  std::ignore = measure_load(800ms, 2 * kCapacity);
  drop_datagrams(PeeringNetwork::is_direct);
  EXPECT_GT(measure_load(1s, 2 * kCapacity), 0.9);
  EXPECT_EQ(network_.describe_losses(), "");
}

TEST_P(PeeringTest, BacklogTakesNoPathWhoseOfferHasEnded) {
  limit_links();
  std::size_t late_count = 0;
  network_.faults.emplace_back([&](const Transmission& sent) {
    if (&sent.sender != &first_ || !PeeringNetwork::is_direct(sent)) return;
    const Peer* peer = first_.snapshot.table->find_peer(
        Side::kUpper, derive_direct_router_id(sent.receiver.inputs.signing_key));
    late_count += sent.datagram.has_packets() && !peer->has_offer(network_.read_clock(first_).boot);
  });
  // The offer of `last_` ends first, and stays in the table of `first_`.
  network_.stop_control_thread(last_);
  std::ignore = measure_load(1500ms, 2 * kCapacity);
  network_.stop_control_thread(first_);
  std::ignore = measure_load(3s, 2 * kCapacity);
  EXPECT_EQ(late_count, 0);
  EXPECT_EQ(network_.describe_losses(), "");
}

TEST_P(PeeringTest, OneSidedListingEndsThePath) {
  network_.exchange_packets(500ms);
  for (PathRouter* router : network_.list_routers(0)) network_.set_peers(*router, {});
  network_.exchange_packets(3100ms);
  EXPECT_EQ(network_.describe_path(last_), "no_offer");
  EXPECT_FALSE(first_.snapshot.table->get_addresses().has_direct_peers());
  EXPECT_EQ(measure_border_ratio(), 1);
  EXPECT_EQ(network_.describe_losses(), "");
}

TEST_P(PeeringTest, NewAddressesAndSeedsChangeTheKeysWithoutLoss) {
  const auto get_pair_seed = [&] {
    return std::ranges::find_if(last_.snapshot.table->get_peers(), &Peer::is_direct)
        ->link.seeds.at(0)
        .secret;
  };
  for (const auto& edit : std::vector<std::function<void(Participant&)>>{
           [](Participant& member) { member.owned = member.owned | make_ranges({"10.1.9.0/24"}); },
           [](Participant& member) { member.owned = make_ranges({"10.1.0.0/25"}); },
           [](Participant& member) { ++member.routers[0].seeds[0].salt[1]; }}) {
    const Secret pair_seed = get_pair_seed();
    network_.exchange_packets(300ms);
    network_.edit_member(0, edit);
    network_.exchange_packets(1s);
    EXPECT_NE(get_pair_seed(), pair_seed);
    EXPECT_EQ(network_.describe_losses(), "");
    EXPECT_EQ(measure_border_ratio(), 0);
  }
}

TEST_P(PeeringTest, OffersAvoidFailedBorders) {
  for (std::size_t stage = 1; stage < PeeringNetwork::kLastStage; ++stage)
    PathNetwork::kill_router(network_.get_router(stage, network_.scheduler.draw_number(3)));
  for (int count = 0; count < 60; ++count) {
    network_.scheduler.run_for(100ms);
    ASSERT_EQ(network_.describe_path(first_), "direct") << count;
    ASSERT_EQ(network_.describe_path(last_), "direct") << count;
  }
}

TEST_P(PeeringTest, LargestOfferSurvivesLossInTheHierarchy) {
  std::vector<Ipv4Range> ranges(9000);
  const auto base = static_cast<std::uint32_t>(parse_address("10.1.64.0").value);
  for (std::uint32_t index = 0; index < ranges.size(); ++index)
    ranges[index] = {base + 2 * index, base + 2 * index};
  network_.edit_member(
      0, [&](Participant& member) { member.owned = member.owned | RangeSet(ranges, {}); });
  drop_datagrams([&](const Transmission& sent) {
    return !PeeringNetwork::is_direct(sent) && network_.scheduler.draw_boolean(1);
  });
  network_.scheduler.run_for(4s);
  EXPECT_EQ(measure_border_ratio(5s), 0);
  const DirectPeerStatus status =
      network_.get_agent(last_).list_statuses(*last_.snapshot.table, {}).at(0);
  EXPECT_EQ(status.addresses.get_range_count(), 8000);
}

TEST_P(PeeringTest, RestartedRouterResumes) {
  network_.restart_router(last_);
  network_.set_peers(last_, {network_.make_peer_config(0)});
  network_.scheduler.run_for(5s);
  EXPECT_EQ(measure_border_ratio(), 0);
  EXPECT_EQ(network_.describe_losses(), "");
}

INSTANTIATE_TEST_SUITE_P(RouterCounts, PeeringTest, testing::Values(1, 2));
INSTANTIATE_TEST_SUITE_P(RouterCounts, OneWorkerPeeringTest, testing::Values(1, 2));

TEST(PeeringRouterTest, SiblingKeepsThePathOfAFailedRouter) {
  PeeringNetwork network(take_random_seed(), 2);
  PathRouter& failed = network.get_router(PeeringNetwork::kLastStage, 1);
  network.exchange_packets(1s);
  network.scheduler.run_for(10ms);
  network.allow_copies(failed, 0s);
  PathNetwork::kill_router(failed);
  network.exchange_packets(1s);
  network.scheduler.run_for(100ms);
  const std::uint64_t border_count = network.count_border_packets();
  network.exchange_packets(4s);
  EXPECT_EQ(network.describe_losses(), "");
  EXPECT_EQ(network.count_border_packets(), border_count);
}

}  // namespace
}  // namespace zanmere::simulation
