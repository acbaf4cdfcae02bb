#pragma once

#include <string>
#include <vector>

#include "ledger/audit/audit_log.h"
#include "platform/files.h"

// The offline steps that create an alliance. The commands and the lab both use them.

namespace zanmere {

/// Reads replicas' public files, in slot order. Throws `InputError` unless they describe
/// `kReplicaCount` distinct replicas.
[[nodiscard]] ReplicaSet read_replica_set(const std::vector<Path>& paths);

/// Returns the descriptor of a new alliance, with a random identifier.
[[nodiscard]] AllianceDescriptor create_descriptor(const std::string& name,
                                                   const ReplicaSet& replicas);

/// Returns the change that adds the alliance `child` to its parent as the participant `name`.
[[nodiscard]] AddParticipant make_child_admission(const std::string& name,
                                                  const AllianceDescriptor& child,
                                                  std::vector<RouterDescriptor> borders,
                                                  std::vector<Prefix> prefixes);

/// Calls `create_ledger` with fresh entropy and the current time. See `AllianceSpecification`.
[[nodiscard]] Ledger create_first_ledger(const AllianceDescriptor& descriptor,
                                         std::vector<Change> changes,
                                         const AllianceState* parent = nullptr);

/// Writes `ledger`, with its audit chain, as the first snapshot of the replica that will use
/// `data_directory`, which is created if necessary. Throws `InputError` if the directory already
/// holds a registry's data.
void initialize_replica_store(const Path& data_directory, const Ledger& ledger,
                              AuditReader audit_reader = {});

/// Initializes one replica and creates the alliance's public file, or does neither. Throws
/// `InputError` if `alliance_file` exists.
void create_registry(const Ledger& ledger, const Path& data_directory, const Path& alliance_file,
                     AuditReader audit_reader = {});

}  // namespace zanmere
