#include "registry/recovery/enrolment.h"

#include <algorithm>

#include "config/public_files.h"
#include "ledger/core/ledger_encoder.h"
#include "platform/clock.h"
#include "platform/random.h"
#include "registry/consensus/sqlite_log_store.h"

namespace zanmere {

ReplicaSet read_replica_set(const std::vector<Path>& paths) {
  if (paths.size() != kReplicaCount) {
    throw InputError("a registry has {} replicas, not {}", kReplicaCount, paths.size());
  }
  ReplicaSet replicas;
  std::ranges::transform(paths, replicas.begin(), read_replica_file);
  if (const auto conflict = find_replica_conflict(replicas)) {
    throw InputError("{} has the same key or endpoint as {}", paths[conflict->slot].string(),
                     paths[conflict->earlier_slot].string());
  }
  return replicas;
}

AllianceDescriptor create_descriptor(const std::string& name, const ReplicaSet& replicas) {
  return {.id = generate_random<AllianceId>(),
          .name = name,
          .version = {.incarnation = 1, .revision = 1},
          .replicas = replicas};
}

AddParticipant make_child_admission(const std::string& name, const AllianceDescriptor& child,
                                    std::vector<RouterDescriptor> borders,
                                    std::vector<Prefix> prefixes) {
  return {name, std::move(prefixes), std::move(borders), list_replica_keys(child.replicas)};
}

Ledger create_first_ledger(const AllianceDescriptor& descriptor, std::vector<Change> changes,
                           const AllianceState* parent) {
  return create_ledger({.descriptor = descriptor,
                        .changes = std::move(changes),
                        .entropy = generate_random<Secret>(),
                        .time = read_clocks().wall,
                        .parent = parent});
}

void initialize_replica_store(const Path& data_directory, const Ledger& ledger,
                              AuditReader audit_reader) {
  const auto read_records = [&] {
    std::vector<ArchiveRecord> records;
    for (auto& [encoding, entry] : audit_reader.read_page())
      records.push_back(
          {compute_audit_key(entry.actor_key, entry.idempotency_key), std::move(encoding)});
    return records;
  };
  SqliteLogStore store(data_directory);
  try {
    create_group(store, encode_ledger(ledger), read_records);
  } catch (const InputError& error) {
    throw InputError("{}: {}", data_directory.string(), error.what());
  }
}

void create_registry(const Ledger& ledger, const Path& data_directory, const Path& alliance_file,
                     AuditReader audit_reader) {
  if (exists(alliance_file)) throw InputError("{} already exists", alliance_file.string());
  write_alliance_file(alliance_file, describe_first_ledger(ledger));
  try {
    initialize_replica_store(data_directory, ledger, std::move(audit_reader));
  } catch (const std::exception&) {
    remove(alliance_file);
    throw;
  }
}

}  // namespace zanmere
