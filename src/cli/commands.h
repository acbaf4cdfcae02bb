#pragma once

#include <CLI/CLI.hpp>
#include <memory>
#include <string>
#include <utility>

#include "base/search.h"

namespace zanmere {

/// Adds a command that only holds other commands, such as `member`.
inline CLI::App& add_group(CLI::App& parent, const std::string& name,
                           const std::string& description) {
  return *parent.add_subcommand(name, description)->require_subcommand(1);
}

/// Adds a command that calls `run(options)`. Returns the command and the options, to which the
/// caller binds its arguments. `run` reports failure by throwing (see `CommandError`).
template <typename Options, typename Function>
std::pair<CLI::App&, Options&> add_command(CLI::App& parent, const std::string& name,
                                           const std::string& description, Function run) {
  const auto options = std::make_shared<Options>();
  return {*parent.add_subcommand(name, description)->callback([=] { run(*options); }), *options};
}

/// Adds an option that sets `value` to `parse(text)`. An `InputError` refuses the command.
CLI::Option* add_parsed_option(CLI::App& command, const std::string& name, auto& value, auto parse,
                               const std::string& description) {
  const auto assign = [&value, parse](const std::string& text) { value = parse(text); };
  return command.add_option_function<std::string>(name, assign, description);
}

/// The same for a list. Each occurrence of a named option takes one value, so that a positional can
/// follow.
CLI::Option* add_list_option(CLI::App& command, const std::string& name, auto& values, auto parse,
                             const std::string& description) {
  const auto assign = [&values, parse](const std::vector<std::string>& texts) {
    values = transform_elements(texts, parse);
  };
  return command.add_option_function<std::vector<std::string>>(name, assign, description)
      ->allow_extra_args(!name.starts_with('-'));
}

class RegistryGroup;
struct RegistryOptions;

// Each command file defines one registration function, declared here.
void add_node_commands(CLI::App& app);
void add_diagnosis_commands(CLI::App& app);
void add_filter_commands(CLI::App& app);
void add_trace_command(CLI::App& app);
void add_identity_commands(CLI::App& app);
void add_alliance_commands(CLI::App& app, RegistryOptions& options);
void add_member_commands(CLI::App& app, RegistryOptions& options);
void add_prefix_commands(CLI::App& app, RegistryOptions& options);
void add_router_administration_commands(CLI::App& app, RegistryOptions& options);
void add_registry_commands(CLI::App& app, RegistryOptions& options);
void add_recovery_commands(const RegistryGroup& group);
void add_import_command(const RegistryGroup& group);
void add_sync_command(const RegistryGroup& group);
void add_alliance_status_command(const RegistryGroup& group);
void add_lab_commands(CLI::App& app);
/// Must follow `add_lab_commands`.
void add_peering_commands(CLI::App& app);
void add_load_commands(CLI::App& lab);

}  // namespace zanmere
