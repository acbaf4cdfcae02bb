#pragma once

#include <filesystem>
#include <memory>

#include "registry/consensus/log_store.h"

struct sqlite3;

namespace zanmere {

/// A `LogStore` in the SQLite database `log.sqlite`. Each record has a format version and a
/// checksum.
class SqliteLogStore final : public LogStore {
 public:
  /// Creates `data_directory` and an empty store if they are missing, and locks the store until
  /// destruction. Throws `StorageError` if it is locked, corrupt or inaccessible.
  explicit SqliteLogStore(const std::filesystem::path& data_directory);

  [[nodiscard]] StoredLog load_log() override;
  void save_update(const LogUpdate& update) override;

 private:
  std::unique_ptr<sqlite3, int (*)(sqlite3*)> database_;
};

}  // namespace zanmere
