#pragma once

#include <charconv>
#include <cstdint>
#include <optional>
#include <string_view>

namespace zanmere {

/// Returns `std::nullopt` unless all of `text` is a decimal number in the range of `Integer`.
template <typename Integer = std::uint32_t>
[[nodiscard]] std::optional<Integer> parse_decimal(std::string_view text) noexcept {
  Integer value = 0;
  const auto [end, error] = std::from_chars(text.data(), text.data() + text.size(), value);
  if (error != std::errc{} || end != text.data() + text.size()) return std::nullopt;
  return value;
}

}  // namespace zanmere
