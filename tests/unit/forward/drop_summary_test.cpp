#include "diagnosis/drop_summary.h"

#include <gtest/gtest.h>

#include <map>
#include <random>
#include <thread>

#include "net/packet_fields.h"
#include "tag/header.h"
#include "tag/stamp.h"

namespace zanmere {
namespace {

using enum DropGrouping;

struct DropSummaryTest : testing::Test {
  /// Records the packet in a random one of the two threads' summaries.
  void record_source(const Address& source) {
    summaries[random() % 2].record_packet(DropReason::kMissingTag, false,
                                          make_empty_packet(source, {source.family, 1}));
  }
  [[nodiscard]] std::vector<DropGroup> list_groups(DropGrouping grouping,
                                                   std::size_t limit = 10) const {
    return DropSummary::list_largest_groups({&summaries.front(), &summaries.back()}, grouping,
                                            limit);
  }

  std::mt19937 random;
  std::array<DropSummary, 2> summaries;
};

TEST_F(DropSummaryTest, CountsFewGroupsExactlyAndApartByReasonAndPort) {
  for (int index = 0; index < 10'000; ++index)
    record_source({Family::kIpv4, 0x0a010200U + index % 256});
  const Bytes packet =
      make_empty_packet(parse_address("2001:db8:1:2::3"), parse_address("2001:db8:4:5ff::6"));
  for (int index = 0; index < 104; ++index)
    summaries[0].record_packet(DropReason::kNoRoute, true, packet);
  summaries[0].record_packet(DropReason::kMalformed, false, ByteView(packet).first(39));

  const auto make_groups = [](const char* first, const char* second) {
    return std::vector<DropGroup>{
        {parse_prefix(first), DropReason::kMissingTag, false, 10'000, 10'000},
        {parse_prefix(second), DropReason::kNoRoute, true, 104, 104}};
  };
  EXPECT_EQ(list_groups(kSource), make_groups("10.1.2.0/24", "2001:db8:1::/48"));
  EXPECT_EQ(list_groups(kSourceBlock), make_groups("10.1.0.0/16", "2001:db8::/32"));
  EXPECT_EQ(list_groups(kDestination), make_groups("0.0.0.1/32", "2001:db8:4:500::/56"));
}

TEST_F(DropSummaryTest, FindsSourcesOfOnePacketInAThousandInARandomFlood) {
  std::map<Uint128, std::uint64_t> expected_counts;
  for (int index = 0; index < 1'000'000; ++index) {
    const Uint128 source = random() % 100 == 0 ? random() % 10 << 24 : random();
    if (source % (1 << 24) < 256) ++expected_counts[source >> 8 << 8];
    record_source({Family::kIpv4, source});
  }
  const std::vector<DropGroup> groups = list_groups(kSource, 1000);
  ASSERT_EQ(groups.size(), 10);
  for (const DropGroup& group : groups) {
    const std::uint64_t expected = expected_counts.at(group.prefix.address.value);
    EXPECT_GE(group.count, expected * 0.95);
    EXPECT_LE(group.count, expected);
    EXPECT_GE(group.max_count, expected);
  }
}

TEST_F(DropSummaryTest, ShowsAFloodThatVariesItsSourcesAsOneBlock) {
  const Prefix block = parse_prefix("2001:db8::/32");
  for (int index = 0; index < 100'000; ++index)
    record_source({Family::kIpv6, block.address.value | Uint128{random()} << 64});
  EXPECT_EQ(list_groups(kSourceBlock),
            (std::vector<DropGroup>{{block, DropReason::kMissingTag, false, 100'000, 100'000}}));
}

TEST_F(DropSummaryTest, CountsAForgedDatagramAsItsFirstPacket) {
  Bytes datagram = make_empty_packet(parse_address("10.0.0.1"), parse_address("10.0.1.1"));
  datagram.insert(datagram.begin(), kTagHeaderSize + kStampSize,
                  static_cast<std::uint8_t>(DatagramType::kData));
  summaries[0].record_packet(DropReason::kTagMismatch, false, datagram);
  EXPECT_EQ(list_groups(kSource).at(0).prefix, parse_prefix("10.0.0.0/24"));
}

TEST_F(DropSummaryTest, ResetForgetsEarlierPackets) {
  for (int index = 0; index < 100'000; ++index) record_source({Family::kIpv4, random()});
  for (const DropSummary& summary : summaries) summary.request_reset();
  EXPECT_TRUE(list_groups(kDestination).empty());
  record_source(parse_address("10.0.0.1"));
  EXPECT_EQ(list_groups(kSource), (std::vector<DropGroup>{{parse_prefix("10.0.0.0/24"),
                                                           DropReason::kMissingTag, false, 1, 1}}));
}

TEST_F(DropSummaryTest, SamplesOnlyTheReasonOfAFloodAndBoundsItsCounts) {
  const Address target = parse_address("10.9.9.9");
  const std::array packets{make_empty_packet(parse_address("10.0.1.1"), target),
                           make_empty_packet(parse_address("10.0.2.1"), target)};
  constexpr std::uint64_t kCount = 8'000'000;
  BootTime now;
  // The second source sends at the sampling period.
  for (std::uint64_t index = 0; index < kCount; ++index, now += std::chrono::nanoseconds(100)) {
    const Bytes& packet = packets[index % DropSummary::kSampleWeight == 3];
    summaries[0].offer_packet(DropReason::kMissingTag, false, now, packet);
    if (index % 100'000 == 0) summaries[0].offer_packet(DropReason::kNoRoute, false, now, packet);
  }

  EXPECT_GT(summaries[0].get_sampled_count(DropReason::kMissingTag), kCount * 9 / 10);
  const std::vector<DropGroup> groups = list_groups(kSource);
  ASSERT_EQ(groups.size(), 3);
  for (const auto& [index, expected] : {std::pair(0, kCount / 16 * 15), {1, kCount / 16}}) {
    EXPECT_GE(groups[index].count, expected * 0.95);
    EXPECT_LE(groups[index].count, expected);
    EXPECT_GE(groups[index].max_count, expected);
  }
  EXPECT_EQ(groups[2],
            (DropGroup{parse_prefix("10.0.1.0/24"), DropReason::kNoRoute, false, 80, 80}));
}

TEST_F(DropSummaryTest, CountsExactlyBelowTheRateOfAFlood) {
  const Bytes packet = make_empty_packet(parse_address("10.0.1.1"), parse_address("10.9.9.9"));
  BootTime now;
  for (int index = 0; index < 300'000; ++index, now += std::chrono::nanoseconds(3333))
    summaries[0].offer_packet(DropReason::kMissingTag, false, now, packet);

  EXPECT_EQ(list_groups(kSource).at(0).count, 300'000);
  EXPECT_EQ(list_groups(kSource).at(0).max_count, 300'000);
}

TEST(FrequencySketchTest, ConcurrentReaderCreditsNoKeyWithAnothersCount) {
  const auto sketch = std::make_unique<FrequencySketch>();
  std::atomic<bool> is_finished = false;
  const std::jthread writer([&] {
    for (std::uint64_t key = 1; key < 3'000'000; ++key) sketch->add_count(key, 1);
    is_finished = true;
  });
  while (!is_finished) {
    for (const KeyCount& entry : sketch->list_counts()) ASSERT_EQ(entry.count, 1);
  }
}

}  // namespace
}  // namespace zanmere
