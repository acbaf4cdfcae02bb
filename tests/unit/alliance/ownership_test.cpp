#include <gtest/gtest.h>

#include "unit/alliance/ledger_fixture.h"

namespace zanmere {
namespace {

TEST(OwnershipTest, NestedRangeMovesOnlyAfterWithdrawalIsSettled) {
  TestAlliance root("root", {add_member("a", "10.0.0.0/8")});
  EXPECT_EQ(root.submit_change(add_member("b", "10.1.0.0/16")).completion, Completion::kAssigned);
  EXPECT_EQ(root.get_owner("10.1.0.1"), "protected");
  root.settle_revision();
  EXPECT_EQ(root.get_owner("10.1.0.1"), "b");
  EXPECT_EQ(root.get_owner("10.2.0.1"), "a");
}

TEST(OwnershipTest, RemovedRangesStayWithoutOwnerUntilReleased) {
  TestAlliance root("root", {add_member("a", "10.0.0.0/8"), add_member("b", "10.1.0.0/16"),
                             add_member("c", "11.0.0.0/8")});
  root.submit_request({"removal", {RemoveParticipant{"b"}, RemoveParticipant{"c"}}});
  root.settle_revision();
  EXPECT_EQ(root.get_owner("10.1.0.1"), "protected");
  EXPECT_EQ(root.get_owner("11.0.0.1"), "protected");
  root.submit_change(ReleasePrefix{parse_prefix("10.0.0.0/7")});
  EXPECT_EQ(root.get_owner("10.1.0.1"), "a");
  EXPECT_EQ(root.get_owner("11.0.0.1"), "unprotected");
}

TEST(OwnershipTest, EqualPrefixIsRefusedWithoutChange) {
  TestAlliance root("root", {add_member("a", "10.0.0.0/8")});
  const AllianceState expected = root.ledger.state;
  EXPECT_EQ(root.submit_change(add_member("b", "10.0.0.0/8")).refusal,
            "prefix 10.0.0.0/8 cannot belong to both a and b");
  EXPECT_EQ(root.ledger.state, expected);
}

class DelegationTest : public testing::Test {
 protected:
  TestAlliance root{"root", {add_child("east", "10.0.0.0/8"), add_child("west", "11.0.0.0/8")}};
  TestAlliance east{"east", {add_member("a", "10.0.0.0/8")}, &root};
  TestAlliance west{"west", {}, &root};

  void synchronize_children() {
    east.synchronize_with(root);
    west.synchronize_with(root);
  }
};

TEST_F(DelegationTest, NewBlockIsAssignableOnlyOnceSettledInEveryAlliance) {
  root.submit_change(UpdatePrefixes{"east", PrefixAction::kAdd, {parse_prefix("12.0.0.0/8")}});
  root.settle_revision();
  east.synchronize_with(root);
  east.synchronize_with(root);
  EXPECT_TRUE(east.submit_change(add_member("b", "12.0.0.0/8")).refusal);
  west.synchronize_with(root);
  east.synchronize_with(root);
  EXPECT_FALSE(east.submit_change(add_member("b", "12.0.0.0/8")).refusal);
  EXPECT_EQ(east.get_owner("12.0.0.1"), "b");
  EXPECT_EQ(west.get_owner("12.0.0.1"), "protected");
}

TEST_F(DelegationTest, NestedPrefixWaitsForTheCoveringAlliance) {
  root.submit_change(UpdatePrefixes{"west", PrefixAction::kAdd, {parse_prefix("10.1.0.0/16")}});
  root.settle_revision();
  EXPECT_EQ(root.get_owner("10.1.0.1"), "protected");
  east.synchronize_with(root);
  EXPECT_EQ(root.get_owner("10.1.0.1"), "west");
  EXPECT_EQ(east.get_owner("10.1.0.1"), "protected");
  EXPECT_TRUE(east.submit_change(add_member("b", "10.1.0.0/16")).refusal);
}

TEST_F(DelegationTest, ExclusionEndsProtectionEverywhereAndOutlivesItsMember) {
  east.submit_change(UpdatePrefixes{"a", PrefixAction::kExclude, {parse_prefix("10.1.0.0/16")}});
  synchronize_children();
  EXPECT_EQ(west.get_owner("10.1.0.1"), "protected");
  root.settle_revision();
  synchronize_children();
  synchronize_children();
  EXPECT_EQ(west.get_owner("10.1.0.1"), "unprotected");
  east.submit_change(RemoveParticipant{"a"});
  synchronize_children();
  EXPECT_EQ(west.get_owner("10.1.0.1"), "unprotected");
  EXPECT_EQ(west.get_owner("10.2.0.1"), "protected");
}

}  // namespace
}  // namespace zanmere
