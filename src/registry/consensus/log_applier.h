#pragma once

#include "registry/consensus/buffered_log.h"
#include "registry/consensus/consensus.h"
#include "registry/consensus/peer_messages.h"

namespace zanmere::consensus {

/// Moves the host's state machine along the log, and takes its snapshots.
class LogApplier {
 public:
  LogApplier(BufferedLog& log, ConsensusHost& host) : log_(log), host_(host) {}

  [[nodiscard]] LogPosition get_position() const { return position_; }
  /// Restores a newer snapshot, and applies a bounded number of the entries up to `commit_index`.
  void apply_log(std::uint64_t commit_index);

  void request_snapshot() { is_snapshot_requested_ = true; }
  [[nodiscard]] bool is_compaction_due(bool is_follower_behind) const;
  /// Returns whether a compaction waits only for a usable snapshot.
  [[nodiscard]] bool is_compaction_blocked() const;
  /// Returns the snapshot with which the caller replaces the applied entries.
  [[nodiscard]] Bytes start_compaction();

  /// Returns the next message for a follower that needs a snapshot and has `record_count` archive
  /// records: an `ArchiveRequest`, or finally the `SnapshotRequest`.
  [[nodiscard]] PeerMessage make_transfer_message(std::uint64_t record_count);

 private:
  [[nodiscard]] bool needs_compaction(std::size_t limit_factor) const;

  BufferedLog& log_;
  ConsensusHost& host_;
  LogPosition position_;
  /// The size of the log's snapshot, and that of the entries applied since.
  std::size_t snapshot_size_ = 0;
  std::size_t applied_size_ = 0;
  bool is_snapshot_requested_ = false;
};

}  // namespace zanmere::consensus
