#pragma once

#include <utility>
#include <vector>

#include "base/time.h"
#include "registry/consensus/buffered_log.h"
#include "registry/consensus/election_timing.h"
#include "registry/consensus/libraft.h"
#include "registry/consensus/peer_messages.h"

namespace zanmere::consensus {

struct OutgoingMessage {
  std::size_t slot = 0;
  PeerMessage message;
};

/// Elections and log replication: libraft's `raft_step` over a `BufferedLog`. The engine reports
/// every write to libraft as durable at once, so the caller must send the messages through an
/// `Outbox`. Peer input that would break an assertion of libraft never reaches it.
class RaftEngine {
 public:
  RaftEngine(std::size_t slot, BufferedLog& log, std::uint64_t commit_index, unsigned random_seed,
             BootTime now);
  RaftEngine(const RaftEngine&) = delete;
  RaftEngine& operator=(const RaftEngine&) = delete;
  ~RaftEngine();

  /// Sets the time of the following calls, the position below which a log gets no vote, and the
  /// timeouts.
  void set_context(BootTime now, LogPosition required_position, const ElectionTimeouts& timeouts);

  /// These throw `InputError` for a message that no correct replica sends.
  void handle_message(std::size_t sender_slot, std::uint64_t term, const VoteRequest& request);
  void handle_message(std::size_t sender_slot, std::uint64_t term, const VoteReply& reply);
  void handle_message(std::size_t sender_slot, std::uint64_t term, AppendRequest request);
  void handle_message(std::size_t sender_slot, std::uint64_t term, SnapshotRequest request);
  void handle_message(std::size_t sender_slot, std::uint64_t term, AppendReply reply);

  /// If this replica follows `sender_slot`, restarts its election timer and tells that leader that
  /// it runs.
  void handle_partial_message(std::size_t sender_slot);

  /// Requires `is_leader()` and at least one entry, all of the current term.
  void submit_entries(std::vector<LogEntry> entries);
  /// Replaces the entries up to the committed `index` by `snapshot`.
  void compact_log(std::uint64_t index, Bytes snapshot);
  /// Handles the timeout if it is due, and returns the time of the next.
  BootTime handle_timeout();
  /// A `SnapshotRequest` among the messages is empty, for the caller to fill.
  [[nodiscard]] std::vector<OutgoingMessage> take_messages() { return std::exchange(outbox_, {}); }

  [[nodiscard]] bool is_leader() const { return raft_.state == RAFT_LEADER; }
  [[nodiscard]] std::optional<std::size_t> get_leader_slot() const;
  /// Returns the last index that is known to be committed by completed writes.
  [[nodiscard]] std::uint64_t update_commit_index();
  /// Returns the last index that `slot` has acknowledged to this leader, or zero.
  [[nodiscard]] std::uint64_t get_match_index(std::size_t slot) const;

 private:
  /// `entries` are those of `event`; the ones that libraft accepts move to the log.
  raft_update run_step(raft_event event, std::span<LogEntry> entries = {});
  raft_update receive_message(std::size_t sender_slot, raft_message message,
                              std::span<LogEntry> entries = {});
  void store_entries(const raft_update& update, std::span<LogEntry> entries);
  /// Returns a request for `slot` with `entry_count` entries, or fewer if they are too large.
  [[nodiscard]] AppendRequest make_append_request(std::size_t slot, std::uint64_t previous_index,
                                                  std::size_t entry_count);
  /// Converts a request of libraft, without the large entries that `slot` has been sent already.
  [[nodiscard]] AppendRequest convert_request(std::size_t slot, const raft_append_entries& request);
  /// Sends the following entries if `slot` has just acknowledged a truncated request.
  void continue_truncated_request(std::size_t slot);
  [[nodiscard]] PeerMessage convert_message(const raft_message& message);
  /// Returns whether a leader's request in `term` is current, and answers it if it is not.
  bool accept_leader_term(std::size_t sender_slot, std::uint64_t term);
  [[nodiscard]] std::chrono::milliseconds select_election_timeout() const;
  void adjust_election_timeout();
  [[nodiscard]] bool is_timeout_due() const { return now_ >= raft_timeout(&raft_); }
  [[nodiscard]] std::uint64_t get_term() const { return raft_current_term(&raft_); }

  BufferedLog& log_;
  raft raft_{};
  raft_time now_;
  LogPosition required_position_;
  ElectionTimeouts timeouts_;
  std::uint64_t commit_index_;
  std::vector<OutgoingMessage> outbox_;
  /// By slot: the last index in its newest `AppendRequest`, if that request was truncated.
  std::array<std::optional<std::uint64_t>, kReplicaCount> truncation_indexes_;
  /// By slot: this leader's term and the last index that it has sent since the last rejection.
  std::array<LogPosition, kReplicaCount> sent_positions_;
};

}  // namespace zanmere::consensus
