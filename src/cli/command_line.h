#pragma once

#include <cstdint>
#include <filesystem>
#include <stdexcept>
#include <string>
#include <vector>

namespace zanmere {

enum class ExitStatus : std::uint8_t {
  kSuccess = 0,
  kRefused = 1,  ///< Nothing has changed.
  kUsageError = 2,
  kIncomplete = 3,  ///< A change is saved but unconfirmed, or its outcome is unknown.
};

/// Ends a command with a message and `status`. Any other exception ends it with `kRefused`.
class CommandError : public std::runtime_error {
 public:
  CommandError(ExitStatus status, const std::string& message)
      : std::runtime_error(message), status_(status) {}

  [[nodiscard]] ExitStatus get_status() const noexcept { return status_; }

 private:
  ExitStatus status_;
};

/// Runs the command in `arguments`, which lack the program name, and prints any error.
[[nodiscard]] ExitStatus run_command_line(const std::vector<std::string>& arguments);

/// Runs `arguments`, such as {"member", "list"}, from within another command, with defaults for
/// `--descriptor` and `--identity`. A failure leaves as an exception that carries its exit status.
void run_administration_command(const std::filesystem::path& descriptor_file,
                                const std::filesystem::path& identity_directory,
                                const std::vector<std::string>& arguments);

}  // namespace zanmere
