// Imports at every level of a federation of ledgers.

#include <gmock/gmock.h>

#include "ledger/core/preview.h"
#include "procedures/import_plan.h"
#include "unit/ledger/test_federation.h"

namespace zanmere {
namespace {

using Rows = std::vector<std::pair<std::uint32_t, const char*>>;

constexpr const char* kKept = "10.1.0.0/16";
constexpr const char* kOther = "10.2.0.0/16";
constexpr const char* kNested = "10.1.5.0/24";

/// The members as1 and as2 are in one alliance, whose depth is the parameter.
class ImportFederationTest : public testing::TestWithParam<int> {
 protected:
  using Levels = std::vector<std::pair<std::string, std::string>>;

  static Levels list_parents() {
    Levels parents{{"top", "root"}, {"region", "top"}};
    parents.resize(GetParam());
    return parents;
  }

  ImportFederationTest() {
    for (const char* name : {"as1", "as2"}) federation.run_command(region, AddParticipant{name});
  }

  /// Returns the alliance and the participant of each import for `member`, the root's first.
  [[nodiscard]] Levels list_levels(const std::string& member) const {
    Levels levels;
    for (const auto& [child, parent] : list_parents()) levels.emplace_back(parent, child);
    levels.emplace_back(region, member);
    return levels;
  }

  [[nodiscard]] std::vector<Change> plan_changes(const std::string& alliance,
                                                 const std::string& name, const Rows& rows,
                                                 const ImportOptions& options) const {
    PrefixFile file;
    for (const auto& [asn, prefix] : rows) file.origins.push_back({asn, parse_prefix(prefix)});
    const AllianceState& state = federation.get_state(alliance);
    const Participant& participant = *state.find_participant(name);
    return make_changes(
        plan_import(select_import_source(file, options, {}), state, participant, options), state,
        participant, {.refuses_takeover = true, .refuses_short_prefix = true});
  }

  /// Runs one import to its end. `watched_address` must keep its traffic after every step.
  void run_import(const std::string& alliance, const std::string& name, const Rows& rows,
                  const ImportOptions& options) {
    const std::vector<Change> changes = plan_changes(alliance, name, rows, options);
    if (changes.empty()) return;
    TestAlliance& registry = federation.alliances.at(alliance);
    preview_changes(registry.ledger, changes);
    const RequestOutcome outcome =
        registry.submit_request({fmt::format("import-{}", ++registry.request_count), changes});
    ASSERT_EQ(outcome.refusal, std::nullopt);
    EXPECT_THAT(plan_changes(alliance, name, rows, options), testing::IsEmpty());
    for (int round = 0; round < 40; ++round) {
      for (const auto& [other, unused] : federation.alliances) {
        expect_traffic();
        federation.advance_alliance(other);
      }
    }
    EXPECT_TRUE(federation.is_complete(alliance, outcome));
    EXPECT_THAT(plan_changes(alliance, name, rows, options), testing::IsEmpty());
  }

  void import_downwards(std::uint32_t asn, const Rows& rows) {
    for (const auto& [alliance, name] : list_levels(fmt::format("as{}", asn)))
      run_import(alliance, name, rows, {.asns = {asn}});
  }

  void prune_upwards(const Rows& rows) {
    Levels levels = list_levels("as1");
    std::ranges::reverse(levels);
    for (const auto& [alliance, name] : levels)
      run_import(alliance, name, rows, {.asns = {1}, .allows_withdrawals = true});
  }

  /// Expects that the router of as1 passes `watched_address`, and that all alliances accept that.
  void expect_traffic() const {
    if (!watched_address) return;
    const AllianceState& state = federation.get_state(region);
    const Participant& member = *state.find_participant("as1");
    if (member.owned.contains(*watched_address)) return;
    EXPECT_TRUE(
        (RangeSet(member.prefixes) | RangeSet(member.native_prefixes) | state.stages.untagged)
            .contains(*watched_address));
    for (const auto& [name, alliance] : federation.alliances) {
      const AllianceState& other = alliance.ledger.state;
      EXPECT_FALSE((other.protected_ranges - other.stages.unenforced).contains(*watched_address))
          << name;
    }
  }

