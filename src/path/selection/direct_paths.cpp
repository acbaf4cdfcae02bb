#include "path/selection/direct_paths.h"

namespace zanmere {
namespace {

using namespace std::chrono_literals;

constexpr Duration kIdleProbeInterval = 1s;
/// A link overflows until its rate limit has started. Heavy loss therefore ends the use of a path
/// only if this many consecutive polls find it.
constexpr std::uint8_t kMaxLossyPollCount = 5;

/// The loss ratio remembers an overflow for seconds after a limit has ended it.
bool has_uncontrolled_loss(const Neighbor& router, BootTime now) {
  return router.quality.has_heavy_loss(now) &&
         std::ranges::none_of(router.get_channels(), [](const std::unique_ptr<Channel>& channel) {
           return channel->rate.is_tracking();
         });
}

bool has_lasting_loss(const Neighbor& router) {
  return router.lossy_poll_count == kMaxLossyPollCount;
}

/// Returns whether the excess of a full link to `router` takes the hierarchy.
bool has_full_link(const Neighbor& router, BootTime now) {
  return std::ranges::any_of(router.get_channels(), [&](const std::unique_ptr<Channel>& channel) {
    return channel->backlog.is_overloaded(now) && !channel->rate.is_peer_busy();
  });
}

}  // namespace

Route* DirectPaths::find_route(const BatchContext& context, OwnerIndex owner,
                               const StampedPacket& packet) {
  const BootTime now = context.now.boot;
  Route& route = neighbors_.get_route(owner);
  if (!route.has_routers()) return nullptr;
  prober_.check_route(context, route);
  if (route.is_waiting()) return nullptr;
  const Neighbor& router = route.select_router(packet.flow_hash);
  const bool is_usable = router.is_ready() && router.get_peer().has_offer(now) &&
                         router.find_usable_channel(packet.stamp.get_lane()) != nullptr &&
                         !has_lasting_loss(router);
  return is_usable ? &route : nullptr;
}

void DirectPaths::poll_routers(const BatchContext& context) {
  const BootTime now = context.now.boot;
  if (now < next_poll_time_) return;
  next_poll_time_ = now + kDirectPollInterval;
  for (Neighbor* router : neighbors_.get_neighbors()) {
    const Peer& peer = router->get_peer();
    if (!peer.is_direct()) continue;
    router->lossy_poll_count =
        has_uncontrolled_loss(*router, now)
            ? std::min<std::uint8_t>(router->lossy_poll_count + 1, kMaxLossyPollCount)
            : 0;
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
    if (is_ready && !has_lasting_loss(*router) && !has_full_link(*router, now)) continue;
    (is_ready ? peer.state->last_loss_time : peer.state->last_failure_time)
        .store(now, std::memory_order_relaxed);
  }
}

}  // namespace zanmere
