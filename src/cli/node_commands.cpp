#include <unistd.h>

#include "cli/commands.h"
#include "cli/node_reload.h"
#include "registry/replica/replica_config.h"
#include "registry/replica/replica_service.h"
#include "router/dpdk_config.h"
#include "router/router_config.h"
#include "router/router_service.h"

namespace zanmere {
namespace {

NodeConfig read_checked_config(const Path& file) {
  if (read_toml_format(file) == kReplicaConfigFormat) {
    check_replica_config(file);
    return read_replica_config(file).node;
  }
  check_router_config(file);
  return read_router_config(file).node;
}

void check_config(const Path& file) {
  read_checked_config(file);
  fmt::print("{}: valid\n", file.string());
}

/// A DPDK router is another program, so that no other process loads DPDK.
void start_router(const Path& file) {
  if (!read_router_config(file).data_plane.dpdk) return run_router(file, open_kernel_ports);
  const Path program = locate_dpdk_program();
  check_system_call(execl(program.c_str(), program.c_str(), "run", file.c_str(), nullptr),
                    program.c_str());
}

struct ReloadArguments {
  Path file;
  pid_t process_id = 0;
};

void reload_config(const ReloadArguments& arguments) {
  reload_node(arguments.process_id, read_checked_config(arguments.file).metrics, arguments.file);
  fmt::print("{}: reloaded\n", arguments.file.string());
}

void define_reload(CLI::App& group) {
  auto [command, arguments] = add_command<ReloadArguments>(
      group, "reload", "Make a running node read its configuration again, and fail if it refuses",
      reload_config);
  command.add_option("CONFIG", arguments.file, "The node's configuration file")->required();
  command.add_option("PID", arguments.process_id, "The node's process identifier")
      ->check(CLI::Range(1, std::numeric_limits<pid_t>::max()))
      ->required();
}

void add_config_command(CLI::App& group, const std::string& name, const std::string& description,
                        void (*run)(const Path&)) {
  auto [command, file] = add_command<std::string>(group, name, description, run);
  command.add_option("CONFIG", file, "The node's configuration file")->required();
}

}  // namespace

void add_node_commands(CLI::App& app) {
  add_config_command(*app.get_subcommand("router"), "run",
                     "Run a router; SIGHUP reloads it, and SIGTERM stops it gracefully",
                     start_router);
  add_config_command(*app.get_subcommand("replica"), "run",
                     "Run a registry replica; SIGHUP reloads it, and SIGTERM stops it",
                     run_replica);
  CLI::App& config = add_group(app, "config", "Check and reload configuration files");
  add_config_command(config, "check",
                     "Check a router's or replica's configuration and the files that it names",
                     check_config);
  define_reload(config);
}

}  // namespace zanmere
