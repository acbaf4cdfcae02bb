#include "path/dispatcher.h"

#include "base/rate_limiter.h"
#include "net/packet_too_big.h"
#include "path/duplicate_filter.h"

namespace zanmere {
namespace {

using namespace std::chrono_literals;

constexpr Duration kReleaseInterval = 1ms;
constexpr Duration kMaxSpeculationTime = 1s;
/// Once half of the memory for waiting packets is in use, a route gets no more than this.
constexpr std::size_t kGuaranteedWaitSize = std::size_t{4} << 20;
/// The last router still accepts a packet that is resent at this age.
constexpr Duration kMaxStampAge = DuplicateFilter::kMaxAge - 400ms;
constexpr RateLimit kRepeatedReturnLimit{.burst_count = 64, .interval = 4ms};
constexpr RateLimit kMtuReportLimit{.burst_count = 100, .interval = 1ms};

StampedPacket load_stamped_packet(const PooledBytes& bytes) {
  const ByteView packet = bytes.get_bytes().subspan(kStampSize);
  const Stamp stamp{boost::endian::load_big_u64(bytes.data)};
  return {packet, stamp, hash_lane(packet, stamp.get_lane())};
}

/// During a transfer, a border that retries a packet may send it towards the other owner. Taking
/// such a packet for a returned one would put it in a loop.
bool may_be_reversed(const BatchContext& context, ByteView packet, Side side) {
  const AddressTable& addresses = context.table.get_addresses();
  const PacketLabels labels = addresses.find_labels(packet);
  return addresses.get_class(labels.destination).is_in_transfer &&
         context.rules.resolve_source(packet, labels).get_users(side).sender != kNoOwner;
}

/// Returns the participant from which a border gets a packet that leaves on `next_side`, or
/// `kNoOwner`.
OwnerIndex find_previous_owner(const BatchContext& context, Side next_side, ByteView packet) {
  const AddressClass& source =
      context.rules.resolve_source(packet, context.table.get_addresses().find_labels(packet));
  return source.get_users(next_side == Side::kUpper ? Side::kLower : Side::kUpper).sender;
}

}  // namespace

bool is_recent(Stamp stamp, WallTime now) noexcept {
  const TimeSlot slot = stamp.get_slot(compute_time_slot(now));
  return slot > compute_time_slot(now - kMaxStampAge) &&
         slot <= compute_time_slot(now + kTimestampTolerance);
}

void Dispatcher::dispatch_packet(const BatchContext& context, Route& route,
                                 const StampedPacket& packet) {
  if (!route.has_routers()) return drop_packet(context, DropReason::kNoRoute, packet);
  prober_.check_route(context, route);
  if (packet.sender < kNoOwner && try_detour_packet(context, route, packet)) return;
  Neighbor& router = route.select_router(packet.flow_hash);
  if (!admit_packet(context, router, packet, /*is_resend=*/false)) return;
  route.budget.record_first_transmission();
  if (route.is_flow_in_failover(packet.flow_hash) &&
      try_queue_packet(*route.find_failover_queue(), packet, context.now.boot)) {
    return;
  }
  if (!route.wait_queue.is_empty() && !route.wait_queue.is_blocked())
    return hold_packet(context, route, packet);
  send_packet(context, router, packet);
}

void Dispatcher::send_redundant_copy(const BatchContext& context, const Neighbor& router,
                                     const StampedPacket& packet, unsigned path_offset) {
  Channel* channel = router.find_usable_channel(packet.stamp.get_lane());
  if (channel == nullptr) return;
  const PooledBytes copy = copy_stamped_packet(packet, neighbors_.get_retention_pool());
  if (copy.data == nullptr) return;
  release_after_batch(neighbors_.get_retention_pool(), copy);
  counters_.resent_count.add(1);
  const unsigned path_index = channel->outgoing.select_path(
      packet.get_path_slot() % router.get_path_count() + path_offset + kMaxPathCount / 2,
      kMaxPathCount);
  encoder_.split_packet(context, *channel, path_index, copy, /*is_redundant=*/true);
}

bool Dispatcher::admit_packet(const BatchContext& context, Neighbor& router,
                              const StampedPacket& packet, bool is_resend) {
  const BootTime now = context.now.boot;
  if (!router.limiter.is_active(now) ||
      router.limiter.admit_packet(find_origin(context, router, packet), packet.bytes.size(),
                                  is_resend, now)) {
    return true;
  }
  // Until a limit starts, the flows of one slow router can still move to the others.
  const auto has_capacity = [&](const Neighbor* other) {
    return other->get_health() == Health::kReady && !other->limiter.is_full(now);
  };
  if (!router.limiter.is_limiting() &&
      std::ranges::any_of(router.get_route().get_routers(), has_capacity)) {
    return true;
  }
  drop_packet(context, DropReason::kOverload, packet);
  return false;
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
      (packet.flow_hash >> 16) % kFullWeight >= sibling->quality.get_weight(context.now.boot)) {
    return false;
  }
  prober_.check_route(context, sibling->get_route());
  sibling->get_route().budget.record_first_transmission();
  return try_send_packet(context, *sibling, packet);
}