  [[nodiscard]] std::string describe_prefix(const char* prefix) const {
    return federation.describe_address(parse_prefix(prefix).address);
  }

  [[nodiscard]] const Participant& get_member() const {
    return *federation.get_state(region).find_participant("as1");
  }

  TestFederation federation{list_parents()};
  std::string region = GetParam() == 0 ? "root" : list_parents().back().first;
  std::optional<Address> watched_address;
};

TEST_P(ImportFederationTest, NewPrefixThatOtherRoasCoverCompletelyIsNoRefusal) {
  Rows rows{{1, kKept}, {9, "10.1.4.0/24"}, {9, kNested}};
  import_downwards(1, rows);
  rows.emplace_back(1, "10.1.4.0/23");

  import_downwards(1, rows);

  EXPECT_EQ(describe_prefix(kNested), "unprotected");
}

TEST_P(ImportFederationTest, ExclusionsOfAllParticipantsInOneRequestShareTheLimit) {
  const Rows rows{{1, kKept}, {2, kOther}, {2, "10.3.0.0/16"}};
  for (const std::uint32_t asn : {1, 2}) import_downwards(asn, rows);
  std::vector<Change> changes;
  for (const auto& [name, prefix] : {std::pair("as1", kKept), std::pair("as2", "10.2.0.0/15")}) {
    UpdatePrefixes change{.participant = name, .action = PrefixAction::kExclude, .is_import = true};
    const Prefix block = parse_prefix(prefix);
    for (Address address = block.address; block.contains(address); address.value += 2)
      change.prefixes.push_back(make_prefix(address, 32));
    EXPECT_NO_THROW(preview_changes(federation.get_ledger(region), {change}));
    changes.emplace_back(std::move(change));
  }

  EXPECT_THAT([&] { preview_changes(federation.get_ledger(region), changes); },
              testing::ThrowsMessage<std::runtime_error>(testing::HasSubstr("excluded ranges")));
}

TEST_P(ImportFederationTest, ExpiredPrefixBecomesNativeAndReturnsWithoutLoss) {
  import_downwards(1, {{1, kKept}, {1, kOther}});
  watched_address = parse_prefix(kOther).address;

  prune_upwards({{1, kKept}});
  EXPECT_EQ(describe_prefix(kOther), "unprotected");
  EXPECT_EQ(get_member().prefixes, PrefixList{parse_prefix(kKept)});
  EXPECT_TRUE(get_member().exclusions.empty() && get_member().imported_exclusions.empty());

  import_downwards(1, {{1, kKept}, {1, kOther}});
  EXPECT_EQ(describe_prefix(kOther), "owner=as1 senders=as1 enforced");
  EXPECT_TRUE(get_member().native_prefixes.empty());
}

TEST_P(ImportFederationTest, AnotherMemberCanImportAPrunedPrefix) {
  import_downwards(1, {{1, kKept}, {1, kOther}});
  run_import(region, "as1", {{1, kKept}}, {.asns = {1}, .allows_withdrawals = true});
  import_downwards(2, {{2, kOther}});
  EXPECT_EQ(describe_prefix(kOther), "owner=as2 senders=as2 enforced");
}

TEST_P(ImportFederationTest, RemovalEndsANativePrefix) {
  import_downwards(1, {{1, kKept}, {1, kOther}, {9, kOther}});
  ASSERT_EQ(get_member().native_prefixes, PrefixList{parse_prefix(kOther)});
  federation.run_command(region,
                         UpdatePrefixes{"as1", PrefixAction::kRemove, {parse_prefix(kOther)}});
  EXPECT_TRUE(get_member().native_prefixes.empty());
}

TEST_P(ImportFederationTest, InclusionCancelsAWithdrawalThatWaits) {
  import_downwards(1, {{1, kKept}, {1, kOther}});
  federation.alliances.at(region).submit_request(
      {"prune",
       plan_changes(region, "as1", {{1, kKept}}, {.asns = {1}, .allows_withdrawals = true})});
  ASSERT_EQ(get_member().draining_prefixes.size(), 1);
  federation.run_command(region,
                         UpdatePrefixes{"as1", PrefixAction::kInclude, {parse_prefix(kOther)}});
  EXPECT_TRUE(get_member().draining_prefixes.empty());
  EXPECT_EQ(describe_prefix(kOther), "owner=as1 senders=as1 enforced");
}

TEST_P(ImportFederationTest, ReturningRoaCancelsAWithdrawalThatWaits) {
  import_downwards(1, {{1, kKept}, {1, kOther}});
  federation.alliances.at(region).submit_request(
      {"prune",
       plan_changes(region, "as1", {{1, kKept}}, {.asns = {1}, .allows_withdrawals = true})});
  watched_address = parse_prefix(kOther).address;
  import_downwards(1, {{1, kKept}, {1, kOther}});
  EXPECT_EQ(describe_prefix(kOther), "owner=as1 senders=as1 enforced");
}

TEST_P(ImportFederationTest, PrefixIsEnforcedWithoutLossOnceItsSecondOriginIsGone) {
  import_downwards(1, {{1, kKept}, {1, kOther}, {9, kOther}});
  EXPECT_EQ(describe_prefix(kOther), "unprotected");
  watched_address = parse_prefix(kOther).address;
  import_downwards(1, {{1, kKept}, {1, kOther}});
  EXPECT_EQ(describe_prefix(kOther), "owner=as1 senders=as1 enforced");
}

TEST_P(ImportFederationTest, PruningEndsAnExclusionAtEveryLevel) {
  import_downwards(1, {{1, kKept}, {9, kNested}});
  EXPECT_EQ(describe_prefix(kNested), "unprotected");
  watched_address = parse_prefix(kNested).address;
  prune_upwards({{1, kKept}});
  EXPECT_EQ(describe_prefix(kNested), "owner=as1 senders=as1 enforced");
}

TEST_P(ImportFederationTest, PruningKeepsAnAdministratorsExclusionInEitherOrder) {
  const UpdatePrefixes exclusion{"as1", PrefixAction::kExclude, {parse_prefix(kNested)}};
  import_downwards(1, {{1, kKept}});
  const TestFederation initial = federation;
  for (const bool is_import_first : {false, true}) {
    federation = initial;
    if (is_import_first) import_downwards(1, {{1, kKept}, {9, "10.1.4.0/23"}});
    federation.run_command(region, exclusion);
    import_downwards(1, {{1, kKept}, {9, "10.1.4.0/23"}});
    prune_upwards({{1, kKept}});
    EXPECT_EQ(describe_prefix(kNested), "unprotected");
    EXPECT_EQ(describe_prefix("10.1.4.0/24"), "owner=as1 senders=as1 enforced");
  }
}

TEST_P(ImportFederationTest, NestedMemberIsProtectedInEitherOrder) {
  const TestFederation initial = federation;
  for (const auto& asns : {std::array{1U, 2U}, std::array{2U, 1U}}) {
    federation = initial;
    for (const std::uint32_t asn : asns) import_downwards(asn, {{1, kKept}, {2, kNested}});
    EXPECT_EQ(describe_prefix(kKept), "owner=as1 senders=as1 enforced");
    EXPECT_EQ(describe_prefix(kNested), "owner=as2 senders=as2 enforced");
  }
}

INSTANTIATE_TEST_SUITE_P(Depths, ImportFederationTest, testing::Values(0, 2));

}  // namespace
}  // namespace zanmere
