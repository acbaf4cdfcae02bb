#pragma once

#include <optional>

#include "config/node_config.h"
#include "router/data_plane_config.h"
#include "router/telemetry/ipfix_config.h"

namespace zanmere {

constexpr std::int64_t kMaxConfiguredWorkerCount = 64;
constexpr std::string_view kRouterConfigFormat = "zanmere-router-config/1";

struct BorderConfig {
  /// The public file of the alliance on the border's upper side.
  Path parent_alliance_file;
  /// TCP endpoint on which the witness service listens.
  Endpoint control;

  bool operator==(const BorderConfig&) const = default;
};

/// An element of `[[member.peer]]`. `read_peer_configs` opens its files.
struct PeerEntry {
  std::string name;
  Address address;
  std::vector<Path> router_files;
};

/// The file that `zanmere router run` reads. Paths are absolute here, and relative in the file.
/// Exactly one of `border` and `data_plane.member` is present.
struct RouterConfig {
  NodeConfig node;
  std::optional<BorderConfig> border;
  /// `signing_key` is not in the file: the process takes it from the identity directory.
  DataPlaneConfig data_plane;
  /// A reload can change these.
  RuleOptions options;
  std::optional<IpfixConfig> ipfix;
  /// What the router answers to a trace.
  std::optional<std::string> contact;
  std::vector<PeerEntry> peers;
};

/// Throws `InputError` with file, line and cause. Opens none of the files that it refers to.
[[nodiscard]] RouterConfig read_router_config(const Path& path);
void write_router_config(const Path& path, const RouterConfig& config,
                         Durability durability = Durability::kDurable);

}  // namespace zanmere
