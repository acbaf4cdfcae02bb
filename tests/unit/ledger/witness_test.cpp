// How the leader selects witnesses, confirms with them and learns which routers have no lease.

#include <fmt/format.h>

#include "lease/witnesses.h"
#include "ledger/progress/confirmation_tracker.h"
#include "ledger/progress/lease_tracker.h"
#include "ledger/progress/witness_sets.h"
#include "unit/ledger/witness_fixture.h"

namespace zanmere {
namespace {

using namespace std::chrono_literals;
using Names = std::initializer_list<const char*>;

class WitnessSelectionTest : public WitnessFixture {
 protected:
  /// Returns the names of the resulting witnesses.
  std::string apply_selection(const WitnessSelection& selection) {
    apply_command(ledger, RecordProgress{.witness_selection = selection});
    std::vector<std::string> names;
    for (const Witness& witness : ledger.witness_sets.back().witnesses)
      names.push_back(witness.name);
    return fmt::format("{}", fmt::join(names, " "));
  }

  std::string select_without(Names dead_names) {
    return apply_selection(select_witnesses(ledger.state, [&](const Router& router) {
      return std::ranges::count(dead_names, router.descriptor.name) == 0;
    }));
  }

  void add_more_routers() {
    for (int index = 1; index <= 5; ++index) {
      alliance.submit_change(
          add_member(fmt::format("m{}", index), fmt::format("12.{}.0.0/16", index).c_str()));
      alliance.submit_change(AddRouter{"a", make_router(fmt::format("a{}", index), false)});
    }
  }
};

TEST_F(WitnessSelectionTest, ReplacesOnlyTheWitnessesThatDoNotRun) {
  add_more_routers();
  EXPECT_EQ(select_without({}), "w0 w1 w2 a a1 a2 z m1 m2 m3 m4");
  EXPECT_EQ(select_without({"w1", "a1", "z"}), "w0 w2 a a2 a3 m1 m2 m3 m4 m5");
  EXPECT_EQ(select_without({"w0", "w1"}), "w0 w2 a a2 a3 m1 m2 m3 m4 m5");
  EXPECT_EQ(select_without({}), "w0 w1 w2 a a2 a3 m1 m2 m3 m4 m5");
}

TEST_F(WitnessSelectionTest, FaultyLeaderCannotExceedTheLimits) {
  add_more_routers();
  std::vector<RouterId> all_routers;
  all_routers.reserve(1000);
  for (std::uint32_t number = 0; number < 1000; ++number) all_routers.push_back(RouterId{number});
  EXPECT_EQ(apply_selection({all_routers, all_routers}), "w1 w2 a a1 a2 z m1 m2 m3 m4");
}

/// A root without borders, whose witnesses are its replicas and the members a, b and c.
class ReplicaWitnessTest : public testing::Test {
 protected:
  ReplicaWitnessTest() { select_running_routers({"a", "b", "c"}); }

  void select_running_routers(Names names) {
    const auto is_running = [&](const Router& router) {
      return std::ranges::count(names, router.descriptor.name) > 0;
    };
    apply_command(root.ledger, RecordProgress{.witness_selection =
                                                  select_witnesses(root.ledger.state, is_running)});
    root.settle_revision();
  }

  [[nodiscard]] bool is_confirmed_by(Names names) const {
    const Revision revision = root.ledger.state.version.revision;
    return revision == compute_confirmed_revision(root.ledger, [&](const PublicKey& key) {
             return std::ranges::count(names, key, get_key) > 0 ? revision : 0;
           });
  }

