#pragma once

#include "registry/recovery/backup_file.h"

namespace zanmere {

/// Returns the newest certified ledger in the data directory of a stopped replica, as a backup.
/// Later log entries are left to `replay_uncertified_entries`. Throws `InputError`
/// or `StorageError` if the directory has no intact log.
[[nodiscard]] Backup open_replica_backup(const Path& data_directory);

/// Returns the ledger of the verified `backup` after those of its later log entries that agree with
/// the newest `certified` state. A change is acknowledged before its certificate reaches the log.
/// Each entry needs the signatures that a replica would require of it.
[[nodiscard]] Ledger replay_uncertified_entries(const Backup& backup,
                                                const AllianceState& certified);

}  // namespace zanmere
