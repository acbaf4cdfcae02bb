#include <gtest/gtest.h>

#include "alliance/access.h"
#include "base/error.h"
#include "ledger/core/preview.h"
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

TEST_F(RequestTest, RefusalByLeaderBindsLaterCopiesAndUndoesNoEarlierCopy) {
  const auto refuse_request = [&](const ChangeRequest& request) {
    const Digest digest = compute_request_digest(get_key("admin"), request);
    return *apply_command(
        alliance.ledger,
        RecordRefusal{{digest, "too large"}, get_key("admin"), request.idempotency_key});
  };
  const ChangeRequest refused{"refused", {RotateSeed{"a"}}};
  EXPECT_EQ(refuse_request(refused).refusal, "too large");
  EXPECT_EQ(alliance.submit_request(refused).refusal, "too large");

  const ChangeRequest saved{"saved", {RotateSeed{"a"}}};
  const Revision expected_revision = alliance.submit_request(saved).revision;
  EXPECT_EQ(refuse_request(saved).revision, expected_revision);
  EXPECT_EQ(alliance.submit_request(saved).revision, expected_revision);
}

TEST_F(RequestTest, NamesThatVersion1SavedDoNotBlockLaterChanges) {
  ASSERT_FALSE(alliance.submit_change(add_member("A", "12.0.0.0/8")).refusal);
  EXPECT_NO_THROW(preview_changes(alliance.ledger, {add_member("c", "13.0.0.0/8")}));
  EXPECT_THROW(preview_changes(alliance.ledger, {add_member("B", "13.0.0.0/8")}), InputError);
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
