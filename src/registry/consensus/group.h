#pragma once

#include <array>
#include <chrono>

#include "alliance/state.h"

namespace zanmere::consensus {

static_assert(kReplicaCount == 3, "the restart gate and the read quorum are safe for 3 replicas");

/// Also the interval at which unanswered requests and failed writes are repeated.
constexpr std::chrono::milliseconds kHeartbeatInterval{300};
/// A follower campaigns after 1 to 2 times this long without a message from its leader, unless that
/// has reported stalls (see `ElectionTiming`).
constexpr std::chrono::milliseconds kElectionTimeout{1000};
/// Replaces `kElectionTimeout` for a follower that has neither a leader nor a candidate to wait
/// for.
constexpr std::chrono::milliseconds kLeaderlessTimeout{150};
/// A write that takes longer counts as a storage error until it completes.
constexpr std::chrono::seconds kWriteTimeout{30};

[[nodiscard]] constexpr std::array<std::size_t, 2> get_peer_slots(std::size_t slot) {
  return {(slot + 1) % kReplicaCount, (slot + 2) % kReplicaCount};
}

}  // namespace zanmere::consensus
