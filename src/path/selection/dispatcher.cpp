#include "path/selection/dispatcher.h"

#include "base/rate_limiter.h"
#include "net/packet_too_big.h"
#include "path/selection/relay_ring.h"

namespace zanmere {
namespace {

using namespace std::chrono_literals;

constexpr Duration kReleaseInterval = 1ms;
/// The spare capacity is unknown, so a backlog leaves just faster than it came at first. Its speed
/// rises by `kReleaseSpeedStep` for each resend timeout without a loss.
constexpr double kMinReleaseSpeed = 1.2;
constexpr double kMaxReleaseSpeed = 4;
constexpr double kReleaseSpeedStep = 0.15;
/// The other borders have just taken over more flows, so they have little spare capacity.
constexpr double kFailoverReleaseSpeed = 1.5;
constexpr Duration kMaxSpeculationTime = 1s;
/// After this silence of its siblings, a border risks a second copy rather than a loss.
constexpr Duration kMaxDecisionWaitTime = 750ms;
/// Once half of the memory for waiting packets is in use, a route gets no more than this.
constexpr std::size_t kGuaranteedWaitSize = std::size_t{4} << 20;
/// A sibling that has a limit itself may pass an excess packet on once more.
constexpr unsigned kMaxExcessRelayCount = 2;
constexpr RateLimit kRepeatedReturnLimit{.burst_count = 256, .interval = 1ms};
constexpr RateLimit kIdleResendLimit{.burst_count = 4, .interval = kReleaseInterval};
constexpr RateLimit kMtuReportLimit{.burst_count = 100, .interval = 1ms};

StampedPacket load_stamped_packet(const PooledBytes& bytes) {
  const ByteView packet = bytes.get_bytes().subspan(kStampSize);
  const Stamp stamp{boost::endian::load_big_u64(bytes.data)};
  return {packet, stamp, hash_lane(packet, stamp.get_lane())};
}

WaitQueue& get_deferral_queue(Route& route, ResendPriority priority) {
  return priority == ResendPriority::kLow ? route.rewind_queue : route.resend_queue;
}

/// Returns whether a border may have missed the switch time of a transfer of the packet's
/// destination. Its siblings may then send another copy to the other owner, so one of them must
/// select the owner of this copy too. A sibling that knows the time has renewed its lease, and is
/// ready.
bool needs_sibling_decision(const BatchContext& context, std::span<Neighbor* const> siblings,
                            const StampedPacket& packet) {
  if (context.is_ready || !context.table.is_border()) return false;
  const AddressTable& addresses = context.table.get_addresses();
  const AddressClass& destination =
      addresses.get_class(addresses.find_labels(packet.bytes).destination);
  const auto may_decide = [&](const Neighbor* sibling) {
    const BootTime now = context.now.boot;
    return sibling->get_peer().state->reachability == Reachability::kReady &&
           now < sibling->get_failure_time().value_or(now) + kMaxDecisionWaitTime;
  };
  return std::ranges::count(destination.previous_owners, compute_time_slot(WallTime::max()),
                            &AddressClass::PreviousOwner::switch_slot) > 0 &&
         std::ranges::any_of(siblings, may_decide);
}

/// The next hop must not take a packet that has completed the ring for a return.
StampedPacket make_onward_packet(const Neighbor& router, StampedPacket packet) {
  if (packet.stamp.is_returning() && !router.get_route().is_sibling())
    packet.stamp.set_relay_count(Stamp::kMaxRelayCount - 1);
  return packet;
}

bool may_offload_packet(const BatchContext& context, const Neighbor& router,
                        const StampedPacket& packet) {
  return context.table.is_border() && is_recent(packet.stamp, context.now.wall) &&
         context.rules.may_relay_packet(router.get_peer().side, packet.bytes, packet.stamp);
}

/// Returns the participant from which a border gets a packet that leaves on `next_side`, or
/// `kNoOwner`.
OwnerIndex find_previous_owner(const BatchContext& context, Side next_side, ByteView packet) {
  const AddressClass& source =
      context.rules.resolve_source(packet, context.table.get_addresses().find_labels(packet));
  return source.get_users(get_other_side(next_side)).sender;
}

}  // namespace

bool is_passing_member_ring(const BatchContext& context, const Neighbor& router, Stamp stamp) {
  return !context.table.is_border() && router.get_route().is_sibling() &&
         stamp.get_relay_count() == 0;
}

void Dispatcher::dispatch_packet(const BatchContext& context, Route& route,
                                 const StampedPacket& packet) {
  if (!route.has_routers()) return drop_packet(context, DropReason::kNoRoute, packet);
  prober_.check_route(context, route);
  if (packet.sender < kNoOwner && try_detour_packet(context, route, packet)) return;
  Neighbor& router = route.select_router(packet.flow_hash);
  if (!admit_packet(context, router, packet, /*is_resend=*/false)) return;
  route.budget.record_first_transmission();
  if (route.has_heavy_loss() && packet.stamp.get_relay_count() == 0 &&
      try_offload_packet(context, router, packet)) {
    return;
  }
  if (route.is_flow_in_failover(packet.flow_hash) &&
      try_queue_packet(*route.find_failover_queue(), packet, context.now.boot)) {
    return;
  }
  if (!route.wait_queue.is_idle() && !route.wait_queue.is_blocked())
    return hold_packet(context, route, packet);
  send_packet(context, router, packet);
}

void Dispatcher::send_redundant_copy(const BatchContext& context, const Neighbor& router,
                                     const StampedPacket& packet, unsigned path_offset) {
  Channel* channel = router.find_usable_channel(packet.stamp.get_lane());
  if (channel == nullptr || needs_sibling_decision(context, neighbors_.get_siblings(), packet))
    return;
  const PooledBytes copy = copy_stamped_packet(packet, neighbors_.get_retention_pool());
  if (copy.data == nullptr) return;
  release_after_batch(neighbors_.get_retention_pool(), copy);
  counters_.resent_count.add(1);
  const unsigned path_index = channel->outgoing.select_path(
      packet.get_path_slot() % router.get_path_count() + path_offset + kMaxPathCount / 2,
      kMaxPathCount);
  encoder_.add_redundant_copy(context, *channel, path_index, copy);
}

bool Dispatcher::admit_packet(const BatchContext& context, Neighbor& router,
                              const StampedPacket& packet, bool is_resend) {
  const BootTime now = context.now.boot;
  if (!router.limiter.is_active(now) ||
      router.limiter.admit_packet(find_origin(context, router, packet), packet.bytes.size(),
                                  is_resend, now, get_traffic_class(packet.bytes))) {
    return true;
  }
  // These packets are resends, which the budgets of their senders limit.
  if (is_passing_member_ring(context, router, packet.stamp)) return true;
  // Until a limit starts, the flows of one slow router can still move to the others.
  const auto has_capacity = [&](const Neighbor* other) {
    return other->get_health() == Health::kReady && !other->limiter.is_full(now);
  };
  if (!router.limiter.is_limiting() &&
      std::ranges::any_of(router.get_route().get_routers(), has_capacity)) {
    return true;
  }
  // A relayed packet is offloaded again only after a timeout, so that it cannot loop.
  if (!router.limiter.is_limiting() && !is_resend && packet.stamp.get_relay_count() > 0)
    return true;
  const bool is_offloaded = router.limiter.is_limiting()
                                ? try_offload_excess(context, router, packet)
                                : try_offload_packet(context, router, packet);
  if (!is_offloaded) drop_packet(context, DropReason::kOverload, packet);
  return false;
}

bool Dispatcher::try_offload_excess(const BatchContext& context, Neighbor& router,
                                    StampedPacket packet) {
  const BootTime now = context.now.boot;
  const std::span siblings = neighbors_.get_siblings();
  const unsigned relay_count = packet.stamp.get_relay_count();
  if (!context.table.is_border() || siblings.empty() || router.get_route().is_sibling() ||
      relay_count >= kMaxExcessRelayCount) {
    return false;
  }
  const Neighbor* sibling = router.offloader.select_sibling(router, siblings, packet, now);
  // Samples tell the siblings that this border has no spare capacity.
  if (sibling == nullptr) {
    const std::optional<unsigned> sample_number = router.get_route().relay_limiter.take_sample(now);
    if (!sample_number) return false;
    sibling = siblings[*sample_number % siblings.size()];
  }
  if (!may_offload_packet(context, router, packet)) return false;
  packet.stamp.set_relay_count(relay_count + 1);
  return try_redirect_packet(context, *sibling, packet);
}

// The validated source address determines the previous participant. If that is a member, the stamp
// is ignored, because the member could forge it.
OriginKey Dispatcher::find_origin(const BatchContext& context, const Neighbor& router,
                                  const StampedPacket& packet) const {
  if (!context.table.is_border()) return 0;
  // A second lookup for each packet would lower the capacity just when it is short.
  const OwnerIndex sender =
      packet.sender < kNoOwner ? packet.sender
                               : find_previous_owner(context, router.get_peer().side, packet.bytes);
  const bool is_from_member = sender != kNoOwner && neighbors_.get_route(sender).is_member();
  return OriginKey{sender} << 16 | (is_from_member ? 0 : packet.stamp.get_origin());
}

bool Dispatcher::try_detour_packet(const BatchContext& context, const Route& route,
                                   const StampedPacket& packet) {
  const Neighbor* sibling = route.get_detour();
  if (sibling == nullptr || !sibling->is_ready() ||
      packet.stamp.has_flag(Stamp::kResent | Stamp::kReturned) ||
      sibling->find_usable_channel(packet.stamp.get_lane()) == nullptr ||
      (packet.flow_hash >> 16) % kFullWeight >= sibling->quality.get_weight(context.now.boot) ||
      !context.rules.may_relay_packet(route.get_routers()[0]->get_peer().side, packet.bytes,
                                      packet.stamp)) {
    return false;
  }
  return try_redirect_packet(context, *sibling, packet);
}

bool Dispatcher::try_send_packet(const BatchContext& context, const Neighbor& router,
                                 const StampedPacket& packet, unsigned path_offset) {
  if (needs_sibling_decision(context, neighbors_.get_siblings(), packet))
    return try_relay_packet(context, router, packet, path_offset);
  return try_transmit_packet(context, router, make_onward_packet(router, packet), path_offset) ||
         try_relay_packet(context, router, packet, path_offset);
}

bool Dispatcher::try_transmit_packet(const BatchContext& context, const Neighbor& router,
                                     const StampedPacket& packet, unsigned path_offset) {
  Channel* channel = router.find_usable_channel(packet.stamp.get_lane());
  if (channel == nullptr) return false;
  if (packet.measure_datagram() > channel->outgoing.get_mtu_search().get_upper_bound())
    report_mtu(context, *channel, packet);
  const unsigned usual_index =
      channel->outgoing.select_path(packet.get_path_slot(), router.get_path_count());
  const unsigned path_index =
      channel->outgoing.select_path(usual_index + path_offset, kMaxPathCount);
  encoder_.add_packet(context, *channel, path_index, packet);
  return true;
}

bool Dispatcher::try_redirect_packet(const BatchContext& context, const Neighbor& router,
                                     const StampedPacket& packet, unsigned path_offset) {
  prober_.check_route(context, router.get_route());
  router.get_route().budget.record_first_transmission();
  return try_transmit_packet(context, router, packet, path_offset);
}

bool Dispatcher::try_offload_packet(const BatchContext& context, const Neighbor& router,
                                    StampedPacket packet) {
  if (!may_offload_packet(context, router, packet)) return false;
  const Neighbor* sibling =
      select_offload_sibling(neighbors_, router.get_route(), packet.flow_hash, context.now.boot);
  packet.stamp.set_relay_count(1);
  return sibling != nullptr && try_redirect_packet(context, *sibling, packet);
}

bool Dispatcher::try_relay_packet(const BatchContext& context, const Neighbor& router,
                                  StampedPacket packet, unsigned path_offset) {
  if (!context.table.is_border()) return false;
  if (router.is_unprobed()) {
    monitor_.raise_retention_time(router, context.now.boot);
    return false;
  }
  const Side next_side = router.get_peer().side;
  if (!context.rules.may_relay_packet(next_side, packet.bytes, packet.stamp))
    return try_return_packet(context, next_side, packet);
  const auto hop = select_relay_hop(neighbors_, router.get_route(), packet.stamp, context.now);
  const auto has_failed = [](const Neighbor* sibling) {
    return sibling->get_health() == Health::kDown && !sibling->is_unprobed();
  };
  // The previous hop tries each border, so a packet need not pass the whole ring for each of them.
  const bool prefers_return = !hop || hop->is_indirect || packet.stamp.get_relay_count() > 0;
  if (prefers_return && std::ranges::any_of(neighbors_.get_siblings(), has_failed) &&
      try_return_packet(context, next_side, packet)) {
    return true;
  }
  if (!hop) return false;
  packet.stamp.set_relay_count(hop->relay_count);
  return try_redirect_packet(context, *hop->sibling, packet, path_offset);
}

// One link can lead to both the next hops and the siblings. The previous hop then acts as the
// relay.
bool Dispatcher::try_return_packet(const BatchContext& context, Side next_side,
                                   StampedPacket packet) {
  if (packet.stamp.has_flag(Stamp::kReturned)) return false;
  const OwnerIndex sender = find_previous_owner(context, next_side, packet.bytes);
  if (sender == kNoOwner) return false;
  Route& route = neighbors_.get_route(sender);
  if (!route.has_routers()) return false;
  prober_.check_route(context, route);
  const Neighbor& router = route.select_router(packet.flow_hash);
  packet.stamp.mark_returning();
  return try_redirect_packet(context, router, packet);
}

// The border gains nothing by this that it could not do by relaying the packet itself.
bool Dispatcher::accept_returned_packet(const BatchContext& context, const Neighbor& sender,
                                        StampedPacket packet) {
  Route& route = sender.get_route();
  const Verdict verdict = context.rules.classify_retained_packet(
      sender.get_peer().owner, context.table.is_border(), packet.bytes, packet.stamp);
  if (verdict.action != Action::kTag || verdict.next_owner != sender.get_peer().owner ||
      route.is_member() || route.is_sibling() || !route.has_routers()) {
    return false;
  }
  packet.stamp.set_relay_count(0);
  packet.stamp.set_resend_count(0);
  route.budget.record_first_transmission();
  prober_.check_route(context, route);
  const std::span routers = route.get_routers();
  ReturnHistory::RouterSet& visited_routers =
      return_history_.get_visited_routers(mix_bits(packet.flow_hash) + packet.stamp.get_identity());
  visited_routers[route.find_index(&sender)] = true;
  // The visited routers have no path, so even a lossy router is better.
  const Neighbor* router = &route.select_other_router(packet.flow_hash, &sender);
  std::size_t candidate_count = 0;
  for (std::size_t offset = 0; offset < routers.size(); ++offset) {
    const std::size_t index = (packet.flow_hash + offset) % routers.size();
    if (!routers[index]->is_ready() ||
        routers[index]->find_usable_channel(packet.stamp.get_lane()) == nullptr) {
      continue;
    }
    // The packet may have been lost on its way to a router that counts as visited.
    if (router == &sender) router = routers[index];
    if (visited_routers[index]) continue;
    ++candidate_count;
    if (visited_routers[route.find_index(router)]) router = routers[index];
  }
  visited_routers[route.find_index(router)] = true;
  // Only the last candidate must keep the packet.
  if (candidate_count > 1 && is_recent(packet.stamp, context.now.wall))
    packet.stamp.bits &= ~Stamp::kReturned;
  send_packet(context, *router, packet);
  return true;
}

// If only the reverse direction is congested, the router still receives everything. New packets
// therefore continue to go there for a while, and wait only after their own timeout.
void Dispatcher::handle_missing_path(const BatchContext& context, const Neighbor& router,
                                     StampedPacket packet) {
  const std::optional<BootTime> failure_time = router.get_failure_time();
  if (!failure_time || context.now.boot > *failure_time + kMaxSpeculationTime ||
      router.get_worker_count() == 0 || router.are_both_starved() ||
      router.get_route().is_sibling() || packet.stamp.get_resend_count() > 0 ||
      needs_sibling_decision(context, neighbors_.get_siblings(), packet)) {
    return hold_packet(context, router.get_route(), packet);
  }
  router.get_route().budget.grant_resend();
  Channel& channel = *router.get_channels()[packet.stamp.get_lane() % router.get_worker_count()];
  encoder_.add_packet(context, channel, packet.get_path_slot() % router.get_path_count(),
                      make_onward_packet(router, packet));
}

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
  return neighbors_.poll_waiting_routes([&](Route& route) {
    // A packet that leaves another queue may enter the wait queue.
    const BootTime failover_deadline = release_failover_packets(context, route);
    const BootTime resend_deadline =
        release_deferred_resends(context, route, ResendPriority::kNormal);
    const BootTime rewind_deadline = release_deferred_resends(context, route, ResendPriority::kLow);
    return std::min({failover_deadline, resend_deadline, rewind_deadline,
                     release_held_packets(context, route)});
  });
}

