#include <gtest/gtest.h>

#include "unit/packet_io/frame_support.h"

namespace zanmere {
namespace {

class NeighborAgentTest : public testing::TestWithParam<Family> {
 protected:
  Bytes deliver_frame(NeighborAgent& receiver, const Bytes& frame) const {
    if (frame.empty()) return {};
    const ParsedFrame parsed = make_frame_parser(GetParam()).parse_frame(frame);
    EXPECT_EQ(parsed.kind, FrameKind::kNeighbor);
    return receiver.handle_frame(frame, parsed, now);
  }

  /// Returns the router's agent after one request to its neighbour.
  NeighborAgent resolve_neighbor() const {
    NeighborAgent agent(configs[0]);
    NeighborAgent neighbor(configs[1]);
    deliver_frame(agent, deliver_frame(neighbor, agent.poll_request(now)));
    return agent;
  }

  std::array<NeighborConfig, 2> configs = make_neighbor_configs(GetParam());
  BootTime now{std::chrono::seconds(100)};
};

TEST_P(NeighborAgentTest, ResolvesWithAndWithoutAnAddressOnTheLink) {
  for (const bool is_on_link : {true, false}) {
    configs[0].is_own_address_on_link = is_on_link;

    EXPECT_EQ(resolve_neighbor().get_next_hop(), kNeighborMacAddress);
  }
}

TEST_P(NeighborAgentTest, AnswersOnlyInItsOwnVlan) {
  for (const std::uint16_t own_vlan : {0, 100, 101}) {
    for (const std::uint16_t neighbor_vlan : {0, 100}) {
      configs[0].vlan = own_vlan;
      configs[1].vlan = neighbor_vlan;

      EXPECT_EQ(resolve_neighbor().get_next_hop().has_value(), own_vlan == neighbor_vlan);
    }
  }
}

TEST_P(NeighborAgentTest, AnswersNeitherForOtherNorForRoutedAddresses) {
  ++configs[0].next_hop->value;
  EXPECT_FALSE(resolve_neighbor().get_next_hop());

  --configs[0].next_hop->value;
  configs[1].is_own_address_on_link = false;
  EXPECT_FALSE(resolve_neighbor().get_next_hop());
}

TEST_P(NeighborAgentTest, KeepsTheAddressOfASilentNextHopAndAsksEveryStationAgain) {
  NeighborAgent agent = resolve_neighbor();
  const BootTime refresh_time = now + NeighborAgent::kRefreshInterval;
  const BootTime deadline = now + NeighborAgent::kResponseTimeout;

  EXPECT_TRUE(agent.poll_request(refresh_time - Duration(1)).empty());
  EXPECT_EQ(load_mac_address(agent.poll_request(refresh_time).data()), kNeighborMacAddress);
  EXPECT_TRUE(agent.is_next_hop_responding(deadline - Duration(1)));
  EXPECT_FALSE(agent.is_next_hop_responding(deadline));
  EXPECT_EQ(agent.poll_request(deadline).at(0) & 1, 1);
  EXPECT_EQ(agent.get_next_hop(), kNeighborMacAddress);
}

TEST_P(NeighborAgentTest, TakesNoRequestOfTheNextHopForAResponse) {
  NeighborAgent agent = resolve_neighbor();
  now += NeighborAgent::kResponseTimeout;

  EXPECT_FALSE(deliver_frame(agent, NeighborAgent(configs[1]).poll_request(now)).empty());

  EXPECT_FALSE(agent.is_next_hop_responding(now));
  EXPECT_FALSE(agent.poll_request(now).empty());
}

TEST_P(NeighborAgentTest, FollowsANewMacAddress) {
  NeighborAgent agent = resolve_neighbor();
  configs[1].own_mac_address.back() = 9;
  NeighborAgent replacement(configs[1]);
  now += NeighborAgent::kResponseTimeout;

  deliver_frame(agent, deliver_frame(replacement, agent.poll_request(now)));

  EXPECT_EQ(agent.get_next_hop(), configs[1].own_mac_address);
}

INSTANTIATE_TEST_SUITE_P(Families, NeighborAgentTest,
                         testing::Values(Family::kIpv4, Family::kIpv6));

}  // namespace
}  // namespace zanmere
