#pragma once

#include "ledger/audit/audit_log.h"
#include "platform/files.h"
#include "registry/consensus/log_store.h"

// A backup is the line "zanmere backup 2" and a sequence of frames, each after its size as a 32-bit
// big-endian integer. The first frame is a SHA-256 digest and the versioned ledger that it covers.
// The others are the records of the audit chain. A backup of version 1 is the content of the first
// frame alone. A backup holds no secret.

namespace zanmere {

struct Backup {
  Ledger ledger;
  /// Reads the whole chain of `ledger`.
  AuditReader audit_reader;
  /// Returns the digest that an earlier state of `ledger` had, if it is known. Empty for a file.
  std::function<std::optional<Digest>(Version)> find_earlier_digest;
  /// Returns the ledger of a version, or else that after the whole log. Empty for a file.
  std::function<Ledger(std::optional<Version>)> replay_log;
  /// The last entry of that log.
  LogPosition last_position;
};

/// Replaces `path` atomically and durably, with mode 0600: only participants may read a registry.
void write_backup_file(const Path& path, Backup backup);

/// Throws `InputError` unless the file has an intact ledger. Its reader throws if the rest is
/// damaged.
[[nodiscard]] Backup open_backup_file(const Path& path);

}  // namespace zanmere
