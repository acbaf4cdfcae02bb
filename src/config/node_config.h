#pragma once

#include <chrono>

#include "config/toml.h"
#include "net/address.h"

namespace zanmere {

/// The settings that routers and replicas have in common.
struct NodeConfig {
  Path identity_directory;
  /// Holds everything that the node writes. The node creates it if it is missing.
  Path data_directory;
  /// The public file of the node's alliance: for a border, the alliance on its lower side.
  Path alliance_file;
  /// HTTP endpoint with /metrics and /readyz.
  Endpoint metrics;
  /// Added to the system's wall clock. A reload can change it.
  std::chrono::milliseconds clock_offset{0};

  bool operator==(const NodeConfig&) const = default;
};

[[nodiscard]] NodeConfig read_node_config(const TomlReader& table);
void write_node_config(TomlWriter& writer, const NodeConfig& config);

}  // namespace zanmere