void Dispatcher::defer_resend(const BatchContext& context, Route& route, StampedPacket packet,
                              ResendPriority priority) {
  packet.stamp.bits |= Stamp::kResent | Stamp::kDiverted;
  if (!route.is_waiting()) neighbors_.add_waiting_route(route, context.now.boot);
  if (!try_queue_packet(get_deferral_queue(route, priority), packet, context.now.boot))
    drop_packet(context, DropReason::kUnacknowledged, packet);
}

BootTime Dispatcher::release_deferred_resends(const BatchContext& context, Route& route,
                                              ResendPriority priority) {
  const BootTime now = context.now.boot;
  WaitQueue& queue = get_deferral_queue(route, priority);
  if (queue.is_empty()) return BootTime::max();
  // Without a loss, one packet may leave in each interval even if no traffic refills the budget.
  if (route.count_lossless_timeouts(now) >= 1 &&
      kIdleResendLimit.take_token(idle_resend_refill_time_, now))
    route.budget.grant_resend();
  while (const auto bytes = queue.find_packet(now)) {
    const StampedPacket packet = load_stamped_packet(*bytes);
    prober_.check_route(context, route);
    Neighbor& router = route.select_router(packet.flow_hash);
    // Under a limit, a heavy origin's resend would only displace one of its new packets.
    if (queue.find_packet(now - WaitQueue::kMaxWaitTime) ||
        (router.limiter.has_limit(now) &&
         router.limiter.is_heavy(find_origin(context, router, packet)))) {
      drop_packet(context, DropReason::kUnacknowledged, packet);
    } else if (!route.budget.take_resend(priority)) {
      break;
    } else if (admit_packet(context, router, packet, /*is_resend=*/true)) {
      counters_.resent_count.add(1);
      if (!try_release_packet(context, route, packet)) hold_packet(context, route, packet);
    }
    release_after_batch(neighbors_.get_wait_pool(), queue.take_packet());
  }
  return queue.is_empty() ? BootTime::max() : now + kReleaseInterval;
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
  if (queue.is_idle()) return BootTime::max();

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
  return queue.is_idle() ? BootTime::max() : now + kReleaseInterval;
}

