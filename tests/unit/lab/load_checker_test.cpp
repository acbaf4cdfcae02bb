#include <gtest/gtest.h>

#include "lab/load/checker.h"

namespace zanmere {
namespace {

using namespace std::chrono_literals;

constexpr std::uint32_t kDestinationIndex = 1;

class DeliveryCheckerTest : public testing::Test {
 protected:
  [[nodiscard]] Bytes make_packet(const TestPacketStamp& stamp, std::size_t size = 64) const {
    Bytes packet(size);
    codec.write_packet(stamp, packet);
    return packet;
  }

  void deliver_packet(ByteView packet, std::uint32_t destination_index = kDestinationIndex) {
    checker.check_packets({&packet, 1}, destination_index, 3s, statistics);
  }

  [[nodiscard]] std::uint64_t count_received() const {
    return statistics.compute_total().counts.received_count;
  }

  std::vector<TrafficFlow> flows{
      {parse_address("192.0.2.1"), parse_address("198.51.100.1"), 0, kDestinationIndex},
      {parse_address("2001:db8::1"), parse_address("2001:db8:1::1"), 0, kDestinationIndex}};
  TestPacketCodec codec{flows, 1};
  DeliveryChecker checker{codec};
  LoadStatistics statistics{.destinations = std::vector<DeliveryCounts>(2)};
};

TEST_F(DeliveryCheckerTest, CountsAPacketInTheSecondInWhichItWasSent) {
  deliver_packet(make_packet({.send_time = 2999ms}));
  ASSERT_EQ(statistics.seconds.size(), 3);
  EXPECT_EQ(statistics.seconds[2].counts.received_count, 1);
  EXPECT_EQ(statistics.destinations[kDestinationIndex].received_count, 1);
  EXPECT_NEAR(statistics.seconds[2].latency.get_quantile(0.5) / 1.0ms, 1, 1.0 / 32);
}

TEST_F(DeliveryCheckerTest, DetectsEveryFlippedBitAndTruncation) {
  for (const std::uint32_t flow_index : {0, 1}) {
    for (const std::size_t size : {kMinTestPacketSize, kMaxTestPacketSize}) {
      const Bytes original = make_packet({flow_index, 7, 1s}, size);
      for (std::size_t bit = 0; bit < size * 8; ++bit) {
        Bytes packet = original;
        packet[bit / 8] ^= 1 << bit % 8;
        deliver_packet(packet);
      }
      deliver_packet(ByteView(original).first(size - 1));
    }
  }
  EXPECT_EQ(statistics.corrupt_count, 2 * ((kMinTestPacketSize + kMaxTestPacketSize) * 8 + 2));
  EXPECT_EQ(count_received(), 0);
}

TEST_F(DeliveryCheckerTest, TellsLatePacketsFromDuplicates) {
  for (const std::uint32_t sequence : {0, 100'000, 1, 1, 0, 100'000, 100'001}) {
    deliver_packet(make_packet({.sequence = sequence}));
  }
  deliver_packet(make_packet({.flow_index = 1}));
  EXPECT_EQ(count_received(), 5);
  EXPECT_EQ(statistics.reordered_count, 1);
  EXPECT_EQ(statistics.duplicate_count, 3);
}

TEST_F(DeliveryCheckerTest, DetectsAWrongDestination) {
  deliver_packet(make_packet({}), 0);
  EXPECT_EQ(statistics.misdelivered_count, 1);
  EXPECT_EQ(count_received(), 0);
}

TEST_F(DeliveryCheckerTest, CountsSpoofedPacketsAndReplaysButNotTheirOriginals) {
  deliver_packet(make_packet({.kind = TestPacketKind::kReplayed}));
  EXPECT_EQ(statistics.count_wrong_deliveries(), 0);
  deliver_packet(make_packet({.kind = TestPacketKind::kReplayed}));
  deliver_packet(make_packet({.kind = TestPacketKind::kSpoofed}));
  EXPECT_EQ(statistics.spoofed_count, 2);
  EXPECT_EQ(count_received(), 0);
}

TEST(LatencyHistogramTest, BoundsQuantilesFromAbove) {
  LatencyHistogram histogram;
  for (int index = 1; index <= 1000; ++index) histogram.add_sample(index * 1us);
  for (const double fraction : {0.5, 0.99, 1.0}) {
    const double ratio = histogram.get_quantile(fraction) / (fraction * 1ms);
    EXPECT_GE(ratio, 1);
    EXPECT_LT(ratio, 1 + 1.0 / 32);
  }
}

TEST(FindBottleneckTest, InvalidatesRunsThatTheHarnessLimited) {
  const std::vector<IntervalStatistics> lossless{{.counts = {1000, 1000}}};
  const std::vector<IntervalStatistics> lossy{{.counts = {1000, 999}}};
  EXPECT_EQ(find_bottleneck({.seconds = lossy, .skipped_count = 10}), Bottleneck::kNone);
  EXPECT_EQ(find_bottleneck({.seconds = lossy, .sink_drop_count = 1}), Bottleneck::kSink);
  EXPECT_EQ(find_bottleneck({.seconds = lossless, .skipped_count = 30}), Bottleneck::kGenerator);
  EXPECT_EQ(find_bottleneck({.seconds = lossless, .skipped_flood_count = 1}),
            Bottleneck::kGenerator);
}

}  // namespace
}  // namespace zanmere
