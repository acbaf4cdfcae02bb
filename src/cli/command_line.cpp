#include "cli/command_line.h"

#include <fmt/core.h>

#include "cli/commands.h"

namespace zanmere {
namespace {

/// Throws `CLI::RuntimeError` after printing a usage error.
void dispatch_command(const std::vector<std::string>& arguments) {
  CLI::App app("Source address validation for a federation of networks", "zanmere");
  app.set_version_flag("--version", "zanmere " ZANMERE_VERSION);
  app.require_subcommand(1);

  add_group(app, "router", "Run, inspect and administer routers");
  add_group(app, "replica", "Run and replace registry replicas");
  add_diagnosis_commands(app);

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
  setenv("ZANMERE_DESCRIPTOR", descriptor_file.c_str(), 1);
  setenv("ZANMERE_IDENTITY", identity_directory.c_str(), 1);
  dispatch_command(arguments);
}

}  // namespace zanmere
