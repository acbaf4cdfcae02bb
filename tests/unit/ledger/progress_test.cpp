#include <gtest/gtest.h>

#include "base/search.h"
#include "lease/lease.h"
#include "ledger/progress/lease_tracker.h"
#include "ledger/progress/progress_tracker.h"
#include "ledger/progress/witness_sets.h"
#include "unit/ledger/witness_fixture.h"

namespace zanmere {
namespace {

using namespace std::chrono_literals;

class ProgressTest : public WitnessFixture {
 protected:
  ProgressTracker tracker;

  [[nodiscard]] Revision get_acknowledged_revision() const {
    return compute_confirmed_revision(ledger, [&](const PublicKey& key) {
      return get_or_default(positions, key).applied_revision;
    });
  }

  void record_progress(Duration time = {}) {
    const RecordProgress progress{get_acknowledged_revision(),
                                  LeaseTracker(BootTime(time))
                                      .compute_settlement(ledger, positions, BootTime(time))
                                      .settled_revision};
    tracker.observe_ledger(ledger, BootTime(time));
    if (const auto command = tracker.compute_progress(ledger, progress, BootTime(time)).command)
      apply_command(ledger, *command);
    tracker.observe_ledger(ledger, BootTime(time));
  }

  [[nodiscard]] const Router& get_member_router() const {
    return ledger.state.find_participant("a")->routers[0];
  }
};

TEST_F(ProgressTest, RemovalIsConfirmedByHalfOfTheWitnessesWithoutTheRemovedMember) {
  const auto outcome = alliance.submit_change(RemoveParticipant{"a"});
  acknowledge_revision({"w0", "a", "z"});
  record_progress();
  EXPECT_EQ(describe_wait(ledger, positions, outcome.revision, outcome.completion),
            "confirmation by witnesses w1, w2");
  EXPECT_EQ(ledger.removals.size(), 1U);
  acknowledge_revision({"w2"});
  record_progress();
  EXPECT_FALSE(describe_wait(ledger, positions, outcome.revision, outcome.completion));
  EXPECT_TRUE(ledger.removals.empty());
}

TEST_F(ProgressTest, NewWitnessesCannotConfirmForEarlierOnes) {
  alliance.submit_request({"addition", {add_border("w3"), add_border("w4"), add_border("w5")}});
  alliance.submit_change(RemoveParticipant{"a"});
  acknowledge_revision({"w2", "w3", "w4", "w5", "z"});
  EXPECT_EQ(get_acknowledged_revision(), 1U);
  acknowledge_revision({"w1"});
  EXPECT_EQ(get_acknowledged_revision(), 3U);
}

TEST(RecoveredLedgerTest, KeepsUnconfirmedRemovalsAndReservations) {
  TestAlliance root("root", {add_member("a", "10.1.0.0/16")});
  root.submit_change(RemoveParticipant{"a"});
  const RangeSet reserved = root.ledger.reserved_ranges = RangeSet(parse_prefix("10.2.0.0/16"));

  root.ledger = recover_ledger(root.ledger, root.ledger.state, root.ledger.state.replicas, {});

  EXPECT_EQ(root.ledger.reserved_ranges, reserved);
  EXPECT_EQ(root.ledger.removals.size(), 1U);
  root.settle_revision();
  EXPECT_TRUE(root.ledger.removals.empty());
}

TEST_F(ProgressTest, RecoveryKeepsUnconfirmedWitnessSets) {
  alliance.submit_request({"addition", {add_border("w3"), add_border("w4"), add_border("w5")}});
  ledger = recover_ledger({}, ledger.state, ledger.state.replicas, {});
  acknowledge_revision({"w2", "w3", "w4", "w5", "z"});
  EXPECT_EQ(get_acknowledged_revision(), 0U);
  acknowledge_revision({"w1"});
  EXPECT_EQ(get_acknowledged_revision(), ledger.state.version.revision);
}

TEST_F(ProgressTest, AddressesMoveOnlyAfterTheLeaseOfARevokedRouter) {
  alliance.submit_change(RevokeRouter{"w2"});
  const auto outcome = alliance.submit_change(add_member("b", "10.1.0.0/16"));
  for (const auto time : {0s, 0s, 15s}) {
    acknowledge_revision({"w0", "w1", "a", "b", "z"});
    record_progress(time);
  }
  EXPECT_EQ(alliance.get_owner("10.1.0.1"), "protected");
  EXPECT_EQ(describe_wait(ledger, positions, outcome.revision, outcome.completion),
            "the lease expiry of revoked routers");
  record_progress(16s);
  EXPECT_EQ(alliance.get_owner("10.1.0.1"), "b");
}

TEST_F(ProgressTest, SilentRouterDelaysNewSeedByOneLeaseAndOldSeedExpiresWithinTwoPeriods) {
  const Salt old_salt = get_member_router().get_sending_seed().salt;
  alliance.submit_change(RotateSeed{"a"});
  for (const auto time : {0s, 15s}) {
    acknowledge_revision({"w0", "w1", "a", "z"});
    record_progress(time);
    EXPECT_EQ(get_member_router().get_sending_seed().salt, old_salt);
  }
  record_progress(16s);
  EXPECT_NE(get_member_router().get_sending_seed().salt, old_salt);
  acknowledge_revision({"w0", "w1", "a", "z"});
  record_progress(16s);
  acknowledge_revision({"w0", "w1", "a", "z"});
  // The reports of the other witnesses show that w2 has had no lease since the leader's start.
  LeaseTracker leases{BootTime()};
  leases.observe_ledger(ledger, BootTime(16s));
  for (const char* name : {"w0", "w1", "a", "z"})
    leases.record_report(get_key(name), ledger.confirmed_revision, {});
  const auto settlement = leases.compute_settlement(ledger, positions, BootTime(16s));
  apply_command(ledger, RecordProgress{.settled_revision = settlement.settled_revision});
  record_progress(16s);
  EXPECT_EQ(get_member_router().seeds.size(), 2U);
  record_progress(18s);
  EXPECT_EQ(get_member_router().seeds.size(), 1U);
}

TEST_F(ProgressTest, OldSeedOutlivesTheLeaseOfARouterThatMissesTheActivation) {
  alliance.submit_change(RotateSeed{"a"});
  for (const auto time : {0s, 16s, 16s, 31s}) {
    acknowledge_revision({"w0", "w1", "a"});
    record_progress(time);
  }
  EXPECT_EQ(get_member_router().seeds.size(), 2U);
  for (const auto time : {32s, 34s}) record_progress(time);
  EXPECT_EQ(get_member_router().seeds.size(), 1U);
}

TEST_F(ProgressTest, ContinuousRotationKeepsSeedsBounded) {
  for (int index = 0; index < 100; ++index) {
    ASSERT_FALSE(alliance.submit_change(RotateSeed{"a"}).refusal);
    if (index % 7 == 0) alliance.settle_revision();
    ASSERT_LE(get_member_router().seeds.size(), kMaxSeedCount);
  }
}

}  // namespace
}  // namespace zanmere