  TestAlliance root{"root",
                    {add_member("a", "10.0.0.0/8"), add_member("b", "11.0.0.0/8"),
                     add_member("c", "12.0.0.0/8")}};
};

TEST_F(ReplicaWitnessTest, RemovalNeedsTwoReplicasAndAnotherMemberOrAllReplicas) {
  root.submit_change(RemoveParticipant{"a"});
  EXPECT_FALSE(is_confirmed_by({"root-0", "root-1", "a"}));
  EXPECT_TRUE(is_confirmed_by({"root-0", "root-1", "b"}));
  EXPECT_TRUE(is_confirmed_by({"root-0", "root-1", "root-2"}));
}

TEST_F(ReplicaWitnessTest, RecoveryAssumesThatOneReplacedReplicaStillAttests) {
  root.ledger = recover_ledger(root.ledger, root.ledger.state,
                               TestAlliance("new", {}).ledger.state.replicas, {});
  EXPECT_FALSE(is_confirmed_by({"new-0", "new-1", "new-2"}));
  EXPECT_TRUE(is_confirmed_by({"a"}));
}

TEST_F(ReplicaWitnessTest, ReplicasStayWitnessesWithoutARunningRouterAndTwoOfThemConfirm) {
  select_running_routers({});
  root.submit_change(RemoveParticipant{"a"});
  EXPECT_FALSE(is_confirmed_by({"root-0"}));
  EXPECT_TRUE(is_confirmed_by({"root-0", "root-1"}));
}

TEST_F(ReplicaWitnessTest, FirstBordersReplaceTheReplicasOnceTwoOfThemRun) {
  for (const char* name : {"w0", "w1", "w2"}) root.submit_change(add_border(name));
  select_running_routers({"w0", "a", "b", "c"});
  root.submit_change(RemoveParticipant{"a"});
  EXPECT_TRUE(is_confirmed_by({"root-0", "root-1", "root-2"}));

  select_running_routers({"w0", "w1", "b", "c"});
  root.submit_change(RemoveParticipant{"b"});
  EXPECT_FALSE(is_confirmed_by({"root-0", "root-1", "root-2", "c"}));
  EXPECT_TRUE(is_confirmed_by({"w0", "w1"}));
}

class ConfirmationTrackerTest : public WitnessFixture {
 protected:
  void acknowledge_on_connections(Names names) {
    acknowledge_revision(names);
    for (const char* name : names)
      tracker.record_acknowledgement(ledger, get_key(name), ledger.state.version.revision,
                                     histories[name]);
    tracker.update_round(ledger, positions);
  }

  /// Returns the confirmed revision.
  Revision answer_queries(Names names) {
    for (const char* name : names)
      tracker.record_answer(get_key(name), tracker.get_round(), histories[name]);
    return tracker.get_confirmed_revision(ledger);
  }

  ConfirmationTracker tracker;
  std::map<std::string, AcknowledgementHistory> histories;
};

TEST_F(ConfirmationTrackerTest, CountsOnlyProcessesThatHadTheRevisionAtOneMoment) {
  alliance.submit_change(RotateSeed{});
  acknowledge_on_connections({"w0", "w1", "a"});
  histories.erase("w1");
  EXPECT_EQ(answer_queries({"w0", "w1", "a"}), 1U);
  // Either of the first two may have restarted since its answer.
  acknowledge_on_connections({"z"});
  EXPECT_EQ(answer_queries({"z"}), 1U);
  EXPECT_EQ(answer_queries({"w0", "a"}), 2U);
}

TEST_F(ConfirmationTrackerTest, NewerRoundsDoNotStarveAnOlderRevision) {
  alliance.submit_change(RotateSeed{});
  acknowledge_on_connections({"w0", "w1", "w2"});
  EXPECT_EQ(answer_queries({"w0"}), 1U);
  alliance.submit_change(RotateSeed{});
  acknowledge_on_connections({"w0", "w1", "w2"});
  EXPECT_EQ(answer_queries({"w1", "w2"}), 2U);
}

TEST_F(ConfirmationTrackerTest, AllianceWithoutWitnessesConfirmsWithoutAnswers) {
  TestAlliance standalone{"standalone", {add_member("a", "10.0.0.0/8")}};
  standalone.submit_change(RemoveParticipant{"a"});
  EXPECT_EQ(tracker.get_confirmed_revision(standalone.ledger), 2U);
}

TEST_F(ConfirmationTrackerTest, MemberDoesNotConfirmTheWithdrawalOfItsPrefix) {
  alliance.submit_change(UpdatePrefixes{"a", PrefixAction::kRemove, {parse_prefix("10.0.0.0/8")}});
  acknowledge_on_connections({"w0", "w1", "a", "z"});
  EXPECT_EQ(answer_queries({"w0", "w1", "a"}), 1U);
  EXPECT_EQ(answer_queries({"z"}), 2U);
}

/// The router of z is silent, and a revision is confirmed 100 s into the leader's term.
class LeaseTrackerTest : public WitnessFixture {
 protected:
  static constexpr BootTime kNow{100s};

