// Which routers and datagram sizes carry the traffic.

#include <gtest/gtest.h>

#include <map>

#include "simulation/paths/path_faults.h"
#include "simulation/paths/test_seed.h"

namespace zanmere::simulation {
namespace {

/// Sends traffic, and returns the part of it that `router` forwards.
double measure_share(PathNetwork& network, const PathRouter& router, Duration duration) {
  const std::uint64_t initial_count = router.counters.forwarded_count.get_value();
  network.send_traffic(duration, 250us);
  return (router.counters.forwarded_count.get_value() - initial_count) / (duration / 250.0us);
}

/// Router `i` of each stage is in site `i`.
Duration get_site_delay(const PathRouter& sender, const PathRouter& receiver) {
  constexpr Duration kDelays[] = {{}, 10ms, 25ms, 40ms};
  const auto get_site = [](const PathRouter& router) {
    return router.stage == kStageCount - 1 ? 2 : router.index;
  };
  return get_site(sender) == get_site(receiver) ? 200us
                                                : kDelays[get_site(sender) + get_site(receiver)];
}

TEST(SelectionTest, KeepsOrderAndResendsNothingWithoutFaults) {
  PathNetwork network(take_random_seed(),
                      {.router_counts = {1, 3, 3, 3, 3, 2}, .max_worker_count = 3});
  network.packet_sizes.push_back(1500);
  network.get_delay = [](const PathRouter& sender, const PathRouter& receiver) {
    return 10ms + 300us * (sender.index + receiver.index);
  };
  network.scheduler.run_for(4s);
  network.send_traffic(8s, 500us);

  EXPECT_EQ(network.count_lost_packets(), 0);
  EXPECT_EQ(network.reordered_count, 0);
  EXPECT_EQ(network.sum_counters(&ForwardingCounters::resent_count), 0);
  EXPECT_EQ(network.describe_drops(), "");
}

TEST(SelectionTest, PrefersNearBordersWithoutFlapping) {
  PathNetwork network(0, {.max_worker_count = 2});
  network.get_delay = [&](const PathRouter& sender, const PathRouter& receiver) {
    const Duration delay = get_site_delay(sender, receiver);
    return delay + network.scheduler.draw_duration({}, delay / 20);
  };
  network.scheduler.run_for(4s);
  network.send_traffic(2s, 2ms);
  const Duration start_time = network.scheduler.get_time();
  network.send_traffic(20s, 2ms);

  EXPECT_EQ(network.count_lost_packets(), 0);
  EXPECT_LT(network.get_max_delay(start_time), 1.1 * (25ms + 4 * 200us));
}

TEST(SelectionTest, PrefersBordersThatAreTwoMillisecondsNearer) {
  PathNetwork network(0, {.max_worker_count = 2});
  network.get_delay = [](const PathRouter& sender, const PathRouter& receiver) {
    return sender.index == receiver.index ? 50us : 1050us;
  };
  network.scheduler.run_for(4s);
  network.send_traffic(4s, 1ms);
  const Duration start_time = network.scheduler.get_time();
  network.send_traffic(15s, 4ms);

  EXPECT_LT(network.get_max_delay(start_time), 1ms);
}

TEST(SelectionTest, JitterLeavesNoBorderOfTheSameSiteUnused) {
  constexpr std::size_t kBorderCount = 12;
  PathNetwork network(take_random_seed(), {.router_counts = {1, kBorderCount, 1, 1, 1, 1}});
  network.is_one_way = true;
  network.get_delay = [&](const PathRouter& /*sender*/, const PathRouter& /*receiver*/) {
    return network.scheduler.draw_duration(500us, 8ms);
  };
  network.scheduler.run_for(4s);
  network.send_traffic(1s, 1ms);
  const auto get_count = [&](std::size_t index) {
    return network.get_router(1, index).counters.forwarded_count.get_value();
  };
  std::array<std::uint64_t, kBorderCount> initial_counts{};
  for (std::size_t index = 0; index < kBorderCount; ++index)
    initial_counts[index] = get_count(index);
  network.send_traffic(500ms, 1ms);

  for (std::size_t index = 0; index < kBorderCount; ++index)
    EXPECT_GT(get_count(index), initial_counts[index]) << "index=" << index;
}

TEST(SelectionTest, TakesAShorterDetourThroughASiblingUntilThatFails) {
  PathNetwork network(0, {.max_worker_count = 2});
  // The members are 40 ms apart, and 10 and 25 ms from site 1.
  network.get_delay = [](const PathRouter& sender, const PathRouter& receiver) {
    const Duration delay = get_site_delay(sender, receiver);
    return delay < 25ms ? delay : 65ms - delay;
  };
  network.scheduler.run_for(4s);
  network.send_traffic(6s, 2ms);
  const Duration start_time = network.scheduler.get_time();
  network.send_traffic(20s, 2ms);
  EXPECT_LT(network.get_max_delay(start_time), 37ms);

  PathNetwork::kill_router(network.get_router(1, 1));
  network.faults.emplace_back([&](Transmission& sent) {
    if (&sent.sender == &network.get_router(4, 1) && &sent.receiver == &network.routers.back())
      sent.delays.clear();
  });
  network.send_traffic(3s, 2ms);
  EXPECT_EQ(network.count_lost_packets(), 0) << network.describe_drops();
}

TEST(SelectionTest, MovesOnlyTheExcessFromAnOverloadedNearBorder) {
  PathNetwork network(0, {});
  network.get_delay = get_site_delay;
  PathRouter& border = network.get_router(1, 0);
  network.scheduler.run_for(4s);
  network.send_traffic(1s, 250us);
  // The border is offered half of all packets, and can forward a third.
  border.processing_time = 750us;

  EXPECT_GT(measure_share(network, border, 12s), 0.15);
  EXPECT_EQ(network.count_lost_packets(), 0) << network.describe_drops();
}

TEST(SelectionTest, LossyBorderLosesItsShareAndRegainsItWithinFiveSeconds) {
  PathNetwork network(0, {});
  const PathRouter& border = network.get_router(1, 0);
  network.scheduler.run_for(4s);
  const double usual_share = measure_share(network, border, 1s);
  EXPECT_NEAR(usual_share, 1.0 / 3, 0.07);

  network.faults.emplace_back([&](Transmission& sent) {
    if (&sent.receiver == &border && network.scheduler.draw_boolean(10)) sent.delays.clear();
  });
  network.send_traffic(2s, 250us);
  EXPECT_LT(measure_share(network, border, 3s), usual_share / 4);

  network.faults.clear();
  network.send_traffic(4500ms, 2ms);
  EXPECT_GT(measure_share(network, border, 500ms), 0.9 * usual_share);
}

class OverloadTest : public testing::TestWithParam<std::size_t> {};

TEST_P(OverloadTest, BordersAtTwiceTheirCapacityStillDeliverNinetyPercentOfIt) {
  const std::size_t border_count = GetParam();
  PathNetwork network(0, {.router_counts = {1, 1, border_count, 1, 1, 1}});
  network.packet_sizes = {64};
  for (std::size_t index = 0; index < border_count; ++index)
    network.get_router(2, index).processing_time = border_count * 200us;
  network.scheduler.run_for(4s);
  network.send_traffic(3s, 100us);
  const std::size_t initial_count = network.packets.size();
  const std::uint64_t initial_resent_count =
      network.sum_counters(&ForwardingCounters::resent_count);
  network.send_traffic(4s, 100us);
  const std::size_t sent_count = network.packets.size() - initial_count;

  EXPECT_LE(network.sum_counters(&ForwardingCounters::resent_count) - initial_resent_count,
            sent_count / 4);
  network.send_traffic(1s, 100us);
  const auto is_delivered = [](const auto& packet) { return packet.delay.has_value(); };
  EXPECT_GE(std::ranges::count_if(std::span(network.packets).subspan(initial_count, sent_count),
                                  is_delivered),
            0.9 * sent_count / 2);
}

INSTANTIATE_TEST_SUITE_P(Selection, OverloadTest, testing::Values(1, 3));

TEST(SelectionTest, EndpointThatNeverAcknowledgesGetsOnlyProbesAndOneNonce) {
  for (const ProtocolVersion version : {kProtocolVersion4, kNewestVersion}) {
    SCOPED_TRACE(+version);
    PathNetwork network(0, {.active_version = version});
    PathRouter& member = network.routers.back();
    PathNetwork::kill_router(member);
    std::size_t datagram_count = 0;
    std::set<const PathRouter*> nonce_senders;
    network.faults.emplace_back([&](const Transmission& sent) {
      if (&sent.receiver != &member) return;
      ++datagram_count;
      const ByteView payload = ByteView(sent.datagram.bytes).subspan(kTagHeaderSize);
      const bool is_first_nonce = version >= kReceiverNonceVersion &&
                                  find_nonce(payload) != kNoNonce &&
                                  nonce_senders.insert(&sent.sender).second;
      EXPECT_EQ(payload.size(), is_first_nonce ? sizeof(NonceRecord) : 0);
    });
    network.scheduler.run_for(4s);
    network.send_traffic(2s, 500us);

    EXPECT_GT(datagram_count, nonce_senders.size());
    EXPECT_LT(datagram_count, 100);
  }
}

TEST(SelectionTest, PacketKeepsItsDscpUntilItsSecondResend) {
  constexpr std::uint8_t kEcnCapable = 2;
  constexpr std::uint8_t kTrafficClass = 46 << 2 | kEcnCapable;
  PathNetwork network(take_random_seed(), {.router_counts = {1, 1, 1, 1, 1, 1}});
  network.is_one_way = true;
  network.packet_sizes = {200};
  network.routers.front().traffic_class = kTrafficClass;
  network.scheduler.run_for(4s);
  std::map<unsigned, std::set<std::uint8_t>> classes_by_resend_count;
  drop_datagrams(network, [&](const Transmission& sent) {
    if (load_tag_header(sent.datagram.bytes).type != DatagramType::kData) return false;
    visit_stamped_packets(
        ByteView(sent.datagram.bytes).subspan(kTagHeaderSize), [&](Stamp stamp, ByteView) {
          if (stamp.get_resend_count() <= 2)
            classes_by_resend_count[stamp.get_resend_count()].insert(sent.datagram.traffic_class);
        });
    return sent.receiver.stage == 3 && network.scheduler.draw_boolean(10);
  });
  network.send_traffic(8s, 5ms);

  EXPECT_EQ(classes_by_resend_count,
            (std::map<unsigned, std::set<std::uint8_t>>{
                {0, {kTrafficClass}}, {1, {kTrafficClass}}, {2, {kEcnCapable}}}));
}

/// The parameters are the MTU and the first stage of the narrow hop.
class NarrowPathTest : public testing::TestWithParam<std::tuple<std::size_t, std::size_t>> {
 protected:
  /// Narrows half of the hop's paths. `parity` selects the half.
  static void narrow_paths(PathNetwork& network, unsigned parity) {
    network.packet_sizes = {64, 200, 1300, 1400, 1452, 1500};
    drop_datagrams(network, [=](const Transmission& sent) {
      const auto [mtu, first_stage] = GetParam();
      return sent.sender.stage + sent.receiver.stage == 2 * first_stage + 1 &&
             sent.datagram.source_port_index / 2U % 2 == parity &&
             kIpv4HeaderSize + kUdpHeaderSize + sent.datagram.bytes.size() > mtu;
    });
  }
};

TEST_P(NarrowPathTest, DeliversEverySizeAndReportsTheExactMtu) {
  const std::size_t mtu = std::get<0>(GetParam());
  PathNetwork network(mtu, {.max_worker_count = 2, .multipath_threshold_mbps = 0});
  narrow_paths(network, 1);
  network.scheduler.run_for(4s);
  network.send_traffic(6s, 2ms);

  EXPECT_EQ(network.count_lost_packets(), 0) << network.describe_drops();
  ASSERT_FALSE(network.reported_mtus.empty());
  EXPECT_EQ(std::ranges::min(network.reported_mtus), mtu - 76);
}

TEST_P(NarrowPathTest, DeliversEverySizeBelowTheMultipathThreshold) {
  const auto [mtu, first_stage] = GetParam();
  const std::uint64_t random_seed = take_random_seed() + mtu / 100 + first_stage;
  PathNetwork network(random_seed, {.max_worker_count = 2, .multipath_threshold_mbps = 1000});
  // The narrow half of the paths includes the only one in use, or only those of resends.
  narrow_paths(network, random_seed % 2);
  network.scheduler.run_for(4s);
  network.send_traffic(3s, 2ms);

  EXPECT_EQ(network.count_lost_packets(), 0) << network.describe_drops();
}

INSTANTIATE_TEST_SUITE_P(Selection, NarrowPathTest,
                         testing::Combine(testing::Values(1492, 1400, 1000),
                                          testing::Values(0, 2)));

}  // namespace
}  // namespace zanmere::simulation
