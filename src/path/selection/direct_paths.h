#pragma once

#include "path/selection/prober.h"

namespace zanmere {

/// Decides which first transmissions take the link to a direct peer (docs/peering.md).
///
/// The rules never name a direct peer, so every resend takes the hierarchy. A full direct path
/// queues like any other, and `Dispatcher` passes the excess of a full link to the hierarchy.
class DirectPaths {
 public:
  /// Both arguments must outlive the object.
  DirectPaths(NeighborTable& neighbors, Prober& prober) : neighbors_(neighbors), prober_(prober) {}

  /// Must follow each `NeighborTable::update_table`.
  void update_table(const ForwardingTable& table, BootTime now) noexcept {
    next_poll_time_ = table.get_addresses().has_direct_peers() ? now : BootTime::max();
  }

  /// Returns the route to the direct peer `owner` if it can take `packet` now, and otherwise null.
  [[nodiscard]] Route* find_route(const BatchContext& context, OwnerIndex owner,
                                  const StampedPacket& packet);

  /// Probes the routers that have an offer. The first packet can then go direct, and the status
  /// shows the state of an idle path.
  void poll_routers(const BatchContext& context);
  [[nodiscard]] BootTime get_next_poll_time() const noexcept { return next_poll_time_; }

 private:
  NeighborTable& neighbors_;
  Prober& prober_;
  BootTime next_poll_time_ = BootTime::max();
};

}  // namespace zanmere
