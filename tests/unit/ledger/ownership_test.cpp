#include <gmock/gmock.h>

#include <random>

#include "alliance/stage_lookup.h"
#include "alliance/state_limits.h"
#include "ledger/addresses/transition_progress.h"
#include "ledger/progress/witness_sets.h"
#include "support/input_error.h"
#include "unit/ledger/ledger_fixture.h"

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

TEST(OwnershipTest, ExclusionsOfChildrenLeaveSpaceForNewPrefixes) {
  std::vector<Change> children;
  const std::array blocks{"fd00::/16", "fd01::/16", "fd02::/16", "fd03::/16"};
  children.reserve(blocks.size());
  for (const char* block : blocks) children.emplace_back(add_child(std::string(block, 4), block));
  TestAlliance root("root", children);
  for (const char* block : blocks) {
    const Participant& child = *root.ledger.state.find_participant(std::string_view(block, 4));
    apply_command(root.ledger, RecordReport{child.id,
                                            {.replica_keys = child.replica_keys,
                                             .exclusions = RangeSet(list_isolated_addresses(
                                                 block, kMaxReportedExclusionCount))}});
  }
  ASSERT_EQ(collect_exclusions(root.ledger.state).get_range_count(), kMaxAcceptedExclusionCount);
  // The exclusions alone reach this version's limit.
  root.ledger.state.active_version = kProtocolVersion4;
  EXPECT_EQ(root.submit_change(add_member("a", "10.0.0.0/8")).refusal, std::nullopt);
}

