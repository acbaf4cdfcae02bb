// Sequences that the model of address_model.h does not have, and the checks before an activation.

#include <gmock/gmock.h>

#include "alliance/state_limits.h"
#include "ledger/addresses/disconnection.h"
#include "ledger/core/preview.h"
#include "support/input_error.h"
#include "unit/ledger/test_federation.h"

namespace zanmere {
namespace {

using enum PrefixAction;

constexpr const char* kBlock = "10.1.0.0/16";
constexpr const char* kPart = "10.1.5.0/24";

/// The member a has `kBlock`. The members a and b are in north, and c and d in east.
class HolderTest : public testing::Test {
 protected:
  explicit HolderTest(ProtocolVersion version = kNewestVersion)
      : federation({{"north", "root"}, {"east", "root"}}, version) {
    for (const char* name : {"a", "b", "c", "d"})
      federation.run_command(find_alliance(name), AddParticipant{name});
    update_prefix("north", kAdd, kBlock);
    update_prefix("a", kAdd, kBlock);
  }

  static std::string find_alliance(const std::string& name) {
    if (name.size() > 1) return "root";
    return name < "c" ? "north" : "east";
  }

  void update_prefix(const char* name, PrefixAction action, const char* prefix,
                     int expected_status = 0, AdditionOptions options = {}) {
    const UpdatePrefixes change{name, action, {parse_prefix(prefix)}, options};
    EXPECT_EQ(federation.run_command(find_alliance(name), change), expected_status)
        << describe_changes({change});
  }

  void complete_change(const char* alliance, const Change& change) {
    EXPECT_EQ(federation.run_command(alliance, change), 0) << describe_changes({change});
  }

  [[nodiscard]] std::string describe_part() const {
    return federation.describe_address(parse_prefix(kPart).address);
  }

