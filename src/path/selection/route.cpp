#include "path/selection/route.h"

namespace zanmere {
namespace {

/// A failover queues about three times as many packets as are unacknowledged when it starts. Above
/// this count, the work could overflow a busy worker's input queue, and loss is worse than
/// reordering.
constexpr std::int64_t kMaxOrderedPacketCount = 16'384;
/// Covers the resend timeout of a round trip of 250 ms.
constexpr Duration kMaxFailoverWaitTime = std::chrono::milliseconds(350);
/// A detour that has failed or overflowed is not tried again for this time.
constexpr Duration kDetourRetryInterval = std::chrono::seconds(20);
/// Routers whose first answers are this close together are about equally near.
constexpr Duration kFirstAnswerWindow = std::chrono::milliseconds(4);

}  // namespace

bool Route::update_selection(const Neighbor* detour, BootTime now) {
  next_check_time_ = now + kRouteCheckInterval;
  detour_ = now >= next_detour_time_ ? detour : nullptr;
  // The first router to answer would get all flows for a moment, and moving them would reorder
  // them. A new route therefore selects its unprobed routers, which makes the packets wait.
  start_time_ = std::min(start_time_, now);
  Duration min_rtt = kTimestampTolerance;
  for (const Neighbor* router : routers_)
    min_rtt = std::min(min_rtt, router->quality.get_min_rtt());
  const BootTime start_deadline = start_time_ + min_rtt + kFirstAnswerWindow;
  const bool is_starting =
      now < start_deadline && std::ranges::any_of(routers_, &Neighbor::is_unprobed);
  if (is_starting) next_check_time_ = std::min(next_check_time_, start_deadline);
  boost::container::small_vector<NextHopSelector::Candidate, kMaxRoutersPerParticipant> candidates;
  for (Neighbor* router : routers_) {
    const Health start_health = router->is_unprobed() ? Health::kReady : Health::kDown;
    candidates.push_back({router->get_peer().rendezvous_key,
                          is_starting ? start_health : router->get_health(), &router->quality});
  }
  selector_.update_candidates({candidates.data(), candidates.size()}, now);
  has_limited_router_ = std::ranges::any_of(routers_, &Neighbor::is_limited);
  const auto is_ready = [](const Neighbor* router) {
    return router->get_health() == Health::kReady;
  };
  has_heavy_loss_ =
      std::ranges::any_of(routers_, is_ready) &&
      std::ranges::all_of(routers_, [&](const Neighbor* router) {
        return !is_ready(router) || (router->quality.has_heavy_loss(now) && !router->is_limited());
      });
  is_bypass_disabled_ = false;
  update_bypass();
  return std::exchange(has_new_failure_, false);
}

void Route::record_sibling_relay(const Neighbor& sibling, BootTime now) {
  relay_limiter.record_sibling_relay(sibling.get_peer().link.peer_id, now);
  if (detour_ != &sibling) return;
  next_detour_time_ = now + kDetourRetryInterval;
  request_check();
}

void Route::record_failure(const Neighbor& router, BootTime now) {
  request_check();
  has_new_failure_ = true;
  // Resends to a member's other router wait there for the failed one, so they are overtaken anyway.
  const std::int64_t packet_count = unacknowledged_count;
  if (!failover_ && !is_member_ && routers_.size() > 1 && packet_count > 0 &&
      packet_count <= kMaxOrderedPacketCount) {
    failover_ = std::make_unique<Failover>(Failover{.selector = selector_, .start_time = now});
  }
  if (failover_) failover_->failed_routers[find_index(&router)] = true;
}

Duration Route::estimate_packet_interval(const Neighbor& router) const noexcept {
  return (router.quality.get_round_trip().value_or(Duration()) + kMaxAcknowledgementDelay) /
         std::max<std::int64_t>(unacknowledged_count, 1);
}

double Route::count_lossless_timeouts(BootTime now) const noexcept {
  Duration timeout = kTimestampTolerance;
  for (const Neighbor* router : routers_)
    timeout = std::min(timeout, router->quality.get_timeout());
  return std::chrono::duration<double>(now - loss_time_) / timeout;
}

bool Route::has_pending_resends(BootTime now) const noexcept {
  const BootTime start_time = failover_->start_time;
  const auto has_earlier_datagram = [&](const std::unique_ptr<Channel>& channel) {
    return channel->outgoing.get_oldest_send_time().value_or(BootTime::max()) <= start_time;
  };
  return now < start_time + kMaxFailoverWaitTime &&
         std::ranges::any_of(routers_, [&](const Neighbor* router) {
           return router->get_failure_time() &&
                  std::ranges::any_of(router->get_channels(), has_earlier_datagram);
         });
}

}  // namespace zanmere
