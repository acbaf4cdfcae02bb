// Scenarios with one live replica, in slot 0, whose peers the test scripts.

#include <gtest/gtest.h>

#include "base/error.h"
#include "unit/registry/consensus_group.h"

namespace zanmere::consensus {
namespace {

constexpr LogPosition kFirstPosition{.term = 1, .index = 2};

LogEntry make_entry(std::uint64_t term, std::uint8_t command) { return {term, Bytes{command}}; }

class ConsensusMessageTest : public testing::Test, protected TestGroup {
 protected:
  ConsensusMessageTest() {
    is_deliverable = [&](const Envelope& envelope) {
      sent_messages_.push_back(envelope.message);
      return false;
    };
    create_group(nodes[0].store, {});
    start_replica(0);
    open_gate(1);
  }

  void send_message(std::size_t sender, PeerMessage message) {
    sent_messages_.clear();
    inject_message({sender, 0, std::move(message)});
    run_for({});
  }

  /// Returns the first message of this type since the last call of `send_message`.
  template <typename Body>
  std::optional<Body> find_message() const {
    for (const PeerMessage& message : sent_messages_) {
      if (const auto* body = std::get_if<Body>(&message.body)) return *body;
    }
    return std::nullopt;
  }

  template <typename Body>
  Body wait_for_message() {
    sent_messages_.clear();
    run_until([&] { return find_message<Body>().has_value(); });
    return find_message<Body>().value();
  }

  void open_gate(std::uint64_t peer_term) {
    const GateReply reply{wait_for_message<GateRequest>().nonce, kFirstPosition};
    for (const std::size_t peer : get_peer_slots(0)) send_message(peer, {peer_term, reply});
  }

  /// Returns the term in which the replica has become leader.
  std::uint64_t grant_election() {
    wait_for_message<VoteRequest>();
    const std::uint64_t term = get_status(0).term + 1;
    for (const bool is_pre_vote : {true, false}) {
      send_message(1, {term, VoteReply{.is_pre_vote = is_pre_vote, .is_granted = true}});
    }
    return term;
  }

  bool request_vote(std::size_t candidate, std::uint64_t term) {
    send_message(candidate, {term, VoteRequest{.last_position = kFirstPosition}});
    return find_message<VoteReply>().value_or(VoteReply()).is_granted;
  }

