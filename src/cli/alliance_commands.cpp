#include "base/error.h"
#include "cli/endpoint_review.h"
#include "cli/registry_group.h"
#include "cli/registry_reports.h"
#include "config/public_files.h"
#include "registry/recovery/enrolment.h"

namespace zanmere {
namespace {

struct InitArguments {
  std::string name;
  std::vector<Path> replica_files;
  std::pair<std::string, std::string> administrator;
  Path data_directory;
  Path output_file;
};

void initialize_alliance(const InitArguments& arguments) {
  validate_name(arguments.name);
  const auto& [administrator_name, administrator_file] = arguments.administrator;
  const Ledger ledger = create_first_ledger(
      create_descriptor(arguments.name, read_replica_set(arguments.replica_files)),
      {AddAdministrator{{administrator_name, read_administrator_file(administrator_file)}}});
  create_registry(ledger, arguments.data_directory, arguments.output_file);
  print_written_file(arguments.output_file, ledger.state, false);
}

void define_init(CLI::App& group) {
  auto [command, arguments] = add_command<InitArguments>(
      group, "init", "Create an alliance, once, on the host of one of its replicas",
      initialize_alliance);
  command.add_option("NAME", arguments.name, "Name of the alliance")->required();
  command
      .add_option("--replica", arguments.replica_files,
                  "Public file of a replica; give 3, in slot order")
      ->allow_extra_args(false)
      ->type_name("FILE")
      ->required();
  command.add_option("--admin", arguments.administrator, "The first administrator's public file")
      ->type_name("NAME FILE")
      ->required();
  command
      .add_option("--data-directory", arguments.data_directory,
                  "Data directory of the replica on this host")
      ->type_name("DIR")
      ->required();
  command.add_option("--output", arguments.output_file, "The alliance's public file to create")
      ->type_name("FILE")
      ->required();
}

struct AttachArguments {
  AttachParent attachment;
  std::vector<RouterDescriptor> borders;
};

void attach_alliance(const RegistrySession& session, const AttachArguments& arguments) {
  auto changes = transform_elements(arguments.borders, [](const RouterDescriptor& border) {
    return Change(AddRouter{std::string(kEdgeName), border});
  });
  changes.emplace_back(arguments.attachment);
  session.submit_changes(std::move(changes));
}

void define_attach(const RegistryGroup& group) {
  auto [command, arguments] = group.add_update<AttachArguments>(
      "attach", "Attach the alliance to a parent that has added it", attach_alliance);
  add_parsed_option(command, "PARENT", arguments.attachment.parent, read_alliance_file,
                    "The parent's public file")
      ->required();
  add_list_option(command, "--border", arguments.borders, read_router_file,
                  "Public file of a border to register in the same revision")
      ->type_name("FILE");
}

void export_descriptor(const RegistrySession& session, const Path& output_file) {
  const AllianceDescriptor& alliance = session.get_descriptor();
  require_replaceable(output_file, "the public file of alliance " + alliance.name,
                      [&] { return read_alliance_file(output_file).id == alliance.id; });
  const AllianceDescriptor descriptor = session.read_descriptor();
  write_alliance_file(output_file, descriptor);
  print_written_file(output_file, {descriptor.id, descriptor.name, descriptor.version},
                     session.uses_json());
}

void define_export(const RegistryGroup& group) {
  auto [command, output_file] = group.add_query<Path>(
      "export", "Write the alliance's public file with its current replicas", export_descriptor);
  command.add_option("FILE", output_file, "The public file to write")->required();
}

void activate_version(const RegistrySession& session, const ActivateVersion& change) {
  const LedgerReply reply = session.read_ledger({.address_scope = RangeSet()});
  if (reply.ledger.state.active_version < kProtocolVersion4 && change.version >= kProtocolVersion4)
    require_approved_endpoints(session);
  session.submit_changes({change});
}

void define_activate(const RegistryGroup& group) {
  auto [command, change] = group.add_update<ActivateVersion>(
      "activate", "Raise the protocol version after an upgrade; no node can go back afterwards",
      activate_version);
  change.version = kNewestVersion;
  command
      .add_option("VERSION", change.version,
                  fmt::format("The version (default: {})", kNewestVersion))
      ->check(CLI::Range(1, UINT8_MAX));
  command.add_flag("--force", change.is_forced,
                   "Skip offline routers; one that is too old then gets no lease");
}

void define_administrator_addition(const RegistryGroup& group) {
  auto [command, change] =
      group.add_change<AddAdministrator>("add", "Authorize an administrator's key");
  auto& [name, key, participant] = change.administrator;
  command.add_option("NAME", name, "Name for the audit log")->required();
  add_parsed_option(command, "FILE", key, read_administrator_file,
                    "The administrator's public file")
      ->required();
  command
      .add_option("--participant", participant,
                  "Limit the key to this participant's seed, router keys and endpoints, and to "
                  "`prefix relax NAME --announced`")
      ->type_name("NAME");
}

void define_administrator_revocation(const RegistryGroup& group) {
  auto [command, change] =
      group.add_change<RevokeAdministrator>("revoke", "Revoke an administrator's key");
  command.add_option("NAME", change.name, "Name of the administrator")->required();
}

void list_administrators(const RegistrySession& session, std::monostate /*arguments*/) {
  print_administrators(session.read_ledger({.address_scope = RangeSet()}).ledger.state,
                       session.uses_json());
}

}  // namespace

void add_alliance_commands(CLI::App& app, RegistryOptions& options) {
  CLI::App& alliance_group =
      add_group(app, "alliance", "Create, attach, detach, inspect and upgrade alliances");
  define_init(alliance_group);
  const RegistryGroup alliances(alliance_group, options);
  define_attach(alliances);
  add_alliance_status_command(alliances);
  auto [detach_command, detachment] = alliances.add_change<DetachParent>(
      "detach", "Make the alliance a root after its parent has removed it");
  detach_command.add_flag("--force", detachment.is_forced, "Also if the parent does not answer");
  define_export(alliances);
  define_activate(alliances);

  const RegistryGroup administrators(add_group(app, "admin", "Add, revoke and list administrators"),
                                     options);
  define_administrator_addition(administrators);
  define_administrator_revocation(administrators);
  administrators.add_query<std::monostate>("list", "List the administrators", list_administrators);
}

}  // namespace zanmere
