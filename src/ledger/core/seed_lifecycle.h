#pragma once

#include "alliance/state.h"

// A seed is pending until every router accepts it, then active, then retiring until no router
// sends with it. So a seed change needs no message between routers and no common clock.

namespace zanmere {

/// Adds a pending seed with the router's newest exchange key and a salt derived from `entropy`.
void add_seed(Router& router, Revision revision, const Secret& entropy);

/// Returns the pending seed that can become active, or null.
[[nodiscard]] const Seed* find_settled_seed(const Router& router, Revision settled_revision);

/// Activates the result of `find_settled_seed`, if any, in `revision`. Call it for all routers in
/// the same revision: a pair whose seeds change together derives no key from an old and a new one.
void activate_settled_seed(Router& router, Revision settled_revision, Revision revision);

}  // namespace zanmere
