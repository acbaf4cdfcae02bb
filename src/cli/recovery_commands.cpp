#include <fmt/format.h>

#include "base/error.h"
#include "cli/command_line.h"
#include "cli/output.h"
#include "cli/registry_group.h"
#include "cli/registry_reports.h"
#include "config/identity.h"
#include "config/public_files.h"
#include "platform/clock.h"
#include "registry/recovery/backup_file.h"
#include "registry/recovery/enrolment.h"
#include "registry/recovery/recovery.h"
#include "registry/recovery/replica_backup.h"

namespace zanmere {
namespace {

bool has_leader(const std::vector<std::optional<Message>>& answers) {
  return std::ranges::any_of(answers, [](const std::optional<Message>& answer) {
    if (!answer) return false;
    const auto* denial = std::get_if<AccessDenied>(&*answer);
    return denial != nullptr ? denial->is_leader : std::holds_alternative<LedgerReply>(*answer);
  });
}

struct RecoverArguments {
  std::vector<StateCandidate> states;
  std::vector<Path> backup_paths;
  std::vector<Path> replica_files;
  std::vector<SigningKey> signing_keys;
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

RecoveredState select_state(const RegistrySession& session, const RecoverArguments& arguments,
                            const Backup& backup) {
  RecoverySources sources{.descriptor = session.get_descriptor(),
                          .backup_chain = backup.ledger.proof.chain,
                          .find_earlier_digest = backup.find_earlier_digest,
                          .signed_states = arguments.states};
  if (!arguments.backup_paths.empty()) {
    sources.backup = backup.ledger.state;
    sources.is_backup_verified = verify_backup(backup.ledger, sources.descriptor);
  }
  RecoveredState newest =
      find_newest_state(std::move(sources), [&](const auto& witnesses, const auto& trusted) {
        return fetch_witness_states(witnesses, trusted, session.get_signing_key(), kQueryTimeout);
      });
  report_progress(fmt::format("the newest state is revision {}, from {}",
                              newest.state.version.revision, newest.origin));
  if (has_leader(session.query_replicas(newest.state.replicas))) {
    throw InputError("the registry still has a leader: use `replica replace`, or stop it first");
  }
  if (!newest.risk.empty() && !arguments.is_forced) {
    throw InputError(
        "{}, so recovery could restore a removed member. Pass the state file of every router that "
        "you can reach with --state, and add --force",
        newest.risk);
  }
  return newest;
}

Backup open_backup(const Path& path) {
  return is_directory(path) ? open_replica_backup(path) : open_backup_file(path);
}

/// Returns whether the log of `backup` leads from a certified state through the later `state`.
bool has_log_through(const Backup& backup, const AllianceState& state) {
  return !backup.ledger.proof.chain.newest.signatures.empty() &&
         backup.ledger.state.replicas == state.replicas &&
         backup.replay_log(state.version).state == state;
}

/// Reads each backup through once, so that damage at its end is found before anything is written.
Backup open_newest_backup(const std::vector<Path>& paths) {
  std::map<std::pair<Version, LogPosition>, Path> paths_by_version;
  for (const Path& path : paths) {
    Backup backup = open_backup(path);
    backup.audit_reader.visit_records([](const auto& /*record*/) {});
    paths_by_version[{backup.ledger.state.version, backup.last_position}] = path;
  }
  if (paths.empty()) return {};
  Backup newest = open_backup(paths_by_version.extract(std::prev(paths_by_version.end())).mapped());
  const AllianceState state = newest.ledger.state;
  for (const auto& [key, path] : paths_by_version) {
    if (key.second <= newest.last_position) continue;
    if (Backup backup = open_backup(path); has_log_through(backup, state))
      newest = std::move(backup);
  }
  return newest;
}

void recover_registry(const RegistrySession& session, const RecoverArguments& arguments) {
  Backup backup = open_newest_backup(arguments.backup_paths);
  RecoveredState newest = select_state(session, arguments, backup);
  if (verify_backup(backup.ledger, session.get_descriptor())) {
    backup.ledger = replay_uncertified_entries(backup, newest.state);
    if (backup.ledger.state.version > newest.state.version) {
      newest.state = backup.ledger.state;
      report_progress(fmt::format("the replica's log continues until revision {}",
                                  newest.state.version.revision));
    }
  }
  const AllianceState& state = newest.state;
  const ReplicaSet replicas =
      arguments.replica_files.empty() ? state.replicas : read_replica_set(arguments.replica_files);
  Ledger ledger = make_recovered_ledger(std::move(backup.ledger), newest, session.get_descriptor(),
                                        replicas, read_clocks().wall);
  if (const auto& [name, public_file] = arguments.administrator; !public_file.empty())
    appoint_administrator(ledger, {name, read_administrator_file(public_file)});
  const bool is_followed = certify_recovery(ledger, state.get_descriptor(), arguments.signing_keys);
  create_registry(ledger, arguments.data_directory, arguments.output_file,
                  std::move(backup.audit_reader));
  print_written_file(arguments.output_file, ledger.state, session.uses_json());
  if (is_followed) return;
  report_progress(fmt::format(
      "no node trusts the new registry yet, because neither two of the old replicas nor the "
      "recovery key have signed it (see --sign-with): each node's operator must install the new "
      "public file. Restart the routers one at a time, in this order: {}",
      fmt::join(list_restart_order(state), ", ")));
}

void define_recover(const RegistryGroup& group) {
  auto [command, arguments] = group.add_query<RecoverArguments>(
      "recover",
      "Start a new incarnation after the loss of replicas or of the last administrator's key",
      recover_registry);
  add_list_option(command, "--state", arguments.states, read_stored_state,
                  "A router's stored state of this alliance (upper.state or lower.state)")
      ->type_name("FILE");
  command
      .add_option("--backup", arguments.backup_paths,
                  "A backup, or the data directory of a stopped replica; the newest also supplies "
                  "the audit log")
      ->allow_extra_args(false)
      ->type_name("PATH");
  command
      .add_option("--replica", arguments.replica_files,
                  "Public file of a replica; give 3, in slot order (default: the same replicas)")
      ->allow_extra_args(false)
      ->type_name("FILE");
  add_list_option(command, "--sign-with", arguments.signing_keys, read_signing_key,
                  "Identity of the recovery key, or of each of two old replicas; needed if more "
                  "than one replica changes")
      ->type_name("DIR");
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

struct RecoveryKeyArguments {
  Path public_file;
  bool is_removal = false;
};

Change make_recovery_key_change(const RecoveryKeyArguments& arguments) {
  if (arguments.public_file.empty() != arguments.is_removal)
    throw CommandError(ExitStatus::kUsageError, "exactly one of FILE and --remove is required");
  if (arguments.is_removal) return SetRecoveryKey{};
  return SetRecoveryKey{read_recovery_file(arguments.public_file)};
}

void define_recovery_key(const RegistryGroup& group) {
  auto [command, arguments] = group.add_change<RecoveryKeyArguments>(
      "recovery-key", "Register an offline key that can certify a recovery",
      make_recovery_key_change);
  command.add_option("FILE", arguments.public_file, "Public file from `identity export recovery`");
  command.add_flag("--remove", arguments.is_removal, "Remove the recovery key");
}

}  // namespace

void add_recovery_commands(const RegistryGroup& group) {
  define_recover(group);
  define_recovery_key(group);
}

}  // namespace zanmere
