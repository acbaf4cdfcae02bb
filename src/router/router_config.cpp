#include "router/router_config.h"

namespace zanmere {
namespace {

constexpr std::int64_t kMaxConfiguredWorkerCount = 64;
constexpr std::int64_t kMinPathMtu = 1280;
constexpr std::int64_t kMaxPathMtu = 65535;

void read_packet_settings(const TomlReader& root, DataPlaneConfig& config) {
  config.outside = root.parse_string("outside", parse_endpoint);
  config.worker_count =
      root.get_integer("worker_count", 1, kMaxConfiguredWorkerCount, config.worker_count);
  config.path_mtu = root.get_integer("path_mtu", kMinPathMtu, kMaxPathMtu, config.path_mtu);
  config.use_offload = root.get_boolean("use_offload", config.use_offload);
}

void read_member_table(const TomlReader& table, RouterConfig& config) {
  config.data_plane.member = {.inside = table.parse_string("inside", parse_endpoint),
                              .deliver = table.parse_string("deliver", parse_endpoint),
                              .upstream = table.parse_string("upstream", parse_endpoint)};
  config.options.customer_prefixes = table.parse_strings("customer_prefixes", parse_prefix);
  config.options.deliver_bare_without_lease =
      table.get_boolean("deliver_bare_without_lease", false);
}

void write_member_table(TomlWriter& writer, const MemberEndpoints& endpoints,
                        const DataPlaneOptions& options) {
  writer.start_table("member");
  writer.add_string("inside", to_string(endpoints.inside));
  writer.add_string("deliver", to_string(endpoints.deliver));
  writer.add_string("upstream", to_string(endpoints.upstream));
  std::vector<std::string> prefixes;
  prefixes.reserve(options.customer_prefixes.size());
  for (const Prefix& prefix : options.customer_prefixes) prefixes.push_back(to_string(prefix));
  writer.add_strings("customer_prefixes", prefixes);
  writer.add_boolean("deliver_bare_without_lease", options.deliver_bare_without_lease);
}

BorderConfig read_border_table(const TomlReader& table) {
  return {table.get_path("parent_alliance_file"), table.parse_string("control", parse_endpoint)};
}

void write_border_table(TomlWriter& writer, const BorderConfig& border) {
  writer.start_table("border");
  writer.add_path("parent_alliance_file", border.parent_alliance_file);
  writer.add_string("control", to_string(border.control));
}

}  // namespace

RouterConfig read_router_config(const Path& path) {
  RouterConfig config;
  read_toml_file(path, kRouterConfigFormat, [&](const TomlReader& root) {
    config.node = read_node_config(root);
    read_packet_settings(root, config.data_plane);
    if (root.contains("member") == root.contains("border")) {
      root.reject_value("member", "expected exactly one of the tables [member] and [border]");
    }
    if (root.contains("member")) {
      read_member_table(root.get_table("member"), config);
    } else {
      config.border = read_border_table(root.get_table("border"));
    }
  });
  return config;
}

void write_router_config(const Path& path, const RouterConfig& config, Durability durability) {
  const DataPlaneConfig& data_plane = config.data_plane;
  TomlWriter writer(path, kRouterConfigFormat);
  write_node_config(writer, config.node);
  writer.add_string("outside", to_string(data_plane.outside));
  writer.add_integer("worker_count", data_plane.worker_count);
  writer.add_integer("path_mtu", data_plane.path_mtu);
  writer.add_boolean("use_offload", data_plane.use_offload);
  if (data_plane.member) write_member_table(writer, *data_plane.member, config.options);
  if (config.border) write_border_table(writer, *config.border);
  writer.write_file(durability);
}

}  // namespace zanmere
