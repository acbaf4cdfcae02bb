#pragma once

#include <map>
#include <optional>
#include <string>
#include <vector>

#include "alliance/state.h"
#include "base/time.h"
#include "platform/files.h"

namespace zanmere {

struct NodeQuery {
  Endpoint metrics;
  /// Set for a member router on this host, to get `NodeStatus::prefixes` from its Unix socket.
  std::optional<Path> member_data_directory;
};

/// A summary of a running router or replica. Fields of the other kind keep their defaults.
struct NodeStatus {
  bool is_ready = false;
  std::uint64_t reload_count = 0;
  bool has_reload_failed = false;
  /// Absent before release 0.4.0.
  std::optional<std::uint32_t> config_checksum;
  bool is_leader = false;
  std::uint64_t peer_count = 0;
  std::uint64_t forwarded_count = 0;
  std::map<std::string, std::uint64_t> drop_counts;
  std::uint64_t would_drop_count = 0;
  /// Empty unless the router's member owns addresses.
  std::string stage;
  /// The member's registered prefixes in the state that its router enforces, if it has one.
  std::optional<std::vector<Prefix>> prefixes;
};

/// Queries all nodes concurrently and returns within `timeout`, with one element per query, which
/// is absent if the node did not answer.
[[nodiscard]] std::vector<std::optional<NodeStatus>> fetch_node_statuses(
    const std::vector<NodeQuery>& queries, Duration timeout);

}  // namespace zanmere
