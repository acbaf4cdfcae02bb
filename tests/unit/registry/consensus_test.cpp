// Scenarios with three live replicas.

#include <gtest/gtest.h>

#include "unit/registry/consensus_fixture.h"

namespace zanmere::consensus {
namespace {

using namespace std::chrono_literals;

class GroupCreationTest : public testing::Test, protected TestGroup {};

TEST_F(GroupCreationTest, OneInitializedReplicaFormsGroupWithTwoEmptyOnes) {
  create_group(nodes[1].store, as_bytes("initial"));
  for (const Node& node : nodes) start_replica(node.slot);
  EXPECT_EQ(wait_for_leader(), 1);
  EXPECT_TRUE(wait_for_state("initial"));
}

TEST_F(GroupCreationTest, EmptyReplicasWaitUntilOneIsInitialized) {
  for (const Node& node : nodes) start_replica(node.slot);
  EXPECT_FALSE(run_until([&] { return find_leader().has_value(); }, 1h));

  stop_replica(0);
  create_group(nodes[0].store, as_bytes("initial"));
  start_replica(0);
  EXPECT_TRUE(wait_for_state("initial"));
}

TEST_F(ConsensusTest, BatchCostsOneWritePerReplica) {
  for (Node& node : nodes) node.store.write_count = 0;
  for (const char* command : {"a", "b", "c"}) propose_command(leader, command);
  ASSERT_TRUE(wait_for_state("abc"));
  for (const Node& node : nodes) EXPECT_EQ(node.store.write_count, 1);
}

TEST_F(ConsensusTest, FollowersApplyWithoutWaitingForHeartbeat) {
  // Missed heartbeats move the followers to libraft's probe state.
  isolate_replica(leader);
  run_for(kHeartbeatInterval);
  restore_network();
  run_for(1s);

  const BootTime start_time = now;
  propose_command(leader, "a");
  ASSERT_TRUE(wait_for_state("a"));
  EXPECT_EQ(now - start_time, 3 * choose_delay());
}

TEST_F(ConsensusTest, BatchOfSeveralRequestsCommitsWithoutWaitingForHeartbeat) {
  constexpr std::size_t kCommandCount = 5;
  const std::string command(1 << 20, 'a');
  const BootTime start_time = now;
  for (std::size_t count = 0; count < kCommandCount; ++count) propose_command(leader, command);
  ASSERT_TRUE(run_until([&] { return committed_state.size() == kCommandCount * command.size(); }));
  EXPECT_EQ((now - start_time) / choose_delay(), 2 * kCommandCount);
}

TEST_F(ConsensusTest, ReadTakesOneRoundTripAndNoWrite) {
  for (Node& node : nodes) node.store.write_count = 0;
  request_read(leader);
  run_for(2 * choose_delay());
  EXPECT_TRUE(nodes[leader].pending_reads.empty());
  for (const Node& node : nodes) EXPECT_EQ(node.store.write_count, 0);
}

TEST_F(ConsensusTest, IsolatedLeaderCompletesNoReadAndStepsDown) {
  isolate_replica(leader);
  request_read(leader);
  run_for(2 * kElectionTimeout);
  EXPECT_EQ(nodes[leader].pending_reads.size(), 1);
  EXPECT_FALSE(get_status(leader).is_leader);
}

TEST_F(ConsensusTest, KeepsLeaderOnSlowLinksAndReplacesDeadOne) {
  choose_delay = [&] { return 40ms + 1ms * (random() % 200); };
  const std::uint64_t term = get_status(leader).term;
  run_for(10min);
  EXPECT_EQ(get_status(leader).term, term);

  choose_delay = [] { return 40ms; };
  stop_replica(leader);
  EXPECT_TRUE(run_until([&] { return find_leader().has_value(); }, 2500ms));
}

TEST_F(ConsensusTest, FollowerReturningFromPartitionDoesNotDeposeLeader) {
  const std::uint64_t term = get_status(leader).term;
  isolate_replica(follower);
  run_for(30s);
  restore_network();
  commit_command("a");
  EXPECT_TRUE(wait_for_state("a"));
  EXPECT_EQ(get_status(leader).term, term);
}

TEST_F(ConsensusTest, CompactsLogAndSendsSnapshotToLaggingFollower) {
  isolate_replica(follower);
  for (int count = 0; count < 1100; ++count) commit_command("a");
  restore_network();
  ASSERT_TRUE(wait_for_state(committed_state));
  for (const Node& node : nodes) EXPECT_LT(node.store.log.entries.size(), 128);
}

TEST_F(ConsensusTest, SendsSlowLargeSnapshotOnce) {
  commit_command(std::string(20 << 20, 'a'));
  int snapshot_count = 0;
  is_deliverable = [&](const Envelope& envelope) {
    snapshot_count += std::holds_alternative<SnapshotRequest>(envelope.message.body);
    return true;
  };
  restart_with_log(follower, {});
  ASSERT_TRUE(run_until([&] { return snapshot_count > 0; }));
  nodes[follower].is_paused = true;
  run_for(10s);
  EXPECT_EQ(snapshot_count, 1);
  nodes[follower].is_paused = false;
  EXPECT_TRUE(wait_for_state(committed_state));
}

TEST_F(ConsensusTest, FollowerThatCompactedUnacknowledgedEntriesCatchesUp) {
  is_deliverable = [&](const Envelope& envelope) { return envelope.sender != follower; };
  for (int count = 0; count < 140; ++count) commit_command("a");
  run_for(1s);
  ASSERT_GT(nodes[follower].store.log.snapshot_position.index, 128);
  restore_network();
  commit_command("b");
  EXPECT_TRUE(wait_for_state(committed_state));
}

TEST_F(ConsensusTest, RequestedSnapshotIsAppliedInsideGate) {
  commit_command("a");
  nodes[leader].consensus->request_snapshot();
  run_for(1s);
  stop_replica(follower);
  start_replica(leader);
  run_for(1min);
  EXPECT_TRUE(get_status(leader).is_gated);
  EXPECT_EQ(nodes[leader].state, "a");
}

TEST_F(ConsensusTest, FollowerThatLostAcknowledgedEntriesCatchesUp) {
  const DiskImage old_log = nodes[follower].store.log;
  commit_command("a");
  ASSERT_TRUE(wait_for_state("a"));
  restart_with_log(follower, old_log);
  EXPECT_TRUE(run_until([&] { return nodes[follower].state == "a"; }, 1s));
}

TEST_F(ConsensusTest, GroupWaitsForOnlyReplicaThatHasSavedChange) {
  const DiskImage old_log = nodes[follower].store.log;
  stop_replica(other_follower);
  commit_command("a");
  stop_replica(leader);
  restart_with_log(follower, old_log);
  start_replica(other_follower);
  EXPECT_FALSE(run_until([&] { return find_leader().has_value(); }, 10min));

  start_replica(leader);
  EXPECT_TRUE(wait_for_state("a"));
}

TEST_F(ConsensusTest, RestoredReplicaSupportsNoCandidateBehindBestLog) {
  const DiskImage old_log = nodes[follower].store.log;
  isolate_replica(other_follower);
  commit_command("a");
  is_deliverable = [&](const Envelope& envelope) {
    return envelope.sender != leader || std::holds_alternative<GateReply>(envelope.message.body);
  };
  restart_with_log(follower, old_log);
  run_for(1min);
  EXPECT_FALSE(get_status(follower).is_gated);
  EXPECT_EQ(find_leader(), std::nullopt);

  restore_network();
  EXPECT_TRUE(wait_for_state("a"));
}

TEST_F(ConsensusTest, GateRecoversWhenHolderOfBestLogIsWiped) {
  is_deliverable = [&](const Envelope& envelope) {
    return envelope.sender != leader || std::holds_alternative<GateReply>(envelope.message.body);
  };
  propose_command(leader, "uncommitted");
  start_replica(follower);
  start_replica(other_follower);
  run_for(10s);
  ASSERT_EQ(find_leader(), std::nullopt);

  restore_network();
  restart_with_log(leader, {});
  commit_command("a");
  EXPECT_TRUE(wait_for_state("a"));
}

TEST_F(ConsensusTest, BestLogWithLowerTermWinsElection) {
  is_deliverable = [&](const Envelope& envelope) {
    return std::holds_alternative<GateRequest>(envelope.message.body) ||
           std::holds_alternative<GateReply>(envelope.message.body);
  };
  propose_command(leader, "a");
  for (int restart_count = 0; restart_count < 3; ++restart_count) {
    start_replica(follower);
    start_replica(other_follower);
    run_for(2s);
  }
  ASSERT_GT(get_status(follower).term, get_status(leader).term + 1);

  restore_network();
  EXPECT_TRUE(wait_for_state("a"));
}

TEST_F(ConsensusTest, LeaderWithFullDiskIsReplacedAndRecovers) {
  nodes[leader].store.is_full = true;
  propose_command(leader, "unsaved");
  wait_for_leader(leader);
  EXPECT_EQ(get_status(leader).storage_error, "the disk is full");
  commit_command("a");

  nodes[leader].store.is_full = false;
  EXPECT_TRUE(wait_for_state("a"));
  EXPECT_EQ(get_status(leader).storage_error, "");
}

TEST_F(ConsensusTest, FollowerWithFullDiskAcknowledgesNothing) {
  stop_replica(other_follower);
  nodes[follower].store.is_full = true;
  propose_command(leader, "a");
  run_for(1min);
  EXPECT_EQ(committed_state, "");

  nodes[follower].store.is_full = false;
  EXPECT_TRUE(wait_for_state("a"));
}

}  // namespace
}  // namespace zanmere::consensus
