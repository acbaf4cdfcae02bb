#pragma once

#include "ledger/ledger.h"
#include "platform/files.h"

// A backup is a SHA-256 digest followed by the versioned ledger that it covers. It holds no secret.

namespace zanmere {

/// Replaces `path` atomically and durably, with mode 0600: only participants may read a registry.
void write_backup_file(const Path& path, const Ledger& ledger);

/// Throws `InputError` unless the file is an intact backup.
[[nodiscard]] Ledger read_backup_file(const Path& path);

}  // namespace zanmere
