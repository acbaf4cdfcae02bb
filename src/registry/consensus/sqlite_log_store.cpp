#include "registry/consensus/sqlite_log_store.h"

#include <sqlite3.h>

#include "alliance/codec.h"
#include "tag/keys.h"

namespace zanmere {
namespace {

constexpr const char* kDatabaseName = "log.sqlite";
constexpr std::uint8_t kRecordFormatVersion = 1;

// An entry's key is its log index.
constexpr std::int64_t kHeaderKey = -1;
constexpr std::int64_t kSnapshotKey = 0;

// The size limits keep an idle store at a few hundred KiB of disk and memory beyond its content.
constexpr const char* kSettingsSql = R"(
  PRAGMA synchronous = FULL;
  PRAGMA wal_autocheckpoint = 64;
  PRAGMA journal_size_limit = 524288;
  PRAGMA cache_size = 32;
  PRAGMA busy_timeout = 1000;
)";

// These statements write, even to an existing database. They run with the first update, so that a
// replica can start on a full disk. It then still serves as a witness and opens the others' gates.
constexpr const char* kSchemaSql = R"(
  PRAGMA auto_vacuum = FULL;
  PRAGMA journal_mode = WAL;
  CREATE TABLE IF NOT EXISTS records (
    key INTEGER PRIMARY KEY, checksum BLOB NOT NULL, value BLOB NOT NULL) STRICT;
  CREATE TABLE IF NOT EXISTS archive (
    id INTEGER PRIMARY KEY, checksum BLOB NOT NULL, key BLOB NOT NULL, value BLOB NOT NULL) STRICT;
  CREATE INDEX IF NOT EXISTS archive_keys ON archive (key);
)";

struct Header {
  Vote vote;
  LogPosition snapshot_position;
  std::uint64_t last_index = 0;
  std::uint64_t snapshot_record_count = 0;
};

[[noreturn]] void throw_corruption(sqlite3* database, std::string_view cause) {
  throw StorageError(fmt::format(
      "{} is corrupt: {}. If the other two replicas are intact, move the data directory away and "
      "start this replica again",
      sqlite3_db_filename(database, "main"), cause));
}

void check_result(sqlite3* database, int result) {
  if (result == SQLITE_OK || result == SQLITE_ROW || result == SQLITE_DONE) return;
  const int system_error = errno;
  std::string cause = sqlite3_errmsg(database);
  // SQLite's message is the same for an exceeded quota, a read-only file system and a failed
  // device. `sqlite3_system_errno` is not set by a failed COMMIT.
  if (result == SQLITE_IOERR) cause += ": " + std::generic_category().message(system_error);
  if (result == SQLITE_CORRUPT || result == SQLITE_NOTADB) throw_corruption(database, cause);
  throw StorageError(fmt::format("{}: {}", sqlite3_db_filename(database, "main"), cause));
}

void execute_sql(sqlite3* database, const std::string& sql) {
  check_result(database, sqlite3_exec(database, sql.c_str(), nullptr, nullptr, nullptr));
}

/// A prepared statement whose first parameter is a record's key or an index in the archive.
class Statement {
 public:
  Statement(sqlite3* database, const char* sql, std::int64_t key) : database_(database) {
    check_result(database, sqlite3_prepare_v2(database, sql, -1, &statement_, nullptr));
    sqlite3_bind_int64(statement_, 1, key);
  }
  Statement(const Statement&) = delete;
  Statement& operator=(const Statement&) = delete;
  ~Statement() { sqlite3_finalize(statement_); }

  /// Prepares the statement for another execution, with `key` as its first parameter.
  void restart(std::int64_t key) {
    sqlite3_reset(statement_);
    sqlite3_bind_int64(statement_, 1, key);
  }

  /// `bytes` must not be empty, and must outlive the execution.
  void bind_blob(int parameter, ByteView bytes) {
    check_result(database_, sqlite3_bind_blob64(statement_, parameter, bytes.data(), bytes.size(),
                                                SQLITE_STATIC));
  }

  /// Returns whether the statement has produced a row.
  bool execute_step() {
    const int result = sqlite3_step(statement_);
    check_result(database_, result);
    return result == SQLITE_ROW;
  }

  [[nodiscard]] ByteView get_blob(int column) const {
    return {static_cast<const std::uint8_t*>(sqlite3_column_blob(statement_, column)),
            static_cast<std::size_t>(sqlite3_column_bytes(statement_, column))};
  }

