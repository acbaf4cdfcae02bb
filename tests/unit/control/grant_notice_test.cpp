#include "control/grant_notice.h"

#include <gtest/gtest.h>

#include "control/messages.h"
#include "unit/ledger/ledger_fixture.h"

namespace zanmere {
namespace {

GrantNotice make_notice(const char* prefix) {
  return {.awaits_admission = true, .missed_ranges = RangeSet(parse_prefix(prefix))};
}

TEST(MajorityNoticeTest, HasOnlyTheAddressesThatMostBordersList) {
  const GrantNotice genuine = make_notice("192.0.2.0/24");
  const GrantNotice forged = make_notice("0.0.0.0/0");
  EXPECT_EQ(find_majority_notice({}), GrantNotice());
  EXPECT_EQ(find_majority_notice(std::array{forged, GrantNotice()}), GrantNotice());
  EXPECT_EQ(find_majority_notice(std::array{forged, GrantNotice(), GrantNotice()}), GrantNotice());
  EXPECT_EQ(find_majority_notice(std::array{forged, genuine, GrantNotice()}), genuine);
  EXPECT_EQ(find_majority_notice(std::array{genuine, make_notice("10.0.0.0/8"), genuine}), genuine);
}

struct GrantNoticeTest : testing::Test {
  GrantNoticeTest() {
    upper.participants.push_back({.routers = {{.descriptor = make_router("border", true)}}});
    lower.delegation.emplace().ranges = RangeSet(parse_prefix("10.0.0.0/8"));
    upper.participants.front().owned = lower.delegation->ranges;
    upper.protected_ranges = lower.delegation->ranges | RangeSet(parse_prefix("192.0.2.0/23"));
    upper.stages.unenforced = RangeSet(parse_prefix("192.0.3.0/24"));
  }
  [[nodiscard]] GrantNotice derive_notice(const GrantNotice& upper_notice = {}) const {
    return derive_grant_notice(lower, upper, get_key("border"), upper_notice);
  }

  AllianceState lower;
  AllianceState upper;
};

TEST_F(GrantNoticeTest, ListsOtherAlliancesEnforcedAddressesOnlyDuringAnAdmission) {
  EXPECT_EQ(derive_notice(), GrantNotice());
  EXPECT_EQ(derive_notice(make_notice("192.0.3.0/24")), make_notice("192.0.2.0/23"));
  upper.participants.front().admission_revision = 1;
  EXPECT_EQ(derive_notice(), make_notice("192.0.2.0/24"));
  lower.delegation.reset();
  EXPECT_EQ(derive_notice(), GrantNotice());
}

TEST_F(GrantNoticeTest, ListsAddressesThatHaveLeftTheAlliance) {
  lower.delegation->ranges = lower.delegation->ranges | RangeSet(parse_prefix("192.0.2.0/24"));
  upper.participants.front().admission_revision = 1;
  EXPECT_EQ(derive_notice(), make_notice("192.0.2.0/24"));
  EXPECT_TRUE(
      derive_notice(make_notice("10.1.0.0/16")).missed_ranges.contains(parse_address("10.1.0.1")));
}

TEST_F(GrantNoticeTest, FitsARoutersMessageForAnyNumberOfRanges) {
  upper.participants.front().admission_revision = 1;
  for (const std::size_t range_count : {kMaxMissedRangeCount, kMaxMissedRangeCount + 1}) {
    upper.protected_ranges = RangeSet(list_isolated_addresses("2001:db8::/32", range_count));
    const GrantNotice notice = derive_notice();
    EXPECT_TRUE((upper.protected_ranges - notice.missed_ranges).empty());
    EXPECT_LE(notice.missed_ranges.get_range_count(), kMaxMissedRangeCount);
    EXPECT_EQ(std::get<GrantNotice>(decode_message(encode_message(notice), kMaxRouterElementCount)),
              notice);
  }
}

}  // namespace
}  // namespace zanmere
