#include "alliance/state_limits.h"
#include "unit/registry/consensus_fixture.h"

namespace zanmere::consensus {
namespace {

using namespace std::chrono_literals;

TEST_F(ConsensusTest, LogIsCompactedOnlyAtAUsableState) {
  const LogPosition initial_position = nodes[leader].store.log.snapshot_position;
  nodes[leader].has_usable_state = false;
  for (int count = 0; count < 3'000; ++count) propose_command(leader, "x");
  ASSERT_TRUE(wait_for_state(std::string(3'000, 'x')));
  commit_command("y");
  EXPECT_EQ(nodes[leader].store.log.snapshot_position, initial_position);

  nodes[leader].has_usable_state = true;
  EXPECT_TRUE(run_until([&] { return nodes[leader].store.log.entries.empty(); }));
}

TEST_F(ConsensusTest, SnapshotAboveTheMessageLimitIsRenewedForATransfer) {
  const std::size_t follower = get_peer_slots(leader)[0];
  is_deliverable = [&](const Envelope& envelope) {
    return envelope.sender != follower && envelope.receiver != follower;
  };
  commit_command(std::string(kMaxMessageSize, 'x'));
  ASSERT_TRUE(run_until([&] { return nodes[leader].store.log.entries.empty(); }));
  const LogPosition oversized_position = nodes[leader].store.log.snapshot_position;
  commit_command("y");

  restore_network();

  EXPECT_TRUE(
      run_until([&] { return nodes[leader].store.log.snapshot_position != oversized_position; }));
}

TEST_F(ConsensusTest, LongMessageFromTheLeaderCausesNoElection) {
  const std::uint64_t term = get_status(leader).term;
  nodes[leader].consensus->announce_work(std::size_t{6} << 20);
  run_for(10ms);
  is_deliverable = [&](const Envelope& envelope) { return envelope.sender != leader; };
  for (int count = 0; count < 30; ++count) {
    for (const std::size_t slot : get_peer_slots(leader))
      nodes[slot].consensus->handle_partial_message(leader, now);
    // TCP delivers nothing while it repairs a loss.
    run_for(2s);
  }
  EXPECT_TRUE(get_status(leader).is_leader);

  restore_network();
  commit_command("x");
  EXPECT_EQ(get_status(leader).term, term);
}

}  // namespace
}  // namespace zanmere::consensus
