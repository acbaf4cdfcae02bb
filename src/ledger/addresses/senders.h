#pragma once

#include "ledger/addresses/claims.h"

// Further senders and transfers.
//
// A transfer first makes a prefix receivable for both participants that lead to its old and its new
// owner, in each alliance between the two. No router returns a packet to where it came from, so a
// packet then reaches one of the owners, in whatever order the routers learn of the move.
//
// One participant chooses the direction of a packet, in the alliance where the packet joins that
// path. All its routers must choose the same for all copies. Each alliance therefore publishes a
// switch time in advance, and its routers compare that with the time in the packet's stamp.

namespace zanmere {

/// Moves each incoming prefix of `next` that is accepted and delegated to its new participant, and
/// withdraws the prefixes that a transfer has taken out of the alliance since `previous`.
/// Returns the addresses of the moved prefixes.
[[nodiscard]] RangeSet advance_transfers(const AllianceState& previous, AllianceState& next);

/// Returns the addresses that can change owner without a quarantine, because every router knows
/// that they are in a transfer. `moved` is the result of `advance_transfers`.
[[nodiscard]] RangeSet find_transferred_ranges(const AllianceState& previous,
                                               const AllianceState& next, const RangeSet& moved);

/// Derives the shared, outgoing, receivable and sendable addresses of `next` from its owned ones.
void update_senders(const AllianceState& previous, AllianceState& next,
                    const std::vector<Claim>& claims, const RangeSet& transferred);

}  // namespace zanmere
