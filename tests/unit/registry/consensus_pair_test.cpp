// Restarts while the third replica is absent.

#include "registry/consensus/pair_promises.h"
#include "unit/registry/consensus_fixture.h"

namespace zanmere::consensus {
namespace {

using namespace std::chrono_literals;

constexpr Duration kPairingTime = PairPromises::kAbsenceTimeout + 3s;

template <typename Body>
bool has_body(const Envelope& envelope) {
  return std::holds_alternative<Body>(envelope.message.body);
}

/// `leader` and `follower` can form a pair, and `other_follower` is the third replica.
class PairTest : public ConsensusTest {
 protected:
  PairTest() { may_pair = true; }

  /// Isolates the third replica, and moves the messages that match `is_delayed` to `delayed`.
  void delay_messages(const std::function<bool(const Envelope&)>& is_delayed) {
    is_deliverable = [this, is_delayed](const Envelope& envelope) {
      if (envelope.sender == other_follower || envelope.receiver == other_follower) return false;
      if (!is_delayed(envelope)) return true;
      delayed.push_back(envelope);
      return false;
    };
  }

  void inject_delayed_messages() {
    ASSERT_FALSE(delayed.empty());
    for (const Envelope& envelope : std::exchange(delayed, {})) inject_message(envelope);
  }

  void form_pair() {
    isolate_replica(other_follower);
    run_for(kPairingTime);
    ASSERT_EQ(get_status(leader).promising_slot, follower);
    ASSERT_EQ(get_status(follower).promising_slot, leader);
  }

  /// Only `follower` hears the third replica, and only once.
  void record_third_replica() {
    nodes[follower].consensus->record_contact(other_follower, now);
    run_for(1s);
  }

  bool has_leader_within(Duration timeout) {
    return run_until([&] { return find_leader().has_value(); }, timeout);
  }

