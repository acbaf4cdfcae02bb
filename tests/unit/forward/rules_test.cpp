#include "alliance/stage_lookup.h"
#include "net/embedded_address.h"
#include "unit/forward/rules_fixture.h"

namespace zanmere {
namespace {

struct EmbeddedSource {
  const char* name;
  /// They embed 10.1.1.1, 10.1.2.1 and 192.0.2.1.
  const char* of_alice;
  const char* of_bob;
  const char* of_non_member;
};

constexpr EmbeddedSource kEmbeddedSources[] = {
    {"Nat64", "64:ff9b::10.1.1.1", "64:ff9b::10.1.2.1", "64:ff9b::192.0.2.1"},
    {"LocalNat64Of96", "64:ff9b:1:fffe::a01:101", "64:ff9b:1:fffe::a01:201",
     "64:ff9b:1:fffe::c000:201"},
    {"LocalNat64Of64", "64:ff9b:1:7:a:101:100:0", "64:ff9b:1:7:a:102:100:0",
     "64:ff9b:1:7:c0:2:100:0"},
    {"LocalNat64Of56", "64:ff9b:1:70a:1:101::", "64:ff9b:1:70a:1:201::", "64:ff9b:1:7c0:0:201::"},
    {"LocalNat64Of48", "64:ff9b:1:a01:1:100::", "64:ff9b:1:a01:2:100::", "64:ff9b:1:c000:2:100::"},
    {"SixToFour", "2002:a01:101::1", "2002:a01:201:5::1", "2002:c000:201::a01:201"},
    {"TeredoClient", "2001:0:c000:209::f5fe:fefe", "2001:0:c000:209::f5fe:fdfe",
     "2001:0:c000:209::3fff:fdfe"},
    {"TeredoServer", "2001:0:a01:101::3fff:fdfe", "2001:0:a01:201::3fff:fdfe",
     "2001:0:c000:201::a01:201"},
    {"Compatible", "::10.1.1.1", "::10.1.2.1", "::192.0.2.1"},
    {"Translated", "::ffff:0:10.1.1.1", "::ffff:0:10.1.2.1", "::ffff:0:192.0.2.1"},
};

struct EmbeddedSourceTest : RulesFixture, testing::WithParamInterface<EmbeddedSource> {};

TEST_P(EmbeddedSourceTest, IsNoRightOfTheOwnerOfItsIpv6Prefix) {
  const RangeSet prefixes = make_ranges({"64:ff9b::/32", "2002::/16", "2001::/32", "::/64"});
  region.protected_ranges = region.protected_ranges | prefixes;
  region.delegation->ranges = region.delegation->ranges | prefixes;
  bob.owned = bob.owned | prefixes;
  EXPECT_EQ(classify_tagged("bob", make_packet(GetParam().of_alice, "2001:db8:1::1")),
            "source_not_owned");
}

TEST_P(EmbeddedSourceTest, CountsAsItsIpv4Address) {
  const EmbeddedSource& row = GetParam();
  const Bytes from_bob = make_packet(row.of_bob, "2001:db8:1::1");
  EXPECT_EQ(classify_bare(from_bob), "missing_tag");
  EXPECT_EQ(classify_tagged("bob", from_bob), "deliver");
  EXPECT_EQ(classify_tagged("edge", from_bob), "source_not_owned");
  EXPECT_EQ(classify_bare(make_packet(row.of_non_member, "2001:db8:1::1")), "deliver");
  EXPECT_EQ(classify_inside(make_packet(row.of_alice, "2001:db8:2::1")), "tag bob");
  EXPECT_EQ(classify_inside(make_packet(row.of_bob, "2001:db8:2::1")), "source_not_owned");
  // Only a relay or translator, which may be anywhere, can deliver to such an address.
  EXPECT_EQ(classify_inside(make_packet("2001:db8:1::1", row.of_bob)), "upstream");

  options.customer_prefixes = {make_prefix(parse_address(row.of_bob), 128)};
  EXPECT_EQ(classify_inside(make_packet(row.of_bob, "3fff::1")), "upstream");
  EXPECT_EQ(classify_inside(from_bob), "missing_tag");
}

TEST_P(EmbeddedSourceTest, KeepsItsRulesIfAMemberRegistersItsIpv6Prefix) {
  const EmbeddedSource& row = GetParam();
  region.protected_ranges = region.protected_ranges | get_embedding_addresses();
  EXPECT_EQ(classify_inside(make_packet(row.of_alice, "2001:db8:2::1")), "tag bob");
  EXPECT_EQ(classify_tagged("bob", make_packet(row.of_bob, "2001:db8:1::1")), "deliver");
  EXPECT_EQ(classify_bare(make_packet(row.of_bob, "2001:db8:1::1")), "missing_tag");
  EXPECT_EQ(classify_bare(make_packet(row.of_non_member, "2001:db8:1::1")), "deliver");
  EXPECT_EQ(classify_inside(make_packet("2001:db8:1::1", row.of_non_member)), "upstream");
}

INSTANTIATE_TEST_SUITE_P(Rules, EmbeddedSourceTest, testing::ValuesIn(kEmbeddedSources),
                         [](const auto& entry) { return entry.param.name; });

struct RulesTest : RulesFixture {
  Bytes to_bob = make_packet("10.1.1.1", "10.1.2.1");
  Bytes from_bob = make_packet("10.1.2.1", "10.1.1.1");
  Bytes bob_to_remote = make_packet("10.1.2.1", "10.2.0.1");
  Bytes remote_to_bob = make_packet("10.2.0.1", "10.1.2.1");
  Bytes unlisted = make_packet("198.51.100.1", "192.0.2.1");
};

TEST_F(RulesTest, SixToFourSiteKeepsItsStageUnlessARelayHasRegisteredAllSites) {
  const RangeSet site = make_ranges({"2002:c000:201::/48"});
  region.protected_ranges = region.protected_ranges | site;
  region.delegation->ranges = region.delegation->ranges | site;
  alice.owned = alice.owned | site;
  EXPECT_EQ(classify_bare(make_packet("2001:db8:2::1", "2002:c000:201::1")), "missing_tag");
  EXPECT_EQ(classify_bare(make_packet("2002:c000:201::1", "2001:db8:1::1")), "missing_tag");
  EXPECT_EQ(classify_tagged("bob", make_packet("2001:db8:2::1", "2002:c000:201::1")), "deliver");
  EXPECT_EQ(classify_inside(make_packet("2002:c000:201::1", "2001:db8:2::1")), "tag bob");
  EXPECT_EQ(find_lowest_stage(region, site), Stage::kEnforced);

  region.protected_ranges = region.protected_ranges | make_ranges({"2002::/16"});
  EXPECT_EQ(find_lowest_stage(region, site), std::nullopt);
}

TEST_F(RulesTest, EveryLayoutOfALocalNat64SourceCountsWhateverItsOtherBits) {
  for (const char* source :
       {"64:ff9b:1:a00:0:900:0:1", "64:ff9b:1:a01:ff02:100:c000:201", "64:ff9b:1:70a:1:201:0:1",
        "64:ff9b:1:7:a:102:100:1", "64:ff9b:1:7::a00:0", "64:ff9b:1:a01::c000:201"}) {
    EXPECT_EQ(classify_bare(make_packet(source, "2001:db8:1::1")), "missing_tag") << source;
  }
}

TEST_F(RulesTest, OwnEmbeddedAddressDoesNotAdmitAnotherMembers) {
  // Each source embeds an address of Alice and one of Bob.
  for (const char* source : {"64:ff9b:1:a01:1:100:a01:201", "64:ff9b:1:a01:2:100:a01:101",
                             "2001:0:a01:201::f5fe:fefe"}) {
    EXPECT_EQ(classify_inside(make_packet(source, "2001:db8:2::1")), "source_not_owned") << source;
    EXPECT_EQ(classify_tagged("bob", make_packet(source, "2001:db8:1::1")), "source_not_owned")
        << source;
  }
  EXPECT_EQ(classify_inside(make_packet("64:ff9b:1:a01:1:100:a01:102", "2001:db8:2::1")),
            "tag bob");
}

TEST_F(RulesTest, EdgeRouterUsesAddressesOfItsUpstreamNatively) {
  options.link_addresses = make_ranges({"198.51.100.2/32", "10.1.2.2/32"});
  options.interior_prefixes = {parse_prefix("10.1.2.0/24")};
  for (const char* address : {"198.51.100.2", "10.1.2.2"}) {
    EXPECT_EQ(classify_inside(make_packet(address, "10.2.0.1")), "upstream");
    EXPECT_EQ(classify_bare(make_packet("192.0.2.1", address)), "deliver");
  }
  EXPECT_EQ(classify_bare(make_packet("10.2.0.1", "10.1.2.2")), "missing_tag");
  EXPECT_EQ(classify_inside(make_packet("10.1.2.2", "10.1.1.1")), "missing_tag");
  EXPECT_EQ(classify_inside(unlisted), "source_not_owned");
}

TEST_F(RulesTest, InsideHostCannotUseAnotherMembersAddressOfTheLink) {
  options.link_addresses = make_ranges({"198.51.100.0/29", "10.1.2.0/29"});
  options.unused_link_addresses = options.link_addresses - make_ranges({"10.1.2.2/32"});
  options.routing_peers = {parse_address("10.1.2.3")};
  for (const char* source : {"10.1.2.3", "10.1.2.5"})
    EXPECT_EQ(classify_inside(make_packet(source, "192.0.2.1")), "source_not_owned") << source;
  for (const char* source : {"10.1.2.2", "198.51.100.5"})
    EXPECT_EQ(classify_inside(make_packet(source, "192.0.2.1")), "upstream") << source;
}

TEST_F(RulesTest, ProviderWithoutALeasePassesOnlyTheOutboundTrafficOfAMember) {
  options.customer_prefixes = {parse_prefix("10.1.0.0/16")};
  bob.routers[0].descriptor.outside = parse_endpoint("10.1.2.9:7400");
  EXPECT_EQ(classify_inside(to_bob), "tag bob");
  EXPECT_EQ(classify_inside(from_bob), "missing_tag");
  EXPECT_EQ(classify_bare(from_bob), "missing_tag");
  EXPECT_EQ(classify_bare(remote_to_bob), "missing_tag");
  end_lease();
  EXPECT_EQ(classify_inside(make_packet("10.1.2.1", "192.0.2.1")), "upstream");
  EXPECT_EQ(classify_bare(make_packet("192.0.2.1", "10.1.2.1")), "no_lease");
  EXPECT_EQ(classify_bare(make_packet("192.0.2.1", "10.1.1.1")), "no_lease");
}

TEST_F(RulesTest, ProviderWithoutALeasePassesNoCustomerToItsOwnHosts) {
  options.customer_prefixes = {parse_prefix("192.0.2.0/24")};
  const Bytes to_provider = make_packet("192.0.2.1", "10.1.1.1");
  EXPECT_EQ(classify_inside(to_provider), "upstream");
  end_lease();
  EXPECT_EQ(classify_inside(to_provider), "no_lease");
  EXPECT_EQ(classify_inside(make_packet("192.0.2.1", "10.1.2.1")), "upstream");
  options.deliver_bare_without_lease = true;
  EXPECT_EQ(classify_inside(to_provider), "upstream");
}

TEST_F(RulesTest, CustomerAcceptsItsProvidersSourcesFromTheInsideOnly) {
  options.interior_prefixes = {parse_prefix("10.1.0.0/22")};
  EXPECT_EQ(classify_inside(from_bob), "deliver");
  EXPECT_EQ(classify_inside(bob_to_remote), "no_route");
  EXPECT_EQ(classify_bare(from_bob), "missing_tag");
  EXPECT_EQ(table->get_interior_addresses(), make_ranges({"10.1.0.0/24", "10.1.2.0/23"}));
}

TEST_F(RulesTest, PacketHasTheLowerStageOfItsAddresses) {
  for (const Participant* joining : {&alice, &bob}) {
    region.stages = {joining->owned, joining->owned};
    EXPECT_EQ(classify_inside(to_bob), "upstream");
    EXPECT_EQ(classify_bare(from_bob), "deliver");
    EXPECT_EQ(classify_tagged("bob", from_bob), "deliver");
    region.stages.untagged = {};
    EXPECT_EQ(classify_inside(to_bob), "tag bob");
    EXPECT_EQ(classify_bare(from_bob), "deliver (missing_tag)");
    EXPECT_EQ(classify_tagged("bob", from_bob), "deliver");
    region.stages = {};
    EXPECT_EQ(classify_bare(from_bob), "missing_tag");
  }
}

TEST_F(RulesTest, TrialPassesAForgottenSiteAndWeakensNoEnforcedAddress) {
  region.stages.unenforced = bob.owned | make_ranges({"10.1.1.128/25"});
  EXPECT_EQ(classify_inside(bob_to_remote), "upstream (source_not_owned)");
  EXPECT_EQ(classify_tagged("edge", from_bob), "deliver (source_not_owned)");
  EXPECT_EQ(classify_inside(unlisted), "source_not_owned");
  const Bytes enforced = make_packet("10.2.0.1", "10.1.1.1");
  EXPECT_EQ(classify_bare(enforced), "missing_tag");
  EXPECT_EQ(classify_tagged("bob", enforced), "source_not_owned");
  end_lease();
  EXPECT_EQ(classify_inside(to_bob), "upstream");
  EXPECT_EQ(classify_bare(from_bob), "no_lease");
}

TEST_F(RulesTest, NetworkOnTrialPassesAddressesThatItHasNotListed) {
  region.stages.unenforced = alice.owned;
  EXPECT_EQ(classify_inside(unlisted), "upstream (source_not_owned)");
  EXPECT_EQ(classify_bare(unlisted), "deliver (no_route)");
  EXPECT_EQ(classify_bare(remote_to_bob), "missing_tag");
}

TEST_F(RulesTest, PassesNativelyOnlyAfterLeavingOrWithTheSetting) {
  has_state = false;
  end_lease();
  EXPECT_EQ(classify_inside(to_bob), "no_lease");
  EXPECT_EQ(classify_bare(from_bob), "no_lease");
  options.pass_until_enrolled = true;
  EXPECT_EQ(classify_inside(to_bob), "upstream");
  EXPECT_EQ(classify_bare(from_bob), "deliver");
  has_state = true;
  EXPECT_EQ(classify_inside(to_bob), "no_lease");
  EXPECT_EQ(classify_bare(from_bob), "missing_tag");
  authorization.has_left = true;
  EXPECT_EQ(classify_inside(to_bob), "upstream");
  EXPECT_EQ(classify_bare(from_bob), "deliver");
}

TEST_F(RulesTest, FurtherSenderMaySendButDoesNotReceive) {
  alice.sendable = edge.sendable = make_ranges({"10.1.2.0/25"});
  EXPECT_EQ(classify_inside(bob_to_remote), "tag edge");
  EXPECT_EQ(classify_inside(make_packet("10.1.2.128", "10.2.0.1")), "source_not_owned");
  EXPECT_EQ(classify_inside(to_bob), "tag bob");
  EXPECT_EQ(classify_tagged("edge", remote_to_bob), "no_route");
  EXPECT_EQ(classify_tagged("edge", from_bob), "deliver");
  EXPECT_EQ(classify_tagged("bob", from_bob), "deliver");
  EXPECT_EQ(classify_bare(from_bob), "missing_tag");
  edge.sendable = {};
  EXPECT_EQ(classify_tagged("edge", from_bob), "source_not_owned");
}

TEST_F(RulesTest, BothPartiesOfATransferReceive) {
  alice.sendable = alice.receivable = bob.owned;
  EXPECT_EQ(classify_tagged("edge", remote_to_bob), "deliver");
  EXPECT_EQ(classify_bare(make_packet("192.0.2.1", "10.1.2.1")), "deliver");
  EXPECT_EQ(classify_bare(remote_to_bob), "missing_tag");
}

TEST_F(RulesTest, BorderForwardsDuringATransferInWhicheverOrderTheOwnersChange) {
  is_border = true;
  const RangeSet moved = make_ranges({"10.1.2.0/24"});
  for (Participant* party : {&bob, &edge, &parent.participants[1], &remote})
    party->sendable = party->receivable = moved;
  for (const int changed_sides : {0, 1, 2, 3}) {
    bob.owned = (changed_sides & 1) != 0 ? RangeSet() : moved;
    remote.owned = (changed_sides & 2) != 0 ? remote.owned | moved : remote.owned;
    EXPECT_EQ(classify_tagged("remote", remote_to_bob), "tag bob");
    EXPECT_EQ(classify_tagged("sibling", remote_to_bob), "tag bob");
    EXPECT_EQ(classify_tagged("alice", to_bob), "tag remote");
    EXPECT_EQ(classify_tagged("sibling", to_bob), "tag remote");
    EXPECT_EQ(classify_tagged("remote", from_bob), "tag alice");
    EXPECT_EQ(classify_tagged("bob", bob_to_remote), "tag remote");
    EXPECT_EQ(classify_tagged("alice", bob_to_remote), "source_not_owned");
  }
}

TEST_F(RulesTest, RemovalOfAParticipantLeavesLaterOnesIntact) {
  is_border = true;
  EXPECT_EQ(classify_tagged("remote", remote_to_bob), "tag bob");
  region.participants.erase(region.participants.begin() + 1);
  EXPECT_EQ(classify_tagged("remote", remote_to_bob), "tag bob");
  EXPECT_EQ(classify_tagged("remote", make_packet("10.2.0.1", "10.1.1.1")), "no_route");
  EXPECT_EQ(classify_tagged("sibling", make_packet("10.1.1.1", "10.2.0.1")), "source_not_owned");
}

}  // namespace
}  // namespace zanmere
