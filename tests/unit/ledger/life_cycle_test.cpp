#include <fmt/core.h>
#include <gmock/gmock.h>

#include "alliance/stage_lookup.h"
#include "alliance/state_limits.h"
#include "ledger/addresses/stages.h"
#include "ledger/progress/progress.h"
#include "unit/ledger/ledger_fixture.h"

namespace zanmere {
namespace {

using testing::HasSubstr;
using testing::Optional;

class LifeCycleTest : public testing::Test {
 protected:
  /// Lets `children` exchange grants and reports with the root. Timers elapse at once.
  void synchronize_children(std::initializer_list<TestAlliance*> children) {
    for (int round = 0; round < 12; ++round) {
      settle_transitions(root);
      for (TestAlliance* child : children) {
        child->synchronize_with(root);
        settle_transitions(*child);
      }
    }
  }

  void settle_transitions(TestAlliance& alliance) const {
    alliance.settle_revision();
    RecordObservations observations;
    for (const Transition& transition : alliance.ledger.state.transitions) {
      if (are_routers_running || transition.action != AddressAction::kStartTrial)
        observations.elapsed_transitions.push_back(transition.get_key());
    }
    apply_command(alliance.ledger, observations);
  }

  static bool is_complete(const TestAlliance& alliance, const RequestOutcome& outcome) {
    return !outcome.refusal &&
           !describe_wait(alliance.ledger, {}, outcome.revision, outcome.completion);
  }

  [[nodiscard]] std::optional<Stage> get_stage(const Prefix& prefix) const {
    return find_lowest_stage(root.ledger.state, RangeSet(prefix));
  }

  void report_request(const TestAlliance& child, const AddressRequest& request) {
    ChildReport report = make_report(child.ledger);
    report.requests = {request};
    apply_command(
        root.ledger,
        RecordReport{root.ledger.state.find_participant(child.ledger.state.name)->id, report});
  }

  void report_stopped_member() {
    apply_command(
        east.ledger,
        RecordObservations{.stopped_members = {east.ledger.state.find_participant("a")->id}});
  }