  TestFederation federation;
};

TEST_F(HolderTest, TransferWaitsForANestedMemberBesideAHole) {
  update_prefix("b", kAdd, kPart);
  update_prefix("a", kExclude, "10.1.4.0/24");
  update_prefix("east", kTransfer, kBlock, 3);
  update_prefix("c", kTransfer, kBlock, 3);
  EXPECT_EQ(describe_part(), "owner=b senders=b enforced");
  update_prefix("north", kAdd, kPart);
  EXPECT_EQ(describe_part(), "owner=b senders=b enforced");
  EXPECT_EQ(federation.describe_address(parse_address("10.1.0.1")), "owner=c senders=c enforced");
}

TEST_F(HolderTest, TransferOfABlockWaitsForItsOnlyMember) {
  update_prefix("a", kRemove, kBlock);
  update_prefix("b", kAdd, kPart);
  update_prefix("east", kTransfer, kBlock, 3);
  update_prefix("c", kTransfer, kBlock, 3);
  EXPECT_EQ(describe_part(), "owner=b senders=b enforced");
}

TEST_F(HolderTest, TransferGivesNoEffectToTheExclusionOfACoveringPrefix) {
  update_prefix("east", kAdd, kPart);
  update_prefix("c", kAdd, kPart);
  update_prefix("a", kExclude, kPart);
  update_prefix("north", kTransfer, kPart);
  update_prefix("b", kTransfer, kPart);
  EXPECT_EQ(describe_part(), "owner=b senders=b enforced");
}

TEST_F(HolderTest, RemovalGivesNoEffectToTheExclusionOfACoveringPrefix) {
  update_prefix("b", kAdd, kPart);
  update_prefix("a", kExclude, kPart);
  complete_change("north", RemoveParticipant{"b"});
  EXPECT_EQ(describe_part(), "owner= senders= enforced");
}

TEST_F(HolderTest, IncludedAddressesHaveTheStageOfTheirHolder) {
  complete_change("north", SetStage{"a", {}, Stage::kTrial});
  update_prefix("a", kExclude, kPart);
  complete_change("north", SetStage{"a"});
  update_prefix("a", kInclude, kPart);
  EXPECT_EQ(describe_part(), "owner=a senders=a enforced");
}

TEST_F(HolderTest, TransferRestoresNoEndedExclusion) {
  update_prefix("a", kExclude, kPart);
  update_prefix("east", kTransfer, kBlock);
  update_prefix("c", kPrepareTransfer, kBlock);
  update_prefix("a", kInclude, kPart);
  update_prefix("c", kTransfer, kBlock);
  EXPECT_EQ(describe_part(), "owner=c senders=c enforced");
}

TEST_F(HolderTest, TransferTakesNoWithdrawnAddresses) {
  update_prefix("b", kAdd, kPart);
  update_prefix("b", kRemove, kPart);
  update_prefix("b", kTransfer, kBlock);
  EXPECT_EQ(describe_part(), "owner= senders= enforced");
  update_prefix("east", kTransfer, kBlock, 3);
}

TEST_F(HolderTest, ShareOfExcludedAddressesEndsWithTheirHolder) {
  for (const char* sender : {"b", "east", "c"}) update_prefix(sender, kShare, kBlock);
  update_prefix("a", kExclude, kPart);
  complete_change("north", RemoveParticipant{"a"});
  complete_change("north", AddParticipant{"next", {parse_prefix(kBlock)}});
  EXPECT_EQ(describe_part(), "owner=next senders=next enforced");
}

TEST_F(HolderTest, PreparedTransferEndsWithTheHolder) {
  for (const char* receiver : {"east", "c"}) update_prefix(receiver, kPrepareTransfer, kBlock);
  complete_change("north", RemoveParticipant{"a"});
  update_prefix("b", kAdd, kBlock);
  EXPECT_EQ(describe_part(), "owner=b senders=b enforced");
  update_prefix("east", kTransfer, kBlock);
  EXPECT_EQ(describe_part(), "owner=b senders=b enforced");
}

TEST_F(HolderTest, ShareCoversNoNestedMember) {
  update_prefix("b", kAdd, kPart);
  for (const char* sender : {"east", "c"}) update_prefix(sender, kShare, kBlock);
  EXPECT_EQ(describe_part(), "owner=b senders=b enforced");
}

TEST_F(HolderTest, ShareCoversNoWithdrawnAddressesOfTheSendersRegion) {
  for (const char* holder : {"east", "d"}) update_prefix(holder, kAdd, kPart);
  update_prefix("d", kRemove, kPart);
  for (const char* sender : {"east", "c"}) update_prefix(sender, kShare, kBlock);
  update_prefix("d", kAdd, kPart);
  EXPECT_EQ(describe_part(), "owner=d senders=d enforced");
}

TEST_F(HolderTest, ShareOutlastsAnExclusion) {
  for (const char* sender : {"east", "c"}) update_prefix(sender, kShare, kBlock);
  for (const PrefixAction action : {kExclude, kInclude}) update_prefix("a", action, kPart);
  EXPECT_EQ(describe_part(), "owner=a senders=a,c enforced");
}

TEST_F(HolderTest, DetachmentEndsTheRightsForOtherAlliancesAddresses) {
  for (const char* sender : {"east", "c"}) update_prefix(sender, kShare, kBlock);
  for (const char* receiver : {"east", "d"}) update_prefix(receiver, kPrepareTransfer, kBlock);
  complete_change("root", RemoveParticipant{"east"});
  complete_change("east", DetachParent{});
  EXPECT_TRUE(federation.get_state("east").find_participant("c")->shared.empty());
  EXPECT_TRUE(federation.get_state("east").find_participant("d")->incoming_prefixes.empty());
}

TEST_F(HolderTest, ShareOmitsANestedPrefixThatIsOfferedToTheSendersAlliance) {
  update_prefix("b", kAdd, kPart);
  update_prefix("east", kTransfer, kPart);
  for (const char* sender : {"east", "c"}) update_prefix(sender, kShare, kBlock);
  EXPECT_EQ(describe_part(), "owner=b senders=b enforced");
  update_prefix("d", kTransfer, kPart);
  EXPECT_EQ(describe_part(), "owner=d senders=d enforced");
}

TEST_F(HolderTest, LocalTransferOmitsANestedPrefixThatAnotherAllianceOffers) {
  for (const char* owner : {"east", "c"}) update_prefix(owner, kAdd, kPart);
  update_prefix("b", kPrepareTransfer, kBlock);
  update_prefix("north", kTransfer, kPart);
  EXPECT_EQ(describe_part(), "owner=c senders=c enforced");
  update_prefix("b", kTransfer, kBlock);
  EXPECT_EQ(describe_part(), "owner=c senders=c enforced");
  update_prefix("a", kTransfer, kPart);
  EXPECT_EQ(describe_part(), "owner=a senders=a enforced");
}

TEST_F(HolderTest, AdjacentExclusionsEndSeparatelyAfterATransfer) {
  for (const char* prefix : {"10.1.4.0/24", kPart}) update_prefix("a", kExclude, prefix);
  for (const char* receiver : {"east", "c"}) update_prefix(receiver, kTransfer, kBlock);
  update_prefix("c", kInclude, kPart);
  EXPECT_EQ(describe_part(), "owner=c senders=c enforced");
  EXPECT_EQ(federation.describe_address(parse_address("10.1.4.1")), "unprotected");
  update_prefix("c", kInclude, "10.1.4.0/23", 1);
}

TEST_F(HolderTest, CancelledTransferIsNotComplete) {
  const RequestOutcome outcome = federation.alliances.at("north").submit_change(
      UpdatePrefixes{"b", kTransfer, {parse_prefix(kBlock)}});
  update_prefix("b", kRemove, kBlock);
  EXPECT_EQ(describe_part(), "owner=a senders=a enforced");
  EXPECT_FALSE(federation.is_complete("north", outcome));
  update_prefix("b", kTransfer, kBlock);
  update_prefix("a", kTransfer, kBlock);
  EXPECT_TRUE(federation.is_complete("north", outcome));
}

TEST_F(HolderTest, TransferStartsNoTrialThatACommandHasStopped) {
  complete_change("north", SetStage{"a", {}, Stage::kAnnounced});
  for (const char* receiver : {"east", "c"}) update_prefix(receiver, kTransfer, kBlock);
  EXPECT_EQ(describe_part(), "owner=c senders=c announced");
}

TEST(ConcurrentShareTest, SecondShareOfAPrefixOmitsANestedMember) {
  const std::vector prefixes{parse_prefix(kBlock)};
  TestFederation federation({{"europe", "root"},
                             {"asia", "root"},
                             {"africa", "root"},
                             {"north", "europe"},
                             {"south", "europe"}});
  federation.run_command("root", UpdatePrefixes{"europe", kAdd, prefixes});
  federation.run_command("europe", UpdatePrefixes{"north", kAdd, prefixes});
  federation.run_command("north", AddParticipant{"a", prefixes});
  federation.run_command("north", AddParticipant{"b", {parse_prefix(kPart)}});
  federation.alliances.at("root").submit_change(UpdatePrefixes{"asia", kShare, prefixes});
  for (int step = 0; step < 15; ++step) {
    federation.advance_alliance(std::array{"root", "europe", "north"}[step % 3]);
    for (const auto& [alliance, sender] : {std::pair("root", "africa"), {"europe", "south"}}) {
      TestFederation copy = federation;
      EXPECT_EQ(copy.run_command(alliance, UpdatePrefixes{sender, kShare, prefixes}), 0);
      EXPECT_TRUE(copy.get_state(alliance).find_participant(sender)->sendable ==
                  RangeSet(prefixes) - RangeSet(parse_prefix(kPart)))
          << sender << " at step " << step;
    }
  }
}

TEST_F(HolderTest, TransferOfABlockWaitsForAMemberWhoseOwnTransferIsPrepared) {
  update_prefix("north", kAdd, "10.2.0.0/16");
  update_prefix("b", kAdd, "10.2.5.0/24");
  update_prefix("east", kTransfer, "10.2.5.0/24");
  update_prefix("east", kTransfer, "10.2.0.0/16", 3);
}

TEST_F(HolderTest, BlockedTransferDoesNotDisturbATransferNestedInIt) {
  update_prefix("b", kAdd, kPart);
  update_prefix("east", kTransfer, kPart);
  update_prefix("d", kPrepareTransfer, kPart);
  update_prefix("east", kTransfer, kBlock, 3);
  EXPECT_EQ(describe_part(), "owner=b senders=b,d enforced");
  update_prefix("d", kTransfer, kPart);
  update_prefix("c", kTransfer, kBlock);
  EXPECT_EQ(describe_part(), "owner=d senders=d enforced");
}

TEST_F(HolderTest, AcceptanceOfACoveringPrefixDoesNotMoveANestedOffer) {
  update_prefix("b", kAdd, kPart);
  update_prefix("east", kTransfer, kPart);
  update_prefix("east", kTransfer, kBlock, 3);
  update_prefix("c", kTransfer, kBlock, 3);
  EXPECT_EQ(federation.list_members(parse_prefix(kPart).address, {&Participant::owned}), "b");
}

TEST_F(HolderTest, TransferCompletesInsideAPreparedOneOfTheSameReceiver) {
  update_prefix("east", kAdd, kPart, 0, {.refuses_takeover = false});
  update_prefix("c", kAdd, kPart);
  update_prefix("b", kPrepareTransfer, kBlock);
  update_prefix("north", kTransfer, kPart);
  update_prefix("b", kTransfer, kPart);
  EXPECT_EQ(describe_part(), "owner=b senders=b enforced");
}

TEST_F(HolderTest, UnshareEndsTheRightsBelowAnAllianceThatIsOfferedThePrefix) {
  update_prefix("east", kShare, kPart);
  update_prefix("c", kShare, kPart);
  update_prefix("east", kTransfer, kBlock);
  update_prefix("east", kUnshare, kPart);
  EXPECT_EQ(describe_part(), "owner=a senders=a enforced");
}

TEST_F(HolderTest, ShareOfAnOutgoingPrefixNeedsTheRightOfItsAlliance) {
  update_prefix("east", kTransfer, kBlock);
  update_prefix("b", kShare, kPart, 1);
  update_prefix("north", kShare, kPart);
  update_prefix("b", kShare, kPart);
  update_prefix("c", kTransfer, kBlock);
  EXPECT_EQ(describe_part(), "owner=c senders=b,c enforced");
}

TEST_F(HolderTest, ShareWithTheHoldersAllianceOmitsANestedMember) {
  update_prefix("b", kAdd, kPart);
  update_prefix("north", kShare, kBlock);
  EXPECT_EQ(federation.get_state("root").find_participant("north")->shared,
            RangeSet(parse_prefix(kBlock)) - RangeSet(parse_prefix(kPart)));
}

/// The root has the children europe and east, and europe has north and south.
class ThreeLevelTest : public testing::Test {
 protected:
  static TestFederation make_federation(ProtocolVersion version = kNewestVersion) {
    return TestFederation(
        {{"europe", "root"}, {"north", "europe"}, {"south", "europe"}, {"east", "root"}}, version);
  }

  int update_prefix(const char* alliance, const char* name, PrefixAction action,
                    const char* prefix) {
    return federation.run_command(alliance, UpdatePrefixes{name, action, {parse_prefix(prefix)}});
  }

  void add_member(const char* region, const char* name, const char* prefix) {
    const std::string parent = federation.get_state(region).parent.value().name;
    if (parent != "root") update_prefix("root", "europe", kAdd, prefix);
    update_prefix(parent.c_str(), region, kAdd, prefix);
    EXPECT_EQ(federation.run_command(region, AddParticipant{name, {parse_prefix(prefix)}}), 0);
  }

  /// b has `kPart`, inside `kForeignPrefix` of east, which is inside `kBlock` of a.
  void add_nested_members() {
    add_member("north", "a", kBlock);
    add_member("east", "c", kForeignPrefix);
    add_member("north", "b", kPart);
    federation.run_command("south", AddParticipant{"d"});
  }

  [[nodiscard]] std::string describe_address(const char* prefix = kPart) const {
    return federation.describe_address(parse_prefix(prefix).address);
  }

