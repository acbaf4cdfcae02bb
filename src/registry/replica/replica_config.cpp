#include "registry/replica/replica_config.h"

namespace zanmere {

ReplicaConfig read_replica_config(const Path& path) {
  ReplicaConfig config;
  read_toml_file(path, kReplicaConfigFormat, [&](const TomlReader& root) {
    config = {read_node_config(root), root.parse_string("control", parse_endpoint)};
  });
  return config;
}

void write_replica_config(const Path& path, const ReplicaConfig& config, Durability durability) {
  TomlWriter writer(path, kReplicaConfigFormat);
  write_node_config(writer, config.node);
  writer.add_string("control", to_string(config.control));
  writer.write_file(durability);
}

}  // namespace zanmere
