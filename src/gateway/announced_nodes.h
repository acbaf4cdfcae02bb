#pragma once

#include <sys/types.h>

#include <set>

#include "net/address.h"

namespace zanmere::gateway {

struct NodeEndpoints {
  std::set<Endpoint> tcp;
  std::set<Endpoint> udp;
};

/// Returns the endpoints that processes of `user_ids` announce (see platform/node_endpoints.h).
///
/// An announced endpoint is not validated, so `user_ids` must have only root and the router's user.
[[nodiscard]] NodeEndpoints list_node_endpoints(const std::set<uid_t>& user_ids);

}  // namespace zanmere::gateway
