#include "cli/command_line.h"

#include <fmt/core.h>

#include "base/error.h"
#include "cli/commands.h"
#include "cli/output.h"
#include "cli/registry_group.h"

namespace zanmere {
namespace {

const CLI::App* get_selected_command(const CLI::App* command) {
  while (!command->get_subcommands().empty()) command = command->get_subcommands().front();
  return command;
}

ExitStatus get_exit_status(const std::exception& error) {
  const auto* command_error = dynamic_cast<const CommandError*>(&error);
  if (command_error != nullptr) return command_error->get_status();
  // A failed write of the result throws after the command has made its change.
  return std::ferror(stdout) != 0 ? ExitStatus::kIncomplete : ExitStatus::kRefused;
}

/// With `--json`, every outcome but a usage error prints one document.
void complete_json_output(const CLI::App& app, const std::exception& error) {
  const CLI::Option* option = get_selected_command(&app)->get_option_no_throw("--json");
  const ExitStatus status = get_exit_status(error);
  if (option == nullptr || option->empty() || status == ExitStatus::kUsageError) return;
  print_json_failure(status == ExitStatus::kRefused ? "refused" : "unknown", error.what());
}

/// CLI11 reports a mistyped command as a missing one, and lists no alternatives.
std::string describe_usage_error(const CLI::App* app, const CLI::Error& error) {
  const CLI::App* command = get_selected_command(app);
  if (command->get_require_subcommand_min() == 0) return CLI::FailureMessage::simple(app, error);
  const std::vector<std::string> unknown = command->remaining();
  const std::string cause =
      unknown.empty() ? error.what() : "Unknown command or option " + quote_text(unknown.front());
  return fmt::format("{}\n\n{}", cause, app->help());
}

/// Throws `CLI::RuntimeError` after printing a usage error.
void dispatch_command(const std::vector<std::string>& arguments) {
  CLI::App app("Source address validation for a federation of networks", "zanmere");
  app.set_version_flag("--version", "zanmere " ZANMERE_VERSION);
  app.require_subcommand(1);
  app.failure_message(describe_usage_error);

  RegistryOptions registry_options;
  add_connection_options(app, registry_options);
  app.get_option("--descriptor")->envname("ZANMERE_DESCRIPTOR");
  app.get_option("--identity")->envname("ZANMERE_IDENTITY");

  add_group(app, "router", "Run, inspect and administer routers");
  add_group(app, "replica", "Run and replace registry replicas");
  add_node_commands(app);
  add_diagnosis_commands(app);
  add_trace_command(app);
  add_filter_commands(app);
  add_router_administration_commands(app, registry_options);
  add_registry_commands(app, registry_options);
  add_identity_commands(app);
  add_alliance_commands(app, registry_options);
  add_member_commands(app, registry_options);
  add_prefix_commands(app, registry_options);
  add_lab_commands(app);
  add_peering_commands(app);

  try {
    app.parse(std::vector(arguments.rbegin(), arguments.rend()));
  } catch (const CLI::ParseError& error) {
    if (app.exit(error) != 0) throw CLI::RuntimeError();
  } catch (const std::exception& error) {
    complete_json_output(app, error);
    throw;
  }
}

/// The command may have changed something, so lost output must not look like a refusal.
void flush_output() {
  if (std::fflush(stdout) == 0 && std::ferror(stdout) == 0) return;
  throw CommandError(ExitStatus::kIncomplete,
                     fmt::format("the command succeeded, but cannot write to standard output: {}",
                                 std::generic_category().message(errno)));
}

}  // namespace

ExitStatus run_command_line(const std::vector<std::string>& arguments) {
  try {
    dispatch_command(arguments);
    flush_output();
    return ExitStatus::kSuccess;
  } catch (const CLI::RuntimeError&) {
    return ExitStatus::kUsageError;
  } catch (const std::exception& error) {
    report_progress(fmt::format("zanmere: {}", error.what()));
    return get_exit_status(error);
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
