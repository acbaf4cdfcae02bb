#pragma once

#include "registry/backup_file.h"

namespace zanmere {

/// Returns the newest certified ledger in the data directory of a stopped replica, as a backup.
/// Later log entries are left out, because they may never have been committed. Throws `InputError`
/// or `StorageError` if the directory has no intact log.
[[nodiscard]] Backup open_replica_backup(const Path& data_directory);

}  // namespace zanmere
