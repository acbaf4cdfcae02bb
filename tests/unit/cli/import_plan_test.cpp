#include "cli/import_plan.h"

#include <gmock/gmock.h>

#include "base/error.h"
#include "cli/output.h"

namespace zanmere {
namespace {

using testing::ElementsAre;
using testing::IsEmpty;

constexpr std::chrono::sys_seconds kNow{std::chrono::seconds(1'700'000'000)};
constexpr std::uint32_t kOwnAsn = 64'500;

class ImportPlanTest : public testing::Test {
 protected:
  void add_row(std::uint32_t asn, const char* prefix, int lifetime_s = 0) {
    file.origins.push_back({asn, parse_prefix(prefix), kNow + std::chrono::seconds(lifetime_s)});
  }

  static PrefixList make_list(const std::vector<const char*>& texts) {
    std::vector<Prefix> prefixes(texts.size());
    std::ranges::transform(texts, prefixes.begin(), parse_prefix);
    return PrefixList(prefixes);
  }

  [[nodiscard]] MemberDifference get_difference() const {
    const Difference difference = plan_import(file, member, options, kNow).difference;
    return difference.empty() ? MemberDifference{} : difference.front();
  }

  [[nodiscard]] std::vector<std::string> list_exclusions() const {
    return format_prefixes(get_difference().excluded);
  }

  PrefixFile file;
  Participant member{.name = "member"};
  ImportOptions options{.asns = {kOwnAsn}};
};

TEST_F(ImportPlanTest, ExcludesOnlyAddressesWhoseLongestRoaIsForeign) {
  add_row(1, "10.0.0.0/8");
  add_row(kOwnAsn, "10.0.0.0/14");
  add_row(2, "10.0.0.0/14");
  add_row(3, "10.1.0.0/16");
  add_row(kOwnAsn, "10.1.0.0/18");
  add_row(0, "10.2.0.0/16");
  add_row(4, "10.3.0.0/16", -1);
  EXPECT_THAT(list_exclusions(), ElementsAre("10.1.64.0/18", "10.1.128.0/17"));
}

TEST_F(ImportPlanTest, ExcludesNoAddressWithAFurtherSender) {
  add_row(kOwnAsn, "10.0.0.0/15");
  add_row(1, "10.1.0.0/16");
  options.shared_ranges = RangeSet(parse_prefix("10.1.0.0/17"));
  EXPECT_THAT(list_exclusions(), ElementsAre("10.1.128.0/17"));
}

TEST_F(ImportPlanTest, EachOverrideKeepsANestedRange) {
  add_row(kOwnAsn, "10.0.0.0/15");
  add_row(1, "10.1.0.0/16");
  for (const ImportOptions& variant :
       {ImportOptions{.asns = {kOwnAsn, 1}}, ImportOptions{.asns = {kOwnAsn}, .keeps_nested = true},
        ImportOptions{.asns = {kOwnAsn}, .ignored_prefixes = {parse_prefix("10.1.0.0/16")}}}) {
    options = variant;
    EXPECT_THAT(list_exclusions(), IsEmpty());
  }
}

TEST_F(ImportPlanTest, ExcludesInsideARegisteredPrefixOfAMemberOnly) {
  add_row(kOwnAsn, "10.0.0.0/15");
  add_row(1, "10.1.0.0/16");
  member.prefixes = make_list({"10.0.0.0/15", "10.1.0.0/17"});
  EXPECT_THAT(list_exclusions(), ElementsAre("10.1.128.0/17"));
  member.kind = ParticipantKind::kAlliance;
  EXPECT_THAT(list_exclusions(), IsEmpty());
}

TEST_F(ImportPlanTest, RepeatsAnExclusionThatAWithdrawalEnds) {
  add_row(kOwnAsn, "10.0.0.0/14");
  add_row(1, "10.1.0.0/16");
  member.prefixes = make_list({"10.0.0.0/15"});
  member.exclusions = make_list({"10.1.0.0/16"});
  EXPECT_THAT(list_exclusions(), IsEmpty());
  options.allows_withdrawals = true;
  EXPECT_THAT(list_exclusions(), ElementsAre("10.1.0.0/16"));
}

TEST_F(ImportPlanTest, RefusesAnExportWhoseOwnRowsHaveAllExpired) {
  add_row(kOwnAsn, "10.0.0.0/15", -1);
  add_row(1, "10.2.0.0/16");
  EXPECT_THROW(std::ignore = get_difference(), InputError);
  options.allows_stale = true;
  EXPECT_THAT(format_prefixes(get_difference().added), ElementsAre("10.0.0.0/15"));
}

TEST_F(ImportPlanTest, Bgpq4ListPrunesItsOwnFamilyOnly) {
  file.format = PrefixFileFormat::kBgpq4;
  add_row(0, "10.0.0.0/16");
  member.prefixes = make_list({"10.1.0.0/16", "2001:db8::/32"});
  options.allows_withdrawals = true;
  EXPECT_THAT(format_prefixes(get_difference().withdrawn), ElementsAre("10.1.0.0/16"));
}

}  // namespace
}  // namespace zanmere
