// Scenarios with slow disks, stalled processes and large transfers.

#include "unit/registry/consensus_fixture.h"

namespace zanmere::consensus {
namespace {

using namespace std::chrono_literals;

/// The time in which a group without delays replaces its leader.
constexpr Duration kFailoverTime = 2 * kElectionTimeout + 100ms;

class ConsensusDelayTest : public ConsensusTest {
 protected:
  void delay_writes(std::size_t slow_slot, Duration duration) {
    choose_write_time = [=](std::size_t slot) { return slot == slow_slot ? duration : Duration(); };
  }

  /// Returns whether the others elect a leader within `timeout`.
  bool replace_leader(Duration timeout) {
    stop_replica(wait_for_leader());
    return run_until([&] { return find_leader().has_value(); }, timeout);
  }

  [[nodiscard]] std::uint64_t count_elections() {
    return get_status(wait_for_leader()).term - initial_term;
  }

  const std::uint64_t initial_term = get_status(leader).term;
};

TEST_F(ConsensusDelayTest, SlowDisksDelayCommandsByOneWriteAndCauseNoElection) {
  choose_write_time = [](std::size_t) { return 6s; };
  for (int count = 0; count < 10; ++count) {
    const BootTime start_time = now;
    commit_command("a");
    EXPECT_LT(now - start_time, 6s + 10ms);
  }
  EXPECT_EQ(count_elections(), 0);
}

TEST_F(ConsensusDelayTest, ReadDoesNotWaitForWrites) {
  choose_write_time = [](std::size_t) { return 6s; };
  propose_command(leader, "a");
  run_for(3s);
  request_read(leader);
  run_for(2 * choose_delay());
  EXPECT_TRUE(nodes[leader].pending_reads.empty());
}

TEST_F(ConsensusDelayTest, ElectionSucceedsOnDisksThatHaveJustBecomeSlow) {
  choose_write_time = [&](std::size_t) { return random() % 4 == 0 ? 8s : 2s; };
  ASSERT_TRUE(replace_leader(1min));
  EXPECT_LE(count_elections(), 3);
}

TEST_F(ConsensusDelayTest, ElectionOnEquallySlowDisksTakesThreeWrites) {
  choose_write_time = [](std::size_t) { return 3s; };
  EXPECT_TRUE(replace_leader(kFailoverTime + 3 * 3s));
  EXPECT_EQ(count_elections(), 1);
}

TEST_F(ConsensusDelayTest, FastCandidateWaitsForSlowVoter) {
  isolate_replica(follower);
  commit_command("a");
  restore_network();
  delay_writes(follower, 4s);
  ASSERT_TRUE(replace_leader(1min));
  EXPECT_LE(count_elections(), 3);
}

TEST_F(ConsensusDelayTest, FollowersCommitWithoutLeaderWhoseWriteHangsUntilItIsReplaced) {
  delay_writes(leader, 1h);
  commit_command("a");
  EXPECT_EQ(count_elections(), 0);
  run_for(kWriteTimeout + kElectionTimeout);
  EXPECT_EQ(get_status(leader).storage_error, "a write to the log has taken more than 30 s");
  wait_for_leader(leader);
}

TEST_F(ConsensusDelayTest, LeaderDoesNotCountItsUnfinishedWrite) {
  stop_replica(other_follower);
  delay_writes(leader, 10s);
  propose_command(leader, "a");
  run_for(9s);
  EXPECT_EQ(committed_state, "");
  EXPECT_TRUE(wait_for_state("a"));
}

TEST_F(ConsensusDelayTest, FollowerDoesNotAcknowledgeItsUnfinishedWrite) {
  stop_replica(other_follower);
  delay_writes(follower, 10s);
  propose_command(leader, "a");
  run_for(9s);
  EXPECT_EQ(committed_state, "");
  EXPECT_TRUE(wait_for_state("a"));
  EXPECT_EQ(count_elections(), 0);
}

TEST_F(ConsensusDelayTest, GateCoversEntryThatLeaderHasSentButNotWritten) {
  const DiskImage old_log = nodes[follower].store.log;
  isolate_replica(other_follower);
  delay_writes(leader, 200ms);
  propose_command(leader, "a");
  run_for(10ms);
  is_deliverable = [&](const Envelope& envelope) {
    return (envelope.sender != leader && envelope.receiver != leader) ||
           std::holds_alternative<GateRequest>(envelope.message.body) ||
           std::holds_alternative<GateReply>(envelope.message.body);
  };
  restart_with_log(follower, old_log);
  run_for(1min);
  EXPECT_EQ(committed_state, "a");
  EXPECT_EQ(find_leader(), std::nullopt);
}

TEST_F(ConsensusDelayTest, CandidateThatGetsNoVoteStopsRaisingItsTerm) {
  stop_replica(leader);
  ASSERT_TRUE(run_until([&] {
    return std::max(get_status(follower).term, get_status(other_follower).term) > initial_term;
  }));
  isolate_replica(follower);
  run_for(1min);
  for (const std::size_t slot : get_peer_slots(leader))
    EXPECT_EQ(get_status(slot).term, initial_term + 1);
}

TEST_F(ConsensusDelayTest, LargeCommandThatStallsOnlyTheLeaderCausesNoElection) {
  choose_stall = [&](std::size_t slot, ByteView) { return slot == leader ? 4s : 0s; };
  commit_command(std::string(8 << 20, 'a'));
  run_for(10s);
  EXPECT_EQ(count_elections(), 0);
}

TEST_F(ConsensusDelayTest, StallOfAllReplicasCausesNoElection) {
  choose_stall = [&](std::size_t slot, ByteView) { return slot == leader ? 20'400ms : 20s; };
  commit_command("a");
  run_for(30s);
  EXPECT_EQ(count_elections(), 0);
}

TEST_F(ConsensusDelayTest, TimeoutGrowsWithStallsOfLeaderAndShrinksAfterThem) {
  choose_stall = [&](std::size_t slot, ByteView) { return slot == find_leader() ? 2500ms : 0ms; };
  for (int count = 0; count < 30; ++count) {
    commit_command("a");
    run_for(3s);
  }
  EXPECT_LE(count_elections(), kReplicaCount);
  run_for(30s);
  EXPECT_TRUE(replace_leader(kFailoverTime));
}

TEST_F(ConsensusDelayTest, PausedFollowerDoesNotSlowReplacementOfLeader) {
  nodes[follower].is_paused = true;
  run_for(1min);
  nodes[follower].is_paused = false;
  run_for(1s);
  EXPECT_TRUE(replace_leader(kFailoverTime));
}

TEST_F(ConsensusDelayTest, SendsLargeEntryOnceToBusyFollowerAndAgainIfItIsLost) {
  int copy_count = 0;
  is_deliverable = [&](const Envelope& envelope) {
    const auto* request = std::get_if<AppendRequest>(&envelope.message.body);
    return envelope.receiver != follower || !request || request->entries.empty() ||
           ++copy_count > 1;
  };
  nodes[follower].is_paused = true;
  commit_command(std::string(1 << 20, 'a'));
  run_for(10s);
  EXPECT_EQ(copy_count, 1);
  nodes[follower].is_paused = false;
  EXPECT_TRUE(wait_for_state(committed_state));
}

TEST_F(ConsensusDelayTest, ArchiveTransferContinuesUnderNextLeaderAndSendsEachRecordOnce) {
  constexpr std::size_t kCommandCount = 24;
  // The log is compacted after 4, 8 and 16 commands. The follower derives the rest from the log.
  constexpr std::size_t kSnapshotRecordCount = 16;
  for (std::size_t index = 0; index < kCommandCount; ++index)
    commit_command(std::string(512 << 10, static_cast<char>('a' + index)));
  std::size_t record_count = 0;
  is_deliverable = [&](const Envelope& envelope) {
    if (const auto* request = std::get_if<ArchiveRequest>(&envelope.message.body))
      record_count += request->page.records.size();
    if (const auto* request = std::get_if<SnapshotRequest>(&envelope.message.body))
      record_count += request->archive_page.records.size();
    return true;
  };
  restart_with_log(follower, {});
  ASSERT_TRUE(
      run_until([&] { return nodes[follower].store.log.records.size() >= kCommandCount / 2; }));
  stop_replica(leader);
  ASSERT_TRUE(wait_for_state(committed_state));
  EXPECT_TRUE(read_archive(follower) == committed_state);
  EXPECT_EQ(record_count, kSnapshotRecordCount);
}

}  // namespace
}  // namespace zanmere::consensus