 private:
  std::vector<PeerMessage> sent_messages_;
};

TEST_F(ConsensusMessageTest, HeartbeatNeitherAcknowledgesNorCommitsDivergentSuffix) {
  send_message(1, {3, AppendRequest{kFirstPosition, 2, {make_entry(3, 'x')}}});
  ASSERT_EQ(find_message<AppendReply>().value().last_index, 3);

  send_message(2, {4, AppendRequest{.previous_position = kFirstPosition, .commit_index = 3}});
  EXPECT_EQ(find_message<AppendReply>().value().last_index, 2);
  EXPECT_EQ(committed_state, "");
}

TEST_F(ConsensusMessageTest, EntryOfEarlierTermOnMajorityWaitsForBarrier) {
  send_message(1, {3, AppendRequest{kFirstPosition, 2, {make_entry(3, 'x')}}});
  const std::uint64_t term = grant_election();
  send_message(1, {term, AppendReply{.last_index = 3}});
  EXPECT_EQ(committed_state, "");
  EXPECT_FALSE(get_status(0).is_leader);

  send_message(1, {term, AppendReply{.last_index = 4}});
  EXPECT_EQ(committed_state, "x");
  EXPECT_TRUE(get_status(0).is_leader);
}

TEST_F(ConsensusMessageTest, EntryOfEarlierTermWaitsUntilLeaderHasWrittenBarrier) {
  send_message(1, {3, AppendRequest{kFirstPosition, 2, {make_entry(3, 'x')}}});
  choose_write_time = [&](std::size_t) {
    return std::chrono::seconds(nodes[0].store.log.vote.term > 3 ? 10 : 0);
  };
  send_message(1, {grant_election(), AppendReply{.last_index = 4}});
  EXPECT_EQ(committed_state, "");
  EXPECT_TRUE(wait_for_state("x"));
}

TEST_F(ConsensusMessageTest, EntryThatIsReplacedDuringItsWriteIsWrittenAgain) {
  choose_write_time = [](std::size_t) { return std::chrono::milliseconds(100); };
  send_message(1, {3, AppendRequest{kFirstPosition, 2, {make_entry(3, 'x')}}});
  send_message(2, {4, AppendRequest{kFirstPosition, 2, {make_entry(4, 'y')}}});
  run_for(kHeartbeatInterval);
  EXPECT_EQ(nodes[0].store.log.entries, std::vector{make_entry(4, 'y')});
}

TEST_F(ConsensusMessageTest, VoteIsSentOnlyOnceItIsWritten) {
  choose_write_time = [](std::size_t) { return std::chrono::seconds(2); };
  EXPECT_FALSE(request_vote(1, 5));
  EXPECT_TRUE(wait_for_message<VoteReply>().is_granted);
  EXPECT_EQ(nodes[0].store.log.vote, (Vote{5, 1}));
}

TEST_F(ConsensusMessageTest, WipedReplicaDoesNotVoteTwiceInOneTerm) {
  ASSERT_TRUE(request_vote(1, 5));
  restart_with_log(0, {});
  EXPECT_FALSE(request_vote(2, 5));
  open_gate(5);
  EXPECT_FALSE(request_vote(2, 5));
  EXPECT_FALSE(request_vote(2, 6));
  EXPECT_TRUE(request_vote(2, 7));
}

TEST_F(ConsensusMessageTest, GateIgnoresRepliesToEarlierProcess) {
  start_replica(0);
  const GateReply reply{wait_for_message<GateRequest>().nonce, kFirstPosition};
  start_replica(0);
  for (const std::size_t peer : get_peer_slots(0)) send_message(peer, {1, reply});
  EXPECT_TRUE(get_status(0).is_gated);
}

TEST_F(ConsensusMessageTest, GateDiscardsReportOfReplacedReplica) {
  start_replica(0);
  send_message(1, {1, GateReply{wait_for_message<GateRequest>().nonce, kFirstPosition}});
  nodes[0].consensus->forget_replica(1);
  send_message(2, {1, GateReply{wait_for_message<GateRequest>().nonce, kFirstPosition}});
  EXPECT_TRUE(get_status(0).is_gated);
}

TEST_F(ConsensusMessageTest, ReplacementCountsOnlyInNewTermWhileThirdReplicaCarriesOn) {
  const std::uint64_t term = grant_election();
  nodes[0].consensus->forget_replica(1);
  send_message(1, {term, AppendReply{.last_index = 3}});
  EXPECT_FALSE(get_status(0).is_leader);
  send_message(2, {term, AppendReply{.last_index = 3}});
  EXPECT_TRUE(get_status(0).is_leader);

  open_gate(term);
  EXPECT_EQ(get_status(0).term, term + 1);
  send_message(1, {grant_election(), AppendReply{.last_index = 4}});
  EXPECT_TRUE(get_status(0).is_leader);
}

TEST_F(ConsensusMessageTest, ReadRequiresReplyInCurrentTerm) {
  const std::uint64_t term = grant_election();
  send_message(1, {term, AppendReply{.last_index = 3}});
  request_read(0);
  const ReadReply reply{wait_for_message<ReadRequest>().read_id};
  send_message(1, {term - 1, reply});
  EXPECT_EQ(nodes[0].pending_reads.size(), 1);
  send_message(1, {term, reply});
  EXPECT_EQ(nodes[0].pending_reads.size(), 0);
}

TEST_F(ConsensusMessageTest, FollowerDoesNotConfirmDeposedLeader) {
  ASSERT_TRUE(request_vote(2, 5));
  send_message(1, {4, ReadRequest{1}});
  EXPECT_FALSE(find_message<ReadReply>());
}

TEST_F(ConsensusMessageTest, ReplyToSnapshotOfEarlierTermAcknowledgesNothing) {
  ASSERT_TRUE(request_vote(1, 5));
  send_message(1, {4, SnapshotRequest{{4, 9}, {'x'}}});
  EXPECT_EQ(find_message<AppendReply>().value().last_index, 0);
  EXPECT_EQ(committed_state, "");
}

TEST_F(ConsensusMessageTest, LeaderIgnoresRejectionThatWasOvertakenByAcknowledgement) {
  const std::uint64_t term = grant_election();
  send_message(1, {term, AppendReply{.last_index = 3}});
  run_for(2 * kHeartbeatInterval);
  send_message(1, {term, AppendReply{.rejected_index = 3, .last_index = 2}});
  propose_command(0, "a");
  EXPECT_EQ(wait_for_message<AppendRequest>().entries, std::vector{make_entry(term, 'a')});
}

TEST_F(ConsensusMessageTest, FollowerThatMayNotCampaignVotesOnceItsLeaderIsSilent) {
  restart_with_log(0, {});
  open_gate(2);
  send_message(1, {4, AppendRequest{kFirstPosition}});
  EXPECT_FALSE(request_vote(2, 5));
  run_for(2 * kElectionTimeout);
  EXPECT_TRUE(request_vote(2, 5));
}

TEST_F(ConsensusMessageTest, RefusesMessagesThatNoCorrectReplicaSends) {
  const std::uint64_t term = grant_election();
  const PeerMessage messages[] = {
      {term, AppendRequest{kFirstPosition}},
      {term + 1, AppendRequest{{.term = 0, .index = 2}}},
      {term + 1, AppendRequest{kFirstPosition, 2, {make_entry(term + 2, 'x')}}},
      {term + 1, AppendRequest{kFirstPosition, 2, {make_entry(2, 'x'), make_entry(1, 'y')}}},
      {term + 1, AppendRequest{{.term = 2, .index = 2}}},
      {term + 1, SnapshotRequest{}},
      {UINT64_MAX, VoteRequest{}},
  };
  for (const PeerMessage& message : messages) EXPECT_THROW(send_message(1, message), InputError);
}

}  // namespace
}  // namespace zanmere::consensus
