#pragma once

#include "alliance/codec.h"

// A command passes a structure to its router as the last part of the request's target.

namespace zanmere {

constexpr std::uint8_t kRequestTargetFormat = 1;

template <typename Request>
[[nodiscard]] std::string encode_target(std::string_view directory, const Request& request) {
  return fmt::format("{}/{}", directory, format_hex(encode_value(kRequestTargetFormat, request)));
}

/// Requires that `target` starts with `directory`. Throws `InputError`.
template <typename Request>
[[nodiscard]] Request decode_target(std::string_view directory, std::string_view target) {
  const std::string_view digits = target.substr(std::min(directory.size() + 1, target.size()));
  Bytes bytes(digits.size() / 2);
  parse_hex(digits, bytes);
  return decode_value<Request>(
      kRequestTargetFormat, bytes,
      {.rejects_unknown_fields = true, .memory_per_input_byte = kLedgerMemoryPerInputByte});
}

}  // namespace zanmere
