// Syncs at every level of a federation of ledgers.

#include "procedures/sync_planner.h"

#include <gmock/gmock.h>

#include "ledger/core/preview.h"
#include "support/temporary_directory.h"
#include "unit/ledger/test_federation.h"

namespace zanmere {
namespace {

using namespace std::chrono_literals;
using testing::Contains;
using testing::HasSubstr;
using testing::IsEmpty;
using Rows = std::vector<std::pair<std::uint32_t, std::string>>;

constexpr const char* kFirst = "10.1.0.0/16";
constexpr const char* kSecond = "10.2.0.0/16";
constexpr const char* kThird = "10.3.0.0/16";
constexpr const char* kNested = "10.1.5.0/24";
constexpr const char* kAnnounced = "owner=as1 senders=as1 announced";
constexpr const char* kOnTrial = "owner=as1 senders=as1 trial";
constexpr const char* kEnforced = "owner=as1 senders=as1 enforced";
constexpr auto kEnforcementDelay = 100s;
constexpr auto kWithdrawalDelay = 1000s;

/// The members as1 and as2 are in one alliance, whose depth is the parameter.
class SyncPlannerTest : public testing::TestWithParam<int> {
 protected:
  static std::vector<std::pair<std::string, std::string>> list_parents() {
    std::vector<std::pair<std::string, std::string>> parents{{"top", "root"}, {"region", "top"}};
    parents.resize(GetParam());
    return parents;
  }

  SyncPlannerTest() {
    for (const char* name : {"as1", "as2"})
      federation.run_command(region, AddParticipant{name, {}, {make_router(name, false)}});
    start_planners(kWithdrawalDelay);
  }

  /// The planners keep only what their state files have.
  void start_planners(std::optional<std::chrono::seconds> withdrawal_delay) {
    std::map<std::string, std::vector<SyncParticipant>> levels{
        {region, {{"as1", {1}}, {"as2", second_asns}}}};
    for (const auto& [child, parent] : list_parents()) levels[parent] = {{child, {1, 2}}};
    for (const auto& [alliance, participants] : levels) {
      const Path path = directory.get_path() / alliance;
      if (const auto entry = planners.extract(alliance))
        write_sync_memory(path, entry.mapped().get_memory());
      planners.try_emplace(alliance,
                           SyncConfig{.enforcement_delay = kEnforcementDelay,
                                      .withdrawal_delay = withdrawal_delay,
                                      .participants = participants},
                           read_sync_memory(path, {}));
    }
  }

  /// Publishes `rows` and `foreign_count` ROAs of other networks, and runs the syncs after `delay`.
  void run_syncs(const Rows& rows, Duration delay = {}, std::uint32_t foreign_count = 1000) {
    now += delay;
    std::vector<RouteOrigin> origins;
    for (const auto& [asn, prefix] : rows) origins.push_back({asn, parse_prefix(prefix)});
    for (std::uint32_t index = 0; index < foreign_count; ++index)
      origins.push_back({100 + index, make_prefix({Family::kIpv4, (20 << 24) + (index << 8)}, 24)});
    for (auto& [alliance, planner] : planners) planner.set_records(origins, now);
    for (int round = 0; round < 8; ++round) {
      alerts.clear();
      for (auto& [alliance, planner] : planners)
        run_plan(federation.alliances.at(alliance), planner);
      federation.settle_changes();
    }
  }

  void run_plan(TestAlliance& registry, SyncPlanner& planner) {
    const SyncPlan plan = planner.make_plan(registry.ledger.state, now,
                                            [](SyncAction, const std::string&) { return false; });
    alerts.insert(plan.alerts.begin(), plan.alerts.end());
    std::vector<Change> changes;
    for (const SyncStep& step : plan.steps) std::ranges::copy(step.changes, back_inserter(changes));
    if (changes.empty()) return;
    preview_changes(registry.ledger, changes);
    ++request_count;
    EXPECT_EQ(registry.submit_request({fmt::format("sync-{}", request_count), changes}).refusal,
              std::nullopt);
  }

  void enforce_rows(const Rows& rows) {
    run_syncs(rows);
    run_syncs(rows, kEnforcementDelay);
  }

  [[nodiscard]] std::string describe_prefix(const char* prefix) const {
    return federation.describe_address(parse_prefix(prefix).address);
  }

