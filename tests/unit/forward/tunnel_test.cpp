// Fragments, Packet Too Big and the traffic class.

#include <gtest/gtest.h>

#include "net/checksum.h"
#include "unit/forward/alliance_fixture.h"

namespace zanmere {
namespace {

using enum Origin;

struct TunnelTest : testing::TestWithParam<Family> {
  TunnelTest() {
    alice.forward_datagrams(kInside, {build_packet(64)});
    alice.exchange_control_datagrams(bob);
  }

  static Bytes build_packet(std::uint16_t size, std::uint8_t traffic_class = 0) {
    if (GetParam() == Family::kIpv6) {
      Bytes packet = make_packet("2001:db8:1::1", "2001:db8:2::1", 0, size);
      boost::endian::store_big_u16(packet.data(), 0x6000 | traffic_class << 4);
      return packet;
    }
    Bytes packet = make_packet("10.1.1.1", "10.1.2.1", 0, size);
    packet[1] = traffic_class;
    packet[6] = 0x40;  // Don't Fragment
    boost::endian::store_big_u16(&packet[10], ~sum_words(ByteView(packet).first(kIpv4HeaderSize)));
    return packet;
  }

  TestRouter alice{kAlice, {.reports_mtu = true}};
  TestRouter bob{kBob, {.accepts_bare_datagrams = false}};
};

TEST_P(TunnelTest, CopiesTheTrafficClassAndAppliesTheOuterEcnField) {
  constexpr int kDscp = 46 << 2;
  constexpr int kDrop = -1;
  // By the inner and the outer field (RFC 6040, figure 4).
  constexpr int kExpectedFields[4][4] = {
      {0, 0, 0, kDrop}, {1, 1, 1, 3}, {2, 1, 2, 3}, {3, 3, 3, 3}};
  for (int inner = 0; inner < 4; ++inner) {
    for (int outer = 0; outer < 4; ++outer) {
      const PortOutput datagram =
          alice.forward_datagrams(kInside, {build_packet(64, kDscp | inner)}).at(0);
      EXPECT_EQ(datagram.traffic_class, kDscp | inner);
      const auto outputs = bob.forward_datagrams(kOutside, {datagram.bytes}, outer);
      const int expected = kExpectedFields[inner][outer];
      EXPECT_EQ(outputs.empty() ? Bytes() : outputs[0].bytes,
                expected == kDrop ? Bytes() : build_packet(64, kDscp | expected))
          << "inner=" << inner << " outer=" << outer;
    }
  }
}

TEST_P(TunnelTest, BundlesOnlyEqualTrafficClasses) {
  EXPECT_EQ(
      alice.forward_datagrams(kInside, {build_packet(64), build_packet(64), build_packet(64, 2)})
          .size(),
      2);
}

TEST_P(TunnelTest, ReportsTheMtuAndDeliversFragmentsOnceInAnyOrder) {
  const bool is_ipv4 = GetParam() == Family::kIpv4;
  const Bytes packet = build_packet(65'000);
  std::vector<PortOutput> outputs = alice.forward_datagrams(kInside, {packet});
  ASSERT_EQ(outputs.at(0).exit, Exit::kInside);
  EXPECT_EQ(boost::endian::load_big_u32(&outputs[0].bytes[is_ipv4 ? 24 : 44]), 1500 - 76);

  std::vector<Bytes> fragments;
  for (; outputs.size() > 1; outputs.pop_back()) fragments.push_back(outputs.back().bytes);
  EXPECT_EQ(bob.forward_datagrams(kOutside, fragments).at(0).bytes, packet);
  EXPECT_TRUE(bob.forward_datagrams(kOutside, fragments).empty());
}

TEST_P(TunnelTest, ReassemblyTakesTheMostSevereEcnField) {
  for (const auto& [first, second, expected] :
       {std::array{1, 2, 1}, {2, 1, 1}, {3, 1, 3}, {2, 2, 2}}) {
    const auto outputs = alice.forward_datagrams(kInside, {build_packet(2'000, 2)});
    ASSERT_EQ(outputs.size(), 3);
    bob.forward_datagrams(kOutside, {outputs[1].bytes}, first);
    EXPECT_EQ(bob.forward_datagrams(kOutside, {outputs[2].bytes}, second).at(0).bytes,
              build_packet(2'000, expected));
  }
}

TEST_P(TunnelTest, AnswersNoIcmpErrorWithAnother) {
  const bool is_ipv4 = GetParam() == Family::kIpv4;
  const std::uint8_t echo_request = is_ipv4 ? 8 : 128;
  Bytes packet = build_packet(2'000);
  packet[is_ipv4 ? 9 : 6] = is_ipv4 ? int{IPPROTO_ICMP} : int{IPPROTO_ICMPV6};
  for (const std::uint8_t type : {echo_request, std::uint8_t{3}}) {
    packet[is_ipv4 ? kIpv4HeaderSize : kIpv6HeaderSize] = type;
    EXPECT_EQ(alice.forward_datagrams(kInside, {packet}).at(0).exit == Exit::kInside,
              type == echo_request);
  }
}

TEST_P(TunnelTest, GatewayTakesBarePacketsFromItsUpstreamLinkOnly) {
  const Bytes packet = GetParam() == Family::kIpv4 ? make_packet("192.0.2.1", "10.1.2.1")
                                                   : make_packet("3fff::1", "2001:db8:2::1");
  EXPECT_EQ(bob.get_outcome(kUpstream, packet), "deliver");
  EXPECT_EQ(bob.get_outcome(kOutside, packet), "missing_tag");
}

INSTANTIATE_TEST_SUITE_P(Families, TunnelTest, testing::Values(Family::kIpv4, Family::kIpv6));

}  // namespace
}  // namespace zanmere
