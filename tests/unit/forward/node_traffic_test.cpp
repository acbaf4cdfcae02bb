#include "base/search.h"
#include "net/checksum.h"
#include "net/icmp_error.h"
#include "unit/forward/packet_builders.h"
#include "unit/forward/rules_fixture.h"

namespace zanmere {
namespace {

struct NodeTrafficTest : RulesFixture {
  NodeTrafficTest() {
    region.replicas[0].endpoint = parse_endpoint("10.1.1.9:7000");
    region.replicas[1].endpoint = parse_endpoint("10.1.2.9:7000");
    edge.routers[0].descriptor.outside = parse_endpoint("10.1.1.8:7400");
    edge.routers[0].descriptor.control = parse_endpoint("10.1.1.8:7401");
    bob.routers[0].descriptor.outside = parse_endpoint("10.1.1.7:7400");
  }

  void expect_native_connection(std::string_view inner, std::string_view outer) {
    EXPECT_EQ(classify_bare(make_segment(outer, inner)), "deliver") << inner << " " << outer;
    EXPECT_EQ(classify_inside(make_segment(inner, outer)), "upstream") << inner << " " << outer;
  }
};

TEST_F(NodeTrafficTest, ControlConnectionsNeedNoTagAndNoLease) {
  options.hosted_nodes = {parse_endpoint("10.1.1.6:7000")};
  region.delegation->node_endpoints = {parse_endpoint("10.1.1.5:7000")};
  for (const bool has_lease : {true, false}) {
    if (!has_lease) end_lease();
    expect_native_connection("10.1.1.9:7000", "10.2.0.1:64512");
    expect_native_connection("10.1.1.9:7000", "192.0.2.1:40000");
    expect_native_connection("10.1.1.8:7401", "10.2.0.1:65535");
    expect_native_connection("10.1.1.5:7000", "10.2.0.1:64512");
    expect_native_connection("10.1.1.6:7000", "10.2.0.1:64512");
    expect_native_connection("10.1.1.9:64512", "10.2.0.1:7000");
    expect_native_connection("10.1.1.9:7000", "10.1.2.9:40000");
    expect_native_connection("10.1.1.9:40000", "10.1.2.9:7000");
  }
}

TEST_F(NodeTrafficTest, AllianceFileNamesTheReplicasUntilThereIsAState) {
  options.alliance = region.get_descriptor();
  region.replicas = {};
  EXPECT_EQ(classify_bare(make_segment("10.1.2.9:64512", "10.1.1.9:7000")), "missing_tag");
  has_state = false;
  expect_native_connection("10.1.1.9:7000", "10.1.2.9:64512");
}

TEST_F(NodeTrafficTest, OpensNoOtherHostOrService) {
  Bytes fragment = make_segment("10.2.0.1:64512", "10.1.1.9:7000");
  fragment[7] = 1;
  const Bytes packets[] = {fragment,
                           make_segment("10.2.0.1:64511", "10.1.1.9:7000"),
                           make_segment("10.1.2.9:64512", "10.1.1.9:22"),
                           make_segment("10.1.2.9:7000", "10.1.1.9:22"),
                           make_segment("10.1.2.9:7000", "10.1.1.9:64512", TH_SYN),
                           make_segment("10.1.2.9:7000", "10.1.1.1:64512"),
                           make_segment("10.1.2.9:7000", "10.1.1.7:64512"),
                           make_datagram("10.1.2.9:64512", "10.1.1.9:7000"),
                           make_datagram("10.2.0.1:7400", "10.1.1.8:7400"),
                           make_tagged_datagram("10.2.0.1:7400", "10.1.1.8:53"),
                           make_tagged_datagram("10.2.0.1:7400", "10.1.1.7:7400")};
  for (const Bytes& packet : packets)
    EXPECT_EQ(classify_bare(packet), "missing_tag") << "index=" << &packet - packets;
  EXPECT_EQ(classify_inside(make_segment("10.1.2.9:7000", "10.1.1.1:64512")), "source_not_owned");
}

TEST_F(NodeTrafficTest, EnforcedAddressOfANodeInAnotherNetworkIsNoException) {
  const Bytes outbound = make_segment("10.1.2.9:7000", "10.2.0.1:64512");
  EXPECT_EQ(classify_inside(outbound), "source_not_owned");
  EXPECT_EQ(classify_bare(make_segment("10.1.1.1:64512", "10.1.2.9:7000")), "missing_tag");

  options.hosted_nodes = {parse_endpoint("10.1.2.9:7000")};
  EXPECT_EQ(classify_inside(outbound), "upstream");

  // An old state may not show that the address has moved here, and the next lease can depend on it.
  options.hosted_nodes = {};
  end_lease();
  EXPECT_EQ(classify_inside(outbound), "source_not_owned");
  region.replicas[2].endpoint = parse_endpoint("10.2.0.1:7000");
  EXPECT_EQ(classify_inside(outbound), "upstream");
}

TEST_F(NodeTrafficTest, AdministratorsAndOtherTrafficOfANodesHostStayTagged) {
  EXPECT_EQ(classify_inside(make_segment("10.1.1.9:7000", "10.1.2.1:40000")), "tag bob");
  EXPECT_EQ(classify_inside(make_segment("10.1.1.9:40000", "10.1.2.9:443")), "tag bob");
  EXPECT_EQ(classify_inside(make_datagram("10.1.1.8:40000", "10.1.2.1:53")), "tag bob");
}

TEST_F(NodeTrafficTest, DatagramsOfARouterBehindThisOneAreNotTaggedAgain) {
  options.customer_prefixes = {parse_prefix("10.1.1.7/32")};
  for (const std::string address : {"10.1.1.8", "10.1.1.7"}) {
    EXPECT_EQ(classify_inside(make_tagged_datagram(address + ":40000", "10.2.0.1:7400")),
              "upstream");
    EXPECT_EQ(classify_bare(make_tagged_datagram("10.2.0.1:40000", address + ":7400")), "deliver");
  }
}

TEST_F(NodeTrafficTest, ProviderLeavesUnknownNodesToItsCustomersRouter) {
  options.customer_prefixes = {parse_prefix("10.2.0.0/16"), parse_prefix("10.1.3.0/24")};
  expect_native_connection("10.2.0.1:64512", "10.3.0.1:7000");
  EXPECT_EQ(classify_bare(make_tagged_datagram("10.3.0.1:1", "10.2.0.1:7400")), "deliver");
  EXPECT_EQ(classify_bare(make_segment("10.1.1.1:7000", "10.2.0.1:64512")), "missing_tag");
  EXPECT_EQ(classify_bare(make_segment("10.3.0.1:7000", "10.1.3.1:64512")), "missing_tag");
}

TEST_F(NodeTrafficTest, NodeOfAnotherAlliancesCustomerNeedsAHostEntryAfterTheActivation) {
  region.active_version = kProtocolVersion4;
  options.customer_prefixes = {parse_prefix("10.2.0.0/16"), parse_prefix("10.2.0.1/32")};
  expect_native_connection("10.2.0.1:64512", "10.3.0.1:7000");
  EXPECT_EQ(classify_bare(make_tagged_datagram("10.3.0.1:1", "10.2.0.1:7400")), "deliver");
  EXPECT_EQ(classify_bare(make_tagged_datagram("10.3.0.1:1", "10.2.0.2:7400")), "missing_tag");
  EXPECT_EQ(classify_bare(make_packet("192.0.2.1", "10.2.0.2")), "deliver");
}

TEST_F(NodeTrafficTest, ProvidersAddressIsARoutersOnlyIfTheListGivesItToThatCustomer) {
  const auto classify_with = [&](const std::vector<std::string_view>& customer_prefixes) {
    options.customer_prefixes = transform_elements(customer_prefixes, parse_prefix);
    return classify_bare(make_tagged_datagram("10.2.0.1:40000", "10.1.1.7:7400"));
  };
  alice.prefixes = PrefixList(std::vector{parse_prefix("10.1.1.0/24")});
  EXPECT_EQ(classify_with({"10.1.0.0/16"}), "missing_tag");
  EXPECT_EQ(classify_with({"10.1.1.0/24", "10.1.2.0/24"}), "missing_tag");
  EXPECT_EQ(classify_with({"10.1.1.4/30"}), "missing_tag");
  EXPECT_EQ(classify_with({"10.1.1.4/30", "10.1.2.0/24"}), "deliver");
}

TEST_F(NodeTrafficTest, ProviderValidatesForAMemberWhoseRouterIsElsewhere) {
  options.customer_prefixes = {parse_prefix("10.1.2.0/25")};
  const Bytes packet = make_datagram("10.2.0.1:50000", "10.1.2.1:3784");
  EXPECT_EQ(classify_bare(packet), "missing_tag");
  bob.routers[0].descriptor.outside = parse_endpoint("10.1.2.2:7400");
  EXPECT_EQ(classify_bare(packet), "deliver");
}

TEST_F(NodeTrafficTest, UnlistedAddressOfALinkSendsOnlyIcmpErrors) {
  options.link_subnets = make_ranges({"10.1.2.0/29"});
  options.link_addresses = options.unused_link_addresses = make_ranges({"10.1.2.4/30"});
  const Bytes original = make_packet("192.0.2.1", "10.1.1.1");
  EXPECT_EQ(classify_inside(make_icmp_error("10.1.2.5", "192.0.2.1", original)), "upstream");
  EXPECT_EQ(classify_inside(make_packet("10.1.2.5", "10.1.2.1")), "source_not_owned");
  EXPECT_EQ(classify_inside(make_packet("10.1.2.5", "192.0.2.1")), "source_not_owned");
  options.routing_peers = {parse_address("10.1.2.1"), parse_address("10.1.2.5")};
  EXPECT_EQ(classify_inside(make_packet("10.1.2.5", "10.1.2.1")), "source_not_owned");
  EXPECT_EQ(classify_inside(make_segment("10.1.2.5:40000", "10.1.2.1:179")), "upstream");
}

TEST_F(NodeTrafficTest, RoutingSessionsPassBetweenListedAddressesOnly) {
  options.routing_peers = {parse_address("10.2.0.1"), parse_address("10.1.1.1")};
  EXPECT_EQ(classify_bare(make_segment("10.2.0.2:40000", "10.1.1.1:179")), "missing_tag");
  EXPECT_EQ(classify_bare(make_segment("10.2.0.1:40000", "10.1.1.1:22")), "missing_tag");
  EXPECT_EQ(classify_bare(make_segment("10.2.0.1:179", "10.1.1.1:22", TH_SYN)), "missing_tag");
  has_state = false;
  expect_native_connection("10.1.1.1:179", "10.2.0.1:40000");
  expect_native_connection("10.1.1.1:40000", "10.2.0.1:179");
  EXPECT_EQ(classify_bare(make_datagram("10.2.0.1:50000", "10.1.1.1:4784")), "deliver");
}

TEST_F(NodeTrafficTest, OnlyABfdEchoPassesFromARoutingPeerToItself) {
  options.routing_peers = {parse_address("10.1.1.1")};
  EXPECT_EQ(classify_bare(make_datagram("10.1.1.1:50000", "10.1.1.1:3785")), "deliver");
  EXPECT_EQ(classify_bare(make_datagram("10.1.1.1:50000", "10.1.1.1:3784")), "missing_tag");
  EXPECT_EQ(classify_bare(make_segment("10.1.1.1:179", "10.1.1.1:3785")), "missing_tag");
  EXPECT_EQ(classify_bare(make_datagram("10.1.1.2:50000", "10.1.1.2:3785")), "missing_tag");
}

TEST_F(NodeTrafficTest, NoExceptionCarriesASourceRoute) {
  options.routing_peers = {parse_address("10.3.0.1"), parse_address("10.1.1.2")};
  options.customer_prefixes = {parse_prefix("10.2.0.0/16"), parse_prefix("192.0.2.0/24")};
  options.link_addresses = make_ranges({"198.51.100.2/32"});
  const Bytes packets[] = {make_segment("10.3.0.1:64512", "10.1.1.9:7000"),
                           make_tagged_datagram("10.3.0.1:7400", "10.1.1.8:7400"),
                           make_segment("10.3.0.1:40000", "10.1.1.2:179"),
                           make_segment("10.3.0.1:7000", "10.2.0.1:64512"),
                           make_datagram("10.3.0.1:1", "192.0.2.1:1"),
                           make_datagram("10.3.0.1:1", "198.51.100.2:1")};
  for (const Bytes& packet : packets) {
    SCOPED_TRACE(testing::Message() << "index=" << &packet - packets);
    EXPECT_EQ(classify_bare(packet), "deliver");
    EXPECT_EQ(classify_bare(add_source_route(packet)), "missing_tag");
  }
  const Bytes error = make_icmp_error("10.3.0.1", "10.1.1.2", make_packet("10.1.1.2", "192.0.2.1"));
  EXPECT_EQ(classify_bare(add_source_route(error)), "missing_tag");
  EXPECT_EQ(classify_inside(add_source_route(packets[2])), "source_not_owned");
  EXPECT_EQ(classify_bare(add_source_route(make_datagram("203.0.113.1:1", "10.1.1.2:1"))),
            "deliver");
}

TEST_F(NodeTrafficTest, IcmpErrorFromAMembersAddressLosesThatAddress) {
  const auto classify_error = [&](const char* source, const char* sender, const char* target) {
    return classify_bare(make_icmp_error(source, "10.1.1.1", make_packet(sender, target)));
  };
  EXPECT_EQ(classify_error("10.2.0.1", "10.1.1.1", "192.0.2.1"), "deliver from dummy");
  EXPECT_EQ(classify_error("192.0.2.9", "10.1.1.1", "192.0.2.1"), "deliver");
  EXPECT_EQ(classify_error("10.2.0.1", "10.1.1.2", "192.0.2.1"), "missing_tag");
  EXPECT_EQ(classify_error("10.2.0.1", "10.1.1.1", "10.1.2.1"), "deliver from dummy");

  Bytes error =
      make_icmp_error("2001:db8:2::1", "2001:db8:1::1", make_packet("2001:db8:1::1", "3fff::1"));
  EXPECT_EQ(classify_bare(error), "deliver from dummy");
  constexpr std::uint8_t kEchoRequest = 128;
  error[kIpv6HeaderSize] = kEchoRequest;
  EXPECT_EQ(classify_bare(error), "missing_tag");
}

TEST(IcmpErrorTest, ReplacingTheSourceKeepsTheChecksum) {
  for (const auto& [source, expected] :
       {std::pair("10.2.0.1", "192.0.0.8"), std::pair("2001:db8::1", "100:0:0:1::1")}) {
    Bytes error = make_icmp_error(source, source, make_packet(source, source));
    const ByteView covered =
        ByteView(error).first(error[0] >> 4 == 4 ? kIpv4HeaderSize : error.size());
    const std::uint16_t sum = sum_words(covered);
    replace_icmp_source(error);
    EXPECT_EQ(to_string(parse_packet_fields(error).source.address), expected);
    EXPECT_EQ(sum_words(covered), sum);
  }
}

}  // namespace
}  // namespace zanmere