  TemporaryDirectory directory;
  TestFederation federation{list_parents()};
  std::string region = GetParam() == 0 ? "root" : list_parents().back().first;
  std::vector<std::uint32_t> second_asns{2};
  std::map<std::string, SyncPlanner> planners;
  WallTime now{1'000'000s};
  std::set<std::string> alerts;
  int request_count = 0;
  const Rows all_rows{{1, kFirst}, {1, kSecond}, {1, kThird}};
  const Rows remaining_rows{{1, kSecond}, {1, kThird}};
};

TEST_P(SyncPlannerTest, TimersOfAllLevelsRunAtTheSameTimeAndSurviveRestarts) {
  run_syncs(all_rows);
  start_planners(kWithdrawalDelay);
  run_syncs(all_rows, kEnforcementDelay - 1s);
  EXPECT_EQ(describe_prefix(kFirst), kOnTrial);
  run_syncs(all_rows, 1s);
  EXPECT_EQ(describe_prefix(kFirst), kEnforced);

  run_syncs(remaining_rows);
  start_planners(kWithdrawalDelay);
  run_syncs(remaining_rows, kWithdrawalDelay - 1s);
  EXPECT_EQ(describe_prefix(kFirst), kEnforced);
  run_syncs(remaining_rows, 1s);
  EXPECT_EQ(describe_prefix(kFirst), "unprotected");
  EXPECT_EQ(federation.get_state("root").participants[1].prefixes.size(), 2);

  run_syncs(all_rows);
  EXPECT_EQ(describe_prefix(kFirst), kOnTrial);
  EXPECT_THAT(alerts, IsEmpty());
}

TEST_P(SyncPlannerTest, ReturningRoaEndsItsTimer) {
  enforce_rows(all_rows);
  run_syncs(remaining_rows);
  run_syncs(all_rows, kWithdrawalDelay - 1s);
  run_syncs(remaining_rows, 1s);

  EXPECT_EQ(describe_prefix(kFirst), kEnforced);
}

TEST_P(SyncPlannerTest, LowersNoStageByDefault) {
  start_planners(std::nullopt);
  enforce_rows(all_rows);
  run_syncs(remaining_rows);
  run_syncs(remaining_rows, 20h);

  EXPECT_EQ(describe_prefix(kFirst), kEnforced);
}

TEST_P(SyncPlannerTest, WithdrawsNoPrefixThatItHasNotSeen) {
  enforce_rows(all_rows);
  planners.clear();
  start_planners(kWithdrawalDelay);
  run_syncs(remaining_rows);
  run_syncs(remaining_rows, kWithdrawalDelay);

  EXPECT_EQ(describe_prefix(kFirst), kEnforced);
}

TEST_P(SyncPlannerTest, FaultyCacheWithdrawsNothingAndStartsNoTimer) {
  enforce_rows(all_rows);
  const std::tuple<Rows, std::uint32_t, const char*> test_cases[] = {
      {{}, 0, "the cache is empty"},
      {remaining_rows, 990, "may lack a trust anchor"},
      {{{1, kThird}}, 1000, "2 of its 3 prefixes have lost their ROAs"}};
  for (const auto& [rows, foreign_count, expected_alert] : test_cases) {
    run_syncs(rows, {}, foreign_count);
    run_syncs(rows, kWithdrawalDelay, foreign_count);
    EXPECT_THAT(alerts, Contains(HasSubstr(expected_alert)));
    EXPECT_EQ(describe_prefix(kFirst), kEnforced) << expected_alert;
    if (foreign_count < 1000) run_syncs(remaining_rows);
    EXPECT_EQ(describe_prefix(kFirst), kEnforced) << expected_alert;
    run_syncs(all_rows);
  }

  run_syncs(remaining_rows);
  run_syncs(remaining_rows, kMaxExportAge + 1s);
  EXPECT_THAT(alerts, Contains(HasSubstr("the cache is stale")));
  EXPECT_EQ(describe_prefix(kFirst), kEnforced);
  run_syncs(remaining_rows, {}, 991);
  EXPECT_EQ(describe_prefix(kFirst), "unprotected");
}

TEST_P(SyncPlannerTest, FurtherAsInTheFileNeitherHidesNorCausesAFaultOfTheCache) {
  enforce_rows(all_rows);
  for (std::uint32_t asn = 100; asn < 120; ++asn) second_asns.push_back(asn);
  start_planners(kWithdrawalDelay);
  run_syncs(remaining_rows, {}, 900);
  run_syncs(remaining_rows, kWithdrawalDelay, 900);
  EXPECT_EQ(describe_prefix(kFirst), kEnforced);

  run_syncs(remaining_rows);
  run_syncs(remaining_rows, kWithdrawalDelay);
  EXPECT_EQ(describe_prefix(kFirst), "unprotected");
}

TEST_P(SyncPlannerTest, RangeGetsAWholeTrialAfterAnotherNetworksRoaIsGone) {
  run_syncs({{1, kFirst}});
  enforce_rows({{1, kFirst}, {9, kNested}});
  run_syncs({{1, kFirst}}, kEnforcementDelay);
  EXPECT_EQ(describe_prefix(kNested), kOnTrial);

  run_syncs({{1, kFirst}}, kEnforcementDelay);
  EXPECT_EQ(describe_prefix(kNested), kEnforced);
}

TEST_P(SyncPlannerTest, OtherNetworksRoaForAnEnforcedAddressOnlyRaisesAnAlert) {
  enforce_rows(all_rows);
  const int previous_count = request_count;
  for (const auto& [asn, prefix] : Rows{{9, kNested}, {9, kFirst}, {2, kFirst}}) {
    Rows rows = all_rows;
    rows.emplace_back(asn, prefix);
    enforce_rows(rows);
    EXPECT_THAT(alerts, Contains(HasSubstr(prefix + " keeps its stage")));
    EXPECT_EQ(request_count, previous_count);
  }
  enforce_rows({{1, kFirst}, {1, kSecond}, {1, kThird}, {2, kNested}});
  EXPECT_THAT(alerts, Contains(HasSubstr("it would take addresses from as1")));
  EXPECT_EQ(describe_prefix(kNested), kEnforced);
}

TEST_P(SyncPlannerTest, OtherNetworksAddressesAreExcludedAtFirstAndNeverEnforced) {
  run_syncs({{1, kFirst}, {9, kNested}, {1, kSecond}});
  enforce_rows({{1, kFirst}, {9, kNested}, {1, kSecond}, {9, "10.2.5.0/24"}});

  EXPECT_EQ(describe_prefix(kNested), "unprotected");
  EXPECT_EQ(describe_prefix("10.2.5.0/24"), kOnTrial);
  EXPECT_EQ(describe_prefix(kSecond), kEnforced);
}

TEST_P(SyncPlannerTest, AdministratorIsNotOverruled) {
  enforce_rows(all_rows);
  federation.run_command(region, SetStage{"as1", {parse_prefix(kFirst)}, Stage::kTrial});
  federation.run_command(region, SetStage{"as1", {parse_prefix(kThird)}, Stage::kAnnounced});
  federation.run_command(region,
                         UpdatePrefixes{"as1", PrefixAction::kRemove, {parse_prefix(kSecond)}});
  enforce_rows(all_rows);

  EXPECT_EQ(describe_prefix(kFirst), kOnTrial);
  EXPECT_EQ(describe_prefix(kThird), kAnnounced);
  EXPECT_EQ(describe_prefix(kSecond), "owner= senders= enforced");
  EXPECT_THAT(alerts, Contains(HasSubstr("an administrator has withdrawn")));
}

TEST_P(SyncPlannerTest, PrefixThatWasRemovedOnTrialReturnsOnlyByACommand) {
  run_syncs(all_rows);
  UpdatePrefixes change{"as1", PrefixAction::kRemove, {parse_prefix(kFirst)}};
  federation.run_command(region, change);
  run_syncs(remaining_rows);
  start_planners(kWithdrawalDelay);
  enforce_rows(all_rows);

  EXPECT_EQ(describe_prefix(kFirst), "owner= senders= trial");
  EXPECT_THAT(alerts, Contains(HasSubstr("an administrator has withdrawn")));

  change.action = PrefixAction::kAdd;
  federation.run_command(region, change);
  run_syncs(all_rows);
  EXPECT_THAT(alerts, IsEmpty());
}

TEST_P(SyncPlannerTest, PrefixWhoseRoaEndsOnTrialIsNotEnforced) {
  run_syncs(all_rows);
  run_syncs(remaining_rows, kEnforcementDelay);

  EXPECT_EQ(describe_prefix(kFirst), kOnTrial);
  EXPECT_EQ(describe_prefix(kSecond), kEnforced);
}

INSTANTIATE_TEST_SUITE_P(Depths, SyncPlannerTest, testing::Values(0, 2));

}  // namespace
}  // namespace zanmere
