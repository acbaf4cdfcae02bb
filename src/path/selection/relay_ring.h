#pragma once

#include <bitset>

#include "path/neighbor_table.h"

// The borders of an alliance form a ring in the order of their identifiers. These functions select
// the sibling to which a border relays a packet of `route`.

namespace zanmere {

/// A packet can pass every border of a ring up to this size. In a larger ring, it is relayed at
/// most `Stamp::kMaxRelayCount` times, so that an unreachable destination does not multiply its
/// traffic.
constexpr std::size_t kMaxFullRingSize = 16;

/// Returns the siblings to which this border relays, by their index in `get_siblings`. In a larger
/// ring, those are the first available sibling after each quarter of the ring, because borders with
/// adjacent identifiers often share a site.
[[nodiscard]] std::bitset<kMaxRoutersPerParticipant> select_relay_siblings(
    const NeighborTable& neighbors);

struct RelayHop {
  const Neighbor* sibling;
  /// The packet's relay count on the way to `sibling`.
  unsigned relay_count;
  /// `sibling` relays the route's packets too, so it probably has no path of its own.
  bool is_indirect;
};

/// For a packet that this border cannot send itself. Returns nothing if no sibling is available, if
/// the packet has completed the ring, or if the route's `RelayLimiter` refuses it.
[[nodiscard]] std::optional<RelayHop> select_relay_hop(const NeighborTable& neighbors, Route& route,
                                                       Stamp stamp, Instant now);

/// For a packet that this border could send on a lossy or full link. Returns null unless a sibling
/// may have a better link. Samples go to the other siblings too, which thus learn to avoid this
/// border.
[[nodiscard]] const Neighbor* select_offload_sibling(const NeighborTable& neighbors, Route& route,
                                                     std::uint32_t flow_hash, BootTime now);

}  // namespace zanmere
