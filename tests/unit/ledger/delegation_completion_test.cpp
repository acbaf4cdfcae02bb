#include <gtest/gtest.h>

#include "unit/ledger/ledger_fixture.h"

namespace zanmere {
namespace {

TEST(DelegationCompletionTest, WaitsForAChildThatEnforcesTheDelegatedTrial) {
  const Prefix prefix = parse_prefix("10.1.1.0/24");
  TestAlliance root{"root", {add_child("west", "10.1.0.0/16"), add_child("east", "10.0.0.0/8")}};
  TestAlliance west{"west", {add_member("member", "10.1.1.0/24")}, &root};
  TestAlliance east{"east", {add_member("provider", "10.0.0.0/8")}, &root};
  const auto settle_with = [&](std::initializer_list<TestAlliance*> children) {
    for (int count = 0; count < 8; ++count) {
      root.settle_revision();
      for (TestAlliance* child : children) child->synchronize_with(root);
    }
  };
  settle_with({&west, &east});
  ASSERT_FALSE(west.submit_change(SetStage{"member", {}, Stage::kTrial}).refusal);
  settle_with({&west, &east});

  const UpdatePrefixes addition{"east", PrefixAction::kAdd, {prefix}, {.is_trial = true}};
  ASSERT_FALSE(root.submit_change(addition).refusal);
  settle_with({&west});

  ASSERT_EQ(root.get_owner("10.1.1.1"), "east");
  EXPECT_FALSE(root.ledger.state.unfinished_requests.empty());
  settle_with({&west, &east});
  EXPECT_TRUE(root.ledger.state.unfinished_requests.empty());
  EXPECT_TRUE(root.ledger.state.stages.unenforced.empty());
}

}  // namespace
}  // namespace zanmere
