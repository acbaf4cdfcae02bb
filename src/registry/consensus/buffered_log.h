#pragma once

#include "registry/consensus/log_store.h"

namespace zanmere::consensus {

/// A replica's vote and log in memory. Changes reach the store in one transaction per
/// `flush_changes`, and nothing that depends on them may leave the replica before that.
class BufferedLog {
 public:
  /// Throws `StorageError`.
  explicit BufferedLog(LogStore& store);

  [[nodiscard]] const Vote& get_vote() const { return log_.vote; }
  [[nodiscard]] LogPosition get_snapshot_position() const { return log_.snapshot_position; }
  [[nodiscard]] LogPosition get_last_position() const;
  /// In both, `index` is at least that of the snapshot and at most that of the last entry.
  [[nodiscard]] LogPosition get_position(std::uint64_t index) const;
  [[nodiscard]] std::span<const LogEntry> get_entries_after(std::uint64_t index) const;

  /// The term and the last position as of the last successful flush.
  [[nodiscard]] std::uint64_t get_durable_term() const { return durable_vote_.term; }
  [[nodiscard]] LogPosition get_durable_position() const { return durable_position_; }

  void set_vote(const Vote& vote) { log_.vote = vote; }
  /// Replaces all entries from `first_index` by `entries`, from which it moves.
  void replace_entries(std::uint64_t first_index, std::span<LogEntry> entries);
  /// Replaces the entries up to `index` by `snapshot`.
  void compact_entries(std::uint64_t index, Bytes snapshot);
  /// Replaces the whole log by `snapshot`.
  void install_snapshot(LogPosition position, Bytes snapshot);

  /// Throws `StorageError` and keeps the changes for the next call if they cannot be written.
  void flush_changes();
  /// Returns the bytes of the newest snapshot once, and frees them. Requires a flushed log.
  Bytes release_snapshot();

 private:
  void mark_durable();

  LogStore& store_;
  StoredLog log_;
  Vote durable_vote_;
  LogPosition durable_position_;
  LogPosition durable_snapshot_position_;
  /// The entries after this index have yet to be written.
  std::uint64_t clean_index_ = 0;
};

}  // namespace zanmere::consensus
