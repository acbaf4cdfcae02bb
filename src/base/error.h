#pragma once

#include <fmt/core.h>

#include <stdexcept>
#include <string>
#include <string_view>
#include <utility>

namespace zanmere {

/// Invalid input from a user, a file or a peer. The message names the value and the cause.
/// A function that throws it has changed nothing.
class InputError : public std::runtime_error {
 public:
  template <typename... Arguments>
  explicit InputError(fmt::format_string<Arguments...> format, Arguments&&... arguments)
      : std::runtime_error(fmt::format(format, std::forward<Arguments>(arguments)...)) {}
};

/// Returns untrusted `text` quoted, escaped and truncated, for use in a message.
[[nodiscard]] std::string quote_text(std::string_view text);

/// Aborts with `description` unless `condition` holds. Input must never be able to violate it.
void check_invariant(bool condition, const char* description) noexcept;

}  // namespace zanmere
