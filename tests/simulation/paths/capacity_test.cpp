// How the borders of one alliance divide the traffic. Each test records its figures as properties,
// which --gtest_output=json shows (journal/design/border-selection.md).

#include <fmt/format.h>
#include <gtest/gtest.h>

#include <set>
#include <unordered_map>

#include "simulation/paths/path_network.h"
#include "simulation/paths/test_seed.h"

namespace zanmere::simulation {
namespace {

constexpr std::size_t kStage = 2;
constexpr std::uint16_t kLightFlowCount = 8192;

/// One-way traffic through the borders of `kStage`, which have two senders.
class BorderNetwork : public PathNetwork {
 public:
  struct Measurement {
    /// By border.
    std::vector<double> rates_pps;
    /// The flows that went to another border than their previous packet did.
    std::size_t move_count = 0;
  };

  /// A capacity of 0 is unlimited.
  explicit BorderNetwork(const std::vector<int>& capacities_pps)
      : PathNetwork(take_random_seed(), {.router_counts = {1, 2, capacities_pps.size(), 1, 1, 1}}),
        border_count_(capacities_pps.size()) {
    is_one_way = true;
    packet_sizes = {64};
    draw_flow_index = [this] { return 2 * scheduler.draw_number(flow_count); };
    for (std::size_t index = 0; index < border_count_; ++index) {
      if (capacities_pps[index] > 0)
        get_router(kStage, index).processing_time = Duration(1s) / capacities_pps[index];
    }
    faults.emplace_back([this](const Transmission& sent) { record_transmission(sent); });
  }

  Measurement measure_traffic(Duration duration, int rate_pps) {
    if (scheduler.get_time() < 4s) scheduler.run_for(4s);
    measurement_ = {std::vector<double>(border_count_)};
    send_traffic(duration, Duration(1s) / rate_pps);
    for (double& rate : measurement_.rates_pps) rate /= duration / 1.0s;
    return measurement_;
  }

  /// Gives three flows `packet_percent` of all packets together.
  void add_heavy_flows(unsigned packet_percent) {
    draw_flow_index = [=, this, first_heavy_flow = scheduler.draw_number(kLightFlowCount)] {
      return 2 * (scheduler.draw_boolean(packet_percent)
                      ? first_heavy_flow + scheduler.draw_number(3)
                      : scheduler.draw_number(kLightFlowCount));
    };
  }

  /// Raises the rate from a quarter of `rate_pps` in 6 s.
  void raise_rate(int rate_pps) {
    for (int step = 5; step <= 20; ++step) measure_traffic(375ms, rate_pps * step / 20);
  }

  [[nodiscard]] std::uint64_t count_resends() const {
    return sum_counters(&ForwardingCounters::resent_count);
  }

  void record_figures(const Measurement& measurement) {
    testing::Test::RecordProperty(
        "figures",
        fmt::format("lost={} resent={} reordered={} max_delay_ms={} moves={} rates={:.0f}",
                    count_lost_packets(), count_resends(), reordered_count, get_max_delay({}) / 1ms,
                    measurement.move_count, fmt::join(measurement.rates_pps, ",")));
  }

  std::uint16_t flow_count = kLightFlowCount;

 private:
  void record_transmission(const Transmission& sent) {
    const ByteView bytes = sent.datagram.bytes;
    if (sent.receiver.stage != kStage || DatagramType{bytes[0]} != DatagramType::kData) return;
    visit_stamped_packets(bytes.subspan(kTagHeaderSize), [&](Stamp, ByteView packet) {
      ++measurement_.rates_pps[sent.receiver.index];
      std::size_t& border =
          borders_by_flow_.try_emplace(hash_flow(packet), sent.receiver.index).first->second;
      measurement_.move_count += border != sent.receiver.index;
      border = sent.receiver.index;
    });
  }

