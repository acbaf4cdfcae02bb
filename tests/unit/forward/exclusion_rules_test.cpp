#include "unit/forward/rules_fixture.h"

namespace zanmere {
namespace {

constexpr const char* kExcludedAddress = "10.1.3.1";
constexpr const char* kNonMemberAddress = "192.0.2.1";

/// 10.1.3.0/24 is unprotected.
struct ExclusionRulesTest : RulesFixture {
  ExclusionRulesTest() { region.protected_ranges = region.protected_ranges - RangeSet(excluded); }

  /// Returns the outcomes of a packet from `kExcludedAddress` to `remote_address` and of its reply.
  std::string classify_exchange(const char* remote_address) {
    const std::string outbound = classify_inside(make_packet(kExcludedAddress, remote_address));
    return outbound + ", " + classify_bare(make_packet(remote_address, kExcludedAddress));
  }

  Prefix excluded = parse_prefix("10.1.3.0/24");
  PrefixList covering{parse_prefix("10.1.0.0/22")};
};

TEST_F(ExclusionRulesTest, RangePassesItsHolderNatively) {
  alice.prefixes = covering;
  EXPECT_EQ(classify_exchange(kNonMemberAddress), "upstream, deliver");
  EXPECT_EQ(classify_exchange("10.1.2.1"), "upstream, deliver");
}

TEST_F(ExclusionRulesTest, RangePassesAFurtherSenderNatively) {
  alice.shared = RangeSet(excluded);
  EXPECT_EQ(classify_exchange(kNonMemberAddress), "upstream, deliver");
}

TEST_F(ExclusionRulesTest, RangePassesTheReceiverOfATransferNatively) {
  alice.incoming_prefixes = covering;
  EXPECT_EQ(classify_exchange(kNonMemberAddress), "upstream, deliver");
}

TEST_F(ExclusionRulesTest, RangePassesNoOtherMember) {
  bob.prefixes = covering;
  EXPECT_EQ(classify_exchange(kNonMemberAddress), "source_not_owned, no_route");
}

TEST_F(ExclusionRulesTest, ExclusionOfAnotherMembersAddressesHasNoEffect) {
  alice.prefixes = covering;
  alice.exclusions = {parse_prefix("10.1.2.0/24")};
  EXPECT_EQ(classify_inside(make_packet("10.1.2.1", kNonMemberAddress)), "source_not_owned");
  EXPECT_EQ(classify_bare(make_packet(kNonMemberAddress, "10.1.2.1")), "no_route");
}

}  // namespace
}  // namespace zanmere