TEST(OwnershipTest, StateThatRoutersCouldNotReceiveIsRefused) {
  const TestAlliance root("root", {add_member("a", "10.0.0.0/8")});
  AllianceState next = root.ledger.state;
  next.participants.back().prefixes = PrefixList(list_isolated_addresses("2001:db8::/32", 1'000));
  next.participants.resize(3'900, next.participants.back());
  EXPECT_NO_THROW(validate_growth(root.ledger.state, next));
  next.participants.resize(4'000, next.participants.back());
  EXPECT_INPUT_ERROR(validate_growth(root.ledger.state, next), "exceed the limit of 67108864");
  EXPECT_NO_THROW(validate_growth(next, next));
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

TEST_F(DelegationTest, NewBlockIsOwnedOnlyOnceSettledInEveryAlliance) {
  root.submit_change(UpdatePrefixes{"east", PrefixAction::kAdd, {parse_prefix("12.0.0.0/8")}});
  root.settle_revision();
  east.synchronize_with(root);
  east.synchronize_with(root);
  EXPECT_FALSE(east.submit_change(add_member("b", "12.0.0.0/8")).refusal);
  east.synchronize_with(root);
  EXPECT_EQ(east.get_owner("12.0.0.1"), "protected");
  west.synchronize_with(root);
  east.synchronize_with(root);
  EXPECT_EQ(east.get_owner("12.0.0.1"), "b");
  EXPECT_EQ(west.get_owner("12.0.0.1"), "protected");
}

TEST_F(DelegationTest, ChildLearnsTheNodesOfItsParentThatHaveItsAddresses) {
  RouterDescriptor border = make_router("west-border", true);
  border.outside = parse_endpoint("10.1.0.8:7400");
  const Revision west_revision = root.ledger.state.find_participant("west")->grant_revision;
  ASSERT_FALSE(root.submit_change(AddRouter{"west", border}).refusal);
  EXPECT_EQ(root.ledger.state.find_participant("east")->grant_revision,
            root.ledger.state.version.revision);
  EXPECT_EQ(root.ledger.state.find_participant("west")->grant_revision, west_revision);
  east.synchronize_with(root);
  EXPECT_EQ(east.ledger.state.delegation->node_endpoints, std::vector{border.outside});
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
  // The owner in east, and the stage in west, before each round.
  std::vector<std::string> steps;
  while (steps.size() < 6 && west.get_owner("10.1.0.1") != "unprotected") {
    const auto stage = find_lowest_stage(west.ledger.state, RangeSet(parse_prefix("10.1.0.0/16")));
    steps.push_back(fmt::format("{} {}", east.get_owner("10.1.0.1"), to_string(stage.value())));
    root.settle_revision();
    RecordObservations observations;
    for (const Transition& transition : root.ledger.state.transitions)
      observations.elapsed_transitions.push_back(transition.get_key());
    apply_command(root.ledger, observations);
    synchronize_children();
  }
  EXPECT_THAT(steps,
              testing::ElementsAre("a trial", "a announced", "a announced", "protected announced"));
  EXPECT_EQ(west.get_owner("10.1.0.1"), "unprotected");
  east.submit_change(RemoveParticipant{"a"});
  synchronize_children();
  EXPECT_EQ(west.get_owner("10.1.0.1"), "unprotected");
  EXPECT_EQ(west.get_owner("10.2.0.1"), "protected");
}

TEST_F(DelegationTest, ExclusionsBeyondTheLimitAreRefusedAndNotAcceptedFromAChild) {
  const auto excess = list_isolated_addresses("10.0.0.0/8", kMaxReportedExclusionCount + 1);
  EXPECT_EQ(east.submit_change(UpdatePrefixes{"a", PrefixAction::kExclude, excess}).refusal,
            "65537 excluded ranges exceed the limit of 65536");
  const Participant child = *root.ledger.state.find_participant("east");
  const RecordReport command{child.id, {{1, 2}, {1, 2}, child.replica_keys, RangeSet(excess)}};
  apply_command(root.ledger, command);
  EXPECT_EQ(root.get_owner("10.0.0.0"), "east");
  EXPECT_EQ(root.ledger.children.at(child.id).settled_grant, 2);
  EXPECT_FALSE(accept_report(root.ledger, command));
}

TEST_F(DelegationTest, ReportWithInvalidKeysIsNotProposed) {
  const ParticipantId child = root.ledger.state.find_participant("east")->id;
  EXPECT_FALSE(accept_report(root.ledger, {child, {{1, 2}, {1, 2}, list_replica_keys("west")}}));
  EXPECT_TRUE(accept_report(root.ledger, {child, {{1, 2}, {1, 2}, list_replica_keys("new")}}));
}

Change generate_change(const AllianceState& state, std::mt19937& random) {
  const unsigned host_bit_count = 20 + random() % 6;
  const std::uint32_t address = (8 << 24) + random() % (6 << 24);
  const Prefix prefix = make_prefix({Family::kIpv4, address >> host_bit_count << host_bit_count},
                                    32 - host_bit_count);
  const Participant& participant = state.participants[random() % state.participants.size()];
  const auto choice = random() % 8;
  if (choice < 2) return AddParticipant{fmt::format("m{}", random()), {prefix}};
  if (choice == 2) return ReleasePrefix{prefix};
  if (choice == 3 && participant.kind == ParticipantKind::kMember)
    return RemoveParticipant{participant.name};
  UpdatePrefixes update{participant.name, static_cast<PrefixAction>(choice % 4), {prefix}};
  if (update.action == PrefixAction::kInclude) update.prefixes = participant.exclusions.to_vector();
  if (update.action == PrefixAction::kRemove && !participant.prefixes.empty())
    update.prefixes = {*participant.prefixes.begin()};
  return update;
}

TEST_F(DelegationTest, IncrementalOwnershipAgreesWithAComputationForAllAddresses) {
  const RangeSet all_addresses(parse_prefix("0.0.0.0/0"));
  std::mt19937 random(1);
  int saved_count = 0;
  for (int step = 0; step < 600; ++step) {
    SCOPED_TRACE(step);
    TestAlliance& alliance = random() % 2 == 0 ? root : east;
    const Ledger previous = alliance.ledger;
    // The commands since the last check have left nothing to derive.
    AllianceState repeated = previous.state;
    update_ownership_within(previous.state, repeated, all_addresses);
    ASSERT_EQ(repeated, previous.state);

    const Change change = generate_change(previous.state, random);
    if (!alliance.submit_change(change).refusal) {
      AllianceState expected = edit_state(previous, {change}, {});
      update_ownership_within(previous.state, expected, all_addresses);
      update_unfinished_requests(expected);
      Ledger expected_ledger = previous;
      record_witnesses(expected_ledger, expected);
      track_request(expected, {change});
      ASSERT_EQ(alliance.ledger.state, expected);
      ++saved_count;
    }
    if (random() % 3 == 0) alliance.settle_revision();
    if (random() % 3 == 0) synchronize_children();
  }
  EXPECT_GT(saved_count, 200);
}

}  // namespace
}  // namespace zanmere
