#pragma once

#include <cstdint>
#include <string>
#include <string_view>
#include <vector>

#include "net/address.h"
#include "platform/files.h"
#include "tag/keys.h"

// The inventory of a lab. Append new fields only (see alliance/codec.h).

namespace zanmere {

/// In the order in which a lab starts its nodes.
enum class NodeKind : std::uint8_t { kReplica, kBorder, kMember };

[[nodiscard]] std::string_view to_string(NodeKind kind);

/// Offsets from a node's first port.
enum class NodePort : std::uint8_t {
  kMetrics = 0,
  kOutside = 1,  ///< Routers only.
  kControl = 2,  ///< Replicas and borders only.
  kInside = 2,   ///< Members only, like the following two.
  kDeliver = 3,
  kUpstream = 4,
};
constexpr std::uint16_t kPortsPerNode = 5;

struct LabNode {
  std::string name;
  NodeKind kind = NodeKind::kMember;
  /// An alliance path. For a border, its lower side.
  std::string alliance;
  /// The prefixes with which a member joined. `fetch_lab_status` has the current ones.
  std::vector<Prefix> prefixes;
  /// The node's host and the first of its `kPortsPerNode` ports.
  Endpoint first_endpoint;
  std::int64_t clock_offset_ms = 0;

  [[nodiscard]] Endpoint get_endpoint(NodePort port) const;
};

/// The options of `lab up` that also apply to nodes that are added later.
struct LabSettings {
  std::uint32_t border_count = 3;
  std::uint32_t worker_count = 1;
  std::uint32_t skew_ms = 0;
  /// Decides which node gets which clock offset. Keys are always random.
  std::uint64_t random_seed = 0;
  std::uint16_t first_port = 10'000;
  /// Gives each member a network namespace behind a TUN device.
  bool use_tun = false;
  /// Makes every router forward through DPDK (see dpdk_links.h).
  bool use_dpdk = false;

  bool operator==(const LabSettings&) const = default;
};

struct Manifest {
  LabSettings settings;
  /// The digest of the specification from which the lab was created.
  Digest specification_digest{};
  /// The host whose nodes are in this lab directory.
  Address local_host;
  /// Alliance paths, parents first.
  std::vector<std::string> alliances;
  /// The nodes of all hosts.
  std::vector<LabNode> nodes;
  /// Nodes of unfinished joins. Their names, ports and prefixes are reserved.
  std::vector<LabNode> reserved_nodes;
};

/// A lab directory and a snapshot of its manifest.
struct Lab {
  /// Absolute.
  Path directory;
  Manifest manifest;

  [[nodiscard]] Path get_manifest_file() const { return directory / "manifest"; }
  /// Returns the identity directory of the administrator of every alliance.
  [[nodiscard]] Path get_administrator_directory() const { return directory / "administrator"; }
  /// Returns that of their recovery key. A lab of release 0.1.0 has none.
  [[nodiscard]] Path get_recovery_directory() const { return directory / "recovery"; }
  [[nodiscard]] Path get_alliance_file(std::string_view alliance) const;
  [[nodiscard]] Path get_node_directory(const LabNode& node) const;
  [[nodiscard]] Path get_config_file(const LabNode& node) const;
  [[nodiscard]] Path get_identity_directory(const LabNode& node) const;
  [[nodiscard]] Path get_data_directory(const LabNode& node) const;
  [[nodiscard]] Path get_log_file(const LabNode& node) const;

  /// Throws `InputError` unless the lab has `alliance`.
  void require_alliance(std::string_view alliance) const;

  [[nodiscard]] bool is_local(const LabNode& node) const;
  [[nodiscard]] std::vector<LabNode> list_local_nodes() const;
  /// Throws `InputError` unless this host has a node with `name`.
  [[nodiscard]] const LabNode& get_local_node(std::string_view name) const;
};

/// Returns the lab in `directory` with an empty manifest, which is enough to locate its files.
/// Throws `InputError` if `directory` holds no lab.
[[nodiscard]] Lab locate_lab(const Path& directory);

/// The same with the current manifest. It needs no lock, because manifests are replaced atomically.
[[nodiscard]] Lab read_lab(const Path& directory);

/// Takes the lock under which commands change the manifest or start and stop processes, and
/// refreshes `lab.manifest`.
[[nodiscard]] FileDescriptor lock_lab(Lab& lab);

void write_manifest(const Lab& lab);

}  // namespace zanmere
