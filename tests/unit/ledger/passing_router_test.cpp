#include <gmock/gmock.h>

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

  TestAlliance root{"root", {add_member("member", "10.1.0.0/16")}};
  RouterId router_id = root.ledger.state.find_participant("member")->routers[0].id;
};

TEST_F(PassingRouterTest, BlocksAMemberThatIsAddedAgainUntilItAcknowledges) {
  ASSERT_FALSE(root.submit_change(RemoveParticipant{"member"}).refusal);
  root.settle_revision();
  ASSERT_FALSE(root.submit_change(AddParticipant{"member"}).refusal);
  EXPECT_THAT(add_enforced_prefix(), Optional(HasSubstr("router forget member")));

  apply_command(root.ledger, RecordObservations{{{router_id, false}}});
  EXPECT_EQ(add_enforced_prefix(), std::nullopt);
}

TEST_F(PassingRouterTest, KeepsItsSettingIfItsKeyIsRegisteredAgain) {
  ASSERT_FALSE(root.submit_change(RevokeRouter{"member"}).refusal);
  ASSERT_FALSE(root.submit_change(AddRouter{"member", make_router("member", false)}).refusal);

  EXPECT_TRUE(root.ledger.state.passing_routers.empty());
  EXPECT_THAT(add_enforced_prefix(), Optional(HasSubstr("remove that setting")));
}

}  // namespace
}  // namespace zanmere
