#include "router/telemetry/ipfix_config.h"

#include "diagnosis/flow_sampler.h"

namespace zanmere {

std::optional<IpfixConfig> read_ipfix_table(const TomlReader& root) {
  if (!root.contains("ipfix")) return std::nullopt;
  const TomlReader table = root.get_table("ipfix");
  IpfixConfig config{table.parse_string("collector", parse_endpoint)};
  config.sampling_interval = table.get_integer("sampling_interval", 1, FlowSampler::kMaxInterval,
                                               config.sampling_interval);
  return config;
}

void write_ipfix_table(TomlWriter& writer, const IpfixConfig& config) {
  writer.start_table("ipfix");
  writer.add_string("collector", to_string(config.collector));
  writer.add_integer("sampling_interval", config.sampling_interval);
}

}  // namespace zanmere
