#pragma once

#include <charconv>
#include <cstdint>
#include <optional>
#include <string_view>

namespace zanmere {

/// Returns `std::nullopt` unless all of `text` is a decimal number below 2^32, without a sign.
[[nodiscard]] inline std::optional<std::uint32_t> parse_decimal(std::string_view text) noexcept {
  std::uint32_t value = 0;
  const auto [end, error] = std::from_chars(text.data(), text.data() + text.size(), value);
  if (error != std::errc{} || end != text.data() + text.size()) return std::nullopt;
  return value;
}

}  // namespace zanmere
