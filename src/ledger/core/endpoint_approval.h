#pragma once

#include "alliance/change.h"

// Gateways do not validate the traffic of a node's endpoint. So only the address's owner or an
// administrator of the whole alliance may put an endpoint on a protected address.

namespace zanmere {

/// Throws `InputError` if the holder of `actor_key` is neither for an endpoint in `changes`.
void refuse_foreign_endpoints(const AllianceState& state, const PublicKey& actor_key,
                              const std::vector<Change>& changes);

/// Updates `Router::unapproved_endpoints` of `next`, which is `previous` after `changes`. An
/// address that is unprotected now can become a member's later.
void record_endpoint_approvals(const AllianceState& previous, AllianceState& next,
                               const PublicKey& actor_key, const std::vector<Change>& changes);

}  // namespace zanmere
