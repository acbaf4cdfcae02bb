#include "cli/command_line.h"
#include "cli/key_rotation.h"
#include "cli/member_reports.h"
#include "cli/registry_group.h"
#include "config/public_files.h"

namespace zanmere {
namespace {

void define_add(const RegistryGroup& group) {
  auto [command, change] = group.add_change<AddRouter>("add", "Register a participant's router");
  command
      .add_option("PARTICIPANT", change.participant,
                  "Name of the participant, or @edge for a border of this alliance")
      ->required();
  add_parsed_option(command, "FILE", change.router, read_router_file, "The router's public file")
      ->required();
}

/// Adds a command that submits `prototype` with the name of a router filled in.
template <typename ChangeType>
void define_named_change(const RegistryGroup& group, const std::string& name,
                         const ChangeType& prototype, const std::string& description) {
  auto [command, change] = group.add_change<ChangeType>(name, description);
  change = prototype;
  command.add_option("NAME", change.name, "Name of the router")->required();
}

UpdateRouter require_endpoint(const UpdateRouter& change) {
  if (change.outside || change.control) return change;
  throw CommandError(ExitStatus::kUsageError, "--outside or --control is required");
}

void define_update(const RegistryGroup& group) {
  auto [command, change] = group.add_change<UpdateRouter>(
      "update", "Change a router's registered endpoints", require_endpoint);
  command.add_option("NAME", change.name, "Name of the router")->required();
  add_parsed_option(command, "--outside", change.outside, parse_public_endpoint,
                    "UDP endpoint for tagged datagrams")
      ->type_name("ADDRESS:PORT");
  add_parsed_option(command, "--control", change.control, parse_public_endpoint,
                    "TCP endpoint of a border's witness service")
      ->type_name("ADDRESS:PORT");
}

void list_routers(const RegistrySession& session, std::monostate /*arguments*/) {
  print_routers(session.read_ledger({.address_scope = RangeSet()}), session.uses_json());
}

void define_key_rotation(CLI::App& group, RegistryOptions& options) {
  auto [command, config_file] = add_command<Path>(
      group, "rotate-key", "Replace the exchange key of a router on this host",
      [&options](const Path& path) { rotate_exchange_key(path, options.timeout_seconds); });
  command.add_option("CONFIG", config_file, "The router's configuration file")->required();
  add_timeout_option(command, options);
}

}  // namespace

void add_router_administration_commands(CLI::App& app, RegistryOptions& options) {
  CLI::App& router_group = *app.get_subcommand("router");
  const RegistryGroup routers(router_group, options);
  routers.add_query<std::monostate>("list", "List routers, whether each is online, and its release",
                                    list_routers);
  define_add(routers);
  define_named_change(routers, "revoke", RevokeRouter{}, "Remove a router and reject its keys");
  define_named_change(routers, "forget", RevokeRouter{.forgets_router = true},
                      "Declare that a cut-off router with pass_until_enrolled is out of service");
  define_named_change(routers, "drain", UpdateRouter{.is_drained = true},
                      "Move this alliance's flows to the router's siblings");
  define_named_change(routers, "resume", UpdateRouter{.is_drained = false}, "End a drain");
  define_update(routers);
  define_key_rotation(router_group, options);

  const RegistryGroup witnesses(
      add_group(app, "witness", "Tell the registry which witnesses are switched off"), options);
  define_named_change(witnesses, "off", DeclareWitness{.is_switched_off = true},
                      "Declare that a witness is not running, so that no change waits for it");
  define_named_change(witnesses, "on", DeclareWitness{.is_switched_off = false},
                      "Make a switched-off router or replica a witness again");
}

}  // namespace zanmere