  std::vector<Envelope> delayed;
};

TEST_F(PairTest, BothReplicasRestartInTurnWithEmptyDisks) {
  form_pair();
  for (const std::size_t slot : {follower, leader, follower}) {
    commit_command("a");
    restart_with_log(slot, {});
    run_for(7s);
    EXPECT_EQ(nodes[slot].state, committed_state);
  }
  commit_command("b");
  restore_network();
  EXPECT_TRUE(wait_for_state("aaab"));
}

TEST_F(PairTest, RestoredReplicaKeepsWhatThePairHasSaved) {
  const DiskImage old_log = nodes[leader].store.log;
  form_pair();
  commit_command("a");
  restart_with_log(leader, old_log);
  EXPECT_TRUE(run_until([&] { return nodes[leader].state == "a"; }, 5s));
}

TEST_F(PairTest, GateStaysClosedBeforeTheAbsenceTimeout) {
  stop_replica(other_follower);
  run_for(PairPromises::kAbsenceTimeout - 3s);
  start_replica(follower);
  run_for(10min);
  EXPECT_TRUE(get_status(follower).is_gated);
}

TEST_F(PairTest, NoPromiseIsGivenUnlessTheHostAllowsIt) {
  may_pair = false;
  stop_replica(other_follower);
  run_for(2 * kPairingTime);
  start_replica(follower);
  run_for(1min);
  EXPECT_TRUE(get_status(follower).is_gated);
}

TEST_F(PairTest, NoPromiseIsGivenWhileOneReplicaHearsTheThird) {
  is_deliverable = [&](const Envelope& envelope) {
    return envelope.sender == leader || envelope.receiver == leader;
  };
  run_for(5min);
  for (const Node& node : nodes) EXPECT_EQ(get_status(node.slot).promising_slot, std::nullopt);
}

TEST_F(PairTest, ThirdReplicaReplacesAPartnerAfterTheRelease) {
  form_pair();
  commit_command("a");
  restore_network();
  ASSERT_TRUE(wait_for_state("a"));
  run_for(3s);
  stop_replica(leader);
  commit_command("b");
  EXPECT_TRUE(wait_for_state("ab"));
}

TEST_F(PairTest, ReplicaIgnoresTheThirdUntilItsPartnerReleasesIt) {
  form_pair();
  isolate_replica(leader);
  run_for(5s);
  EXPECT_FALSE(has_leader_within(10min));
  EXPECT_EQ(get_status(follower).release_slot, leader);

  restore_network();
  commit_command("a");
  EXPECT_TRUE(wait_for_state("a"));
}

TEST_F(PairTest, NewProcessInheritsThePromise) {
  form_pair();
  start_replica(follower);
  delay_messages(has_body<PromiseRequest>);
  run_for(5s);
  ASSERT_FALSE(get_status(follower).is_gated);
  isolate_replica(leader);
  run_for(5s);
  EXPECT_FALSE(has_leader_within(1min));
}

TEST_F(PairTest, PromiseIsRefusedUntilTheHolderHasWhatTheThirdHasSaved) {
  const DiskImage old_log = nodes[leader].store.log;
  isolate_replica(follower);
  commit_command("a");
  delay_messages(has_body<AppendRequest>);
  run_for(2 * kPairingTime);
  EXPECT_EQ(get_status(follower).promising_slot, std::nullopt);

  isolate_replica(other_follower);
  restart_with_log(leader, old_log);
  EXPECT_FALSE(has_leader_within(1min));
  restore_network();
  EXPECT_TRUE(wait_for_state("a"));
}

TEST_F(PairTest, PromiseOfALaterTermIsRefused) {
  delay_messages(has_body<PairPromise>);
  run_for(kPairingTime);
  for (Envelope& envelope : delayed) ++envelope.message.term;
  inject_delayed_messages();
  EXPECT_EQ(get_status(leader).promising_slot, std::nullopt);
}

TEST_F(PairTest, PromiseOfALongerLogIsRefused) {
  delay_messages(has_body<PairPromise>);
  run_for(kPairingTime);
  for (Envelope& envelope : delayed) ++std::get<PairPromise>(envelope.message.body).position.index;
  inject_delayed_messages();
  EXPECT_EQ(get_status(leader).promising_slot, std::nullopt);
}

TEST_F(PairTest, DelayedGateReplyDoesNotRestoreAReleasedPromise) {
  form_pair();
  delay_messages(has_body<GateReply>);
  start_replica(follower);
  run_for(100ms);
  for (const Envelope& envelope : delayed) inject_message(envelope);
  restore_network();
  run_for(5s);
  inject_delayed_messages();
  EXPECT_EQ(get_status(follower).release_slot, std::nullopt);
}

TEST_F(PairTest, DelayedPromiseOfAnEarlierProcessIsRefused) {
  delay_messages(has_body<PairPromise>);
  run_for(kPairingTime);
  start_replica(follower);
  run_for(1s);
  inject_delayed_messages();
  EXPECT_EQ(get_status(leader).promising_slot, std::nullopt);
}

TEST_F(PairTest, DelayedPromiseIsRefusedAfterItsRelease) {
  delay_messages(has_body<PairPromise>);
  run_for(kPairingTime);
  record_third_replica();
  inject_delayed_messages();
  EXPECT_EQ(get_status(leader).promising_slot, std::nullopt);
}

TEST_F(PairTest, DelayedReleaseDoesNotEndALaterPromise) {
  form_pair();
  delay_messages(has_body<ReleaseReply>);
  record_third_replica();
  run_for(kPairingTime);
  ASSERT_EQ(get_status(leader).promising_slot, follower);
  inject_delayed_messages();
  isolate_replica(leader);
  run_for(5s);
  EXPECT_FALSE(has_leader_within(1min));
}

TEST_F(PairTest, HolderDiscardsThePromiseWhenItHearsTheThird) {
  form_pair();
  record_third_replica();
  EXPECT_EQ(get_status(follower).promising_slot, std::nullopt);
}

TEST_F(PairTest, GateWaitsBrieflyForTheThirdReplica) {
  form_pair();
  start_replica(follower);
  run_for(1900ms);
  EXPECT_TRUE(get_status(follower).is_gated);
  run_for(600ms);
  EXPECT_FALSE(get_status(follower).is_gated);
}

}  // namespace
}  // namespace zanmere::consensus
