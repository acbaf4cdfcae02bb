#include "cli/registry_group.h"

#include "base/error.h"

namespace zanmere {
namespace {

constexpr const char* kHelpGroup = "Administration options";
constexpr double kMaxTimeoutSeconds = 86'400;

/// Unlike `CLI::Range`, this refuses NaN.
std::string validate_timeout(const std::string& text) {
  const double seconds = std::strtod(text.c_str(), nullptr);
  if (seconds > 0 && seconds <= kMaxTimeoutSeconds) return {};
  return fmt::format("{} is not above 0 and at most {}", quote_text(text), kMaxTimeoutSeconds);
}

}  // namespace

void add_connection_options(CLI::App& command, RegistryOptions& options) {
  command
      .add_option("--descriptor", options.descriptor_file,
                  "The alliance's public file (default: $ZANMERE_DESCRIPTOR)")
      ->option_text("FILE")
      ->group(kHelpGroup);
  command
      .add_option("--identity", options.identity_directory,
                  "Your identity directory (default: $ZANMERE_IDENTITY)")
      ->option_text("DIR")
      ->group(kHelpGroup);
  add_timeout_option(command, options);
}

void add_timeout_option(CLI::App& command, RegistryOptions& options) {
  command.add_option("--timeout", options.timeout_seconds, "How long to wait for the registry")
      ->type_name("SECONDS")
      ->check(validate_timeout)
      ->capture_default_str()
      ->group(kHelpGroup);
}

void RegistryGroup::add_common_options(CLI::App& command) const {
  add_connection_options(command, options_);
  command.add_flag("--json", options_.use_json, "Print the result as JSON")->group(kHelpGroup);
}

void RegistryGroup::add_retry_option(CLI::App& command) const {
  command
      .add_option("--idempotency-key", options_.idempotency_key,
                  "A change is applied at most once per key (default: random)")
      ->type_name("KEY")
      ->group(kHelpGroup);
  command.footer(
      "Exit status: 0 saved and confirmed; 1 refused, with nothing changed; 2 usage error;\n"
      "3 saved but unconfirmed, or outcome unknown (the message says how to retry).");
}

}  // namespace zanmere
