#pragma once

#include <compare>
#include <cstdint>
#include <optional>
#include <span>
#include <stdexcept>
#include <vector>

#include "base/bytes.h"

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

/// The content of a store. An empty store has the default values.
struct StoredLog {
  Vote vote;
  /// The last entry that `snapshot` includes.
  LogPosition snapshot_position;
  Bytes snapshot;
  /// The entries that follow `snapshot_position`.
  std::vector<LogEntry> entries;

  bool operator==(const StoredLog&) const = default;
};

struct LogUpdate {
  Vote vote;
  /// Entries up to this position are deleted.
  LogPosition snapshot_position;
  /// Present if `snapshot_position` has changed.
  std::optional<ByteView> snapshot;
  /// `entries` replace all entries from `first_index`, which is greater than
  /// `snapshot_position.index` and leaves no gap.
  std::uint64_t first_index = 0;
  std::span<const LogEntry> entries;
};

/// A store cannot be read or written. The message names the file and the cause.
class StorageError : public std::runtime_error {
 public:
  using std::runtime_error::runtime_error;
};

/// The durable state of one replica. Both methods throw `StorageError`.
class LogStore {
 public:
  virtual ~LogStore() = default;

  [[nodiscard]] virtual StoredLog load_log() = 0;
  /// Applies `update` atomically and returns once it would survive a power loss. After an error the
  /// store holds the old or the new content, and the call can be repeated.
  virtual void save_update(const LogUpdate& update) = 0;
};

/// Creates a Raft group whose state machine starts as `snapshot`. Call it for one replica, or with
/// equal bytes for several; the others start with empty stores. Throws `InputError` if `store`
/// already belongs to a group.
void create_group(LogStore& store, ByteView snapshot);

}  // namespace zanmere
