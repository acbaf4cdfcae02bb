#include "base/error.h"
#include "cli/registry_group.h"
#include "cli/registry_reports.h"
#include "config/public_files.h"
#include "ledger/core/ledger_encoder.h"
#include "registry/recovery/backup_file.h"

namespace zanmere {
namespace {

void show_status(const RegistrySession& session, std::monostate /*arguments*/) {
  const auto print_status = [&](const AllianceDescriptor& descriptor, const Ledger* ledger) {
    print_registry_status(descriptor, session.query_replicas(descriptor.replicas), ledger,
                          session.uses_json());
  };
  try {
    const Ledger ledger = session.read_ledger().ledger;
    print_status(ledger.state.get_descriptor(), &ledger);
  } catch (const RegistryUnavailableError&) {
    print_status(session.get_descriptor(), nullptr);
    throw;
  }
}

/// Only a ledger that `is_verified` has its addresses.
Ledger read_ledger_with_audit_log(const RegistrySession& session, bool is_verified) {
  const auto address_scope = is_verified ? std::nullopt : std::optional(RangeSet());
  Ledger ledger = session
                      .read_ledger({.include_audit_log = true,
                                    .address_scope = address_scope,
                                    .needs_certificate = is_verified})
                      .ledger;
  const Administrator* reader =
      ledger.state.find_administrator(session.get_signing_key().public_key);
  if (!reader || reader->participant) {
    throw InputError("only an administrator of the whole alliance may read the audit log");
  }
  if (is_verified) verify_ledger(ledger, session.get_descriptor());
  return ledger;
}

void show_audit_log(const RegistrySession& session, const AuditOptions& options) {
  const Ledger ledger = read_ledger_with_audit_log(session, options.verifies_signatures);
  const std::uint64_t first_index = find_audit_start(ledger, options.first_revision);
  print_audit_log(ledger, session.open_audit_chain(ledger.audit_head, first_index), options,
                  session.uses_json());
}

void define_audit(const RegistryGroup& group) {
  auto [command, options] =
      group.add_query<AuditOptions>("audit", "Show who changed what and when", show_audit_log);
  command.add_option("--from", options.first_revision, "Skip earlier revisions")
      ->type_name("REVISION");
  command.add_flag("--verify", options.verifies_signatures,
                   "Check each entry against its requester's signature; exit 1 if one is invalid");
}

void write_backup(const RegistrySession& session, const Path& output_file) {
  const AllianceDescriptor& alliance = session.get_descriptor();
  require_replaceable(output_file, "a backup of alliance " + alliance.name,
                      [&] { return open_backup_file(output_file).ledger.state.id == alliance.id; });
  const Ledger ledger = read_ledger_with_audit_log(session, /*is_verified=*/true);
  write_backup_file(output_file, {ledger, session.open_audit_chain(ledger.audit_head, 0)});
  print_written_file(output_file, ledger.state, session.uses_json());
}

void define_backup(const RegistryGroup& group) {
  auto [command, output_file] =
      group.add_query<Path>("backup", "Write the state and the audit log to a file", write_backup);
  command.add_option("FILE", output_file, "The backup to write")->required();
}

void define_replace(const RegistryGroup& group) {
  auto [command, change] =
      group.add_change<ReplaceReplica>("replace", "Give the slot of a lost replica to a new one");
  command.add_option("SLOT", change.slot, "The slot, as `registry status` shows it")
      ->check(CLI::Range(kReplicaCount - 1))
      ->required();
  add_parsed_option(command, "FILE", change.address, read_replica_file,
                    "The new replica's public file")
      ->required();
}

}  // namespace

void add_registry_commands(CLI::App& app, RegistryOptions& options) {
  const RegistryGroup group(add_group(app, "registry", "Inspect, back up and recover a registry"),
                            options);
  group.add_query<std::monostate>("status", "Show the revisions and the state of each replica",
                                  show_status);
  define_audit(group);
  define_backup(group);
  add_recovery_commands(group);
  define_replace({*app.get_subcommand("replica"), options});
}

}  // namespace zanmere
