#include "cli/difference.h"

#include <gtest/gtest.h>

namespace zanmere {
namespace {

class DifferenceTest : public testing::Test {
 protected:
  const Prefix first = parse_prefix("10.1.0.0/16");
  const Prefix nested = parse_prefix("10.1.1.0/24");
  const Prefix second = parse_prefix("10.2.0.0/16");
  const AllianceState state{
      .participants = {{.name = std::string(kEdgeName), .kind = ParticipantKind::kEdge},
                       {.name = "child", .kind = ParticipantKind::kAlliance},
                       {.name = "a", .prefixes = {first}, .exclusions = {nested}},
                       {.name = "b", .prefixes = {second}}}};
};

TEST_F(DifferenceTest, LeavesEdgeChildAlliancesAndExclusionsUnchanged) {
  EXPECT_EQ(compare_members(state, {{"/", "b", {second}}, {"/", "a", {first, nested}}}),
            Difference{});
}

TEST_F(DifferenceTest, FindsAdditionsUpdatesAndRemovals) {
  const Difference expected{
      {.name = "c", .action = MemberAction::kAdd, .added = {first}},
      {.name = "a", .action = MemberAction::kUpdate, .added = {second}, .withdrawn = {first}},
      {.name = "b", .action = MemberAction::kRemove, .withdrawn = {second}}};
  EXPECT_EQ(compare_members(state, {{"/", "c", {first}}, {"/", "a", {second}}}), expected);
}

TEST_F(DifferenceTest, WithdrawsSwappedPrefixesBeforeAddingThem) {
  std::vector<PrefixAction> actions;
  for (const Change& change :
       make_changes(compare_members(state, {{"/", "a", {second}}, {"/", "b", {first}}}))) {
    actions.push_back(std::get<UpdatePrefixes>(change).action);
  }
  EXPECT_EQ(actions, (std::vector{PrefixAction::kRemove, PrefixAction::kRemove, PrefixAction::kAdd,
                                  PrefixAction::kAdd}));
}

}  // namespace
}  // namespace zanmere
