#include "unit/lease/lease_model.h"

#include <gtest/gtest.h>

#include "unit/lease/witness_notation.h"

namespace zanmere::lease_model {
namespace {

struct ModelTestCase {
  const char* name;
  /// In the notation of `parse_witnesses`.
  std::vector<const char*> sets;
  Config config;
  /// Each of these must cause a violation.
  std::vector<Omission> omissions;
};

std::vector<ModelTestCase> list_test_cases() {
  using enum Omission;
  return {
      {"ThreeBorders", {"EEE"}, {.max_restart_count = 6}, {kRecovery, kSecondRound}},
      {"OneMember", {"EEEa"}, {.max_restart_count = 2}, {kRecovery, kSecondRound}},
      {"TwoMembers", {"EEEab"}, {.max_restart_count = 1}, {kRecovery, kSecondRound}},
      {"FaultyMember", {"EEEabc"}, {.max_restart_count = 1, .faulty_index = 3}, {kSuspicion}},
      {"MemberWithTwoRouters", {"EEaab"}, {.max_restart_count = 1}},
      {"RootWithTwoChildren", {"AAABB"}, {.max_restart_count = 1}, {kSecondRound}},
      {"DroppedCarrier", {"EEEa", "-EE-"}, {}, {kEarlierSets}},
      {"DroppedBorderOfOnlyChild", {"AAA", "-AA"}, {.max_restart_count = 1}},
      {"ReplacedServer", {"EEE-", "-EEE"}, {.max_restart_count = 1}},
      {"ReplacedMajorityOfServers", {"EEE--", "--EEE"}, {}, {kEarlierSets}},
      {"ReplacedServerOfChild", {"AA-B", "-AAB"}, {.max_restart_count = 1}},
      {"ReplacedMember", {"EEa-", "EE-b"}, {.max_restart_count = 1, .faulty_index = 2}},
      {"Settlement",
       {"EEa"},
       {.max_restart_count = 2, .checks_settlement = true},
       {kWitnessUptime, kLeaderUptime, kReportAfterConfirmation}},
      {"SettlementWithFaultyMember",
       {"EEEa"},
       {.max_restart_count = 1, .faulty_index = 3, .checks_settlement = true},
       {kSuspicion}},
      {"SettlementAfterDroppedBorder", {"EEE", "-EE"}, {.checks_settlement = true}, {kRetiredSets}},
      {"SettlementAfterReplacedServer",
       {"EE-", "-EE"},
       {.checks_settlement = true},
       {kRetiredSets}},
  };
}

class LeaseModelTest : public testing::TestWithParam<ModelTestCase> {};

TEST_P(LeaseModelTest, PropertiesHoldInEveryStateAndNeedEachRule) {
  Config config = GetParam().config;
  for (const char* set : GetParam().sets) config.sets.push_back(parse_witnesses(set));
  const Result result = explore_states(config);
  RecordProperty("state_count", static_cast<int>(result.state_count));
  EXPECT_FALSE(result.is_violated);
  EXPECT_TRUE(result.can_complete);

  for (const Omission omission : GetParam().omissions) {
    config.omission = omission;
    EXPECT_TRUE(explore_states(config).is_violated) << "omission=" << static_cast<int>(omission);
  }
}

INSTANTIATE_TEST_SUITE_P(WitnessSets, LeaseModelTest, testing::ValuesIn(list_test_cases()),
                         [](const auto& entry) { return entry.param.name; });

}  // namespace
}  // namespace zanmere::lease_model
