#pragma once

#include <CLI/CLI.hpp>
#include <string>

// Commands for the own running router use its socket (router/diagnosis.h).

namespace zanmere {

/// Returns the body of the answer of the router with `config_file`. Throws `InputError` if it does
/// not answer or refuses.
[[nodiscard]] std::string query_router(const std::string& config_file, std::string_view target);

/// Call it after adding the command's other positional arguments.
void add_config_option(CLI::App& command, std::string& config_file);

}  // namespace zanmere