  static constexpr const char* kForeignPrefix = "10.1.0.0/20";
  TestFederation federation = make_federation();
};

TEST_F(ThreeLevelTest, ShareOfAnotherAlliancesPrefixOmitsAMemberNestedInIt) {
  add_nested_members();
  EXPECT_EQ(update_prefix("root", "europe", kShare, kForeignPrefix), 0);
  EXPECT_EQ(update_prefix("europe", "south", kShare, kForeignPrefix), 0);
  EXPECT_EQ(update_prefix("south", "d", kShare, kForeignPrefix), 0);
  EXPECT_EQ(describe_address(kForeignPrefix), "owner=c senders=c,d enforced");
  EXPECT_EQ(describe_address(), "owner=b senders=b enforced");
}

TEST_F(ThreeLevelTest, ShareOfAnotherAlliancesPrefixInsideABlockNeedsARight) {
  add_nested_members();
  EXPECT_EQ(update_prefix("north", "a", kShare, kForeignPrefix), 1);
  update_prefix("europe", "south", kShare, kForeignPrefix);
  EXPECT_EQ(update_prefix("south", "d", kShare, kForeignPrefix), 1);

  EXPECT_EQ(update_prefix("europe", "south", kShare, kBlock), 0);
  EXPECT_EQ(update_prefix("south", "d", kShare, kBlock), 0);
  EXPECT_EQ(describe_address("10.1.16.0/24"), "owner=a senders=a,d enforced");
  EXPECT_EQ(describe_address(), "owner=b senders=b enforced");
}

TEST_F(ThreeLevelTest, ShareOmitsACustomerThatHasSharedItsPrefixWithTheSameRegion) {
  add_member("north", "a", kBlock);
  add_member("east", "c", kPart);
  federation.run_command("south", AddParticipant{"d"});
  update_prefix("root", "europe", kShare, kPart);
  update_prefix("europe", "south", kShare, kPart);
  EXPECT_EQ(update_prefix("south", "d", kShare, kBlock), 1);
  EXPECT_EQ(update_prefix("europe", "south", kShare, kBlock), 0);
  EXPECT_EQ(update_prefix("south", "d", kShare, kBlock), 0);
  EXPECT_EQ(describe_address(kBlock), "owner=a senders=a,d enforced");
  EXPECT_EQ(describe_address(), "owner=c senders=c enforced");
}

/// The transfer of `kBlock` from a, which is on trial, to c in east is prepared.
class PreparedTransferTest : public ThreeLevelTest {
 protected:
  PreparedTransferTest() {
    add_member("north", "a", kBlock);
    federation.run_command("north", AddParticipant{"b"});
    federation.run_command("east", AddParticipant{"c"});
    federation.run_command("north", SetStage{"a", {}, Stage::kTrial});
  }

  void prepare_transfer() {
    EXPECT_EQ(update_prefix("root", "east", kTransfer, kBlock), 0);
    EXPECT_EQ(update_prefix("east", "c", kPrepareTransfer, kBlock), 0);
  }

  /// Only the `alliances` communicate afterwards.
  RequestOutcome save_change(const char* alliance, const Change& change,
                             std::initializer_list<const char*> alliances = {}) {
    RequestOutcome outcome = federation.alliances.at(alliance).submit_change(change);
    for (int round = 0; round < 10; ++round) {
      for (const char* name : alliances) federation.advance_alliance(name);
    }
    return outcome;
  }

