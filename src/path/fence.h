#pragma once

#include "path/forwarder_context.h"
#include "path/neighbor_table.h"

// A diverted packet must pass every router of its member that may have delivered another copy. A
// sender fences a failed router: it reports to the siblings that it sends that router only diverted
// packets for an interval of stamps. Diverted packets skip a router that all senders have fenced
// (docs/protocol.md).

namespace zanmere {

/// Starts or extends the fence of `router`, if it has failed or is not ready. If it returns true,
/// the caller may report the fence to the sibling `receiver`, with the timestamp
/// `context.now.wall`.
[[nodiscard]] bool try_extend_fence(const BatchContext& context, Neighbor& router,
                                    const Neighbor& receiver) noexcept;

/// Returns the stamp that a packet to `router` must have. Every packet to a router with
/// `Neighbor::has_member_siblings` needs this call.
[[nodiscard]] Stamp enforce_fence(const BatchContext& context, Neighbor& router,
                                  Stamp stamp) noexcept;

/// Returns whether every worker that can send `packet` to this member has fenced `sibling`.
[[nodiscard]] bool is_sibling_fenced(const BatchContext& context, const NeighborTable& neighbors,
                                     const Neighbor& sibling, const StampedPacket& packet) noexcept;

}  // namespace zanmere
