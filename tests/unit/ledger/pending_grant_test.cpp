// Every level registers new address space while the root's quarantine lasts, and none uses it.

#include <gmock/gmock.h>

#include "ledger/addresses/disconnection.h"
#include "unit/ledger/test_federation.h"

namespace zanmere {
namespace {

class PendingGrantTest : public testing::Test {
 protected:
  explicit PendingGrantTest(ProtocolVersion version = kNewestVersion)
      : federation({{"europe", "root"}, {"asia", "root"}, {"north", "europe"}}, version) {}

  /// Asia settles nothing, so no quarantine of new addresses ends.
  void advance_without_asia() {
    for (int round = 0; round < 8; ++round) {
      for (const char* name : {"root", "europe", "north"}) federation.advance_alliance(name);
    }
  }

  RequestOutcome submit_change(const std::string& alliance, const Change& change) {
    RequestOutcome outcome = federation.alliances.at(alliance).submit_change(change);
    advance_without_asia();
    return outcome;
  }

  RequestOutcome add_prefix(const std::string& alliance, const std::string& participant) {
    return submit_change(alliance, UpdatePrefixes{participant, PrefixAction::kAdd, {prefix}});
  }

  RequestOutcome start_join() {
    EXPECT_FALSE(add_prefix("root", "europe").refusal);
    EXPECT_FALSE(add_prefix("europe", "north").refusal);
    return submit_change("north", AddParticipant{"a", {prefix}});
  }

  [[nodiscard]] std::string describe_address() const {
    return federation.describe_address(prefix.address);
  }

  const Prefix prefix = parse_prefix("198.51.100.0/24");
  TestFederation federation;
};

TEST_F(PendingGrantTest, MemberOwnsThePrefixOnlyAfterTheQuarantine) {
  const RequestOutcome outcome = start_join();
  ASSERT_EQ(outcome.refusal, std::nullopt);
  EXPECT_EQ(describe_address(), "owner= senders= enforced");
  EXPECT_EQ(federation.list_members(prefix.address, {&Participant::pending}), "a");
  EXPECT_TRUE(federation.get_state("europe").find_participant("north")->owned.empty());
  EXPECT_FALSE(federation.is_complete("north", outcome));

  federation.settle_changes();
  EXPECT_EQ(describe_address(), "owner=a senders=a enforced");
  EXPECT_EQ(federation.list_members(prefix.address, {&Participant::pending}), "");
  EXPECT_TRUE(federation.is_complete("north", outcome));
}

TEST_F(PendingGrantTest, FurtherSenderWaitsForTheQuarantine) {
  start_join();
  submit_change("north", AddParticipant{"b"});
  const RequestOutcome share =
      submit_change("north", UpdatePrefixes{"b", PrefixAction::kShare, {prefix}});
  ASSERT_EQ(share.refusal, std::nullopt);
  EXPECT_EQ(describe_address(), "owner= senders= enforced");
  EXPECT_FALSE(federation.is_complete("north", share));

  federation.settle_changes();
  EXPECT_EQ(describe_address(), "owner=a senders=a,b enforced");
}

TEST_F(PendingGrantTest, ExclusionDuringTheQuarantineTakesEffect) {
  start_join();
  const Prefix part = parse_prefix("198.51.100.128/25");
  const RequestOutcome exclusion =
      submit_change("north", UpdatePrefixes{"a", PrefixAction::kExclude, {part}});
  ASSERT_EQ(exclusion.refusal, std::nullopt);

  federation.settle_changes();
  EXPECT_TRUE(federation.is_complete("north", exclusion));
  EXPECT_EQ(describe_address(), "owner=a senders=a enforced");
  EXPECT_EQ(federation.describe_address(part.address), "unprotected");
}

TEST_F(PendingGrantTest, RelaxationDuringTheQuarantineTakesEffect) {
  start_join();
  const RequestOutcome relaxation = submit_change("north", SetStage{"a", {}, Stage::kTrial});
  ASSERT_EQ(relaxation.refusal, std::nullopt);

  federation.settle_changes();
  EXPECT_TRUE(federation.is_complete("north", relaxation));
  EXPECT_EQ(describe_address(), "owner=a senders=a trial");
}

TEST_F(PendingGrantTest, WithdrawalAboveFindsTheWaitingMember) {
  start_join();
  const std::vector<Change> withdrawal{
      UpdatePrefixes{"europe", PrefixAction::kRemove, {prefix}, {.refuses_disconnection = true}}};
  const RangeSet ranges(prefix);
  EXPECT_EQ(find_guarded_losses(federation.get_ledger("root"), withdrawal), ranges);
  EXPECT_THAT(find_local_usage(federation.get_ledger("europe"), ranges).unanswered_children,
              testing::SizeIs(1));
  EXPECT_EQ(find_local_usage(federation.get_ledger("north"), ranges).used, ranges);
  EXPECT_THROW(refuse_disconnection(federation.get_state("root"), {.used = ranges}), InputError);
}

TEST_F(PendingGrantTest, DetachedAllianceWaitsForItsOwnRouters) {
  start_join();
  TestAlliance& north = federation.alliances.at("north");
  ASSERT_EQ(north.submit_change(DetachParent{.is_forced = true}).refusal, std::nullopt);
  EXPECT_EQ(federation.list_members(prefix.address, {&Participant::pending}), "a");

  north.settle_revision();
  EXPECT_EQ(north.get_owner("198.51.100.1"), "a");
}

TEST_F(PendingGrantTest, AddressesWithAPreviousOwnerAreNotOffered) {
  ASSERT_EQ(federation.run_command("root", UpdatePrefixes{"asia", PrefixAction::kAdd, {prefix}}),
            0);
  submit_change("root", UpdatePrefixes{"asia", PrefixAction::kRemove, {prefix}});
  ASSERT_FALSE(add_prefix("root", "europe").refusal);

  EXPECT_THAT(add_prefix("europe", "north").refusal,
              testing::Optional(testing::HasSubstr("not yet settled")));
}

class PendingGrantBeforeActivationTest : public PendingGrantTest {
 protected:
  PendingGrantBeforeActivationTest() : PendingGrantTest(kProtocolVersion4) {}
};

TEST_F(PendingGrantBeforeActivationTest, ChildRefusesThePrefix) {
  ASSERT_FALSE(add_prefix("root", "europe").refusal);
  EXPECT_THAT(add_prefix("europe", "north").refusal,
              testing::Optional(testing::HasSubstr("not yet settled")));
}

}  // namespace
}  // namespace zanmere
