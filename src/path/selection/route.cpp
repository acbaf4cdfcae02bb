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
/// In first transmissions per acknowledged packet. It allows one resend for each.
constexpr double kMaxLosslessCredit = 4;
/// Routers whose first answers are this close together are about equally near.
constexpr Duration kFirstAnswerWindow = std::chrono::milliseconds(4);
/// New packets yield to resends for this time after a failure, and up to this delay.
constexpr Duration kRecoveryDuration = std::chrono::seconds(4);
constexpr Duration kMaxYieldDelay = std::chrono::milliseconds(400);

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
  has_active_limiter_ = std::ranges::any_of(
      routers_, [&](const Neighbor* router) { return router->limiter.is_active(now); });
  const auto is_ready = [](const Neighbor* router) {
    return router->get_health() == Health::kReady;
  };
  has_heavy_loss_ = std::ranges::any_of(routers_, is_ready) &&
                    std::ranges::all_of(routers_, [&](const Neighbor* router) {
                      return !is_ready(router) || (router->quality.has_heavy_loss(now) &&
                                                   !router->limiter.has_limit(now));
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
  const std::int64_t packet_count = budget.get_unacknowledged_count();
  if (!failover_ && !is_member_ && routers_.size() > 1 && packet_count > 0 &&
      packet_count <= kMaxOrderedPacketCount) {
    failover_ = std::make_unique<Failover>(Failover{.selector = selector_, .start_time = now});
  }
  if (packet_count > 0 && packet_count <= kMaxOrderedPacketCount)
    recovery_end_time_ = now + kRecoveryDuration;
  if (failover_) failover_->failed_routers[find_index(&router)] = true;
}

void Route::record_deliveries(const OutgoingStream::Progress& progress, BootTime now) noexcept {
  budget.remove_unacknowledged_packets(progress.packet_count);
  // A split packet is lost with any of its fragments. With this credit, the budget covers the same
  // loss of datagrams as for whole packets.
  budget.add_credit(2 * std::int64_t{progress.further_fragment_count});
  // The budget keeps resends from sustaining a loss. Once that has ended, the acknowledgements
  // release the deferred resends at a rising rate.
  if (resend_queue.is_empty() && rewind_queue.is_empty()) return;
  const double credit = std::clamp(count_lossless_timeouts(now) - 1, 0.0, kMaxLosslessCredit);
  budget.add_credit(std::lround(credit * progress.packet_count));
}

Duration Route::estimate_packet_interval(const Neighbor& router) const noexcept {
  return (router.quality.get_round_trip().value_or(Duration()) + kMaxAcknowledgementDelay) /
         std::max<std::int64_t>(budget.get_unacknowledged_count(), 1);
}

bool Route::try_yield_to_resend(const Neighbor& router, BootTime now) noexcept {
  // Random loss builds no queue on the link, and in an overload `wait_queue` would only grow.
  const auto is_overloaded = [&](const Neighbor* other) { return other->limiter.is_active(now); };
  if (!is_recovering(now) || !router.quality.get_shedder().has_recent_queue(now) ||
      std::ranges::any_of(routers_, is_overloaded) || wait_queue.is_blocked() ||
      wait_queue.find_packet(now - kMaxYieldDelay)) {
    return false;
  }
  wait_queue.pause_release(estimate_packet_interval(router), now);
  return true;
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
