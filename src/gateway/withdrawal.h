#pragma once

#include "base/time.h"
#include "gateway/links.h"

namespace zanmere::gateway {

/// Takes a host with a routing daemon out of routing, and back. While `Settings::routing_state` is
/// `kWithdrawn`, the programs drop the daemon's input, so its sessions end. The daemon then
/// deletes its routes. Copies of them carry the last packets and the router's lease requests.
class Withdrawal {
 public:
  /// Updates the routing state in `settings`, which the caller must save and apply. It ignores
  /// `is_requested` while the host lacks a route to the registry, which only a session can supply.
  void update_state(Settings& settings, bool is_requested, BootTime now);

  /// Returns whether the sessions may end before the next `update_state` that requests it.
  [[nodiscard]] bool is_prepared() const { return snapshot_.has_value(); }
  /// Returns whether the copies remain only for sessions that have failed to return with the
  /// others.
  [[nodiscard]] bool are_sessions_overdue(BootTime now) const { return now >= convergence_time_; }

 private:
  /// What a withdrawal needs to know of the time before the sessions ended.
  struct Snapshot {
    /// The routes to the replicas, the peers and the member's network, and the default routes.
    std::vector<NetlinkMessage> routes;
    std::size_t bgp_connection_count = 0;
    BootTime time;
  };

  /// Returns nothing unless the host has routes to a majority of the replicas.
  std::optional<Snapshot> take_snapshot(const Settings& settings, BootTime now);

  NetlinkSocket socket_{NETLINK_ROUTE};
  /// Present while a withdrawal could start.
  std::optional<Snapshot> snapshot_;
  /// The end of `RoutingState::kRestoring`.
  std::optional<BootTime> restoration_deadline_;
  /// When the first session of that state has had the time to exchange its routes.
  BootTime convergence_time_ = BootTime::max();
  BootTime next_pruning_time_;
};

/// Returns the number of the host's established BGP connections.
[[nodiscard]] std::size_t count_bgp_connections();

/// Deletes the routes that a withdrawal has copied.
void remove_route_copies(NetlinkSocket& socket);

}  // namespace zanmere::gateway
