#include <gtest/gtest.h>

#include <map>
#include <set>

#include "base/error.h"
#include "lab/load/pacer.h"
#include "lab/load/traffic.h"

namespace zanmere {
namespace {

using namespace std::chrono_literals;

/// Every network owns an IPv4 prefix, and every tenth also an IPv6 prefix.
std::vector<TrafficNetwork> make_networks(std::size_t network_count) {
  std::vector<TrafficNetwork> networks;
  for (std::size_t index = 0; index < network_count; ++index) {
    std::vector prefixes{make_prefix({Family::kIpv4, index << 8}, 24)};
    if (index % 10 == 0) prefixes.push_back(make_prefix({Family::kIpv6, Uint128{index} << 80}, 48));
    networks.push_back({RangeSet(prefixes)});
  }
  return networks;
}

TEST(GenerateFlowsTest, UsesOwnedAddressesAndReachesEveryNetwork) {
  const auto networks = make_networks(3000);
  std::set<std::uint32_t> destination_indexes;
  double ipv6_weight = 0;
  for (const TrafficFlow& flow : generate_flows(networks, 65'536, 1)) {
    ASSERT_NE(flow.source_index, flow.destination_index);
    ASSERT_TRUE(networks[flow.source_index].owned.contains(flow.source));
    ASSERT_TRUE(networks[flow.destination_index].owned.contains(flow.destination));
    destination_indexes.insert(flow.destination_index);
    if (flow.source.family == Family::kIpv6) ipv6_weight += flow.weight;
  }
  EXPECT_EQ(destination_indexes.size(), networks.size());
  EXPECT_NEAR(ipv6_weight, kIpv6Share, 0.001);
}

TEST(GenerateFlowsTest, HonoursTheSelection) {
  auto networks = make_networks(2);
  networks[1].is_source = false;
  for (const TrafficFlow& flow : generate_flows(networks, 100, 1)) {
    EXPECT_EQ(flow.source_index, 0);
    EXPECT_EQ(flow.destination_index, 1);
  }
  networks[1].is_destination = false;
  EXPECT_THROW(std::ignore = generate_flows(networks, 100, 1), InputError);
}

TEST(DrawPacketSizeTest, FollowsImix) {
  TrafficRandom random(1);
  std::map<std::size_t, double> shares;
  for (int index = 0; index < 120'000; ++index) {
    shares[draw_packet_size(SizeMix::kImix, random)] += 1e-4;
  }
  EXPECT_EQ(shares.size(), 3);
  EXPECT_NEAR(shares[64], 7, 0.1);
  EXPECT_NEAR(shares[576], 4, 0.1);
  EXPECT_NEAR(shares[1400], 1, 0.1);
}

TEST(PacerTest, SendsSinglePacketsAtALowRate) {
  Pacer pacer(100, 1s, 256);
  for (int index = 0; index < 100; ++index) {
    ASSERT_EQ(pacer.get_next_send_time(), index * 10ms);
    ASSERT_EQ(pacer.take_burst(index * 10ms), 1);
  }
  EXPECT_TRUE(pacer.is_finished());
}

TEST(PacerTest, SkipsWhatExceedsTheBacklogAfterAStall) {
  Pacer pacer(1e6, 1s, 256);
  std::uint64_t sent_count = 0;
  while (!pacer.is_finished()) {
    sent_count += pacer.take_burst(std::max<Duration>(100ms, pacer.get_next_send_time()));
  }
  EXPECT_EQ(pacer.get_skipped_count(), 80'000);
  EXPECT_EQ(sent_count + pacer.get_skipped_count(), 1'000'000);
}

}  // namespace
}  // namespace zanmere
