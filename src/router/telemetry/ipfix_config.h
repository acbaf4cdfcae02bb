#pragma once

#include <optional>

#include "config/toml.h"
#include "net/address.h"

namespace zanmere {

/// The table `[ipfix]` of a router's configuration.
struct IpfixConfig {
  Endpoint collector;
  std::uint32_t sampling_interval = 1'000;

  bool operator==(const IpfixConfig&) const = default;
};

/// Returns `std::nullopt` if `root` has no such table.
[[nodiscard]] std::optional<IpfixConfig> read_ipfix_table(const TomlReader& root);
void write_ipfix_table(TomlWriter& writer, const IpfixConfig& config);

}  // namespace zanmere
