#include "config/node_config.h"

namespace zanmere {

constexpr std::chrono::milliseconds kMaxClockOffset = std::chrono::days(366);

NodeConfig read_node_config(const TomlReader& table) {
  return {.identity_directory = table.get_path("identity_directory"),
          .data_directory = table.get_path("data_directory"),
          .alliance_file = table.get_path("alliance_file"),
          .metrics = table.parse_string("metrics", parse_endpoint),
          .clock_offset = std::chrono::milliseconds(table.get_integer(
              "clock_offset_ms", -kMaxClockOffset.count(), kMaxClockOffset.count(), 0))};
}

void write_node_config(TomlWriter& writer, const NodeConfig& config) {
  writer.add_path("identity_directory", config.identity_directory);
  writer.add_path("data_directory", config.data_directory);
  writer.add_path("alliance_file", config.alliance_file);
  writer.add_string("metrics", to_string(config.metrics));
  writer.add_integer("clock_offset_ms", config.clock_offset.count());
}

}  // namespace zanmere
