#pragma once

#include "alliance/state.h"

namespace zanmere {

/// Returns `Delegation::node_endpoints` for `participant`, or nothing unless it is an alliance. Its
/// members' routers must pass the traffic of these nodes without a lease.
[[nodiscard]] std::vector<Endpoint> list_hosted_nodes(const AllianceState& state,
                                                      const Participant& participant);

}  // namespace zanmere
