#pragma once

#include "registry/consensus/archive.h"

namespace zanmere::consensus {

/// A replica's vote and log in memory. Changes reach the store in numbered writes, one at a time.
/// Each is one transaction with everything that has changed before it starts.
class BufferedLog {
 public:
  /// Throws `StorageError`.
  explicit BufferedLog(LogStore& store);

  [[nodiscard]] const Vote& get_vote() const { return log_.vote; }
  [[nodiscard]] LogPosition get_snapshot_position() const { return log_.snapshot_position; }
  [[nodiscard]] std::uint64_t get_snapshot_record_count() const {
    return log_.snapshot_record_count;
  }
  /// Valid from construction, `compact_entries` or `install_snapshot` until `release_snapshot`.
  [[nodiscard]] ByteView get_snapshot() const { return log_.snapshot; }
  /// Returns the snapshot, from the store if it has been released. Throws `StorageError`.
  [[nodiscard]] Bytes read_snapshot() const;
  [[nodiscard]] LogPosition get_last_position() const;
  /// In both, `index` is at least that of the snapshot and at most that of the last entry.
  [[nodiscard]] LogPosition get_position(std::uint64_t index) const;
  [[nodiscard]] std::span<const LogEntry> get_entries_after(std::uint64_t index) const;
  /// New records are written with the next snapshot. Until then the log can reproduce them.
  [[nodiscard]] Archive& get_archive() { return archive_; }

  /// The term and the last position as of the last successful write.
  [[nodiscard]] std::uint64_t get_durable_term() const { return durable_.vote.term; }
  [[nodiscard]] LogPosition get_durable_position() const { return durable_.last_position; }
  /// Returns the index up to which the store has the log that is in memory.
  [[nodiscard]] std::uint64_t get_durable_index() const { return durable_.matching_index; }
  [[nodiscard]] bool is_vote_durable() const { return durable_.vote == log_.vote; }

  void set_vote(const Vote& vote);
  /// Replaces all entries from `first_index` by `entries`, from which it moves.
  void replace_entries(std::uint64_t first_index, std::span<LogEntry> entries);
  /// Replaces the entries up to `index` by `snapshot`, which is the state machine's current state.
  void compact_entries(std::uint64_t index, Bytes snapshot);
  /// Replaces the whole log by `snapshot`, to which `record_count` available records belong.
  void install_snapshot(LogPosition position, Bytes snapshot, std::uint64_t record_count);
  /// Like `Archive::add_page`, but the next write includes the records.
  bool add_records(ArchivePage page);
  /// Discards the added records that belong neither to the snapshot nor to the state machine.
  void discard_unconfirmed_records();

  [[nodiscard]] bool is_writing() const { return result_.valid(); }
  /// Starts a write and returns true, unless one is in progress or nothing has changed.
  bool start_write();
  /// Returns whether a write has just succeeded. If it has failed, throws `StorageError` and keeps
  /// its changes for the next. Never waits.
  bool finish_write();
  /// Returns the number of the write that makes the present state durable.
  [[nodiscard]] std::uint64_t get_required_write() const { return started_.number + is_dirty_; }
  [[nodiscard]] std::uint64_t get_completed_write() const { return durable_.number; }
  /// Frees the bytes of the newest snapshot if it is durable.
  void release_snapshot();

 private:
  /// The content of the store after a write.
  struct Write {
    std::uint64_t number = 0;
    Vote vote;
    LogPosition snapshot_position;
    LogPosition last_position;
    /// Less than `last_position.index` if entries have since been replaced in memory.
    std::uint64_t matching_index = 0;
    std::uint64_t record_count = 0;
  };

  [[nodiscard]] Write describe_write(std::uint64_t number, std::uint64_t record_count) const;
  /// The entries after `index` are no longer those that have been written.
  void invalidate_entries(std::uint64_t index);

  LogStore& store_;
  StoredLog log_;
  Archive archive_;
  Write durable_;
  Write started_;
  std::future<std::string> result_;
  bool is_dirty_ = false;
  /// The records below this index have come from the leader, and cannot wait for a snapshot.
  std::uint64_t received_record_count_ = 0;
};

}  // namespace zanmere::consensus