  /// If false, no trial starts.
  bool are_routers_running = true;
  const Prefix owned = parse_prefix("10.1.0.0/16");
  const Prefix portable = parse_prefix("198.51.100.0/24");
  TestAlliance root{"root", {add_child("east", "10.0.0.0/8"), add_child("west", "11.0.0.0/8")}};
  TestAlliance east{"east", {add_member("a", "10.1.0.0/16")}, &root};
  TestAlliance west{"west", {add_member("b", "11.1.0.0/16")}, &root};
};

TEST_F(LifeCycleTest, EachStageWaitsUntilThePreviousOneIsSettledEverywhere) {
  root.submit_change(UpdatePrefixes{"east", PrefixAction::kAdd, {portable}, {.is_trial = true}});
  synchronize_children({&east});
  const auto join =
      east.submit_change(UpdatePrefixes{"a", PrefixAction::kAdd, {portable}, {.is_trial = true}});
  EXPECT_THAT(east.submit_change(SetStage{"a"}).refusal,
              Optional(HasSubstr("not started its trial")));
  synchronize_children({&east});
  EXPECT_EQ(get_stage(portable), Stage::kAnnounced);
  EXPECT_FALSE(is_complete(east, join));
  synchronize_children({&east, &west});
  EXPECT_EQ(get_stage(portable), Stage::kTrial);
  EXPECT_TRUE(is_complete(east, join));
}

TEST_F(LifeCycleTest, MemberLeavesOnlyOnceNoRouterTagsItsTraffic) {
  const auto [stop_tagging, removal] = list_departure_steps("a");
  east.submit_change(stop_tagging);
  synchronize_children({&east});
  EXPECT_EQ(get_stage(owned), Stage::kTrial);
  EXPECT_THAT(east.submit_change(removal).refusal, Optional(HasSubstr("may still be tagged")));
  synchronize_children({&east, &west});
  EXPECT_FALSE(east.submit_change(removal).refusal);

  synchronize_children({&east, &west});
  AddParticipant rejoin = add_member("a", "10.1.0.0/16");
  for (const bool is_trial : {false, true}) {
    rejoin.options.is_trial = is_trial;
    EXPECT_THAT(east.submit_change(rejoin).refusal, Optional(HasSubstr("router a has left")));
  }
  rejoin.routers = {make_router("a2", /*is_border=*/false)};
  EXPECT_FALSE(east.submit_change(rejoin).refusal);
}

TEST_F(LifeCycleTest, DepartedRouterIsRefusedAfterAnyNumberOfRevocationsAndAfterARecovery) {
  for (const ProtocolVersion version : {kLifeCycleVersion, kRollingUpgradeVersion}) {
    const AddParticipant join = add_member("a", "10.1.0.0/16");
    TestAlliance flat{"flat", {join, add_member("b", "10.2.0.0/16")}};
    flat.ledger.state.active_version = version;
    for (const Change& step : list_departure_steps("a")) {
      ASSERT_FALSE(flat.submit_change(step).refusal);
      for (int round = 0; round < 4; ++round) settle_transitions(flat);
    }
    EXPECT_EQ(flat.ledger.state.departed_keys.empty(), version == kLifeCycleVersion);
    ASSERT_FALSE(flat.submit_change(ActivateVersion{.version = kRollingUpgradeVersion}).refusal);

    for (int index = 0; flat.ledger.revoked_keys.front().has_left; ++index) {
      const RouterDescriptor router = make_router(fmt::format("r{}", index), /*is_border=*/false);
      ASSERT_FALSE(flat.submit_change(AddRouter{"b", router}).refusal);
      ASSERT_FALSE(flat.submit_change(RevokeRouter{router.name}).refusal);
      flat.ledger.audit_log.clear();
    }
    EXPECT_THAT(flat.submit_change(join).refusal, Optional(HasSubstr("router a has left")));
    flat.ledger = recover_ledger({}, flat.ledger.state, flat.ledger.state.replicas, WallTime());
    EXPECT_THAT(flat.submit_change(AddRouter{"b", join.routers[0]}).refusal,
                Optional(HasSubstr("router a has left")));
  }
}

TEST_F(LifeCycleTest, TrialOfAStoppedMemberIsSuspendedUntilItsRouterStarts) {
  const Prefix on_trial = parse_prefix("10.1.0.0/17");
  east.submit_change(SetStage{"a", {on_trial}, Stage::kTrial});
  synchronize_children({&east, &west});
  are_routers_running = false;
  report_stopped_member();
  synchronize_children({&east, &west});
  EXPECT_EQ(root.ledger.state.stages, (StageMap{RangeSet(on_trial), RangeSet(on_trial)}));

  are_routers_running = true;
  synchronize_children({&east, &west});
  EXPECT_EQ(root.ledger.state.stages, StageMap{RangeSet(on_trial)});
}

TEST_F(LifeCycleTest, SuspensionLowersNoAddressThatTheRootHasEnforcedMeanwhile) {
  east.submit_change(SetStage{"a", {}, Stage::kTrial});
  synchronize_children({&east, &west});
  are_routers_running = false;
  ASSERT_FALSE(root.submit_change(SetStage{"east"}).refusal);
  report_stopped_member();
  ASSERT_EQ(make_report(east.ledger).requests.at(0).action, AddressAction::kSuspendTrial);
  synchronize_children({&east, &west});
  EXPECT_EQ(get_stage(owned), Stage::kEnforced);
}

TEST_F(LifeCycleTest, AddressesThatPassTheTrialOnTheirWayDownAreNotSuspended) {
  const auto outcome = east.submit_change(SetStage{"a", {}, Stage::kAnnounced});
  synchronize_children({&east});
  ASSERT_EQ(get_stage(owned), Stage::kTrial);
  report_stopped_member();
  synchronize_children({&east, &west});
  EXPECT_TRUE(is_complete(east, outcome));
  EXPECT_EQ(get_stage(owned), Stage::kAnnounced);
}

TEST_F(LifeCycleTest, TransferFromASuspendedMemberCompletes) {
  east.submit_change(add_member("c", "10.2.0.0/16"));
  east.submit_change(SetStage{"a", {}, Stage::kTrial});
  synchronize_children({&east, &west});
  are_routers_running = false;
  report_stopped_member();
  const auto outcome = east.submit_change(UpdatePrefixes{"c", PrefixAction::kTransfer, {owned}});
  synchronize_children({&east, &west});
  EXPECT_TRUE(is_complete(east, outcome));
}

TEST_F(LifeCycleTest, ChildReportsATransferOnceItsParentMayStartTheGracePeriod) {
  root.submit_change(UpdatePrefixes{"west", PrefixAction::kTransfer, {owned}});
  synchronize_children({&east, &west});
  west.submit_change(UpdatePrefixes{"b", PrefixAction::kTransfer, {owned}});
  synchronize_children({&west});
  // The move follows the holder's report on the acceptance.
  east.synchronize_with(root);
  east.synchronize_with(root);
  const Ledger before = east.ledger;
  const auto is_reported = [&] {
    east.settle_revision();
    return make_report(east.ledger).settled_grant == east.ledger.state.get_grant_version();
  };
  for (const ProtocolVersion parent_version : {kLifeCycleVersion, kRollingUpgradeVersion}) {
    east.ledger = before;
    east.ledger.state.delegation.value().parent_active_version = parent_version;
    EXPECT_FALSE(is_reported());
    settle_transitions(east);
    ASSERT_TRUE(east.ledger.state.transitions.back().switch_time);
    // A parent at version 2 waits too briefly, so the child first ends its own grace period.
    EXPECT_EQ(is_reported(), parent_version == kRollingUpgradeVersion);
    settle_transitions(east);
    EXPECT_TRUE(is_reported());
  }
}

TEST_F(LifeCycleTest, ReleasedAddressesOfADepartedMemberAreEnforcedForTheCoveringOwner) {
  const Prefix nested = parse_prefix("10.1.1.0/24");
  east.submit_change(add_member("nested", "10.1.1.0/24"));
  for (const Change& change : list_departure_steps("nested")) {
    synchronize_children({&east, &west});
    east.submit_change(change);
  }
  EXPECT_EQ(get_stage(nested), Stage::kAnnounced);
  east.submit_change(ReleasePrefix{nested});
  synchronize_children({&east, &west});
  EXPECT_EQ(get_stage(nested), Stage::kEnforced);
}

TEST_F(LifeCycleTest, RequestOfAChildAppliesOnceAndOnlyToItsOwnAddresses) {
  const AddressRequest request{west.ledger.state.version, AddressAction::kRelax,
                               RangeSet(parse_prefix("0.0.0.0/0"))};
  report_request(west, request);
  EXPECT_EQ(root.ledger.state.stages.unenforced, RangeSet(parse_prefix("11.0.0.0/8")));
  root.submit_change(SetStage{"west"});
  synchronize_children({&east, &west});
  report_request(west, request);
  EXPECT_EQ(root.ledger.state.target_stages, StageMap{});
}

TEST_F(LifeCycleTest, TransferredAddressesStayProtectedUntilTheirOldOwnerHasLostThem) {
  root.submit_change(UpdatePrefixes{"west", PrefixAction::kTransfer, {owned}});
  synchronize_children({&east, &west});
  const auto transfer = west.submit_change(UpdatePrefixes{"b", PrefixAction::kTransfer, {owned}});
  synchronize_children({&west});
  // The holder reports on the acceptance, and does not learn of the move.
  east.synchronize_with(root);
  synchronize_children({&west});
  EXPECT_EQ(west.get_owner("10.1.0.1"), "b");
  EXPECT_FALSE(is_complete(west, transfer));

  west.submit_change(UpdatePrefixes{"b", PrefixAction::kExclude, {owned}});
  synchronize_children({&west});
  EXPECT_EQ(root.get_owner("10.1.0.1"), "west");
  synchronize_children({&east, &west});
  EXPECT_EQ(root.get_owner("10.1.0.1"), "unprotected");
  EXPECT_TRUE(is_complete(west, transfer));
}

TEST_F(LifeCycleTest, LargeChangesAreRefusedBeforeTheirBacklogOutgrowsAMessage) {
  const auto addresses = list_isolated_addresses("10.2.0.0/15", kMaxRequestedRangeCount - 1);
  ASSERT_FALSE(east.submit_change(UpdatePrefixes{"a", PrefixAction::kAdd, addresses}).refusal);
  const SetStage relaxation{"a", {}, Stage::kTrial};
  int saved_count = 0;
  while (saved_count < 64 && !east.submit_change(relaxation).refusal) ++saved_count;
  EXPECT_GE(saved_count, 8);
  for (const Change& change :
       std::vector<Change>{relaxation, UpdatePrefixes{"a", PrefixAction::kAdd, addresses}})
    EXPECT_THAT(east.submit_change(change).refusal, Optional(HasSubstr("not yet in force")));
  EXPECT_FALSE(east.submit_change(SetStage{"a", {owned}, Stage::kAnnounced}).refusal);

  synchronize_children({&east, &west});
  EXPECT_FALSE(east.submit_change(relaxation).refusal);
}

TEST_F(LifeCycleTest, RequestsOfManyChildrenFitIntoTheirParentsReport) {
  root.submit_change(
      UpdatePrefixes{"east", PrefixAction::kAdd, {parse_prefix("fd00::/8")}, {.is_trial = true}});
  synchronize_children({&east, &west});
  // Each child has saved as many requests as it can while the root is down.
  std::vector<RecordReport> reports;
  for (int index = 0; index < 13; ++index) {
    const std::string name = fmt::format("region{}", index);
    const std::string block = fmt::format("fd{:02x}::/16", index);
    AddParticipant addition = add_child(name, block.c_str());
    addition.options.is_trial = true;
    ASSERT_FALSE(east.submit_change(addition).refusal);
    const Participant& child = *east.ledger.state.find_participant(name);
    const RangeSet ranges(list_isolated_addresses(block.c_str(), kMaxRequestedRangeCount));
    const Version version{1, 1};
    reports.push_back({child.id,
                       {.child_version = version,
                        .replica_keys = child.replica_keys,
                        .requests = {5, {version, AddressAction::kRelax, ranges}}}});
  }
  const auto is_acknowledged = [&](const RecordReport& report) {
    return east.ledger.state.find_participant(report.child)->request_version != Version{};
  };

  for (int round = 0; round < 13 && !std::ranges::all_of(reports, is_acknowledged); ++round) {
    for (const RecordReport& report : reports) apply_command(east.ledger, report);
    std::size_t range_count = 0;
    for (const AddressRequest& request : make_report(east.ledger).requests)
      range_count += request.ranges.get_range_count();
    // Nodes of release 0.4.0 accept messages of 128 MiB.
    ASSERT_LE(range_count * sizeof(Ipv6Range), std::size_t{128} << 20);
    for (int exchange = 0; exchange < 2; ++exchange) east.synchronize_with(root);
  }
  EXPECT_TRUE(std::ranges::all_of(reports, is_acknowledged));
}

TEST_F(LifeCycleTest, NestedTransferDoesNotUseTheAcceptanceOfACoveringOne) {
  for (const char* receiver : {"first", "second"}) {
    TestAlliance flat{"flat",
                      {add_member("outer", "10.0.0.0/16"), add_member("inner", "10.0.1.0/24"),
                       add_member("first", "11.0.0.0/8"), add_member("second", "12.0.0.0/8")}};
    flat.submit_change(
        UpdatePrefixes{"first", PrefixAction::kTransfer, {parse_prefix("10.0.0.0/16")}});
    flat.settle_revision();
    ASSERT_EQ(flat.ledger.state.transitions.at(0).action, AddressAction::kAcceptTransfer);
    const RecordObservations router_start{
        .elapsed_transitions = {flat.ledger.state.transitions[0].get_key()}};

    flat.submit_change(
        UpdatePrefixes{receiver, PrefixAction::kTransfer, {parse_prefix("10.0.1.0/24")}});
    apply_command(flat.ledger, router_start);
    EXPECT_EQ(flat.get_owner("10.0.1.1"), "inner");

    for (int round = 0; round < 6; ++round) settle_transitions(flat);
    EXPECT_EQ(flat.get_owner("10.0.0.1"), "first");
    EXPECT_EQ(flat.get_owner("10.0.1.1"), receiver);
  }
}

TEST_F(LifeCycleTest, TransferWaitsForAnObstacleInsideAnEarlierTransfer) {
  const Prefix covering = parse_prefix("10.0.0.0/14");
  root.submit_change(UpdatePrefixes{"west", PrefixAction::kPrepareTransfer, {owned}});
  synchronize_children({&east, &west});

  const auto transfer =
      root.submit_change(UpdatePrefixes{"west", PrefixAction::kPrepareTransfer, {covering}});
  synchronize_children({&east, &west});

  ASSERT_FALSE(transfer.refusal);
  EXPECT_THAT(describe_wait(root.ledger, {}, transfer.revision, transfer.completion),
              Optional(HasSubstr("an administrator to keep")));
}

TEST_F(LifeCycleTest, TakeoverOfAnOfferedPrefixHasAQuarantine) {
  root.submit_change(UpdatePrefixes{"west", PrefixAction::kTransfer, {owned}});
  root.submit_change(UpdatePrefixes{"west", PrefixAction::kAdd, {owned}});
  synchronize_children({&west});
  EXPECT_EQ(root.get_owner("10.1.0.1"), "protected");
  synchronize_children({&east, &west});
  EXPECT_EQ(root.get_owner("10.1.0.1"), "west");
  EXPECT_TRUE(root.ledger.state.find_participant("west")->receivable.empty());
}

TEST_F(LifeCycleTest, UndoingAPendingBlockWaitsForEveryAlliance) {
  root.submit_change(UpdatePrefixes{"east", PrefixAction::kAdd, {portable}});
  const auto removal =
      root.submit_change(UpdatePrefixes{"east", PrefixAction::kRemove, {portable}});
  const auto release = root.submit_change(ReleasePrefix{portable});
  synchronize_children({&east});
  EXPECT_FALSE(is_complete(root, removal) || is_complete(root, release));
  synchronize_children({&east, &west});
  EXPECT_TRUE(is_complete(root, removal) && is_complete(root, release));
  EXPECT_EQ(east.get_owner("198.51.100.1"), "unprotected");
}

TEST_F(LifeCycleTest, UnenforcedRangesBeyondTheLimitAreRefusedAndNotAcceptedFromAChild) {
  const auto excess = list_isolated_addresses("10.0.0.0/8", kMaxUnenforcedRangeCount + 1);
  report_request(east, {east.ledger.state.version, AddressAction::kRelax, RangeSet(excess)});
  EXPECT_EQ(root.ledger.state.stages, StageMap{});
  const UpdatePrefixes trial{"east",
                             PrefixAction::kAdd,
                             list_isolated_addresses("12.0.0.0/8", excess.size()),
                             {.is_trial = true}};
  EXPECT_EQ(root.submit_change(trial).refusal,
            "262145 unenforced ranges exceed the limit of 262144");
}

TEST_F(LifeCycleTest, UpgradeKeepsAnOrphanedExclusionAndForgetsAReleasedPrefix) {
  for (TestAlliance* alliance : {&root, &east, &west}) alliance->ledger.state.active_version = 1;
  const Prefix excluded = parse_prefix("10.1.1.0/24");
  east.submit_change(UpdatePrefixes{"a", PrefixAction::kExclude, {excluded}});
  synchronize_children({&east, &west});
  east.submit_change(RemoveParticipant{"a"});
  east.ledger.state.orphaned = east.ledger.state.orphaned | RangeSet(portable);
  apply_command(east.ledger, UpgradeRules{});
  EXPECT_EQ(collect_exclusions(east.ledger.state), RangeSet(excluded));
}

}  // namespace
}  // namespace zanmere
