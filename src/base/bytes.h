#pragma once

#include <cstdint>
#include <span>
#include <string>
#include <string_view>
#include <vector>

namespace zanmere {

using Bytes = std::vector<std::uint8_t>;
using ByteView = std::span<const std::uint8_t>;

[[nodiscard]] inline ByteView as_bytes(std::string_view text) noexcept {
  return {reinterpret_cast<const std::uint8_t*>(text.data()), text.size()};
}

[[nodiscard]] inline std::string_view as_text(ByteView bytes) noexcept {
  return {reinterpret_cast<const char*>(bytes.data()), bytes.size()};
}

/// Returns `bytes` as lower-case hexadecimal digits.
[[nodiscard]] std::string format_hex(ByteView bytes);

/// Fills `output` from `text`. Throws `InputError` unless `text` has 2 hexadecimal digits per byte.
void parse_hex(std::string_view text, std::span<std::uint8_t> output);

}  // namespace zanmere
