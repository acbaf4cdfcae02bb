#pragma once

#include <compare>
#include <cstdint>
#include <functional>
#include <future>
#include <optional>
#include <stdexcept>
#include <vector>

#include "base/bytes.h"
#include "tag/keys.h"

namespace zanmere {

/// Identifies a log entry; zero stands for an empty log. The order is Raft's "up-to-date" order.
struct LogPosition {
  std::uint64_t term = 0;
  std::uint64_t index = 0;

  auto operator<=>(const LogPosition&) const = default;
};

struct Vote {
  /// The replica's current term.
  std::uint64_t term = 0;
  std::optional<std::size_t> candidate_slot;

  bool operator==(const Vote&) const = default;
};

struct LogEntry {
  std::uint64_t term = 0;
  /// Absent in the barrier with which a leader starts its term.
  std::optional<Bytes> command;

  [[nodiscard]] std::size_t get_size() const { return command ? command->size() : 0; }
  bool operator==(const LogEntry&) const = default;
};

/// See `Archive`.
struct ArchiveRecord {
  Digest key{};
  Bytes value;

  bool operator==(const ArchiveRecord&) const = default;
};

/// Consecutive records. The first record of an archive has index 0.
struct ArchivePage {
  std::uint64_t first_index = 0;
  std::vector<ArchiveRecord> records;

  [[nodiscard]] std::uint64_t get_end_index() const { return first_index + records.size(); }
};

/// The content of a store, without its archive. An empty store has the default values.
struct StoredLog {
  Vote vote;
  /// The last entry that `snapshot` includes.
  LogPosition snapshot_position;
  Bytes snapshot;
  /// The entries that follow `snapshot_position`.
  std::vector<LogEntry> entries;
  /// The archive records that belong to `snapshot`. Later ones are from an unfinished transfer.
  std::uint64_t snapshot_record_count = 0;

  bool operator==(const StoredLog&) const = default;
};

struct LogUpdate {
  Vote vote;
  /// Entries up to this position are deleted.
  LogPosition snapshot_position;
  /// Present if `snapshot_position` has changed.
  std::optional<Bytes> snapshot;
  /// `entries` replace all entries from `first_index`, which is greater than
  /// `snapshot_position.index` and leaves no gap.
  std::uint64_t first_index = 0;
  std::vector<LogEntry> entries;
  std::uint64_t snapshot_record_count = 0;
  /// Replaces all archive records from its first index, which leaves no gap.
  ArchivePage archive_page;
};

/// A store cannot be read or written. The message names the file and the cause.
class StorageError : public std::runtime_error {
 public:
  using std::runtime_error::runtime_error;
};

/// Returns the message of the `StorageError` with which a write has failed, or an empty string.
using WriteTask = std::packaged_task<std::string()>;

/// The durable state of one replica. The methods throw `StorageError`.
class LogStore {
 public:
  /// Returns whether to continue with the next record.
  using RecordVisitor = std::function<bool(ArchiveRecord)>;

  virtual ~LogStore() = default;

  [[nodiscard]] virtual StoredLog load_log() = 0;
  /// Applies `update` atomically and returns once it would survive a power loss. After an error the
  /// store holds the old or the new content, and the call can be repeated.
  virtual void save_update(const LogUpdate& update) = 0;
  /// Calls `save_update` in a `WriteTask`, possibly on another thread. Until the result is ready,
  /// only the methods below may be called, for data that `update` does not replace.
  [[nodiscard]] std::future<std::string> start_update(LogUpdate update);

  /// Requires that the store has a snapshot.
  [[nodiscard]] virtual Bytes read_snapshot() = 0;
  /// Returns the value of the first archive record with `key`, if its index is below `end_index`.
  [[nodiscard]] virtual std::optional<Bytes> find_record(const Digest& key,
                                                         std::uint64_t end_index) = 0;
  /// Visits the archive records from `first_index` on whose index is below `end_index`.
  virtual void read_records(std::uint64_t first_index, std::uint64_t end_index,
                            const RecordVisitor& visit) = 0;

 private:
  virtual void run_write(WriteTask write) { write(); }
};

/// Returns the next records of an archive, or none at its end.
using ArchiveSource = std::function<std::vector<ArchiveRecord>()>;

/// Creates a Raft group whose state machine starts as `snapshot`, with the archive from
/// `read_records`. Call it for one replica, or with equal bytes for several; the others start with
/// empty stores. Throws `InputError` if `store` already belongs to a group.
void create_group(LogStore& store, ByteView snapshot, const ArchiveSource& read_records = {});

}  // namespace zanmere