// The siblings form a ring, so a packet visits each at most once before it is back.
bool Dispatcher::try_relay_packet(const BatchContext& context, const Neighbor& router,
                                  StampedPacket packet, unsigned path_offset) {
  if (!context.table.is_border()) return false;
  if (router.is_unprobed()) {
    monitor_.raise_retention_time(router, context.now.boot);
    return false;
  }
  const std::span siblings = neighbors_.get_siblings();
  const unsigned relay_count = packet.stamp.get_relay_count();
  const unsigned ring_size = std::min<std::size_t>(siblings.size() + 1, Stamp::kMaxRelayCount);
  if (!context.rules.may_relay_packet(router.get_peer().side, packet.bytes, packet.stamp) ||
      !router.get_route().relay_limiter.admit_relay(relay_count, ring_size, context.now.boot)) {
    return false;
  }
  packet.stamp.set_relay_count(relay_count + 1);
  bool is_any_sibling_down = false;
  const std::size_t first_index = neighbors_.count_preceding_siblings();
  for (std::size_t offset = 0; offset < siblings.size(); ++offset) {
    const Neighbor& sibling = *siblings[(first_index + offset) % siblings.size()];
    prober_.check_route(context, sibling.get_route());
    if (sibling.is_unprobed()) return false;
    const Health health = sibling.get_health();
    is_any_sibling_down |= health == Health::kDown;
    if (health != Health::kReady) continue;
    sibling.get_route().budget.record_first_transmission();
    return try_send_packet(context, sibling, packet, path_offset);
  }
  return is_any_sibling_down && try_return_packet(context, router.get_peer().side, packet);
}

// One link can lead to both the next hops and the siblings. The previous hop then acts as the
// relay.
bool Dispatcher::try_return_packet(const BatchContext& context, Side next_side,
                                   StampedPacket packet) {
  if (packet.stamp.has_flag(Stamp::kReturned) ||
      !context.rules.may_return_packet(packet.bytes, packet.stamp))
    return false;
  const OwnerIndex sender = find_previous_owner(context, next_side, packet.bytes);
  if (sender == kNoOwner) return false;
  Route& route = neighbors_.get_route(sender);
  if (!route.has_routers()) return false;
  prober_.check_route(context, route);
  const Neighbor& router = route.select_router(packet.flow_hash);
  if (router.get_health() == Health::kDown) return false;
  route.budget.record_first_transmission();
  packet.stamp.bits |= Stamp::kReturned;
  return try_send_packet(context, router, packet);
}

