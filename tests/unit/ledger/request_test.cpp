#include <gtest/gtest.h>

#include "alliance/access.h"
#include "base/error.h"
#include "unit/ledger/ledger_fixture.h"

namespace zanmere {
namespace {

class RequestTest : public testing::Test {
 protected:
  TestAlliance alliance{"root", {add_member("a", "10.0.0.0/8"), add_member("b", "11.0.0.0/8")}};
};

TEST_F(RequestTest, RepeatedRequestIsSavedOnceAcrossSnapshots) {
  const ChangeRequest request{"key", {RotateSeed{"a"}}};
  const Revision expected_revision = alliance.submit_request(request).revision;
  alliance.ledger = decode_ledger(encode_ledger(alliance.ledger));
  EXPECT_EQ(alliance.submit_request(request).revision, expected_revision);
  EXPECT_EQ(alliance.ledger.state.find_participant("a")->seed_generation, 2U);
  EXPECT_TRUE(alliance.submit_request({"key", {RotateSeed{"b"}}}).refusal);
}

TEST_F(RequestTest, DelayedCopyOfRefusedRequestIsRefused) {
  const ChangeRequest request{"key", {RemoveParticipant{"c"}}};
  ASSERT_TRUE(alliance.submit_request(request).refusal);
  ASSERT_FALSE(alliance.submit_change(add_member("c", "12.0.0.0/8")).refusal);
  EXPECT_TRUE(alliance.submit_request(request).refusal);
}

TEST_F(RequestTest, RouterChangesOnlyItsOwnMember) {
  EXPECT_FALSE(alliance.submit_change(RotateSeed{"a"}, "a").refusal);
  const std::vector<Change> changes{
      RotateSeed{"b"}, RotateSeed{}, RemoveParticipant{"b"}, UpdateRouter{"b", get_key("a")},
      UpdatePrefixes{"a", PrefixAction::kAdd, {parse_prefix("11.1.0.0/16")}}};
  for (const Change& change : changes)
    EXPECT_TRUE(alliance.submit_change(change, "a").refusal) << describe_changes({change});
}

TEST_F(RequestTest, OnlyAllianceAdministratorCombinesChanges) {
  const ChangeRequest request{"key", {RotateSeed{"a"}, UpdateRouter{"a", get_key("a")}}};
  EXPECT_TRUE(alliance.submit_request(request, "a").refusal);
  EXPECT_FALSE(alliance.submit_request(request).refusal);
}

TEST_F(RequestTest, EveryAuthorizedRequestFitsDecodingBudgetOfLog) {
  ChangeRequest request{"key", std::vector<Change>(kMaxChangeCount, UpdateRouter{})};
  EXPECT_EQ(authorize_request(alliance.ledger.state, get_key("admin"), request).name, "admin");
  EXPECT_NO_THROW(alliance.submit_request(request));
  request.changes.emplace_back();
  EXPECT_THROW(authorize_request(alliance.ledger.state, get_key("admin"), request), InputError);
}

TEST_F(RequestTest, LastAdministratorCannotBeRevoked) {
  EXPECT_TRUE(alliance.submit_change(RevokeAdministrator{"admin"}).refusal);
}

}  // namespace
}  // namespace zanmere