  std::size_t border_count_;
  Measurement measurement_;
  std::unordered_map<std::uint32_t, std::size_t> borders_by_flow_;
};

TEST(CapacityTest, UnequalBordersEachGetWhatTheyCanCarry) {
  BorderNetwork network({1000, 1000, 2000, 4000});
  network.raise_rate(6000);
  // The flows that the ramp has shed in excess return meanwhile.
  network.measure_traffic(12s, 6000);
  const std::uint64_t resent_count = network.count_resends();
  const auto measurement = network.measure_traffic(5s, 6000);
  network.record_figures(measurement);

  EXPECT_EQ(network.count_lost_packets(), 0);
  EXPECT_EQ(network.count_resends(), resent_count);
  EXPECT_LT(measurement.move_count, kLightFlowCount / 10);
}

TEST(CapacityTest, SendersThatWaitForACpuMoveNoFlows) {
  BorderNetwork network(std::vector(12, 0));
  for (PathRouter& router : network.routers) router.counters.scheduling_delay = 2ms;
  // The processes of one host wait for a CPU for different times, which change slowly.
  std::array<Duration, 12> delays{};
  network.get_delay = [&](const PathRouter& sender, const PathRouter& receiver) {
    return sender.stage == kStage && receiver.stage < kStage ? delays[sender.index] : Duration(1ms);
  };
  network.measure_traffic(1s, 6000);

  for (int count = 0; count < 16; ++count) {
    for (Duration& delay : delays) delay = network.scheduler.draw_duration({}, 20ms);
    EXPECT_EQ(network.measure_traffic(400ms, 6000).move_count, 0) << "count=" << count;
  }
}

TEST(CapacityTest, LightFlowsAreMovedForHeavyOnes) {
  BorderNetwork network(std::vector(6, 1500));
  // Each of three flows takes 30% of a border's capacity.
  network.add_heavy_flows(20);
  network.raise_rate(6750);
  network.measure_traffic(2s, 6750);
  const auto measurement = network.measure_traffic(5s, 6750);
  network.record_figures(measurement);

  EXPECT_EQ(network.count_lost_packets(), 0);
  EXPECT_LT(std::ranges::max(measurement.rates_pps), 0.88 * 1500);
}

// It is slow, so only tests/failures/test_path_known_issues.py runs it.
TEST(CapacityTest, DISABLED_FlowsOfHalfABordersCapacityLoseNothing) {
  BorderNetwork network(std::vector(6, 1500));
  network.add_heavy_flows(31);
  network.raise_rate(7200);
  network.measure_traffic(30s, 7200);

  EXPECT_EQ(network.count_lost_packets(), 0) << network.describe_drops();
}

TEST(CapacityTest, NearBorderKeepsWhatItCanCarryAndRegainsTheRest) {
  BorderNetwork network({2000, 2000});
  network.get_delay = [](const PathRouter& sender, const PathRouter& receiver) {
    const auto is_far = [](const PathRouter& router) {
      return router.stage == kStage && router.index == 1;
    };
    return is_far(sender) || is_far(receiver) ? 20ms : 1ms;
  };
  network.raise_rate(2600);
  const auto measurement = network.measure_traffic(8s, 2600);
  EXPECT_GT(measurement.rates_pps[0], 0.7 * 2000);

  network.measure_traffic(20s, 200);
  EXPECT_EQ(network.measure_traffic(1s, 1000).rates_pps[1], 0);
  network.record_figures(measurement);
  EXPECT_EQ(network.count_resends(), 0);
}

TEST(CapacityTest, BorderBehindASlowLinkShedsFlowsBeforeItLosesPackets) {
  BorderNetwork network({0, 0, 0});
  // The link carries 1,000 datagrams per second, and has a queue of 100 ms.
  Duration idle_time{};
  network.faults.emplace_back([&](Transmission& sent) {
    if (&sent.receiver != &network.get_router(kStage, 0)) return;
    const Duration queue_delay = std::max(idle_time - network.scheduler.get_time(), Duration());
    if (queue_delay > 100ms) return sent.delays.clear();
    idle_time = network.scheduler.get_time() + queue_delay + 1ms;
    sent.delays[0] += queue_delay;
  });
  network.raise_rate(4500);
  const auto measurement = network.measure_traffic(8s, 4500);
  network.record_figures(measurement);

  EXPECT_GT(measurement.rates_pps[0], 600);
  EXPECT_EQ(network.count_resends(), 0);
}

TEST(CapacityTest, LosingOrAddingOneOfSixteenBordersMovesOnlyItsOwnFlows) {
  BorderNetwork network(std::vector(16, 0));
  network.flow_count = 256;
  PathRouter& border = network.get_router(kStage, 5);
  const double own_flow_count = network.measure_traffic(2s, 2000).rates_pps[5] / 2000 * 256;
  ASSERT_GT(own_flow_count, 0);

  PathNetwork::kill_router(border);
  EXPECT_NEAR(network.measure_traffic(2s, 2000).move_count, own_flow_count, own_flow_count / 4);
  network.start_router(border);
  EXPECT_NEAR(network.measure_traffic(5s, 2000).move_count, own_flow_count, own_flow_count / 4);
  EXPECT_EQ(network.count_lost_packets(), 0);
}

// The flows of one pair of addresses have only 256 lanes, so the traffic needs many pairs.
TEST(CapacityTest, SixtyFourBordersShareTheFlowsEvenlyAndLosingOneLosesNothing) {
  constexpr std::size_t kMemberCount = 16;
  PathNetwork network(take_random_seed(), {.router_counts = {1, 2, 64, 1, 1, 1},
                                           .other_member_count = kMemberCount - 1});
  std::array<std::vector<PathRouter*>, kStageCount> stages;
  for (PathRouter& router : network.routers) stages[router.stage].push_back(&router);
  const auto send_packets = [&](int packet_count, Duration interval) {
    for (; packet_count > 0; --packet_count) {
      PathRouter& sender = *network.scheduler.draw_element(stages.front());
      const PathRouter& receiver = *network.scheduler.draw_element(stages.back());
      network.send_packet(sender, receiver, 2 * network.scheduler.draw_number(kLightFlowCount), 64);
      network.scheduler.run_for(interval);
    }
  };
  network.scheduler.run_for(4s);
  send_packets(2000, 500us);
  std::vector<std::size_t> packet_counts(64);
  network.faults.emplace_back([&](const Transmission& sent) {
    const ByteView bytes = sent.datagram.bytes;
    if (sent.receiver.stage != kStage || DatagramType{bytes[0]} != DatagramType::kData) return;
    visit_stamped_packets(bytes.subspan(kTagHeaderSize),
                          [&](Stamp, ByteView) { ++packet_counts[sent.receiver.index]; });
  });
  send_packets(64 * 600, 50us);
  RecordProperty("figures", fmt::format("{}", fmt::join(packet_counts, ",")));
  EXPECT_LT(std::ranges::max(packet_counts), 1.25 * 600);

  PathNetwork::kill_router(*stages[kStage][37]);
  send_packets(4000, 500us);
  EXPECT_EQ(network.count_lost_packets(), 0);
}

TEST(CapacityTest, MemoryOfABurstIsKeptForAFewSecondsAndThenFreed) {
  PathNetwork network(0, {.router_counts = {1, 1, 1, 1, 1, 1}});
  const auto& memory_size = network.routers.front().counters.recovery_memory_size;
  constexpr std::size_t kMinBurstSize = 2 << 20;
  network.is_one_way = true;
  network.packet_sizes = {1200};
  network.scheduler.run_for(4s);
  network.send_traffic(1s, 10ms);
  network.send_traffic(200ms, 25us);

  network.send_traffic(3500ms, 10ms);
  EXPECT_GT(memory_size, kMinBurstSize);
  network.send_traffic(15s, 10ms);
  EXPECT_LT(memory_size, kMinBurstSize);
}

TEST(CapacityTest, OnlyRatesAboveTheThresholdUseSeveralPaths) {
  PathNetwork network(0, {.router_counts = {1, 1, 1, 1, 1, 1}, .multipath_threshold_mbps = 30});
  std::set<std::uint8_t> paths;
  network.faults.emplace_back([&](Transmission& sent) {
    if (sent.sender.stage == 0 && sent.datagram.has_packets())
      paths.insert(sent.datagram.source_port_index);
  });
  network.is_one_way = true;
  network.packet_sizes = {1200};
  network.scheduler.run_for(4s);
  const auto count_paths = [&](Duration interval) {
    network.send_traffic(2s, interval);
    paths.clear();
    network.send_traffic(100ms, interval);
    return paths.size();
  };
  // These are 10, 40 and 2 Mbit/s.
  EXPECT_EQ(count_paths(1ms), 1);
  EXPECT_EQ(count_paths(240us), kMaxPathCount);
  EXPECT_EQ(count_paths(5ms), 1);
}

TEST(CapacityTest, WorkersOfABorderDoNotMultiplyItsPaths) {
  std::set<std::size_t> worker_counts;
  for (std::uint64_t random_seed = 0; worker_counts.size() < 4; ++random_seed) {
    PathNetwork network(random_seed, {.router_counts = {1, 1, 1, 1, 1, 1},
                                      .max_worker_count = 4,
                                      .multipath_threshold_mbps = 0});
    const PathRouter& border = network.get_router(kStage, 0);
    if (!worker_counts.insert(border.workers.size()).second) continue;
    // Packets share a datagram only if they share a path.
    std::map<std::size_t, std::set<std::uint8_t>> paths_by_sending_worker;
    network.faults.emplace_back([&](const Transmission& sent) {
      if (&sent.receiver != &border || !sent.datagram.has_packets()) return;
      paths_by_sending_worker[load_tag_header(sent.datagram.bytes).get_sender_worker_index()]
          .insert(sent.datagram.source_port_index);
    });
    network.is_one_way = true;
    network.scheduler.run_for(4s);
    network.send_traffic(500ms, 500us);

    ASSERT_FALSE(paths_by_sending_worker.empty());
    for (const auto& [worker, paths] : paths_by_sending_worker)
      EXPECT_LE(paths.size(), kMaxPathCount) << "worker_count=" << border.workers.size();
  }
}

}  // namespace
}  // namespace zanmere::simulation
