#pragma once

#include "config/node_config.h"

namespace zanmere {

constexpr std::string_view kReplicaConfigFormat = "zanmere-replica-config/1";

/// The file that `zanmere replica run` reads. Paths are absolute here, and relative in the file.
struct ReplicaConfig {
  NodeConfig node;
  /// TCP endpoint on which the replica listens.
  Endpoint control;

  bool operator==(const ReplicaConfig&) const = default;
};

/// Throws `InputError` with file, line and cause. Opens none of the files that it refers to.
[[nodiscard]] ReplicaConfig read_replica_config(const Path& path);
void write_replica_config(const Path& path, const ReplicaConfig& config,
                          Durability durability = Durability::kDurable);

}  // namespace zanmere
