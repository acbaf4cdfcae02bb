#pragma once

#include <filesystem>
#include <memory>

#include "platform/files.h"
#include "registry/consensus/log_store.h"

struct sqlite3;

namespace zanmere {

/// A `LogStore` in the SQLite database `log.sqlite`. Each record has a format version and a
/// checksum.
class SqliteLogStore : public LogStore {
 public:
  /// Creates `data_directory` and an empty store if they are missing, and locks the store until
  /// destruction. Throws `StorageError` if it is locked, corrupt or inaccessible. It needs no free
  /// space in an existing directory.
  explicit SqliteLogStore(const std::filesystem::path& data_directory);

  [[nodiscard]] static bool has_database(const Path& data_directory);

  [[nodiscard]] StoredLog load_log() override;
  void save_update(const LogUpdate& update) override;
  [[nodiscard]] Bytes read_snapshot() override;
  [[nodiscard]] std::optional<Bytes> find_record(const Digest& key,
                                                 std::uint64_t end_index) override;
  void read_records(std::uint64_t first_index, std::uint64_t end_index,
                    const RecordVisitor& visit) override;

 private:
  using Connection = std::unique_ptr<sqlite3, int (*)(sqlite3*)>;

  FileDescriptor lock_;
  Connection database_;
  /// Reads without waiting for a write on `database_`.
  Connection reader_;
  bool has_schema_ = false;
};

}  // namespace zanmere
