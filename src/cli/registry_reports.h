#pragma once

#include <optional>
#include <vector>

#include "control/messages.h"
#include "platform/files.h"

// The output of the commands that describe a registry itself.

namespace zanmere {

/// Prints each replica's answer to a `LedgerRequest`, by slot, and a summary of `ledger` unless it
/// is null.
void print_registry_status(const AllianceDescriptor& descriptor,
                           const std::vector<std::optional<Message>>& answers, const Ledger* ledger,
                           bool use_json);

void print_administrators(const AllianceState& state, bool use_json);

struct AuditOptions {
  Revision first_revision = 0;
  bool verifies_signatures = false;
};

/// Prints the entries, oldest first. Then throws `InputError` if a signature was found invalid.
void print_audit_log(const Ledger& ledger, AuditReader audit_reader, const AuditOptions& options,
                     bool use_json);

/// Says that `path` has been written from `state`.
void print_written_file(const Path& path, const AllianceState& state, bool use_json);

}  // namespace zanmere
