#include "base/error.h"
#include "cli/output.h"
#include "cli/registry_group.h"
#include "cli/registry_reports.h"
#include "config/public_files.h"
#include "platform/clock.h"
#include "registry/backup_file.h"
#include "registry/enrolment.h"
#include "registry/query.h"
#include "registry/recovery.h"

namespace zanmere {
namespace {

using Answers = std::vector<std::optional<Message>>;

/// Bounds the wait for one paused or unreachable server.
constexpr std::chrono::seconds kQueryTimeout{2};

Answers query_replicas(const RegistrySession& session, const ReplicaSet& replicas) {
  return query_servers(
      replicas, session.get_signing_key(), LedgerRequest{.address_scope = RangeSet()},
      [](const Message&) { return true; }, kQueryTimeout);
}

bool has_leader(const Answers& answers) {
  return std::ranges::any_of(answers, [](const std::optional<Message>& answer) {
    if (!answer) return false;
    const auto* denial = std::get_if<AccessDenied>(&*answer);
    return denial != nullptr ? denial->is_leader : std::holds_alternative<LedgerReply>(*answer);
  });
}

void show_status(const RegistrySession& session, std::monostate /*arguments*/) {
  const auto print_status = [&](const AllianceDescriptor& descriptor, const Ledger* ledger) {
    print_registry_status(descriptor, query_replicas(session, descriptor.replicas), ledger,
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

Ledger read_ledger_with_audit_log(const RegistrySession& session,
                                  const std::optional<RangeSet>& address_scope) {
  Ledger ledger =
      session.read_ledger({.include_audit_log = true, .address_scope = address_scope}).ledger;
  const Administrator* reader =
      ledger.state.find_administrator(session.get_signing_key().public_key);
  if (!reader || reader->participant) {
    throw InputError("only an administrator of the whole alliance may read the audit log");
  }
  return ledger;
}

void show_audit_log(const RegistrySession& session, Revision first_revision) {
  print_audit_log(read_ledger_with_audit_log(session, RangeSet()), first_revision,
                  session.uses_json());
}

void define_audit(const RegistryGroup& group) {
  auto [command, first_revision] =
      group.add_query<Revision>("audit", "Show who changed what and when", show_audit_log);
  command.add_option("--from", first_revision, "Skip earlier revisions")->type_name("REVISION");
}

void write_backup(const RegistrySession& session, const Path& output_file) {
  const AllianceDescriptor& alliance = session.get_descriptor();
  require_replaceable(output_file, "a backup of alliance " + alliance.name,
                      [&] { return read_backup_file(output_file).state.id == alliance.id; });
  const Ledger ledger = read_ledger_with_audit_log(session, std::nullopt);
  write_backup_file(output_file, ledger);
  print_written_file(output_file, ledger.state, session.uses_json());
}

void define_backup(const RegistryGroup& group) {
  auto [command, output_file] =
      group.add_query<Path>("backup", "Write the state and the audit log to a file", write_backup);
  command.add_option("FILE", output_file, "The backup to write")->required();
}

struct RecoverArguments {
  std::vector<Path> state_files;
  Path backup_file;
  std::vector<Path> replica_files;
  std::pair<std::string, std::string> administrator;
  Path data_directory;
  Path output_file;
  bool is_forced = false;
};

StateCandidate read_stored_state(const Path& path) {
  const std::string contents = read_file(path);
  try {
    return {path.string(), decode_state_file(as_bytes(contents))};
  } catch (const InputError& error) {
    throw InputError("{}: {}", path.string(), error.what());
  }
}

AllianceState select_state(const RegistrySession& session, const RecoverArguments& arguments,
                           const Ledger& backup) {
  RecoverySources sources{
      .descriptor = session.get_descriptor(),
      .signed_states = convert_arguments(arguments.state_files, read_stored_state)};
  if (!arguments.backup_file.empty()) sources.backup = backup.state;
  RecoveredState newest = find_newest_state(std::move(sources), [&](const auto& witnesses) {
    return fetch_witness_states(witnesses, session.get_descriptor().id, session.get_signing_key(),
                                kQueryTimeout);
  });
  report_progress(fmt::format("the newest state is revision {}, from {}",
                              newest.state.version.revision, newest.origin));
  if (has_leader(query_replicas(session, newest.state.replicas))) {
    throw InputError("the registry still has a leader: use `replica replace`, or stop it first");
  }
  if (!newest.risk.empty() && !arguments.is_forced) {
    throw InputError(
        "{}, so recovery could revive a removed member. Pass the state file of every router that "
        "you can reach with --state, and add --force",
        newest.risk);
  }
  return std::move(newest.state);
}

void recover_registry(const RegistrySession& session, const RecoverArguments& arguments) {
  Ledger backup =
      arguments.backup_file.empty() ? Ledger{} : read_backup_file(arguments.backup_file);
  AllianceState state = select_state(session, arguments, backup);
  // An earlier recovery may have issued a descriptor whose state has reached no router.
  state.version = std::max(state.version, session.get_descriptor().version);
  const ReplicaSet replicas =
      arguments.replica_files.empty() ? state.replicas : read_replica_set(arguments.replica_files);
  Ledger ledger = recover_ledger(std::move(backup), state, replicas, read_clocks().wall);
  if (const auto& [name, public_file] = arguments.administrator; !public_file.empty())
    appoint_administrator(ledger, {name, read_administrator_file(public_file)});
  create_registry(ledger, arguments.data_directory, arguments.output_file);
  print_written_file(arguments.output_file, ledger.state, session.uses_json());
}

void define_recover(const RegistryGroup& group) {
  auto [command, arguments] = group.add_query<RecoverArguments>(
      "recover",
      "Start a new incarnation after the loss of replicas or of the last administrator's key",
      recover_registry);
  add_list_option(command, "--state", arguments.state_files,
                  "A router's stored state of this alliance (upper.state or lower.state)")
      ->type_name("FILE");
  command.add_option("--backup", arguments.backup_file, "A backup, which also keeps the audit log")
      ->type_name("FILE");
  add_list_option(command, "--replica", arguments.replica_files,
                  "Public file of a replica; give 3, in slot order (default: the same replicas)")
      ->type_name("FILE");
  command
      .add_option("--admin", arguments.administrator,
                  "Add an administrator, or replace its lost key")
      ->type_name("NAME FILE");
  command
      .add_option("--data-directory", arguments.data_directory,
                  "Empty data directory of the replica on this host")
      ->type_name("DIR")
      ->required();
  command.add_option("--output", arguments.output_file, "The alliance's new public file to create")
      ->type_name("FILE")
      ->required();
  command.add_flag("--force", arguments.is_forced,
                   "Proceed even if a newer state may exist, as when too few witnesses answer");
}

struct ReplaceArguments {
  std::uint32_t slot = 0;
  Path replica_file;
};

Change make_replacement(const ReplaceArguments& arguments) {
  return ReplaceReplica{arguments.slot, read_replica_file(arguments.replica_file)};
}

void define_replace(const RegistryGroup& group) {
  auto [command, arguments] = group.add_change<ReplaceArguments>(
      "replace", "Give the slot of a lost replica to a new one", make_replacement);
  command.add_option("SLOT", arguments.slot, "The slot, as `registry status` shows it")
      ->check(CLI::Range(kReplicaCount - 1))
      ->required();
  command.add_option("FILE", arguments.replica_file, "The new replica's public file")->required();
}

}  // namespace

void add_registry_commands(CLI::App& app, RegistryOptions& options) {
  const RegistryGroup group(add_group(app, "registry", "Inspect, back up and recover a registry"),
                            options);
  group.add_query<std::monostate>("status", "Show the revisions and the state of each replica",
                                  show_status);
  define_audit(group);
  define_backup(group);
  define_recover(group);
  define_replace({*app.get_subcommand("replica"), options});
}

}  // namespace zanmere
