#include <gmock/gmock.h>

#include "ledger/addresses/disconnection.h"
#include "unit/ledger/ledger_fixture.h"

namespace zanmere {
namespace {

using testing::HasSubstr;
using testing::Optional;

struct PassingRouterTest : testing::Test {
  PassingRouterTest() { apply_command(root.ledger, RecordObservations{{{router_id, true}}}); }

  /// Returns the refusal of a change that gives `member` an enforced prefix.
  std::optional<std::string> add_enforced_prefix() {
    return root
        .submit_change(UpdatePrefixes{"member", PrefixAction::kAdd, {parse_prefix("10.2.0.0/16")}})
        .refusal;
  }

  void remove_member() {
    ASSERT_FALSE(root.submit_change(RemoveParticipant{"member"}).refusal);
    root.settle_revision();
  }

  const Prefix prefix = parse_prefix("10.1.0.0/16");
  TestAlliance root{"root", {add_member("member", "10.1.0.0/16")}};
  RouterId router_id = root.ledger.state.find_participant("member")->routers[0].id;
};

TEST_F(PassingRouterTest, BlocksAMemberThatIsAddedAgainUntilItAcknowledges) {
  remove_member();
  ASSERT_FALSE(root.submit_change(AddParticipant{"member"}).refusal);
  EXPECT_THAT(add_enforced_prefix(), Optional(HasSubstr("router forget member")));

  apply_command(root.ledger, RecordObservations{{{router_id, false}}});
  EXPECT_EQ(add_enforced_prefix(), std::nullopt);
}

TEST_F(PassingRouterTest, BlocksOnlyTheAddressesOfItsRemovedMemberUnderAnotherName) {
  ASSERT_FALSE(root.submit_change(RevokeRouter{"member"}).refusal);
  remove_member();

  for (const Change change : {add_member("other", "10.1.2.0/24"), add_member("other", "10.0.0.0/8"),
                              add_child("child", "10.1.0.0/16")})
    EXPECT_THAT(root.submit_change(change).refusal, Optional(HasSubstr("router forget member")));
  EXPECT_EQ(root.submit_change(add_member("unrelated", "10.2.0.0/16")).refusal, std::nullopt);
  EXPECT_EQ(find_local_usage(root.ledger, RangeSet(prefix)).used, RangeSet(prefix));

  apply_command(root.ledger, RecordObservations{{{router_id, false}}});
  EXPECT_TRUE(find_local_usage(root.ledger, RangeSet(prefix)).used.empty());
  EXPECT_EQ(root.submit_change(add_member("other", "10.1.2.0/24")).refusal, std::nullopt);
}

TEST_F(PassingRouterTest, PermitsOnlyATrialOfItsAddressesUnderAnotherName) {
  ASSERT_FALSE(root.submit_change(SetStage{"member", {}, Stage::kTrial}).refusal);
  root.settle_revision();
  remove_member();
  ASSERT_FALSE(root.submit_change(AddParticipant{"other"}).refusal);
  ASSERT_FALSE(root.submit_change(add_child("child", "10.2.0.0/16")).refusal);
  const auto add_trial = [&](const char* name) {
    return root
        .submit_change(UpdatePrefixes{name, PrefixAction::kAdd, {prefix}, {.is_trial = true}})
        .refusal;
  };

  EXPECT_THAT(add_trial("child"), Optional(HasSubstr("cannot be delegated to child")));
  ASSERT_EQ(add_trial("other"), std::nullopt);
  root.settle_revision();
  const SetStage enforcement{"other", {}, Stage::kEnforced};
  EXPECT_THAT(root.submit_change(enforcement).refusal, Optional(HasSubstr("router forget member")));

  ASSERT_FALSE(root.submit_change(RevokeRouter{.name = "member", .forgets_router = true}).refusal);
  EXPECT_EQ(root.submit_change(enforcement).refusal, std::nullopt);
}

TEST_F(PassingRouterTest, BlocksTheReleaseOfItsAddressesToAnEnforcedMember) {
  ASSERT_FALSE(root.submit_change(SetStage{"member", {}, Stage::kTrial}).refusal);
  ASSERT_FALSE(root.submit_change(add_member("provider", "10.0.0.0/8")).refusal);
  root.settle_revision();
  remove_member();

  EXPECT_THAT(root.submit_change(ReleasePrefix{prefix}).refusal,
              Optional(HasSubstr("router forget member")));
}

TEST_F(PassingRouterTest, BlocksTheExcludedAddressesOfItsRemovedMember) {
  const Prefix excluded = parse_prefix("10.1.2.0/24");
  ASSERT_FALSE(
      root.submit_change(UpdatePrefixes{"member", PrefixAction::kExclude, {excluded}}).refusal);
  for (int count = 0; count < 4; ++count) root.settle_revision();
  remove_member();

  EXPECT_THAT(root.submit_change(add_member("other", "10.1.2.0/24")).refusal,
              Optional(HasSubstr("router forget member")));
}

TEST_F(PassingRouterTest, BlocksTheEndOfAnExclusionOfItsAddresses) {
  ASSERT_FALSE(root.submit_change(SetStage{"member", {}, Stage::kTrial}).refusal);
  root.settle_revision();
  remove_member();
  ASSERT_FALSE(root.submit_change(AddParticipant{"other"}).refusal);
  const auto update_prefix = [&](PrefixAction action) {
    return root.submit_change(UpdatePrefixes{"other", action, {prefix}, {.is_trial = true}})
        .refusal;
  };
  ASSERT_EQ(update_prefix(PrefixAction::kAdd), std::nullopt);
  ASSERT_EQ(update_prefix(PrefixAction::kExclude), std::nullopt);

  EXPECT_THAT(update_prefix(PrefixAction::kInclude), Optional(HasSubstr("router forget member")));
}

TEST_F(PassingRouterTest, KeepsItsSettingIfItsKeyIsRegisteredAgain) {
  ASSERT_FALSE(root.submit_change(RevokeRouter{"member"}).refusal);
  ASSERT_FALSE(root.submit_change(AddRouter{"member", make_router("member", false)}).refusal);

  EXPECT_TRUE(root.ledger.state.passing_routers.empty());
  EXPECT_THAT(add_enforced_prefix(), Optional(HasSubstr("remove that setting")));
}

}  // namespace
}  // namespace zanmere