  const UpdatePrefixes acceptance{"c", kTransfer, {parse_prefix(kBlock)}};
  const UpdatePrefixes cancellation{
      "east", kRemove, {parse_prefix(kBlock)}, {.refuses_disconnection = true}};
};

TEST_F(PreparedTransferTest, MoveWaitsForTheChangesThatACutOffRegionHasSaved) {
  prepare_transfer();
  const TestFederation prepared = federation;
  const std::vector<std::pair<Change, std::string>> cases{
      {UpdatePrefixes{"b", kAdd, {parse_prefix(kPart)}, {.is_trial = true}},
       "owner=b senders=b trial"},
      {UpdatePrefixes{"a", kExclude, {parse_prefix(kPart)}}, "unprotected"},
      {SetStage{"a", {}, Stage::kAnnounced}, "owner=c senders=c announced"}};
  for (const auto& [change, expected] : cases) {
    federation = prepared;
    EXPECT_FALSE(save_change("north", change).refusal);
    save_change("east", acceptance, {"east", "root", "europe"});
    federation.settle_changes();
    EXPECT_EQ(describe_address(), expected);
  }
}

TEST_F(PreparedTransferTest, RegionRefusesChangesOnceItKnowsOfTheAcceptance) {
  prepare_transfer();
  save_change("east", acceptance, {"east", "root", "europe"});
  federation.advance_alliance("north");
  for (const Change& change :
       std::vector<Change>{UpdatePrefixes{"b", kAdd, {parse_prefix(kPart)}},
                           UpdatePrefixes{"a", kExclude, {parse_prefix(kPart)}}, SetStage{"a"}})
    EXPECT_THAT(save_change("north", change).refusal,
                testing::Optional(testing::HasSubstr("is moving out")));
  federation.settle_changes();
  EXPECT_EQ(describe_address(), "owner=c senders=c trial");
}

TEST_F(PreparedTransferTest, RightWaitsUntilTheHoldersRegionHasCheckedIt) {
  update_prefix("north", "b", kAdd, kPart);
  const TestFederation initial = federation;
  for (const PrefixAction action : {kShare, kPrepareTransfer}) {
    federation = initial;
    save_change("root", UpdatePrefixes{"east", action, {parse_prefix(kBlock)}},
                {"east", "root", "europe"});
    save_change("east", UpdatePrefixes{"c", action, {parse_prefix(kBlock)}},
                {"east", "root", "europe"});
    EXPECT_EQ(describe_address(), "owner=b senders=b enforced");
  }
}

TEST_F(PreparedTransferTest, ShareBelowAnUncheckedOneIsIncomplete) {
  save_change("root", UpdatePrefixes{"east", kShare, {parse_prefix(kBlock)}}, {"east", "root"});
  const RequestOutcome outcome =
      save_change("east", UpdatePrefixes{"c", kShare, {parse_prefix(kBlock)}}, {"east", "root"});
  EXPECT_FALSE(federation.is_complete("east", outcome));
  federation.settle_changes();
  EXPECT_TRUE(federation.is_complete("east", outcome));
  EXPECT_EQ(describe_address(), "owner=a senders=a,c trial");
}

TEST_F(PreparedTransferTest, RightDoesNotWaitForAnUnreachableFormerSender) {
  federation.run_command("europe", AddParticipant{"d"});
  update_prefix("europe", "south", kShare, kBlock);
  save_change("europe", UpdatePrefixes{"south", kUnshare, {parse_prefix(kBlock)}});
  save_change("europe", UpdatePrefixes{"d", kShare, {parse_prefix(kBlock)}}, {"europe", "north"});
  EXPECT_EQ(describe_address(), "owner=a senders=a,d trial");
}

TEST_F(PreparedTransferTest, BlockedTransferAllowsAFallbackAndTheEnforcementOfItsObstacle) {
  EXPECT_EQ(federation.run_command(
                "north", UpdatePrefixes{"b", kAdd, {parse_prefix(kPart)}, {.is_trial = true}}),
            0);
  EXPECT_EQ(update_prefix("root", "east", kTransfer, kBlock), 3);
  EXPECT_EQ(update_prefix("east", "c", kTransfer, kBlock), 3);
  EXPECT_EQ(federation.run_command("north", SetStage{"b"}), 0);
  EXPECT_EQ(federation.run_command("north", SetStage{"a", {}, Stage::kAnnounced}), 0);
}

TEST_F(PreparedTransferTest, HoldersParentCannotEnforceAnOfferedPrefixThatHasAFurtherSender) {
  update_prefix("north", "b", kShare, kPart);
  EXPECT_EQ(update_prefix("root", "east", kTransfer, kBlock), 3);
  EXPECT_THAT(save_change("europe", SetStage{{}, {parse_prefix(kPart)}}).refusal,
              testing::Optional(testing::HasSubstr("is being transferred out")));
}

TEST_F(PreparedTransferTest, RegionCannotEnforceAnObstacleThatIsOfferedItself) {
  federation.run_command("north",
                         UpdatePrefixes{"b", kAdd, {parse_prefix(kPart)}, {.is_trial = true}});
  EXPECT_EQ(update_prefix("root", "east", kTransfer, kPart), 0);
  EXPECT_EQ(update_prefix("root", "east", kTransfer, kBlock), 3);
  EXPECT_THAT(save_change("north", SetStage{"b"}).refusal,
              testing::Optional(testing::HasSubstr("is being transferred out")));
}

TEST_F(PreparedTransferTest, ChangeOfOwnerEndsOnlyTheSharesThatItsRegionHasReceived) {
  prepare_transfer();
  federation.run_command("east", AddParticipant{"d"});
  const TestFederation prepared = federation;
  for (const bool has_received_share : {false, true}) {
    federation = prepared;
    save_change("root", UpdatePrefixes{"east", kShare, {parse_prefix(kPart)}}, {"europe", "east"});
    EXPECT_FALSE(save_change("east", UpdatePrefixes{"d", kShare, {parse_prefix(kPart)}}).refusal);
    if (has_received_share) federation.advance_alliance("north");
    save_change("north", UpdatePrefixes{"b", kAdd, {parse_prefix(kPart)}});
    federation.settle_changes();
    EXPECT_EQ(describe_address(),
              has_received_share ? "owner=b senders=b enforced" : "owner=b senders=b,d enforced");
  }
}

TEST_F(PreparedTransferTest, CancellationIsRefusedAfterTheMove) {
  prepare_transfer();
  const Ledger& root = federation.get_ledger("root");
  const PrefixList examined = list_cancelled_prefixes(root.state, {cancellation});
  refuse_late_cancellation(root.state, {cancellation}, examined);
  save_change("east", acceptance, {"east"});
  for (int round = 0; round < 10; ++round) {
    for (const char* name : {"root", "europe", "north"}) federation.advance_alliance(name);
  }
  const RangeSet ranges(parse_prefix(kBlock));
  ASSERT_EQ(root.state.find_participant("east")->owned, ranges);

  EXPECT_THAT(
      federation.alliances.at("root")
          .submit_request({"late", {cancellation}}, "admin", {.cancelled_prefixes = examined})
          .refusal,
      testing::Optional(testing::HasSubstr("has just completed")));
  ASSERT_TRUE(federation.get_state("east").find_participant("c")->owned.empty());
  EXPECT_EQ(find_local_usage(federation.get_ledger("east"), ranges).used, ranges);
}

TEST_F(ThreeLevelTest, ArrivedPrefixDoesNotWaitForABlockedTransferNestedInIt) {
  add_member("east", "c", kBlock);
  add_member("south", "d", kForeignPrefix);
  federation.run_command("south", AddParticipant{"b", {parse_prefix(kPart)}});
  federation.run_command("north", AddParticipant{"a"});
  EXPECT_EQ(update_prefix("europe", "north", kTransfer, kForeignPrefix), 3);
  update_prefix("root", "europe", kTransfer, kBlock);
  update_prefix("europe", "north", kTransfer, kBlock);
  update_prefix("north", "a", kTransfer, kBlock);
  EXPECT_EQ(describe_address("10.1.64.0/24"), "owner=a senders=a enforced");
  update_prefix("europe", "south", kAdd, kPart);
  EXPECT_EQ(describe_address(kForeignPrefix), "owner=d senders=d enforced");
  EXPECT_EQ(describe_address(), "owner=b senders=b enforced");
  EXPECT_EQ(update_prefix("north", "a", kTransfer, kForeignPrefix), 0);
  EXPECT_EQ(describe_address(kForeignPrefix), "owner=a senders=a enforced");
}

TEST_F(ThreeLevelTest, RootOfVersion3RefusesAChangeOfStageThatOmitsAnExclusion) {
  federation = make_federation(kRollingUpgradeVersion);
  for (const char* name : {"north", "south", "europe"})
    federation.run_command(name, ActivateVersion{.version = kProtocolVersion4});
  add_member("north", "a", kBlock);
  federation.run_command("north", SetStage{"a", {}, Stage::kTrial});
  update_prefix("north", "a", kExclude, kPart);
  const std::vector<Change> changes{SetStage{{}, {parse_prefix(kBlock)}}};
  EXPECT_TRUE(needs_preview(federation.get_state("root"), changes));
  EXPECT_THROW(preview_changes(federation.get_ledger("root"), changes, {}), InputError);

  EXPECT_EQ(federation.run_command("north", SetStage{"a"}), 0);
  update_prefix("north", "a", kInclude, kPart);
  EXPECT_EQ(describe_address(), "owner=a senders=a enforced");
}

TEST_F(ThreeLevelTest, AcceptedTransferIsCancelledFromTheTop) {
  add_member("east", "c", kBlock);
  federation.run_command("east", AddParticipant{"d", {parse_prefix(kPart)}});
  federation.run_command("north", AddParticipant{"a"});
  update_prefix("root", "europe", kTransfer, kBlock);
  update_prefix("europe", "north", kTransfer, kBlock);
  EXPECT_EQ(update_prefix("north", "a", kTransfer, kBlock), 3);
  UpdatePrefixes cancellation{
      "north", kRemove, {parse_prefix(kBlock)}, {.refuses_disconnection = true}};
  EXPECT_EQ(federation.run_command("europe", cancellation), 1);
  EXPECT_EQ(update_prefix("root", "europe", kRemove, kBlock), 0);
  EXPECT_EQ(federation.run_command("europe", cancellation), 0);
}

TEST_F(PreparedTransferTest, EnforcementWaitsForAReceiverThatPassesUntilEnrolled) {
  federation.run_command("east", AddRouter{"c", make_router("c", false)});
  const RouterId router = federation.get_state("east").find_participant("c")->routers.front().id;
  const auto report_setting = [&](bool passes_until_enrolled) {
    apply_command(federation.get_ledger("east"),
                  RecordObservations{{{router, passes_until_enrolled}}});
    federation.settle_changes();
  };
  report_setting(true);
  prepare_transfer();
  const SetStage enforcement{{}, {parse_prefix(kBlock)}};
  EXPECT_EQ(federation.run_command("north", enforcement), 1);
  EXPECT_EQ(federation.run_command("root", enforcement), 1);
  report_setting(false);
  EXPECT_EQ(federation.run_command("root", enforcement), 0);
}

TEST_F(ThreeLevelTest, ExpulsionEnforcesWhatTheMemberHasRelaxedWhileExcludedOrUnenforced) {
  for (const bool is_excluded : {false, true}) {
    federation = make_federation();
    add_member("north", "a", kBlock);
    federation.run_command("north", AddAdministrator{{"own", get_key("own"), "a"}});
    TestAlliance& north = federation.alliances.at("north");
    if (is_excluded) {
      update_prefix("north", "a", kExclude, kPart);
    } else {
      federation.run_command("north", SetStage{"a", {}, Stage::kTrial});
      north.submit_change(SetStage{"a"});
    }
    EXPECT_FALSE(north.submit_change(SetStage{"a", {}, Stage::kAnnounced}, "own").refusal);
    federation.settle_changes();
    if (is_excluded) update_prefix("north", "a", kInclude, kPart);
    federation.run_command("north", RemoveParticipant{"a"});
    EXPECT_EQ(describe_address(), "owner= senders= enforced");
  }
}

TEST_F(HolderTest, ReleaseEnforcesAddressesWhoseRelaxationIsOnlySaved) {
  update_prefix("b", kAdd, kPart);
  TestAlliance& north = federation.alliances.at("north");
  north.submit_change(SetStage{"b", {}, Stage::kTrial});
  north.submit_change(RemoveParticipant{"b"});
  complete_change("north", ReleasePrefix{parse_prefix(kPart)});
  EXPECT_EQ(describe_part(), "owner=a senders=a enforced");
}

TEST_F(HolderTest, RemovedAllianceWithATrialIsAddedAgainOnlyWithItsStages) {
  constexpr const char* kTrialPrefix = "10.2.0.0/16";
  for (const char* name : {"north", "b"})
    update_prefix(name, kAdd, kTrialPrefix, 0, {.is_trial = true});
  complete_change("root", RemoveParticipant{"north"});
  AddParticipant addition{
      "north", {parse_prefix(kBlock), parse_prefix(kTrialPrefix)}, {}, list_replica_keys("north")};
  EXPECT_TRUE(needs_preview(federation.get_state("root"), {addition}));
  EXPECT_THROW(preview_changes(federation.get_ledger("root"), {addition}, {}), InputError);

  addition.options.is_trial = true;
  preview_changes(federation.get_ledger("root"), {addition}, {});
  federation.alliances.at("root").submit_change(addition);
  const StageMap& target = federation.get_state("root").target_stages;
  EXPECT_EQ(target, (StageMap{RangeSet(parse_prefix(kTrialPrefix)), {}}));
}

TEST_F(ThreeLevelTest, TransfersOfTwoLevelsGiveRightsOnlyForTheirOwnPrefixes) {
  std::array parents{"europe", "root"};
  std::array regions{"south", "east"};
  for (int order = 0; order < 2;
       ++order, std::ranges::reverse(parents), std::ranges::reverse(regions)) {
    federation = make_federation();
    add_member("north", "a", kBlock);
    federation.run_command("north", AddParticipant{"b", {parse_prefix(kPart)}});
    federation.run_command(regions[0], AddParticipant{"c"});
    federation.run_command(regions[1], AddParticipant{"d"});

    EXPECT_EQ(update_prefix(parents[0], regions[0], kTransfer, kPart), 0);
    EXPECT_EQ(update_prefix(regions[0], "c", kPrepareTransfer, kPart), 0);
    EXPECT_EQ(update_prefix(parents[1], regions[1], kTransfer, kBlock), 3);
    update_prefix(regions[1], "d", kTransfer, kBlock);
    EXPECT_EQ(describe_address(), "owner=b senders=b,c enforced");
    EXPECT_EQ(update_prefix(regions[0], "c", kTransfer, kPart), 0);
    EXPECT_EQ(describe_address(), "owner=c senders=c enforced");
  }
}

TEST_F(ThreeLevelTest, RightForExcludedAddressesEndsWithTheHolderOrTheExclusionIsRefused) {
  const std::array activation_order{"east", "south", "north", "europe", "root"};
  const std::array<std::pair<const char*, const char*>, 3> levels{
      {{"root", "europe"}, {"europe", "north"}, {"north", "a"}}};
  for (std::size_t active_count = 0; active_count <= activation_order.size(); ++active_count) {
    for (const auto& [alliance, name] : levels) {
      SCOPED_TRACE(fmt::format("active_count={}, exclusion in {}", active_count, alliance));
      federation = make_federation(kRollingUpgradeVersion);
      for (const char* active : std::span(activation_order).first(active_count))
        federation.run_command(active, ActivateVersion{.version = kProtocolVersion4});
      add_member("north", "a", kBlock);
      update_prefix("root", "east", kShare, kPart);
      try {
        preview_changes(federation.get_ledger(alliance),
                        {UpdatePrefixes{name, kExclude, {parse_prefix(kPart)}}}, {});
      } catch (const InputError& error) {
        EXPECT_THAT(error.what(), testing::HasSubstr("`alliance activate`"));
        EXPECT_LT(active_count, activation_order.size());
        continue;
      }
      update_prefix(alliance, name, kExclude, kPart);
      federation.run_command("north", RemoveParticipant{"a"});
      add_member("north", "b", kBlock);
      EXPECT_TRUE(federation.get_state("root").find_participant("east")->shared.empty());
    }
  }
}

TEST_F(HolderTest, ShareOfExcludedAddressesWaitsForTheSendersAlliance) {
  update_prefix("a", kExclude, kPart);
  const RequestOutcome outcome = federation.alliances.at("root").submit_change(
      UpdatePrefixes{"east", kShare, {parse_prefix(kPart)}});
  for (int step = 0; step < 10; ++step)
    federation.advance_alliance(step % 2 == 0 ? "root" : "north");
  EXPECT_FALSE(federation.is_complete("root", outcome));
  federation.settle_changes();
  EXPECT_TRUE(federation.is_complete("root", outcome));
}

TEST_F(HolderTest, ShareOfAnotherAlliancesPrefixIsRefusedWithoutARight) {
  for (const char* owner : {"east", "c"}) update_prefix(owner, kAdd, kPart);
  update_prefix("d", kShare, kBlock, 1);
  EXPECT_EQ(describe_part(), "owner=c senders=c enforced");
}

TEST_F(HolderTest, TransferWaitsUntilItMovesTheWholePrefix) {
  update_prefix("north", kAdd, kPart);
  update_prefix("east", kTransfer, kBlock, 3);
  update_prefix("north", kRemove, kPart);
  update_prefix("c", kTransfer, kBlock);
  EXPECT_EQ(describe_part(), "owner=c senders=c enforced");
}

TEST_F(HolderTest, WaitingTransferStopsWhenItsReceiverIsRemoved) {
  update_prefix("b", kShare, kPart);
  for (const char* receiver : {"east", "c"}) update_prefix(receiver, kTransfer, kBlock, 3);
  complete_change("east", RemoveParticipant{"c"});
  update_prefix("b", kUnshare, kPart);
  EXPECT_EQ(describe_part(), "owner=a senders=a enforced");
}

TEST_F(HolderTest, TransfersOfAdjacentPrefixesAreIndependent) {
  for (const char* holder : {"north", "b"}) update_prefix(holder, kAdd, "10.0.0.0/16");
  for (const char* prefix : {kBlock, "10.0.0.0/16"}) update_prefix("east", kTransfer, prefix);
  update_prefix("c", kTransfer, kBlock);
  update_prefix("d", kTransfer, "10.0.0.0/16");
  EXPECT_EQ(describe_part(), "owner=c senders=c enforced");
}

TEST_F(HolderTest, ExcludedAddressKeepsItsOwnerWhileAnyAllianceTagsIt) {
  const Address address = parse_prefix(kPart).address;
  const TestFederation initial = federation;
  for (const std::string unreachable : {"root", "east", ""}) {
    federation = initial;
    const RequestOutcome outcome = federation.alliances.at("north").submit_change(
        UpdatePrefixes{"a", kExclude, {parse_prefix(kPart)}});
    for (int step = 0; step < 90; ++step) {
      const std::string name = std::array{"root", "north", "east"}[step % 3];
      if (name != unreachable && unreachable != "root") federation.advance_alliance(name);
      const auto is_tagging = [&](const auto& entry) {
        const AllianceState& state = entry.second.ledger.state;
        return state.protected_ranges.contains(address) && !state.stages.untagged.contains(address);
      };
      if (std::ranges::none_of(federation.alliances, is_tagging)) continue;
      ASSERT_EQ(federation.alliances.at("root").get_owner("10.1.5.0"), "north");
      ASSERT_EQ(federation.alliances.at("north").get_owner("10.1.5.0"), "a");
      ASSERT_FALSE(federation.is_complete("north", outcome));
    }
    federation.settle_changes();
    EXPECT_TRUE(federation.is_complete("north", outcome));
    EXPECT_EQ(describe_part(), "unprotected");
    update_prefix("a", kInclude, kPart);
    EXPECT_EQ(describe_part(), "owner=a senders=a enforced");
  }
}

/// The unreachable alliance east keeps an exclusion at the stage trial.
class IncompleteExclusionTest : public HolderTest {
 protected:
  void start_exclusion(const char* name, const char* prefix) {
    save_change(find_alliance(name), UpdatePrefixes{name, kExclude, {parse_prefix(prefix)}});
    EXPECT_EQ(find_stage("north"), Stage::kTrial);
  }