// The border gains nothing by this that it could not do by relaying the packet itself.
bool Dispatcher::accept_returned_packet(const BatchContext& context, const Neighbor& sender,
                                        StampedPacket packet) {
  Route& route = sender.get_route();
  const Verdict verdict = context.rules.classify_retained_packet(
      sender.get_peer().owner, context.table.is_border(), packet.bytes, packet.stamp);
  if (verdict.action != Action::kTag || verdict.next_owner != sender.get_peer().owner ||
      route.is_member() || !route.has_routers() ||
      may_be_reversed(context, packet.bytes, sender.get_peer().side)) {
    return false;
  }
  packet.stamp.set_relay_count(0);
  packet.stamp.set_resend_count(0);
  route.budget.record_first_transmission();
  prober_.check_route(context, route);
  // `sender` has no path, so even a lossy router is better.
  const Neighbor* router = &route.select_other_router(packet.flow_hash, &sender);
  for (const Neighbor* other : route.get_routers()) {
    if (router == &sender && other->find_usable_channel(packet.stamp.get_lane()) != nullptr)
      router = other;
  }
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
      router.get_route().is_sibling() || packet.stamp.get_resend_count() > 0) {
    return hold_packet(context, router.get_route(), packet);
  }
  router.get_route().budget.grant_resend();
  Channel& channel = *router.get_channels()[packet.stamp.get_lane() % router.get_worker_count()];
  encoder_.add_packet(context, channel, packet.get_path_slot() % router.get_path_count(), packet);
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
    // A packet that leaves the failover queue may enter the wait queue.
    const BootTime failover_deadline = release_failover_packets(context, route);
    return std::min(failover_deadline, release_held_packets(context, route));
  });
}

BootTime Dispatcher::release_failover_packets(const BatchContext& context, Route& route) {
  const BootTime now = context.now.boot;
  WaitQueue* queue = route.find_failover_queue();
  if (queue == nullptr) return BootTime::max();
  if (route.has_pending_resends(now)) return now + kReleaseInterval;
  const BootTime release_time = queue->is_empty() ? now : queue->advance_release_time(now);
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
  // A packet behind a blocked one may have had a path all along, so it gets one attempt.
  const bool was_blocked = queue.is_blocked();
  while (const auto bytes = queue.find_packet(now - WaitQueue::kMaxWaitTime)) {
    const StampedPacket packet = load_stamped_packet(*bytes);
    if (!was_blocked || !try_release_packet(context, route, packet))
      drop_packet(context, DropReason::kPeerUnreachable, packet);
    release_after_batch(neighbors_.get_wait_pool(), queue.take_packet());
  }
  if (queue.is_empty()) return BootTime::max();

  const BootTime release_time = queue.advance_release_time(now);
  while (const auto bytes = queue.find_packet(release_time)) {
    StampedPacket packet = load_stamped_packet(*bytes);
    // A returned packet comes back while the previous hop has no other router. That may have
    // changed after a wait, so a few packets may then be returned again.
    if (packet.stamp.has_flag(Stamp::kReturned) && queue.find_packet(now - kRouteCheckInterval) &&
        is_recent(packet.stamp, context.now.wall) &&
        kRepeatedReturnLimit.take_token(return_refill_time_, now)) {
      packet.stamp.bits &= ~Stamp::kReturned;
    }
    if (!try_release_packet(context, route, packet)) {
      queue.mark_blocked();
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
    return try_send_packet(context, route.select_router(packet.flow_hash), packet);
  if (current_route != nullptr) dispatch_packet(context, *current_route, packet);
  return true;
}

Route* Dispatcher::reroute_packet(const BatchContext& context, Route* previous,
                                  bool was_for_sibling, const StampedPacket& packet) {
  const bool is_border = context.table.is_border();
  const Neighbor* previous_router =
      previous != nullptr && previous->has_routers() ? previous->get_routers()[0] : nullptr;
  const Verdict verdict = context.rules.classify_retained_packet(
      previous_router != nullptr ? previous_router->get_peer().owner : kNoOwner,
      is_border || was_for_sibling, packet.bytes, packet.stamp);
  const std::optional<DropReason> tag_drop_reason = context.header_checker.get_tag_drop_reason();
  if (tag_drop_reason || verdict.action == Action::kDrop) {
    drop_packet(context, tag_drop_reason.value_or(verdict.drop_reason), packet);
    return nullptr;
  }
  Route* route =
      verdict.action == Action::kTag ? &neighbors_.get_route(verdict.next_owner) : nullptr;
  if (!is_border && was_for_sibling && verdict.action == Action::kDeliver) {
    // This router cannot deliver a delegated packet, so that skips a sibling only for another one.
    const bool may_skip = packet.stamp.get_relay_count() == 0 ||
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
