#include "path/selection/direct_paths.h"

namespace zanmere {
namespace {

using namespace std::chrono_literals;

constexpr Duration kIdleProbeInterval = 1s;

/// Returns whether loss or a rate limit moves flows from `router` to the hierarchy.
bool is_lossy(const Neighbor& router, BootTime now) {
  const Route& route = router.get_route();
  // Only a route with traffic is checked.
  return router.quality.get_weight(now) < kFullWeight ||
         (now < route.get_next_check_time() && !route.can_bypass_dispatcher(now));
}

}  // namespace

Route* DirectPaths::find_route(const BatchContext& context, OwnerIndex owner,
                               const StampedPacket& packet) {
  const BootTime now = context.now.boot;
  Route& route = neighbors_.get_route(owner);
  if (!route.has_routers()) return nullptr;
  prober_.check_route(context, route);
  if (!route.can_bypass_dispatcher(now)) return nullptr;
  const Neighbor& router = route.select_router(packet.flow_hash);
  const bool is_usable = router.is_ready() && router.get_peer().has_offer(now) &&
                         router.find_usable_channel(packet.stamp.get_lane()) != nullptr &&
                         (packet.flow_hash >> 16) % kFullWeight < router.quality.get_weight(now);
  return is_usable ? &route : nullptr;
}

void DirectPaths::poll_routers(const BatchContext& context) {
  const BootTime now = context.now.boot;
  if (now < next_poll_time_) return;
  next_poll_time_ = now + kDirectPollInterval;
  for (Neighbor* router : neighbors_.get_neighbors()) {
    const Peer& peer = router->get_peer();
    if (!peer.is_direct()) continue;
    if (!peer.has_offer(now) || !peer.link.sending_seed_index) {
      router->publish_reachability(Reachability::kUnknown);
      continue;
    }
    const bool is_ready = router->get_health() == Health::kReady;
    const Duration outage = now - router->get_failure_time().value_or(now);
    const Duration interval = is_ready
                                  ? kIdleProbeInterval
                                  : std::clamp(outage / 4, kDirectPollInterval, kIdleProbeInterval);
    if (now >= router->get_last_probe_time() + interval) prober_.probe_neighbor(context, *router);
    if (is_ready && !is_lossy(*router, now)) continue;
    (is_ready ? peer.state->last_loss_time : peer.state->last_failure_time)
        .store(now, std::memory_order_relaxed);
  }
}

}  // namespace zanmere