bool Dispatcher::try_release_packet(const BatchContext& context, Route& route,
                                    const StampedPacket& packet) {
  Route* current_route = reroute_packet(context, &route, route.is_sibling(), packet);
  if (current_route == &route)
    return try_send_packet(context, route.select_router(packet.flow_hash), packet);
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

void Dispatcher::report_mtu(const BatchContext& context, Channel& channel,
                            const StampedPacket& packet) {
  const std::size_t size = measure_packet_too_big(packet.bytes);
  if (!packet.stamp.has_flag(Stamp::kReportsMtu) || size == 0 ||
      channel.neighbor.get_route().is_sibling() ||
      !kMtuReportLimit.take_token(report_refill_time_, context.now.boot)) {
    return;
  }
  const std::span message = allocate_temporary(size);
  if (message.empty()) return;
  const std::size_t mtu =
      channel.outgoing.get_mtu_search().get_upper_bound() - kTagHeaderSize - kStampSize;
  write_packet_too_big(packet.bytes, mtu, message);
  mtu_reports_.emplace_back(message);
}

std::span<std::uint8_t> Dispatcher::allocate_temporary(std::size_t size) {
  const PooledBytes bytes = neighbors_.get_retention_pool().allocate_bytes(size);
  release_after_batch(neighbors_.get_retention_pool(), bytes);
  return bytes.get_bytes();
}

void Dispatcher::send_batch(const BatchContext& context) {
  encoder_.send_batch(context);
  for (const auto& [pool, bytes] : temporaries_) pool->release_bytes(bytes);
  temporaries_.clear();
}

void Dispatcher::drop_packet(const BatchContext& context, DropReason reason,
                             const StampedPacket& packet) {
  counters_.record_drop(reason, /*is_from_inside=*/!context.table.is_border(), context.now,
                        packet.bytes);
}

}  // namespace zanmere