  LeaseTrackerTest() {
    alliance.submit_change(RotateSeed{});
    confirm_revision();
  }

  void confirm_revision() {
    tracker.observe_ledger(ledger, kNow);
    apply_command(ledger, RecordProgress{ledger.state.version.revision});
    tracker.observe_ledger(ledger, kNow);
    acknowledge_revision({"w0", "w1", "w2", "a"});
  }

  void report_attestations(Names names, const GrantTimes& attestations = {}) {
    for (const char* name : names)
      tracker.record_report(get_key(name), ledger.confirmed_revision, attestations);
  }

  [[nodiscard]] LeaseTracker::Result compute_settlement(Duration delay = {}) const {
    return tracker.compute_settlement(ledger, positions, kNow + delay);
  }

  void expect_lease_since(BootTime time) const {
    EXPECT_EQ(compute_settlement().settled_revision, 1U);
    EXPECT_EQ(compute_settlement().next_deadline, time + kSettlementTimeout);
    EXPECT_EQ(compute_settlement(time + kSettlementTimeout - kNow).settled_revision,
              ledger.confirmed_revision);
  }

  LeaseTracker tracker{BootTime{}};
};

TEST_F(LeaseTrackerTest, SettlesOnceTheWitnessesWithoutAReportAreNoQuorum) {
  report_attestations({"w0", "w1"});
  EXPECT_EQ(compute_settlement().settled_revision, 1U);
  EXPECT_TRUE(compute_settlement().needs_reports);
  report_attestations({"a"});
  EXPECT_EQ(compute_settlement().settled_revision, 2U);
}

TEST_F(LeaseTrackerTest, WaitsForALeaseFromTheLeader) {
  report_attestations({"w0", "w1", "w2"});
  tracker.record_request(get_key("z"), kNow - 5s);
  expect_lease_since(kNow - 5s);
}

TEST_F(LeaseTrackerTest, WaitsForALeaseFromAnEarlierLeader) {
  tracker = LeaseTracker(kNow - 5s);
  tracker.observe_ledger(ledger, kNow);
  report_attestations({"w0", "w1", "w2"});
  expect_lease_since(kNow - 5s);
}

TEST_F(LeaseTrackerTest, WaitsForALeaseFromWitnessesOrTheirPredecessors) {
  report_attestations({"w0"}, {.times = {{get_key("z"), kNow - 5s}}});
  report_attestations({"w1"}, {.min_time = kNow - 2s});
  report_attestations({"w2", "a"});
  expect_lease_since(kNow - 5s);
}

TEST_F(LeaseTrackerTest, WaitsForALeaseFromAReplacedWitnessSet) {
  apply_command(ledger, RecordProgress{.witness_selection = WitnessSelection{}});
  confirm_revision();
  report_attestations({"w0", "w1"});
  expect_lease_since(kNow);
}

TEST_F(LeaseTrackerTest, WaitsForARevokedRouterOnlyIfItCanHaveALease) {
  alliance.submit_change(RevokeRouter{"z"});
  confirm_revision();
  report_attestations({"w0", "w1", "w2"});
  EXPECT_EQ(compute_settlement().oldest_leased_revision, 3U);
  tracker.record_request(get_key("z"), kNow - 5s);
  EXPECT_EQ(compute_settlement().oldest_leased_revision, 0U);
}

}  // namespace
}  // namespace zanmere
