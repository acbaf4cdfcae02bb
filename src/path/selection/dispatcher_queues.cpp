// The part of `Dispatcher` that holds packets and releases them.

#include "base/rate_limiter.h"
#include "path/selection/dispatcher.h"

namespace zanmere {
namespace {

using namespace std::chrono_literals;

constexpr Duration kReleaseInterval = 1ms;
/// One poll drops no more of a backlog, so that the worker continues to read its input.
constexpr int kMaxDropCount = 2048;
/// The spare capacity is unknown, so a backlog leaves just faster than it came at first. Its speed
/// rises by `kReleaseSpeedStep` for each resend timeout without a loss.
constexpr double kMinReleaseSpeed = 1.2;
constexpr double kMaxReleaseSpeed = 4;
constexpr double kReleaseSpeedStep = 0.15;
/// The other borders have just taken over more flows, so they have little spare capacity.
constexpr double kFailoverReleaseSpeed = 1.5;
constexpr RateLimit kRepeatedReturnLimit{.burst_count = 256, .interval = 1ms};
/// Once half of the memory for waiting packets is in use, a route gets no more than this.
constexpr std::size_t kGuaranteedWaitSize = std::size_t{4} << 20;

StampedPacket load_stamped_packet(const PooledBytes& bytes) {
  const ByteView packet = bytes.get_bytes().subspan(kStampSize);
  const Stamp stamp{boost::endian::load_big_u64(bytes.data)};
  return {packet, stamp, hash_lane(packet, stamp.get_lane())};
}

/// Returns whether the direct peer `router` may still get a packet for which the rules name
/// `route`.
bool may_stay_direct(const BatchContext& context, const NeighborTable& neighbors,
                     const Neighbor& router, const Route& route, ByteView packet) {
  if (!router.get_peer().has_offer(context.now.boot)) return false;
  const AddressTable& addresses = context.table.get_addresses();
  const Offerer* receiver = addresses.find_direct_receiver(addresses.find_labels(packet));
  return receiver != nullptr && receiver->owner == router.get_peer().owner &&
         &neighbors.get_route(receiver->voucher) == &route;
}

}  // namespace

void Dispatcher::hold_packet(const BatchContext& context, Route& route,
                             const StampedPacket& packet) {
  if (!route.is_waiting()) neighbors_.add_waiting_route(route, context.now.boot);
  if (!try_queue_packet(route.wait_queue, packet, context.now.boot))
    drop_packet(context, DropReason::kPeerUnreachable, packet);
}

bool Dispatcher::try_queue_packet(WaitQueue& queue, const StampedPacket& packet, BootTime now) {
  BlockPool& pool = neighbors_.get_wait_pool();
  if (queue.get_size() >= kGuaranteedWaitSize && pool.is_half_full()) return false;
  const PooledBytes copy = copy_stamped_packet(packet, pool);
  if (copy.data == nullptr) return false;
  counters_.held_count.add(1);
  queue.add_packet(copy, now);
  return true;
}

BootTime Dispatcher::release_waiting_packets(const BatchContext& context) {
  const BootTime route_deadline = neighbors_.poll_waiting_routes([&](Route& route) {
    // A packet that leaves the failover queue may enter the wait queue.
    const BootTime failover_deadline = release_failover_packets(context, route);
    return std::min(failover_deadline, release_held_packets(context, route));
  });
  return std::min(route_deadline, neighbors_.poll_limited_channels([&](Channel& channel) {
    return release_backlog(context, channel);
  }));
}

BootTime Dispatcher::release_backlog(const BatchContext& context, Channel& channel) {
  const BootTime now = context.now.boot;
  FairQueue& backlog = channel.backlog;
  const Neighbor& router = channel.neighbor;
  if (channel.outgoing.is_down() || channel.peer_worker_index >= router.get_worker_count())
    neighbors_.flush_backlog(channel, now);
  if (backlog.is_empty()) channel.rate.expire_limit(now);
  backlog.update_state(channel.rate, router.quality.get_min_rtt(), now);
  const auto load_packet = [&](const FairQueue::Entry& entry) {
    release_after_batch(neighbors_.get_wait_pool(), entry.packet);
    return StampedPacket{entry.packet.get_bytes().subspan(kStampSize),
                         Stamp{boost::endian::load_big_u64(entry.packet.data)}, entry.flow_hash};
  };
  Route& route = router.get_route();
  for (int drop_count = 0; drop_count < kMaxDropCount; ++drop_count) {
    const std::optional entry = backlog.take_dropped_packet(now);
    if (!entry) break;
    const StampedPacket packet = load_packet(*entry);
    if (route.is_sibling() || packet.stamp.is_returning()) {
      drop_excess(context, channel, packet);
    } else if (Route* current_route = reroute_packet(context, &route, false, packet)) {
      const Hop hop{router, &channel, 0, find_origin(context, router, packet)};
      if (current_route != &route || !try_divert_packet(context, hop, packet))
        drop_excess(context, channel, packet);
    }
  }
  while (!backlog.is_empty() && channel.rate.can_send(now)) {
    const FairQueue::Entry entry = backlog.take_packet();
    StampedPacket packet = load_packet(entry);
    // The packet's sender may have been removed meanwhile, or its destination transferred.
    const bool is_returning = !route.is_sibling() && packet.stamp.is_returning();
    Route* current_route =
        reroute_packet(context, &route, route.is_sibling(), packet, is_returning);
    if (current_route == nullptr) continue;
    if (may_stay_direct(context, neighbors_, router, *current_route, packet.bytes))
      current_route = &route;
    if (current_route == &route ? needs_sibling_decision(context, packet)
                                : !route.is_sibling() && !is_returning) {
      if (packet.stamp.has_flag(Stamp::kResent)) packet.stamp.bits |= Stamp::kDiverted;
      dispatch_packet(context, *current_route, packet);
      continue;
    }
    channel.rate.record_transmission(compute_cost(entry.packet.size));
    transmit_packet(context, channel, packet, entry.path_offset,
                    now > entry.time + FairQueue::kTargetDelay / 2);
  }
  return backlog.is_empty() ? BootTime::max() : channel.rate.get_next_send_time();
}

BootTime Dispatcher::release_failover_packets(const BatchContext& context, Route& route) {
  const BootTime now = context.now.boot;
  WaitQueue* queue = route.find_failover_queue();
  if (queue == nullptr) return BootTime::max();
  if (route.has_pending_resends(now)) return now + kReleaseInterval;
  const BootTime release_time =
      queue->is_empty() ? now : queue->advance_release_time(kFailoverReleaseSpeed, now);
  while (const auto bytes = queue->find_packet(release_time)) {
    const StampedPacket packet = load_stamped_packet(*bytes);
    if (!try_release_packet(context, route, packet)) hold_packet(context, route, packet);
    release_after_batch(neighbors_.get_wait_pool(), queue->take_packet());
  }
  if (!queue->is_empty()) return now + kReleaseInterval;
  route.end_failover();
  return BootTime::max();
}

BootTime Dispatcher::release_held_packets(const BatchContext& context, Route& route) {
  const BootTime now = context.now.boot;
  WaitQueue& queue = route.wait_queue;
  // A packet behind a blocked one may have had a path all along, so each gets one attempt.
  while (const auto bytes = queue.find_packet(now - WaitQueue::kMaxWaitTime)) {
    const StampedPacket packet = load_stamped_packet(*bytes);
    if (!try_release_packet(context, route, packet))
      drop_packet(context, DropReason::kPeerUnreachable, packet);
    release_after_batch(neighbors_.get_wait_pool(), queue.take_packet());
  }
  if (queue.is_empty()) return BootTime::max();

  const double speed = kMinReleaseSpeed + kReleaseSpeedStep * route.count_lossless_timeouts(now);
  const BootTime release_time = queue.advance_release_time(std::min(speed, kMaxReleaseSpeed), now);
  while (const auto bytes = queue.find_packet(release_time)) {
    StampedPacket packet = load_stamped_packet(*bytes);
    // Another border may have a path after a wait. The packet may then enter the ring again, and a
    // few packets may be returned again.
    if (context.table.is_border() && queue.find_packet(now - kRouteCheckInterval) &&
        is_recent(packet.stamp, context.now.wall)) {
      packet.stamp.set_relay_count(0);
      if (packet.stamp.has_flag(Stamp::kReturned) &&
          kRepeatedReturnLimit.take_token(return_refill_time_, now))
        packet.stamp.bits &= ~Stamp::kReturned;
    }
    if (!try_release_packet(context, route, packet)) {
      queue.mark_blocked();
      route.record_loss(now);
      return route.get_next_check_time();
    }
    release_after_batch(neighbors_.get_wait_pool(), queue.take_packet());
  }
  return queue.is_empty() ? BootTime::max() : now + kReleaseInterval;
}

bool Dispatcher::try_release_packet(const BatchContext& context, Route& route,
                                    const StampedPacket& packet) {
  Route* current_route = reroute_packet(context, &route, route.is_sibling(), packet);
  if (current_route == &route)
    return try_route_packet(context, route.select_router(packet.flow_hash), packet,
                            PacketKind::kReleased) != PathAction::kHold;
  if (current_route != nullptr) dispatch_packet(context, *current_route, packet);
  return true;
}

Route* Dispatcher::reroute_packet(const BatchContext& context, Route* previous,
                                  bool was_for_sibling, const StampedPacket& packet,
                                  bool was_returning) {
  const bool is_border = context.table.is_border();
  const Neighbor* previous_router =
      previous != nullptr && previous->has_routers() ? previous->get_routers()[0] : nullptr;
  const OwnerIndex previous_owner =
      previous_router != nullptr ? previous_router->get_peer().owner : kNoOwner;
  // The route of a return leads to the side from which the packet has come.
  const Verdict verdict =
      was_returning && previous_owner < kNoOwner
          ? context.rules.classify_tagged_packet(
                previous_owner, packet.bytes,
                context.table.get_addresses().find_labels(packet.bytes), packet.stamp)
          : context.rules.classify_retained_packet(previous_owner, is_border || was_for_sibling,
                                                   packet.bytes, packet.stamp);
  const std::optional<DropReason> tag_drop_reason = context.header_checker.get_tag_drop_reason();
  if (tag_drop_reason || verdict.action == Action::kDrop) {
    drop_packet(context, tag_drop_reason.value_or(verdict.drop_reason), packet);
    return nullptr;
  }
  Route* route =
      verdict.action == Action::kTag ? &neighbors_.get_route(verdict.next_owner) : nullptr;
  if (!is_border && was_for_sibling && verdict.action == Action::kDeliver) {
    // A delegated packet that this router cannot deliver skips a sibling only for another one.
    const bool may_skip = packet.stamp.get_relay_count() == 0 ||
                          !context.requires_sibling(packet.stamp) ||
                          std::ranges::any_of(neighbors_.get_siblings(), &Neighbor::is_in_ring);
    if (previous_router == nullptr || (may_skip && !previous_router->is_in_ring())) {
      skipped_packets_.push_back({packet, previous_router});
      return nullptr;
    }
    route = previous;
  }
  if (route == nullptr || !route->has_routers()) {
    drop_packet(context, DropReason::kNoRoute, packet);
    return nullptr;
  }
  prober_.check_route(context, *route);
  return route;
}

}  // namespace zanmere
