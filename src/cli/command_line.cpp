#include "cli/command_line.h"

#include <fmt/core.h>

#include "cli/commands.h"
#include "cli/registry_group.h"

namespace zanmere {
namespace {

/// Throws `CLI::RuntimeError` after printing a usage error.
void dispatch_command(const std::vector<std::string>& arguments) {
  CLI::App app("Source address validation for a federation of networks", "zanmere");
  app.set_version_flag("--version", "zanmere " ZANMERE_VERSION);
  app.require_subcommand(1);

  RegistryOptions registry_options;
  add_connection_options(app, registry_options);
  app.get_option("--descriptor")->envname("ZANMERE_DESCRIPTOR");
  app.get_option("--identity")->envname("ZANMERE_IDENTITY");

  add_group(app, "router", "Run, inspect and administer routers");
  add_group(app, "replica", "Run and replace registry replicas");
  add_diagnosis_commands(app);
  add_router_administration_commands(app, registry_options);
  add_registry_commands(app, registry_options);
  add_identity_commands(app);
  add_alliance_commands(app, registry_options);
  add_member_commands(app, registry_options);
  add_prefix_commands(app, registry_options);

  try {
    app.parse(std::vector(arguments.rbegin(), arguments.rend()));
  } catch (const CLI::ParseError& error) {
    if (app.exit(error) != 0) throw CLI::RuntimeError();
  }
}

ExitStatus report_error(const std::exception& error, ExitStatus status) {
  fmt::print(stderr, "zanmere: {}\n", error.what());
  return status;
}

}  // namespace

ExitStatus run_command_line(const std::vector<std::string>& arguments) {
  try {
    dispatch_command(arguments);
    return ExitStatus::kSuccess;
  } catch (const CLI::RuntimeError&) {
    return ExitStatus::kUsageError;
  } catch (const CommandError& error) {
    return report_error(error, error.get_status());
  } catch (const std::exception& error) {
    return report_error(error, ExitStatus::kRefused);
  }
}

void run_administration_command(const std::filesystem::path& descriptor_file,
                                const std::filesystem::path& identity_directory,
                                const std::vector<std::string>& arguments) {
  std::vector<std::string> all_arguments{"--descriptor", descriptor_file, "--identity",
                                         identity_directory};
  all_arguments.insert(all_arguments.end(), arguments.begin(), arguments.end());
  dispatch_command(all_arguments);
}

}  // namespace zanmere