 private:
  sqlite3* database_;
  sqlite3_stmt* statement_ = nullptr;
};

template <typename Value>
void write_record(sqlite3* database, std::int64_t key, const Value& value) {
  const Bytes bytes = encode_value(kRecordFormatVersion, value);
  const Digest checksum = compute_digest(bytes);
  Statement statement(database, "REPLACE INTO records VALUES (?, ?, ?)", key);
  statement.bind_blob(2, checksum);
  statement.bind_blob(3, bytes);
  statement.execute_step();
}

template <typename Value>
Value read_record(sqlite3* database, std::int64_t key) {
  Statement statement(database, "SELECT checksum, value FROM records WHERE key = ?", key);
  try {
    if (!statement.execute_step()) throw InputError("it is missing");
    const ByteView bytes = statement.get_blob(1);
    if (!std::ranges::equal(statement.get_blob(0), compute_digest(bytes))) {
      throw InputError("its checksum does not match");
    }
    return decode_value<Value>(kRecordFormatVersion, bytes);
  } catch (const InputError& error) {
    throw_corruption(database, fmt::format("record {}: {}", key, error.what()));
  }
}

Digest compute_checksum(const ArchiveRecord& record) {
  return compute_digest(encode_value(kRecordFormatVersion, record));
}

void write_archive_page(sqlite3* database, const ArchivePage& page) {
  Statement(database, "DELETE FROM archive WHERE id >= ?", page.first_index).execute_step();
  if (page.records.empty()) return;
  std::uint64_t index = page.first_index;
  Statement statement(database, "INSERT INTO archive VALUES (?, ?, ?, ?)", index);
  for (const ArchiveRecord& record : page.records) {
    const Digest checksum = compute_checksum(record);
    statement.bind_blob(2, checksum);
    statement.bind_blob(3, record.key);
    statement.bind_blob(4, record.value);
    statement.execute_step();
    statement.restart(++index);
  }
}

/// Converts the current row of `statement`, whose columns are the checksum, the key and the value.
ArchiveRecord read_archive_record(sqlite3* database, const Statement& statement) {
  const ByteView key = statement.get_blob(1);
  const ByteView value = statement.get_blob(2);
  ArchiveRecord record{.value = {value.begin(), value.end()}};
  std::copy_n(key.begin(), std::min(key.size(), record.key.size()), record.key.begin());
  if (!std::ranges::equal(statement.get_blob(0), compute_checksum(record)))
    throw_corruption(database, "the checksum of an archive record does not match");
  return record;
}

/// An entry of the index has no checksum. A binary search that a damaged entry misdirects ends next
/// to that entry, so the search for `key` is right if the entries on both sides match their
/// records.
void verify_adjacent_index_entries(sqlite3* database, const Digest& key) {
  for (const char* selection : {"key >= ?2 ORDER BY key", "key < ?2 ORDER BY key DESC"}) {
    const std::string sql = fmt::format(
        "SELECT key, (SELECT key FROM archive NOT INDEXED WHERE id = entry.id) "
        "FROM archive AS entry INDEXED BY archive_keys WHERE {} LIMIT ?1",
        selection);
    Statement statement(database, sql.c_str(), 1);
    statement.bind_blob(2, key);
    if (statement.execute_step() &&
        !std::ranges::equal(statement.get_blob(0), statement.get_blob(1)))
      throw_corruption(database, "an entry of the index archive_keys does not match its record");
  }
}

FileDescriptor lock_data_directory(const Path& data_directory) try {
  create_private_directory(data_directory);
  return lock_directory(data_directory, LockWait::kRefuse);
} catch (const std::system_error& error) {
  throw StorageError(fmt::format("{}: {}", data_directory.string(), error.code().message()));
} catch (const InputError& error) {
  throw StorageError(error.what());
}

sqlite3* open_database(const Path& data_directory) {
  const std::filesystem::path path = data_directory / kDatabaseName;
  sqlite3* database = nullptr;
  // This VFS excludes other processes, and so needs no shared-memory file, which a full disk
  // refuses.
  const int result = sqlite3_open_v2(path.c_str(), &database,
                                     SQLITE_OPEN_READWRITE | SQLITE_OPEN_CREATE, "unix-excl");
  if (result != SQLITE_OK) {
    sqlite3_close(database);
    throw StorageError(fmt::format("{}: {}", path.string(), sqlite3_errstr(result)));
  }
  // A full disk may refuse to create the write-ahead log again.
  int keeps_write_ahead_log = 1;
  sqlite3_file_control(database, "main", SQLITE_FCNTL_PERSIST_WAL, &keeps_write_ahead_log);
  return database;
}

}  // namespace

