#pragma once

#include <deque>

#include "registry/consensus/log_store.h"

namespace zanmere {

/// The end of the first `record_count` records of an archive.
struct ArchiveEnd {
  std::uint64_t record_count = 0;
  /// Of the last record's value. Zero without records.
  Digest digest{};
};

/// The append-only part of the replicated state machine. It stays on disk, so a snapshot does not
/// grow with it. Records are derived from committed commands, and are therefore the same on every
/// replica. Methods that read throw `StorageError`.
class Archive {
 public:
  /// `store` holds `stored_count` records, and must outlive the archive.
  Archive(LogStore& store, std::uint64_t stored_count)
      : store_(store), stored_count_(stored_count) {}

  /// Returns the number of records that belong to the state machine's current state.
  [[nodiscard]] std::uint64_t get_record_count() const { return record_count_; }
  void append_record(ArchiveRecord record);
  /// Returns the value of the first record with `key`.
  [[nodiscard]] std::optional<Bytes> find_record(const Digest& key) const;
  /// Returns the records from `first_index` on whose values fit into `max_size` bytes, but at least
  /// one if there is any.
  [[nodiscard]] ArchivePage read_page(std::uint64_t first_index, std::size_t max_size) const;

  // The remaining methods are for consensus, which can hold records ahead of the state machine.

  [[nodiscard]] std::uint64_t get_available_count() const {
    return stored_count_ + unsaved_.size();
  }
  /// Adds records from the leader. Returns false, and adds none, if they would leave a gap.
  bool add_page(ArchivePage page);
  /// Discards the records from `count` on, which must not belong to the state machine.
  void truncate_records(std::uint64_t count);
  /// Both require that `count` records are available.
  [[nodiscard]] ArchiveEnd read_end(std::uint64_t count) const;
  void restore_record_count(std::uint64_t count) { record_count_ = count; }
  [[nodiscard]] ArchivePage copy_unsaved_records() const;
  /// The store now holds `stored_count` records.
  void mark_saved(std::uint64_t stored_count);

 private:
  LogStore& store_;
  std::uint64_t stored_count_;
  std::deque<ArchiveRecord> unsaved_;
  std::uint64_t record_count_ = 0;
};

}  // namespace zanmere
