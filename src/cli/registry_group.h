#pragma once

#include "cli/commands.h"
#include "cli/registry_session.h"

namespace zanmere {

/// Adds `--descriptor`, `--identity` and `--timeout`.
void add_connection_options(CLI::App& command, RegistryOptions& options);
void add_timeout_option(CLI::App& command, RegistryOptions& options);

/// Adds commands that connect to a registry to one group, such as `member`. Each takes the common
/// options and binds its own arguments as with `add_command`.
class RegistryGroup {
 public:
  /// `options` must outlive the parsing of `group`.
  RegistryGroup(CLI::App& group, RegistryOptions& options) : group_(group), options_(options) {}

  /// Adds a command that calls `run(session, arguments)` and submits no change.
  template <typename Arguments, typename Function>
  auto add_query(const std::string& name, const std::string& description, Function run) const {
    auto binding = add_command<Arguments>(group_, name, description,
                                          [run, &options = options_](const Arguments& arguments) {
                                            run(RegistrySession(options), arguments);
                                          });
    add_common_options(binding.first);
    return binding;
  }

  /// Adds a command that calls `run(session, arguments)`, which may submit changes once.
  template <typename Arguments, typename Function>
  auto add_update(const std::string& name, const std::string& description, Function run) const {
    auto binding = add_query<Arguments>(
        name, description, [run](const RegistrySession& session, const Arguments& arguments) {
          session.run_update([&] { run(session, arguments); });
        });
    add_retry_option(binding.first);
    return binding;
  }

  /// Adds a command that submits the change `make_change(arguments)`.
  template <typename Arguments, typename Function>
  auto add_change(const std::string& name, const std::string& description,
                  Function make_change) const {
    return add_update<Arguments>(name, description,
                                 [=](const RegistrySession& session, const Arguments& arguments) {
                                   session.submit_changes({make_change(arguments)});
                                 });
  }

  /// Adds a command whose arguments are the fields of the change that it submits.
  template <typename ChangeType>
  auto add_change(const std::string& name, const std::string& description) const {
    return add_change<ChangeType>(name, description, std::identity());
  }

 private:
  void add_common_options(CLI::App& command) const;
  void add_retry_option(CLI::App& command) const;

  CLI::App& group_;
  RegistryOptions& options_;
};

}  // namespace zanmere
