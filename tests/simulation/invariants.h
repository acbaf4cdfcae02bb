#pragma once

#include "simulation/federation.h"

// Both functions throw `Violation`.

namespace zanmere::simulation {

/// Checks `router` against its registries and all other routers. Time alone only ends leases, so
/// calling it whenever a router's state or lease changes checks every moment of a schedule.
void check_router(const Federation& federation, const RouterHost& router);

/// Checks that every change is complete and has reached every node.
void check_convergence(const Federation& federation);

/// Checks that no router relies on witnesses, which would hide a registry that fails to renew.
void check_registry_leases(const Federation& federation);

/// Returns whether some router with a lease lets `member` send from `source`, which it need not
/// own.
[[nodiscard]] bool is_further_sender(const Federation& federation, std::string_view member,
                                     const Address& source);

}  // namespace zanmere::simulation
