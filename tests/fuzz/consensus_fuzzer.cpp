// Messages from both peers to a live replica, which can become follower, candidate and leader.

#include "base/error.h"
#include "fuzz/fuzzer.h"
#include "registry/consensus/consensus.h"
#include "registry/consensus/peer_messages.h"
#include "support/memory_log_store.h"

namespace zanmere::fuzz {
namespace {

using namespace consensus;

constexpr std::uint64_t kNonce = 7;

// The bits of a frame's selector. The remaining ones advance the time.
constexpr std::uint8_t kSecondPeer = 1;
constexpr std::uint8_t kSubmitRequests = 2;
constexpr std::uint8_t kCompactLog = 4;
constexpr std::uint8_t kTimeUnit = 8;

struct NullHost final : ConsensusHost {
  void send_to_replica(std::size_t /*slot*/, Bytes /*message*/) override {}
  void apply_command(ByteView /*command*/, Archive& /*archive*/) override {}
  Bytes save_snapshot() override { return {}; }
  void restore_snapshot(ByteView /*snapshot*/) override {}
  void complete_reads(std::uint64_t /*read_id*/) override {}
};

Frame make_frame(std::uint8_t selector, const PeerMessage& message) {
  return {selector, encode_peer_message(message)};
}

}  // namespace

std::vector<Bytes> make_corpus() {
  constexpr LogPosition kFirst{1, 2};
  return {join_frames({
      make_frame(0, {1, GateReply{kNonce, kFirst}}),
      make_frame(kSecondPeer, {1, GateReply{kNonce, kFirst}}),
      make_frame(4 * kTimeUnit, {0, GateRequest{}}),
      make_frame(0, {3, VoteReply{.is_pre_vote = true, .is_granted = true}}),
      make_frame(0, {3, VoteReply{.is_granted = true}}),
      make_frame(0, {3, AppendReply{.last_index = 3}}),
      make_frame(kSecondPeer | kSubmitRequests, {3, AppendReply{.rejected_index = 2}}),
      make_frame(kCompactLog, {3, ReadReply{1}}),
      make_frame(0, {4, AppendRequest{{3, 3}, 4, {{4}, {4, Bytes{1}}}}}),
      make_frame(0, {4, SnapshotRequest{{4, 9}}}),
      make_frame(30 * kTimeUnit, {4, ReadRequest{1}}),
      make_frame(kSecondPeer, {5, VoteRequest{.last_position = {4, 9}}}),
  })};
}

void run_input(ByteView input) {
  MemoryLogStore store;
  create_group(store, {});
  NullHost host;
  Consensus replica(0, store, host, kNonce);
  BootTime now;
  for (const auto& [selector, payload] : split_frames(input)) {
    try {
      replica.handle_message(1 + (selector & kSecondPeer), payload, now);
    } catch (const InputError&) {
      // The replica must remain usable after a refusal.
    }
    if ((selector & kSubmitRequests) != 0) {
      replica.propose_command({selector});
      replica.request_read();
    }
    if ((selector & kCompactLog) != 0) replica.request_snapshot();
    now += selector / kTimeUnit * std::chrono::milliseconds(100);
    check_invariant(replica.poll(now) > now, "the next timeout is in the future");
  }
}

}  // namespace zanmere::fuzz