  void save_change(const std::string& alliance, const Change& change) {
    EXPECT_EQ(federation.alliances.at(alliance).submit_change(change).refusal, std::nullopt);
    for (const char* name : {"north", "root", "north"}) federation.advance_alliance(name);
  }

  [[nodiscard]] std::optional<Stage> find_stage(const char* alliance) const {
    return find_lowest_stage(federation.get_state(alliance), RangeSet(parse_prefix(kPart)));
  }

  void preview_change(const char* alliance, const Change& change) {
    preview_changes(federation.get_ledger(alliance), {change}, {});
  }

  const UpdatePrefixes trial_join{"b", kAdd, {parse_prefix(kPart)}, {.is_trial = true}};
};

TEST_F(IncompleteExclusionTest, DetachmentKeepsTheStageOfTheMember) {
  const TestFederation initial = federation;
  for (const char* prefix : {kPart, kBlock}) {
    federation = initial;
    start_exclusion("a", prefix);
    complete_change("north", DetachParent{});
    update_prefix("a", kInclude, prefix);
    EXPECT_EQ(find_stage("north"), Stage::kEnforced) << prefix;
  }
}

TEST_F(IncompleteExclusionTest, DetachmentKeepsAnEnforcedStageBesideATrial) {
  update_prefix("a", kAdd, kPart);
  complete_change("north", SetStage{"a", {}, Stage::kTrial});
  complete_change("north", SetStage{"a", {parse_prefix(kPart)}});
  const TestFederation initial = federation;
  for (const bool is_complete : {false, true}) {
    federation = initial;
    start_exclusion("a", kPart);
    if (is_complete) federation.settle_changes();
    complete_change("north", DetachParent{});
    update_prefix("a", kInclude, kPart);
    EXPECT_EQ(find_stage("north"), Stage::kEnforced);
  }
}

TEST_F(HolderTest, InclusionAfterADetachmentKeepsATrial) {
  complete_change("north", SetStage{"a", {}, Stage::kTrial});
  update_prefix("a", kExclude, kPart);
  complete_change("north", DetachParent{});
  update_prefix("a", kInclude, kPart);
  const auto stage =
      find_lowest_stage(federation.get_state("north"), RangeSet(parse_prefix(kPart)));
  EXPECT_EQ(to_string(stage.value()), "trial");
}

TEST_F(HolderTest, DetachmentOfAnAllianceAboveKeepsTheTrialOfAnExcludedAddress) {
  federation = TestFederation({{"top", "root"}, {"north", "top"}});
  const std::vector block{parse_prefix(kBlock)};
  complete_change("root", UpdatePrefixes{"top", kAdd, block});
  complete_change("top", UpdatePrefixes{"north", kAdd, block});
  complete_change("north", AddParticipant{"a", block});
  complete_change("north", SetStage{"a", {}, Stage::kTrial});
  update_prefix("a", kExclude, kPart);
  complete_change("top", DetachParent{});
  update_prefix("a", kInclude, kPart);
  EXPECT_EQ(find_lowest_stage(federation.get_state("north"), RangeSet(parse_prefix(kPart))),
            Stage::kTrial);
}

TEST_F(IncompleteExclusionTest, AddressCannotJoinOnTrial) {
  start_exclusion("a", kPart);
  EXPECT_INPUT_ERROR(preview_change("north", trial_join), "until the exclusion");
  EXPECT_NO_THROW(preview_change(
      "north", UpdatePrefixes{"a", kAdd, {parse_prefix(kBlock)}, {.is_trial = true}}));
  save_change("north", UpdatePrefixes{"a", kRemove, {parse_prefix(kBlock)}});
  EXPECT_INPUT_ERROR(preview_change("north", trial_join), "until the exclusion");

  federation.settle_changes();
  EXPECT_NO_THROW(preview_change("north", trial_join));
  complete_change("north", trial_join);
  EXPECT_EQ(describe_part(), "owner=b senders=b trial");
}

TEST_F(IncompleteExclusionTest, AddressThatTheRootHasWithdrawnCannotJoinOnTrial) {
  start_exclusion("a", kPart);
  save_change("root", UpdatePrefixes{"north", kRemove, {parse_prefix(kBlock)}});
  EXPECT_INPUT_ERROR(preview_change("root", AddParticipant{.name = "e",
                                                           .prefixes = {parse_prefix(kPart)},
                                                           .options = {.is_trial = true}}),
                     "already enforced");
}

TEST_F(IncompleteExclusionTest, ExpulsionUndoesTheMembersOwnRelaxation) {
  complete_change("north", AddAdministrator{{"own", get_key("own"), "a"}});
  start_exclusion("a", kPart);
  federation.alliances.at("north").submit_change(SetStage{"a", {}, Stage::kAnnounced}, "own");
  federation.settle_changes();
  update_prefix("a", kInclude, kPart);
  complete_change("north", RemoveParticipant{"a"});
  EXPECT_EQ(describe_part(), "owner= senders= enforced");
}

TEST_F(IncompleteExclusionTest, AddressOfACancelledExclusionCannotJoinOnTrial) {
  start_exclusion("a", kPart);
  save_change("north", UpdatePrefixes{"a", kInclude, {parse_prefix(kPart)}});
  EXPECT_INPUT_ERROR(preview_change("north", trial_join), "already enforced");
}

TEST_F(HolderTest, SavedTransferEndsIfItsRangeIsExcluded) {
  const RequestOutcome transfer = federation.alliances.at("north").submit_change(
      UpdatePrefixes{"b", kTransfer, {parse_prefix(kPart)}});
  ASSERT_EQ(transfer.refusal, std::nullopt);
  federation.run_command("north", UpdatePrefixes{"a", kExclude, {parse_prefix(kPart)}});
  EXPECT_TRUE(federation.is_complete("north", transfer));
  EXPECT_EQ(describe_part(), "unprotected");
  update_prefix("b", kInclude, kPart);
  EXPECT_EQ(describe_part(), "owner=b senders=b enforced");
}

TEST_F(HolderTest, TransferToAnotherAllianceEndsIfItsRangeIsExcluded) {
  update_prefix("east", kTransfer, kBlock);
  update_prefix("c", kPrepareTransfer, kBlock);
  const RequestOutcome transfer = federation.alliances.at("east").submit_change(
      UpdatePrefixes{"c", kTransfer, {parse_prefix(kBlock)}});
  ASSERT_EQ(transfer.refusal, std::nullopt);
  federation.alliances.at("north").submit_change(
      UpdatePrefixes{"a", kExclude, {parse_prefix(kBlock)}});
  // The receiver's router starts only when the exclusion is in force.
  for (int round = 0; round < 40; ++round) {
    for (const char* name : {"north", "root"}) federation.advance_alliance(name);
    federation.alliances.at("east").synchronize_with(federation.alliances.at("root"));
  }
  ASSERT_EQ(describe_part(), "unprotected");
  federation.settle_changes();
  EXPECT_TRUE(federation.is_complete("east", transfer));
  EXPECT_EQ(describe_part(), "unprotected");
  EXPECT_TRUE(federation.get_state("north").find_participant("a")->prefixes.empty());
  update_prefix("c", kInclude, kBlock);
  EXPECT_EQ(describe_part(), "owner=c senders=c enforced");
}

TEST_F(IncompleteExclusionTest, AddressCannotBeTransferred) {
  start_exclusion("a", kPart);
  update_prefix("b", kTransfer, kPart, 1);
  update_prefix("east", kTransfer, kPart, 1);
  update_prefix("b", kTransfer, kBlock);
  EXPECT_EQ(describe_part(), "unprotected");
}

TEST_F(HolderTest, ExclusionOutlastsTheReplacementOfItsPrefix) {
  update_prefix("a", kExclude, kPart);
  federation.alliances.at("north").submit_request(
      {"replacement",
       {UpdatePrefixes{"a", kRemove, {parse_prefix(kBlock)}},
        UpdatePrefixes{"a", kAdd, {parse_prefix("10.1.0.0/17")}}}});
  federation.settle_changes();
  EXPECT_EQ(describe_part(), "unprotected");
}

TEST_F(HolderTest, ExclusionOfANestedPrefixOutlastsTheTransferOfTheCoveringOne) {
  update_prefix("a", kAdd, kPart);
  update_prefix("a", kExclude, "10.1.4.0/23");
  const TestFederation initial = federation;
  update_prefix("b", kTransfer, kBlock);
  EXPECT_EQ(describe_part(), "unprotected");

  federation = initial;
  update_prefix("north", kAdd, kPart);
  for (const char* name : {"east", "c"}) update_prefix(name, kTransfer, kBlock);
  EXPECT_EQ(federation.describe_address(parse_address("10.1.0.1")), "owner=c senders=c enforced");
  EXPECT_EQ(describe_part(), "unprotected");
}

TEST_F(HolderTest, ExclusionOfANestedPrefixOutlastsTheCancellationOfTheCoveringOne) {
  update_prefix("b", kAdd, kPart);
  update_prefix("a", kExclude, "10.1.4.0/24");
  update_prefix("b", kPrepareTransfer, kBlock);
  update_prefix("b", kExclude, "10.1.4.0/23");
  const TestFederation prepared = federation;
  for (const Change& change :
       std::vector<Change>{RemoveParticipant{"a"}, StartDeparture{.name = "a"}}) {
    federation = prepared;
    complete_change("north", change);
    EXPECT_EQ(describe_part(), "unprotected");
  }
}

TEST_F(HolderTest, AddressesThatTheRootReleasesAreEnforcedOnlyForAnEnforcedMember) {
  for (const char* holder : {"north", "b"}) update_prefix(holder, kAdd, "10.2.0.0/16");
  for (const char* holder : {"east", "c"}) update_prefix(holder, kAdd, kPart);
  complete_change("east", SetStage{"c", {}, Stage::kAnnounced});
  for (const char* holder : {"c", "east"}) update_prefix(holder, kRemove, kPart);
  const TestFederation before = federation;
  complete_change("root", ReleasePrefix{parse_prefix(kPart)});
  EXPECT_EQ(describe_part(), "owner=a senders=a enforced");

  federation = before;
  complete_change("north", SetStage{"a", {}, Stage::kTrial});
  complete_change("root", ReleasePrefix{parse_prefix(kPart)});
  EXPECT_EQ(describe_part(), "owner=a senders=a announced");
}

TEST_F(HolderTest, ReleaseAboveEnforcesNoMemberThatPassesUntilEnrolled) {
  for (const char* holder : {"east", "c"}) update_prefix(holder, kAdd, kPart);
  for (const char* holder : {"c", "east"}) update_prefix(holder, kRemove, kPart);
  complete_change("north", SetStage{"a", {}, Stage::kTrial});
  complete_change("north", AddRouter{"a", make_router("a", /*is_border=*/false)});
  Ledger& north = federation.get_ledger("north");
  apply_command(north,
                RecordObservations{{{north.state.find_participant("a")->routers[0].id, true}}});
  complete_change("root", ReleasePrefix{parse_prefix(kPart)});
  EXPECT_EQ(describe_part(), "owner= senders= enforced");
  EXPECT_EQ(federation.run_command("north", ReleasePrefix{parse_prefix(kPart)}), 1);
}

TEST_F(HolderTest, ExcludedAddressesOfARemovedMemberOfTheRootStayWithdrawn) {
  complete_change("root", AddParticipant{"customer", {parse_prefix("10.1.4.0/23")}});
  update_prefix("customer", kExclude, kPart);
  complete_change("root", RemoveParticipant{"customer"});
  update_prefix("east", kShare, kBlock);
  EXPECT_EQ(describe_part(), "unprotected");
  complete_change("root", ReleasePrefix{parse_prefix(kPart)});
  EXPECT_EQ(describe_part(), "owner=a senders=a enforced");
}

TEST_F(HolderTest, ReceiverKeepsItsRightWhileTheTransferWaits) {
  for (const char* receiver : {"east", "c"}) update_prefix(receiver, kPrepareTransfer, kBlock);
  update_prefix("north", kAdd, "10.1.200.0/24");
  EXPECT_EQ(describe_part(), "owner=a senders=a,c enforced");
  complete_change("north", RemoveParticipant{"a"});
  EXPECT_EQ(describe_part(), "owner= senders= enforced");
}

TEST_F(HolderTest, ShareCoversNoNestedMemberThatHasAShareOfItsOwn) {
  update_prefix("b", kAdd, kPart);
  for (const char* sender : {"east", "c"}) update_prefix(sender, kShare, kPart);
  for (const char* sender : {"east", "d"}) update_prefix(sender, kShare, kBlock);
  EXPECT_EQ(describe_part(), "owner=b senders=b,c enforced");
}

TEST_F(HolderTest, InclusionEndsNoShareOfATransferredPart) {
  for (const char* sender : {"east", "c"}) update_prefix(sender, kShare, kBlock);
  update_prefix("b", kTransfer, kPart);
  for (const PrefixAction action : {kExclude, kInclude}) update_prefix("a", action, "10.1.9.0/24");
  EXPECT_EQ(describe_part(), "owner=b senders=b,c enforced");
}

TEST_F(HolderTest, SavedTransferCompletesAfterTheRemovalOfItsHolder) {
  TestAlliance& north = federation.alliances.at("north");
  north.submit_change(UpdatePrefixes{"b", kTransfer, {parse_prefix(kBlock)}});
  EXPECT_TRUE(north.submit_change(StartDeparture{.name = "a"}).refusal);
  complete_change("north", RemoveParticipant{"a"});
  EXPECT_EQ(describe_part(), "owner=b senders=b enforced");
}

TEST_F(HolderTest, WithdrawalUndoesTheMembersOwnRelaxation) {
  complete_change("north", AddAdministrator{{"own", get_key("own"), "a"}});
  federation.alliances.at("north").submit_change(SetStage{"a", {}, Stage::kAnnounced}, "own");
  update_prefix("a", kRemove, kBlock);
  EXPECT_EQ(describe_part(), "owner= senders= enforced");
}

TEST_F(HolderTest, SiblingsCannotUseUpTheLimitOnExclusions) {
  Ledger& root = federation.get_ledger("root");
  const RangeSet exclusions(list_isolated_addresses("11.0.0.0/8", kMaxReportedExclusionCount));
  for (const char* name : {"r0", "r1", "r2", "r3"}) {
    complete_change("root", AddParticipant{name, {}, {}, list_replica_keys(name)});
    apply_command(root,
                  RecordReport{root.state.find_participant(name)->id,
                               {{1, 2}, {1, 1'000'000}, list_replica_keys(name), exclusions}});
  }
  update_prefix("a", kExclude, kPart);
  EXPECT_EQ(describe_part(), "unprotected");

  // Exclusions beyond the region's share wait, and its other requests do not.
  for (const char* holder : {"north", "b"}) update_prefix(holder, kAdd, "12.0.0.0/8");
  EXPECT_EQ(
      federation.run_command(
          "north", UpdatePrefixes{"b", kExclude, list_isolated_addresses("12.0.0.0/8", 50'000)}),
      3);
  complete_change("north", SetStage{"a", {}, Stage::kAnnounced});
}

TEST_F(HolderTest, SizeOfATransferIsLimitedWhenItIsRequestedAndNotWhenItMoves) {
  AllianceState initial = federation.get_state("north");
  const PrefixList prefixes(list_isolated_addresses("2001:db8::/32", 1'000));
  initial.participants.back().prefixes = prefixes;
  initial.participants.resize(4'000, initial.participants.back());
  AllianceState prepared = initial;
  prepared.participants[1].incoming_prefixes = prefixes;
  AllianceState moved = initial;
  moved.participants[1].prefixes = prefixes;
  EXPECT_NO_THROW(validate_growth(prepared, moved));
  EXPECT_INPUT_ERROR(validate_growth(initial, prepared), "exceed the limit");
}

TEST_F(HolderTest, DepartureCompletesAlthoughTheRootEnforcesItsAddresses) {
  TestAlliance& north = federation.alliances.at("north");
  const RequestOutcome outcome = north.submit_change(StartDeparture{.name = "a"});
  north.synchronize_with(federation.alliances.at("root"));
  EXPECT_TRUE(describe_wait(north.ledger, {}, outcome.revision, outcome.completion));
  EXPECT_EQ(north.submit_change(SetStage{"a"}).refusal, "member a is leaving");
  complete_change("root", SetStage{"north"});
  EXPECT_FALSE(describe_wait(north.ledger, {}, outcome.revision, outcome.completion));
  EXPECT_EQ(describe_part(), "owner= senders= announced");
}

TEST_F(HolderTest, ExpulsionUndoesOnlyTheMembersOwnRelaxation) {
  complete_change("north", AddAdministrator{{"own", get_key("own"), "a"}});
  complete_change("north", SetStage{"a", {parse_prefix(kPart)}, Stage::kTrial});
  ASSERT_FALSE(federation.alliances.at("north")
                   .submit_change(SetStage{"a", {}, Stage::kAnnounced}, "own")
                   .refusal);
  federation.settle_changes();
  complete_change("north", RemoveParticipant{"a"});
  EXPECT_EQ(federation.describe_address(parse_address("10.1.0.1")), "owner= senders= enforced");
  EXPECT_EQ(describe_part(), "owner= senders= announced");
}

TEST_F(HolderTest, AdditionForAMemberWithARouterWaitsForTheSettlement) {
  update_prefix("north", kAdd, "10.2.0.0/16");
  complete_change("north", AddRouter{"b", make_router("b", /*is_border=*/false)});
  TestAlliance& north = federation.alliances.at("north");
  const RequestOutcome outcome =
      north.submit_change(UpdatePrefixes{"b", kAdd, {parse_prefix("10.2.0.0/16")}});
  apply_command(north.ledger, RecordProgress{outcome.revision});
  EXPECT_TRUE(describe_wait(north.ledger, {}, outcome.revision, outcome.completion));
  north.settle_revision();
  EXPECT_FALSE(describe_wait(north.ledger, {}, outcome.revision, outcome.completion));
}

class HolderUpgradeTest : public HolderTest {
 protected:
  HolderUpgradeTest() : HolderTest(kRollingUpgradeVersion) {}

  void preview_update(const char* name, PrefixAction action, const char* prefix) {
    preview_changes(federation.get_ledger(find_alliance(name)),
                    {UpdatePrefixes{name, action, {parse_prefix(prefix)}}});
  }

  void activate_version(std::initializer_list<const char*> alliances) {
    for (const char* alliance : alliances)
      complete_change(alliance, ActivateVersion{kProtocolVersion4});
  }
};

TEST_F(HolderUpgradeTest, LeaderRefusesEveryChangeOfAddressesUntilTheActivation) {
  const Ledger& north = federation.get_ledger("north");
  const std::vector<Prefix> prefixes{parse_prefix(kPart)};
  std::vector<Change> changes{AddParticipant{"e", prefixes}, ReleasePrefix{prefixes[0]},
                              SetStage{"a"}, DetachParent{.is_forced = true}};
  for (const PrefixAction action : {kAdd, kRemove, kExclude, kInclude, kShare, kTransfer})
    changes.emplace_back(UpdatePrefixes{"a", action, prefixes});
  for (const Change& change : changes) {
    EXPECT_TRUE(needs_preview(north.state, {change}));
    EXPECT_INPUT_ERROR(preview_changes(north, {change}), "run `alliance activate` first");
  }
  EXPECT_NO_THROW(preview_changes(north, {RemoveParticipant{"a"}}));

  activate_version({"north"});

  EXPECT_NO_THROW(preview_update("b", kAdd, kPart));
}

TEST_F(HolderUpgradeTest, TransferWaitsForANestedMemberBesideAHole) {
  update_prefix("b", kAdd, kPart);
  update_prefix("a", kExclude, "10.1.4.0/24");
  update_prefix("east", kTransfer, kBlock, 3);
}

TEST_F(HolderUpgradeTest, ActivationEndsAShareWithoutAHolder) {
  update_prefix("b", kShare, kBlock);
  update_prefix("a", kExclude, kPart);
  update_prefix("a", kRemove, kBlock);
  activate_version({"north"});
  update_prefix("a", kAdd, kBlock);
  EXPECT_EQ(describe_part(), "owner=a senders=a enforced");
}

TEST_F(HolderUpgradeTest, NoAdditionWhileAnEarlierParentKeepsATransferPrepared) {
  activate_version({"north", "east"});
  for (const char* receiver : {"east", "c"}) update_prefix(receiver, kPrepareTransfer, kBlock);
  update_prefix("a", kRemove, kBlock);
  EXPECT_INPUT_ERROR(preview_update("b", kAdd, kBlock), "still has a prepared transfer");
  update_prefix("east", kRemove, kBlock);
  EXPECT_NO_THROW(preview_update("b", kAdd, kBlock));
}

TEST_F(HolderUpgradeTest, TransferAtAnEarlierParentWaitsForAWithdrawnRange) {
  activate_version({"north", "east"});
  for (const PrefixAction action : {kAdd, kRemove}) update_prefix("b", action, kPart);
  for (const char* receiver : {"east", "c"}) update_prefix(receiver, kTransfer, kBlock, 3);
  update_prefix("north", kAdd, kPart);
  EXPECT_EQ(describe_part(), "owner= senders= enforced");
  EXPECT_EQ(federation.describe_address(parse_address("10.1.0.1")), "owner=c senders=c enforced");
}

TEST_F(HolderUpgradeTest, ActivationKeepsSharesAndAPreparedTransfer) {
  for (const char* sender : {"b", "north", "east", "d"}) update_prefix(sender, kShare, kBlock);
  update_prefix("a", kExclude, "10.1.4.0/24");
  for (const char* receiver : {"east", "c"}) update_prefix(receiver, kPrepareTransfer, kBlock);
  for (const char* alliance : {"north", "east", "root"}) {
    activate_version({alliance});
    EXPECT_EQ(describe_part(), "owner=a senders=a,b,c,d enforced");
  }
  update_prefix("c", kTransfer, kBlock);
  EXPECT_EQ(describe_part(), "owner=c senders=b,c,d enforced");
  EXPECT_EQ(federation.describe_address(parse_address("10.1.4.1")), "unprotected");
}

TEST(PartialActivationTest, TransferAtAnEarlierRootKeepsNestedMembersAndExclusions) {
  TestFederation federation(
      {{"europe", "root"}, {"asia", "root"}, {"north", "europe"}, {"east", "asia"}},
      kRollingUpgradeVersion);
  const auto update_prefix = [&](const char* alliance, const char* name, PrefixAction action,
                                 const char* prefix) {
    return federation.run_command(alliance, UpdatePrefixes{name, action, {parse_prefix(prefix)}});
  };
  for (const char* alliance : {"north", "east", "europe", "asia"})
    federation.run_command(alliance, ActivateVersion{kProtocolVersion4});
  update_prefix("root", "europe", kAdd, kBlock);
  update_prefix("europe", "north", kAdd, kBlock);
  federation.run_command("north", AddParticipant{"a", {parse_prefix(kBlock)}});
  federation.run_command("north", AddParticipant{"b", {parse_prefix(kPart)}});
  federation.run_command("east", AddParticipant{"c"});
  update_prefix("north", "a", kExclude, "10.1.4.0/24");

  EXPECT_EQ(update_prefix("root", "asia", kTransfer, kBlock), 3);
  EXPECT_EQ(update_prefix("root", "europe", kAdd, kPart), 0);
  EXPECT_EQ(update_prefix("asia", "east", kTransfer, kBlock), 0);
  EXPECT_EQ(update_prefix("east", "c", kTransfer, kBlock), 0);
  EXPECT_EQ(federation.describe_address(parse_address("10.1.0.1")), "owner=c senders=c enforced");
  EXPECT_EQ(federation.describe_address(parse_address("10.1.4.1")), "unprotected");
  EXPECT_EQ(federation.describe_address(parse_address("10.1.5.1")), "owner=b senders=b enforced");
}

}  // namespace
}  // namespace zanmere
