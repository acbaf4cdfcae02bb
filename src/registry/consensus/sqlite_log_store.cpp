#include "registry/consensus/sqlite_log_store.h"

#include <sqlite3.h>

#include "alliance/codec.h"
#include "platform/files.h"
#include "tag/keys.h"

namespace zanmere {
namespace {

constexpr std::uint8_t kRecordFormatVersion = 1;

// An entry's key is its log index.
constexpr std::int64_t kHeaderKey = -1;
constexpr std::int64_t kSnapshotKey = 0;

// The size limits keep an idle store at a few hundred KiB of disk and memory beyond its content.
constexpr const char* kSetupSql = R"(
  PRAGMA locking_mode = EXCLUSIVE;
  PRAGMA auto_vacuum = FULL;
  PRAGMA journal_mode = WAL;
  PRAGMA synchronous = FULL;
  PRAGMA wal_autocheckpoint = 64;
  PRAGMA journal_size_limit = 524288;
  PRAGMA cache_size = 32;
  CREATE TABLE IF NOT EXISTS records (
    key INTEGER PRIMARY KEY, checksum BLOB NOT NULL, value BLOB NOT NULL) STRICT;
)";

struct Header {
  Vote vote;
  LogPosition snapshot_position;
  std::uint64_t last_index = 0;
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

/// A prepared statement whose first parameter is a record's key.
class Statement {
 public:
  Statement(sqlite3* database, const char* sql, std::int64_t key) : database_(database) {
    check_result(database, sqlite3_prepare_v2(database, sql, -1, &statement_, nullptr));
    sqlite3_bind_int64(statement_, 1, key);
  }
  Statement(const Statement&) = delete;
  Statement& operator=(const Statement&) = delete;
  ~Statement() { sqlite3_finalize(statement_); }

  /// `bytes` must outlive the statement.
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

sqlite3* open_database(const std::filesystem::path& data_directory) {
  try {
    create_private_directory(data_directory);
  } catch (const std::system_error& error) {
    throw StorageError(fmt::format("{}: {}", data_directory.string(), error.code().message()));
  }
  const std::filesystem::path path = data_directory / "log.sqlite";
  sqlite3* database = nullptr;
  if (const int result = sqlite3_open(path.c_str(), &database); result != SQLITE_OK) {
    sqlite3_close(database);
    throw StorageError(fmt::format("{}: {}", path.string(), sqlite3_errstr(result)));
  }
  return database;
}

}  // namespace

SqliteLogStore::SqliteLogStore(const std::filesystem::path& data_directory)
    : database_(open_database(data_directory), sqlite3_close) {
  execute_sql(database_.get(), kSetupSql);
}

StoredLog SqliteLogStore::load_log() {
  sqlite3* database = database_.get();
  if (!Statement(database, "SELECT 1 FROM records WHERE key >= ?", kHeaderKey).execute_step()) {
    return {};
  }
  const auto header = read_record<Header>(database, kHeaderKey);
  StoredLog log{.vote = header.vote, .snapshot_position = header.snapshot_position};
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
  execute_sql(database,
              fmt::format("BEGIN; DELETE FROM records WHERE key BETWEEN 1 AND {} OR key >= {}",
                          update.snapshot_position.index, update.first_index));
  if (update.snapshot) write_record(database, kSnapshotKey, *update.snapshot);
  std::uint64_t last_index = update.first_index - 1;
  for (const LogEntry& entry : update.entries) write_record(database, ++last_index, entry);
  write_record(database, kHeaderKey, Header{update.vote, update.snapshot_position, last_index});
  execute_sql(database, "COMMIT");
}

}  // namespace zanmere
