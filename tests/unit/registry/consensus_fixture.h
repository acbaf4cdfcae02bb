#pragma once

#include <gtest/gtest.h>

#include "unit/registry/consensus_group.h"

namespace zanmere::consensus {

/// A group that has elected its first leader.
class ConsensusTest : public testing::Test, protected TestGroup {
 protected:
  ConsensusTest() {
    start_new_group();
    leader = wait_for_leader();
    follower = get_peer_slots(leader)[0];
    other_follower = get_peer_slots(leader)[1];
    run_for(std::chrono::seconds(1));
  }

  void commit_command(std::string_view command) {
    const std::string expected_state = committed_state + std::string(command);
    propose_command(wait_for_leader(), command);
    ASSERT_TRUE(run_until([&] { return committed_state == expected_state; }));
  }

  std::size_t leader = 0;
  std::size_t follower = 0;
  std::size_t other_follower = 0;
};

}  // namespace zanmere::consensus
