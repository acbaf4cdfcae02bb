#include <fmt/core.h>
#include <sched.h>
#include <unistd.h>

#include <CLI/CLI.hpp>

#include "cli/command_line.h"
#include "packet_io/dpdk/port_group.h"
#include "platform/file_descriptor.h"
#include "router/router_config.h"
#include "router/router_service.h"

namespace zanmere {
namespace {

std::unique_ptr<PortGroup> open_ports(const DataPlaneConfig& config) {
  if (!config.dpdk) throw InputError("the configuration has no table [dpdk]");
  return open_dpdk_ports(*config.dpdk, config.outside, config.worker_count,
                         config.uses_sockets() ? open_kernel_ports(config) : nullptr);
}

/// After a device reset, the process executes its program again. The drivers' own procedures to
/// close and reopen a device differ, and some leak its buffers (journal/design/dpdk-cards.md).
void run_restartable_router(const Path& config_file) {
  const Path program = canonical(Path("/proc/self/exe"));
  cpu_set_t cpus{};
  check_system_call(sched_getaffinity(0, sizeof cpus, &cpus), "sched_getaffinity");
  try {
    run_router(config_file, open_ports);
  } catch (const DeviceResetError& error) {
    fmt::print(stderr, "zanmere-dpdk: restarting, because {}\n", error.what());
    // This thread has left `worker_cpus`, and DPDK opens its files without `O_CLOEXEC`.
    check_system_call(sched_setaffinity(0, sizeof cpus, &cpus), "sched_setaffinity");
    check_system_call(close_range(STDERR_FILENO + 1, ~0U, CLOSE_RANGE_CLOEXEC), "close_range");
    check_system_call(execl(program.c_str(), program.c_str(), "run", config_file.c_str(), nullptr),
                      "execl");
  }
}

ExitStatus run_program(int argument_count, char** arguments) try {
  CLI::App app("A Zanmere router that forwards through DPDK", "zanmere-dpdk");
  app.set_version_flag("--version", "zanmere-dpdk " ZANMERE_VERSION);
  std::string file_name;
  app.require_subcommand(1)
      ->add_subcommand("run", "Run a router; SIGHUP reloads it, and SIGTERM stops it gracefully")
      ->add_option("CONFIG", file_name, "The router's configuration file")
      ->required();
  try {
    app.parse(argument_count, arguments);
  } catch (const CLI::ParseError& error) {
    return app.exit(error) == 0 ? ExitStatus::kSuccess : ExitStatus::kUsageError;
  }
  const Path config_file = std::filesystem::absolute(file_name);
  check_router_config(config_file);
  // Relative paths in the arguments of drivers then start where those of other keys do.
  current_path(config_file.parent_path());
  run_restartable_router(config_file);
  return ExitStatus::kSuccess;
} catch (const std::exception& error) {
  fmt::print(stderr, "zanmere-dpdk: {}\n", error.what());
  return ExitStatus::kRefused;
}

}  // namespace
}  // namespace zanmere

int main(int argc, char** argv) { return static_cast<int>(zanmere::run_program(argc, argv)); }
