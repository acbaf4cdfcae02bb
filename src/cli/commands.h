#pragma once

#include <CLI/CLI.hpp>
#include <memory>
#include <string>
#include <utility>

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

/// Adds a repeatable option. Each occurrence takes one value, so that a positional can follow.
template <typename Value>
CLI::Option* add_list_option(CLI::App& command, const std::string& name, std::vector<Value>& values,
                             const std::string& description) {
  return command.add_option(name, values, description)->allow_extra_args(false);
}

struct RegistryOptions;

// Each command file defines one registration function, declared here.
void add_node_commands(CLI::App& app);
void add_diagnosis_commands(CLI::App& app);
void add_identity_commands(CLI::App& app);
void add_alliance_commands(CLI::App& app, RegistryOptions& options);
void add_member_commands(CLI::App& app, RegistryOptions& options);
void add_prefix_commands(CLI::App& app, RegistryOptions& options);
void add_router_administration_commands(CLI::App& app, RegistryOptions& options);
void add_registry_commands(CLI::App& app, RegistryOptions& options);
void add_lab_commands(CLI::App& app);
void add_load_commands(CLI::App& lab);

}  // namespace zanmere
