#pragma once

#include <variant>

#include "alliance/protocol_version.h"
#include "registry/consensus/log_store.h"

// The protocol between replicas. Append new fields and alternatives only (see alliance/codec.h).

namespace zanmere::consensus {

struct VoteRequest {
  bool is_pre_vote = false;
  LogPosition last_position;
};

struct VoteReply {
  bool is_pre_vote = false;
  bool is_granted = false;
};

struct AppendRequest {
  /// The entry that precedes `entries`.
  LogPosition previous_position;
  std::uint64_t commit_index = 0;
  std::vector<LogEntry> entries;
};

struct SnapshotRequest {
  LogPosition position;
  Bytes snapshot;
  /// The last archive records that belong to the snapshot.
  ArchivePage archive_page;
};

/// Precedes a `SnapshotRequest` while the follower lacks more records than that can carry.
struct ArchiveRequest {
  ArchivePage page;
};

/// Asks for the records after `PeerMessage::record_count`, once the last page is written.
struct ArchiveReply {};

/// Only carries `PeerMessage::delays`, ahead of a long computation.
struct DelayNotice {};

/// Answers `AppendRequest` and `SnapshotRequest`.
struct AppendReply {
  /// The request's previous index if the log lacks that entry, and otherwise zero.
  std::uint64_t rejected_index = 0;
  /// The last index that matches the leader's log or, in a rejection, that may match it.
  std::uint64_t last_index = 0;
};

/// Asks whether the sender's term is still current.
struct ReadRequest {
  std::uint64_t read_id = 0;
};

struct ReadReply {
  std::uint64_t read_id = 0;
};

/// Asks for the receiver's durable term, and the log position that it has disclosed.
struct GateRequest {
  std::uint64_t nonce = 0;
};

/// From this version on, two replicas that lack the third exchange promises (`PairPromises`).
constexpr ProtocolVersion kPairPromiseVersion = 5;

struct GateReply {
  std::uint64_t nonce = 0;
  LogPosition last_position;
  Since<kPairPromiseVersion> since_version_5;
  /// The sender holds the receiver's promise.
  bool holds_promise = false;
};

struct PromiseRequest {
  Since<kPairPromiseVersion> since_version_5;
  std::uint64_t token = 0;
};

/// The sender ignores the third replica, and has acknowledged nothing to it beyond `position`.
struct PairPromise {
  Since<kPairPromiseVersion> since_version_5;
  std::uint64_t token = 0;
  LogPosition position;
};

/// Asks the receiver to discard the sender's promise.
struct ReleaseRequest {
  Since<kPairPromiseVersion> since_version_5;
  std::uint64_t token = 0;
};

struct ReleaseReply {
  Since<kPairPromiseVersion> since_version_5;
  std::uint64_t token = 0;
};

/// The longest recent or expected times in which a replica sends nothing, and of its writes.
struct DelayReport {
  std::uint32_t stall_ms = 0;
  std::uint32_t write_ms = 0;
};

struct PeerMessage {
  /// The sender's term. In a pre-vote it is the term of the proposed election.
  std::uint64_t term = 0;
  std::variant<VoteRequest, VoteReply, AppendRequest, SnapshotRequest, AppendReply, ReadRequest,
               ReadReply, GateRequest, GateReply, ArchiveRequest, ArchiveReply, DelayNotice,
               PromiseRequest, PairPromise, ReleaseRequest, ReleaseReply>
      body;
  DelayReport delays;
  /// The number of archive records that the sender has.
  std::uint64_t record_count = 0;
};

[[nodiscard]] Bytes encode_peer_message(const PeerMessage& message);
/// Throws `InputError` if `bytes` are malformed or describe a log that no replica can have.
[[nodiscard]] PeerMessage decode_peer_message(ByteView bytes);

}  // namespace zanmere::consensus
