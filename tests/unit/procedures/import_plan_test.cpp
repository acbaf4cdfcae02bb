#include "procedures/import_plan.h"

#include <gmock/gmock.h>

#include "base/error.h"
#include "base/search.h"

namespace zanmere {
namespace {

using testing::ElementsAre;
using testing::HasSubstr;
using testing::IsEmpty;

constexpr std::chrono::sys_seconds kNow{std::chrono::seconds(1'700'000'000)};
constexpr std::uint32_t kOwnAsn = 64'500;

PrefixList make_list(const std::vector<const char*>& texts) {
  return PrefixList(transform_elements(texts, parse_prefix));
}

std::vector<std::string> format_list(const std::vector<Prefix>& prefixes) {
  return transform_elements(prefixes, [](const Prefix& prefix) { return to_string(prefix); });
}

class ImportPlanTest : public testing::Test {
 protected:
  void add_row(std::uint32_t asn, const char* prefix, int lifetime_s = 0) {
    file.origins.push_back({asn, parse_prefix(prefix), kNow + std::chrono::seconds(lifetime_s)});
  }

  /// Registers and enforces the prefixes.
  void assign_prefixes(Participant& owner, const std::vector<const char*>& texts) {
    owner.prefixes = make_list(texts);
    owner.owned = RangeSet(owner.prefixes);
    state.protected_ranges = state.protected_ranges | owner.owned;
  }

  void add_imported_exclusion(const char* prefix) {
    member.exclusions = member.exclusions.add_elements(make_list({prefix}));
    member.imported_exclusions = member.imported_exclusions | RangeSet(parse_prefix(prefix));
  }

  [[nodiscard]] ImportPlan make_plan() const {
    return plan_import(select_import_source(file, options, kNow), state, member, options);
  }

  [[nodiscard]] std::vector<std::string> list_exclusions() const {
    return format_list(make_plan().excluded);
  }

  [[nodiscard]] std::vector<std::string> list_reasons() const {
    return transform_elements(make_plan().notes, [](const ImportNote& note) {
      return to_string(note.prefix) + " " + std::string(to_string(note.reason));
    });
  }

  PrefixFile file;
  AllianceState state{.participants = {{.id = ParticipantId{1}, .name = "member"},
                                       {.id = ParticipantId{2}, .name = "other"}},
                      .active_version = kImportRecordVersion};
  Participant& member = state.participants[0];
  Participant& other = state.participants[1];
  ImportOptions options{.asns = {kOwnAsn}};
};

TEST_F(ImportPlanTest, ExcludesOnlyAddressesWhoseLongestRoaIsForeign) {
  add_row(1, "10.0.0.0/8");
  add_row(kOwnAsn, "10.0.0.0/14");
  add_row(3, "10.1.0.0/16");
  add_row(kOwnAsn, "10.1.0.0/18");
  add_row(0, "10.2.0.0/16");
  add_row(4, "10.3.0.0/16", -1);
  EXPECT_THAT(list_exclusions(), ElementsAre("10.1.64.0/18", "10.1.128.0/17"));
  EXPECT_THAT(list_reasons(), ElementsAre("10.1.0.0/16 nested_roa"));
}

TEST_F(ImportPlanTest, ExcludesNoAddressWithAFurtherSender) {
  add_row(kOwnAsn, "10.0.0.0/15");
  add_row(1, "10.1.0.0/16");
  other.sendable = RangeSet(parse_prefix("10.1.0.0/17"));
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
  EXPECT_THROW(std::ignore = make_plan(), InputError);
  options.allows_stale = true;
  EXPECT_THAT(format_list(make_plan().added), ElementsAre("10.0.0.0/15"));
}

TEST_F(ImportPlanTest, Bgpq4ListPrunesItsOwnFamilyOnly) {
  file.format = PrefixFileFormat::kBgpq4;
  add_row(0, "10.0.0.0/16");
  member.prefixes = make_list({"10.1.0.0/16", "2001:db8::/32"});
  options.allows_withdrawals = true;
  EXPECT_THAT(format_list(make_plan().withdrawn), ElementsAre("10.1.0.0/16"));
}

TEST_F(ImportPlanTest, PrefixWithASecondOriginPassesNatively) {
  add_row(kOwnAsn, "10.0.0.0/16");
  add_row(0, "10.0.0.0/16");
  add_row(3, "10.0.0.0/16", -1);
  for (const std::uint32_t asn : {kOwnAsn, 1U, 2U}) add_row(asn, "10.1.0.0/16");
  const ImportPlan plan = make_plan();
  EXPECT_THAT(format_list(plan.added), ElementsAre("10.0.0.0/16"));
  EXPECT_THAT(format_list(plan.native), ElementsAre("10.1.0.0/16"));
  EXPECT_THAT(plan.notes.at(0).text, HasSubstr("10.1.0.0/16, because AS1, AS2 have a ROA"));

  options.keeps_multi_origin = true;
  EXPECT_THAT(format_list(make_plan().added), ElementsAre("10.0.0.0/16", "10.1.0.0/16"));
}

TEST_F(ImportPlanTest, SecondOriginInsideALargerPrefixIsExcludedUnlessItIsEnforced) {
  add_row(kOwnAsn, "10.0.0.0/15");
  for (const std::uint32_t asn : {kOwnAsn, 1U}) add_row(asn, "10.1.0.0/16");
  EXPECT_THAT(list_exclusions(), ElementsAre("10.1.0.0/16"));
  assign_prefixes(member, {"10.0.0.0/15"});
  EXPECT_THAT(list_exclusions(), IsEmpty());
  EXPECT_THAT(make_plan().notes.at(0).text, HasSubstr("still protects it"));
  state.stages.unenforced = member.owned;
  EXPECT_THAT(list_exclusions(), ElementsAre("10.1.0.0/16"));
}

TEST_F(ImportPlanTest, SecondOriginLowersNoRegisteredPrefix) {
  for (const std::uint32_t asn : {kOwnAsn, 1U}) add_row(asn, "10.1.0.0/16");
  assign_prefixes(member, {"10.1.0.0/16"});
  options.allows_withdrawals = true;
  EXPECT_THAT(make_changes(make_plan(), state, member, {}), IsEmpty());
  EXPECT_THAT(list_reasons(), ElementsAre("10.1.0.0/16 still_registered"));
}

TEST_F(ImportPlanTest, SkipsSpecialPurposePrefixesButNoPrivateOrDocumentationOnes) {
  file.format = PrefixFileFormat::kPlainList;
  for (const char* prefix : {"0.0.0.0/32", "10.0.0.0/8", "100.64.0.0/10", "192.0.2.0/24",
                             "192.88.99.0/24", "192.175.0.0/16", "224.1.0.0/16", "2001:db8::/32",
                             "2002::/16", "2002:c000:200::/40", "fd00::/8"})
    add_row(0, prefix);
  const ImportPlan plan = make_plan();
  EXPECT_THAT(format_list(plan.added),
              ElementsAre("10.0.0.0/8", "100.64.0.0/10", "192.0.2.0/24", "192.175.0.0/16",
                          "2001:db8::/32", "2002:c000:200::/40", "fd00::/8"));
  EXPECT_THAT(format_list(plan.excluded), ElementsAre("192.175.48.0/24"));
  EXPECT_THAT(format_list(plan.native), ElementsAre("192.88.99.0/24", "2002::/16"));
  EXPECT_EQ(std::ranges::count(plan.notes, ImportReason::kSpecialPurpose, &ImportNote::reason), 5);
}

TEST_F(ImportPlanTest, ReportsEveryPrefixOfAnotherParticipantAtOnce) {
  assign_prefixes(other, {"10.1.0.0/16", "10.2.0.0/16"});
  other.exclusions = make_list({"10.2.1.0/24"});
  for (const char* prefix : {"10.0.0.0/14", "10.1.0.0/16", "10.2.0.0/24", "10.2.1.0/24"})
    add_row(kOwnAsn, prefix);
  EXPECT_THAT(format_list(make_plan().added), ElementsAre("10.0.0.0/14", "10.2.1.0/24"));
  EXPECT_THAT(list_reasons(),
              ElementsAre("10.1.0.0/16 other_participant", "10.2.0.0/24 other_participant"));
  options.allows_takeover = true;
  EXPECT_THAT(list_reasons(), ElementsAre("10.1.0.0/16 other_participant"));
}

TEST_F(ImportPlanTest, SkipsThePrefixesOfOtherAlliances) {
  state.protected_ranges = RangeSet(parse_prefix("10.0.0.0/8"));
  state.delegation = {.ranges = RangeSet(parse_prefix("10.0.0.0/16")),
                      .assignable = RangeSet(parse_prefix("10.0.0.0/15"))};
  for (const char* prefix : {"10.0.0.0/16", "10.1.0.0/16", "10.2.0.0/16", "192.0.2.0/24"})
    add_row(kOwnAsn, prefix);
  EXPECT_THAT(format_list(make_plan().added), ElementsAre("10.0.0.0/16", "192.0.2.0/24"));
  EXPECT_THAT(list_reasons(),
              ElementsAre("10.1.0.0/16 other_alliance", "10.2.0.0/16 other_alliance"));
}

TEST_F(ImportPlanTest, PruningEndsOnlyImportedExclusionsWhoseCauseIsGone) {
  assign_prefixes(member, {"10.0.0.0/14"});
  member.exclusions = make_list({"10.1.0.0/16"});
  add_imported_exclusion("10.2.0.0/15");
  add_row(kOwnAsn, "10.0.0.0/14");
  add_row(1, "10.2.0.0/16");
  EXPECT_THAT(make_plan().included, IsEmpty());
  options.allows_withdrawals = true;
  EXPECT_THAT(format_list(make_plan().included), ElementsAre("10.3.0.0/16"));

  file = {PrefixFileFormat::kPlainList, {{.prefix = parse_prefix("10.0.0.0/14")}}};
  EXPECT_THAT(make_plan().included, IsEmpty());
}

TEST_F(ImportPlanTest, NewPrefixEndsTheImportedExclusionAroundIt) {
  assign_prefixes(member, {"10.0.0.0/14"});
  add_imported_exclusion("10.2.0.0/15");
  add_row(kOwnAsn, "10.0.0.0/13");
  EXPECT_THAT(make_plan().included, IsEmpty());
  add_row(kOwnAsn, "10.2.0.0/16");
  EXPECT_THAT(format_list(make_plan().included), ElementsAre("10.2.0.0/16"));
}

TEST_F(ImportPlanTest, KeepsAPrefixThatCannotBeWithdrawnWithoutLoss) {
  assign_prefixes(member, {"10.0.0.0/16", "10.0.1.0/24", "10.1.0.0/16", "10.2.0.0/16"});
  other.sendable = RangeSet(parse_prefix("10.2.5.0/24"));
  add_row(kOwnAsn, "10.0.0.0/16");
  options.allows_withdrawals = true;
  EXPECT_THAT(format_list(make_plan().withdrawn), ElementsAre("10.0.1.0/24", "10.1.0.0/16"));
  state.active_version = kImportRecordVersion - 1;
  EXPECT_THAT(format_list(make_plan().withdrawn), ElementsAre("10.0.1.0/24"));
  EXPECT_THAT(list_reasons(),
              ElementsAre("10.1.0.0/16 still_registered", "10.2.0.0/16 still_registered"));
}

}  // namespace
}  // namespace zanmere