SqliteLogStore::SqliteLogStore(const std::filesystem::path& data_directory)
    : lock_(lock_data_directory(data_directory)),
      database_(open_database(data_directory), sqlite3_close),
      reader_(open_database(data_directory), sqlite3_close) {
  execute_sql(database_.get(), kSettingsSql);
  execute_sql(reader_.get(), "PRAGMA cache_size = 32");
}

bool SqliteLogStore::has_database(const Path& data_directory) {
  return exists(data_directory / kDatabaseName);
}

StoredLog SqliteLogStore::load_log() {
  sqlite3* database = database_.get();
  if (!Statement(database, "SELECT ? FROM sqlite_schema WHERE name = 'records'", 1)
           .execute_step() ||
      !Statement(database, "SELECT 1 FROM records WHERE key >= ?", kHeaderKey).execute_step()) {
    return {};
  }
  const auto header = read_record<Header>(database, kHeaderKey);
  StoredLog log{.vote = header.vote,
                .snapshot_position = header.snapshot_position,
                .snapshot_record_count = header.snapshot_record_count};
  if (log.snapshot_position.index != 0) log.snapshot = read_record<Bytes>(database, kSnapshotKey);
  for (auto index = log.snapshot_position.index + 1; index <= header.last_index; ++index) {
    log.entries.push_back(read_record<LogEntry>(database, index));
  }
  return log;
}

void SqliteLogStore::save_update(const LogUpdate& update) {
  sqlite3* database = database_.get();
  // An error in the previous call may have left its transaction open.
  if (sqlite3_get_autocommit(database) == 0) execute_sql(database, "ROLLBACK");
  if (!has_schema_) {
    execute_sql(database, kSchemaSql);
    // After a failed sync, Linux keeps the unwritten pages cached and marks them clean, so the
    // frames of an earlier process may not be on the disk. After a power loss, SQLite would discard
    // every frame that follows them. The checkpoint writes them again.
    check_result(database, sqlite3_wal_checkpoint_v2(database, "main", SQLITE_CHECKPOINT_TRUNCATE,
                                                     nullptr, nullptr));
  }
  has_schema_ = true;
  execute_sql(database,
              fmt::format("BEGIN; DELETE FROM records WHERE key BETWEEN 1 AND {} OR key >= {}",
                          update.snapshot_position.index, update.first_index));
  if (update.snapshot) write_record(database, kSnapshotKey, *update.snapshot);
  std::uint64_t last_index = update.first_index - 1;
  for (const LogEntry& entry : update.entries) write_record(database, ++last_index, entry);
  write_archive_page(database, update.archive_page);
  write_record(
      database, kHeaderKey,
      Header{update.vote, update.snapshot_position, last_index, update.snapshot_record_count});
  execute_sql(database, "COMMIT");
}

Bytes SqliteLogStore::read_snapshot() { return read_record<Bytes>(reader_.get(), kSnapshotKey); }

std::optional<Bytes> SqliteLogStore::find_record(const Digest& key, std::uint64_t end_index) {
  if (end_index == 0) return std::nullopt;
  verify_adjacent_index_entries(reader_.get(), key);
  Statement statement(
      reader_.get(),
      "SELECT checksum, key, value FROM archive WHERE id < ? AND key = ? ORDER BY id", end_index);
  statement.bind_blob(2, key);
  if (!statement.execute_step()) return std::nullopt;
  return read_archive_record(reader_.get(), statement).value;
}

void SqliteLogStore::read_records(std::uint64_t first_index, std::uint64_t end_index,
                                  const RecordVisitor& visit) {
  Statement statement(reader_.get(), "SELECT checksum, key, value FROM archive WHERE id = ?",
                      first_index);
  for (std::uint64_t index = first_index; index < end_index; statement.restart(++index)) {
    if (!statement.execute_step())
      throw_corruption(reader_.get(), fmt::format("archive record {} is missing", index));
    if (!visit(read_archive_record(reader_.get(), statement))) return;
  }
}

}  // namespace zanmere
