#pragma once

#include "base/decimal.h"
#include "base/error.h"
#include "cli/commands.h"
#include "filter/filter_rule.h"

// The options that `filter` and `trace` share.

namespace zanmere {

/// Takes decimal digits only. CLI11 would read "053" as octal, and "a" as the byte 97.
template <typename Integer>
CLI::Option* add_number_option(CLI::App& command, const std::string& name,
                               std::optional<Integer>& value, const std::string& description) {
  const auto parse_number = [name](const std::string& text) {
    const std::optional number = parse_decimal<Integer>(text);
    if (!number) {
      throw CLI::ValidationError(name,
                                 fmt::format("{} is not a number from 0 to {}", quote_text(text),
                                             std::numeric_limits<Integer>::max()));
    }
    return number;
  };
  return add_parsed_option(command, name, value, parse_number, description)->type_name("NUMBER");
}

inline void add_transport_options(CLI::App& command, FilterConditions& conditions) {
  add_number_option(command, "--protocol", conditions.protocol, "IP protocol, such as 17 for UDP");
  add_number_option(command, "--source-port", conditions.source_port, "TCP or UDP source port");
  add_number_option(command, "--destination-port", conditions.destination_port,
                    "TCP or UDP destination port");
}

}  // namespace zanmere
