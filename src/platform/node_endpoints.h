#pragma once

#include <set>

#include "net/address.h"
#include "net/range_set.h"
#include "platform/file_descriptor.h"

// Tells a gateway's watcher where the replicas and routers of its network namespace listen,
// whatever their alliance and user. An announcement is the name of an abstract Unix socket, so it
// needs no privilege and ends with its process.

namespace zanmere {

struct NodeEndpoints {
  std::set<Endpoint> tcp;
  std::set<Endpoint> udp;
};

/// The announcement lasts while the result is open. A node can run without it, so a failure is only
/// logged.
[[nodiscard]] FileDescriptor announce_tcp_endpoint(const Endpoint& endpoint);
[[nodiscard]] FileDescriptor announce_udp_endpoint(const Endpoint& endpoint);

/// Returns the announced endpoints at `addresses` and in `ranges`. A wildcard address stands for
/// each of `addresses`.
[[nodiscard]] NodeEndpoints list_node_endpoints(const std::set<Address>& addresses,
                                                const RangeSet& ranges);

}  // namespace zanmere
