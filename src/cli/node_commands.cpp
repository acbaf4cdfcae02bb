#include "cli/commands.h"
#include "registry/replica_config.h"
#include "registry/replica_service.h"
#include "router/router_config.h"
#include "router/router_service.h"

namespace zanmere {
namespace {

void check_config(const Path& file) {
  if (read_toml_format(file) == kReplicaConfigFormat) {
    check_replica_config(file);
  } else {
    check_router_config(file);
  }
  fmt::print("{}: valid\n", file.string());
}

void add_config_command(CLI::App& group, const std::string& name, const std::string& description,
                        void (*run)(const Path&)) {
  auto [command, file] = add_command<std::string>(group, name, description, run);
  command.add_option("CONFIG", file, "The node's configuration file")->required();
}

}  // namespace

void add_node_commands(CLI::App& app) {
  add_config_command(*app.get_subcommand("router"), "run",
                     "Run a router; SIGHUP reloads it, and SIGTERM drains and stops it",
                     run_router);
  add_config_command(*app.get_subcommand("replica"), "run",
                     "Run a registry replica; SIGHUP reloads it, and SIGTERM stops it",
                     run_replica);
  add_config_command(add_group(app, "config", "Check configuration files"), "check",
                     "Check a router's or replica's configuration and the files that it names",
                     check_config);
}

}  // namespace zanmere
