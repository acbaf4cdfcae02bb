#pragma once

#include <sys/types.h>

#include <set>

#include "net/address.h"
#include "net/range_set.h"

namespace zanmere::gateway {

struct NodeEndpoints {
  std::set<Endpoint> tcp;
  std::set<Endpoint> udp;
};

/// Returns the endpoints at `addresses` and in `ranges` that processes of `user_ids` announce (see
/// platform/node_endpoints.h). A wildcard address stands for each of `addresses`.
///
/// An announced endpoint is not validated, so `user_ids` must have only root and the router's user.
[[nodiscard]] NodeEndpoints list_node_endpoints(const std::set<Address>& addresses,
                                                const RangeSet& ranges,
                                                const std::set<uid_t>& user_ids);

}  // namespace zanmere::gateway
