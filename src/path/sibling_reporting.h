#pragma once

#include "path/forwarder_context.h"
#include "path/neighbor_table.h"

// Each acknowledgement can report on one sibling of its receiver. A member's router learns of
// fences from these reports, and a border learns of siblings that are nearer to the sender.

namespace zanmere {

/// Returns the report for the next acknowledgement on `channel`. It takes the siblings round-robin.
[[nodiscard]] SiblingReport make_sibling_report(const BatchContext& context,
                                                Channel& channel) noexcept;

/// Records `report` from the peer's worker of `channel`. Returns false if it names no sibling.
bool record_sibling_report(const NeighborTable& neighbors, Channel& channel,
                           const SiblingReport& report, WallTime timestamp, BootTime now);

/// Returns the shortest round trip to `sibling` that a ready router of `route` has reported lately.
[[nodiscard]] std::optional<Duration> find_reported_min_rtt(const Route& route,
                                                            const Neighbor& sibling,
                                                            BootTime now) noexcept;

}  // namespace zanmere
