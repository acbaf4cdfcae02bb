#include "path/selection/dispatcher.h"

#include "base/rate_limiter.h"
#include "net/packet_too_big.h"
#include "path/selection/relay_ring.h"

namespace zanmere {
namespace {

using namespace std::chrono_literals;

constexpr Duration kMaxSpeculationTime = 1s;
/// After this silence of its siblings, a border risks a second copy rather than a loss.
constexpr Duration kMaxDecisionWaitTime = 750ms;
/// An excess packet asks only this many routers, so that its drop stays cheap.
constexpr std::size_t kMaxDivertChoiceCount = 4;
/// A sibling that has a limit itself may pass an excess packet on once more.
constexpr unsigned kMaxExcessRelayCount = 2;
constexpr RateLimit kMtuReportLimit{.burst_count = 100, .interval = 1ms};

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

bool is_congested(const Channel& channel, BootTime now) {
  const PathQuality& quality = channel.neighbor.quality;
  return channel.is_limited() || quality.has_heavy_loss(now) ||
         (quality.get_round_trip() &&
          quality.get_timeout() > 2 * compute_resend_timeout(quality.get_min_rtt()));
}

/// Returns whether a member's router passes a packet to `router` only to rule out a second copy.
bool is_passing_member_ring(const BatchContext& context, const Neighbor& router, Stamp stamp) {
  return !context.table.is_border() && router.get_route().is_sibling() &&
         stamp.get_relay_count() == 0;
}

}  // namespace

void Dispatcher::dispatch_packet(const BatchContext& context, Route& route,
                                 const StampedPacket& packet) {
  if (!route.has_routers()) return drop_packet(context, DropReason::kNoRoute, packet);
  prober_.check_route(context, route);
  route_packet(context, route.select_router(packet.flow_hash), packet, PacketKind::kNew);
}

PathAction Dispatcher::route_packet(const BatchContext& context, const Neighbor& router,
                                    const StampedPacket& packet, PacketKind kind,
                                    unsigned path_offset) {
  const PathAction action = try_route_packet(context, router, packet, kind, path_offset);
  if (action == PathAction::kHold) hold_packet(context, router.get_route(), packet);
  return action;
}

PathAction Dispatcher::try_route_packet(const BatchContext& context, const Neighbor& router,
                                        const StampedPacket& packet, PacketKind kind,
                                        unsigned path_offset) {
  const Stamp stamp = packet.stamp;
  Hop hop{router, router.find_usable_channel(stamp.get_lane()), path_offset};
  const RouteStatus status = gather_status(context, hop, packet, kind);
  PacketState state{.kind = kind,
                    .resend_count = stamp.get_resend_count(),
                    .was_relayed = stamp.get_relay_count() > 0,
                    .is_original = packet.sender < kNoOwner &&
                                   !stamp.has_flag(Stamp::kResent | Stamp::kReturned)};
  while (true) {
    const PathAction action = select_action(status, state);
    if (action == PathAction::kSend || action == PathAction::kEnqueue ||
        action == PathAction::kDrop) {
      if (stamp.get_resend_count() == 0)
        hop.channel->rate.record_offer(compute_cost(kStampSize + packet.bytes.size()));
    }
    if (try_action(context, action, hop, packet, kind)) return action;
    state.record_failure(action);
  }
}

RouteStatus Dispatcher::gather_status(const BatchContext& context, Hop& hop,
                                      const StampedPacket& packet, PacketKind kind) const {
  const BootTime now = context.now.boot;
  const Neighbor& router = hop.router;
  const Route& route = router.get_route();
  RouteStatus status{.has_detour = route.get_detour() != nullptr,
                     .has_heavy_loss = route.has_heavy_loss(),
                     .is_flow_in_failover = route.is_flow_in_failover(packet.flow_hash),
                     .is_releasing = !route.wait_queue.is_empty() && !route.wait_queue.is_blocked(),
                     .needs_sibling_decision =
                         kind != PacketKind::kRedirected && needs_sibling_decision(context, packet),
                     .has_usable_channel = hop.channel != nullptr};
  if (packet.stamp.get_resend_count() > 0) {
    const auto is_down = [](const Neighbor* other) { return other->get_health() == Health::kDown; };
    status.is_last_resort = router.get_health() == Health::kUnready &&
                            std::ranges::any_of(route.get_routers(), is_down);
    status.is_limited = router.is_limited();
  }
  if (hop.channel == nullptr) {
    const std::optional<BootTime> failure_time = router.get_failure_time();
    status.may_still_receive = failure_time && now <= *failure_time + kMaxSpeculationTime &&
                               router.get_worker_count() > 0 && !router.are_both_starved() &&
                               !route.is_sibling() && packet.stamp.get_resend_count() == 0;
  } else if (Channel& channel = *hop.channel;
             channel.is_limited() && !(channel.backlog.is_empty() && channel.rate.can_send(now))) {
    hop.origin = find_origin(context, router, packet);
    const bool is_overloaded =
        channel.backlog.is_overloaded(now) || neighbors_.get_wait_pool().is_half_full();
    status.load = !channel.backlog.is_excess(hop.origin) ? ChannelLoad::kBacklogged
                  : is_overloaded                        ? ChannelLoad::kOverloaded
                                                         : ChannelLoad::kExcess;
  }
  // The stamp must not expire on the way to a congested sibling, because this router can deliver
  // the packet. Without congestion, an old packet is usually a rewound copy of a delivered one.
  if (hop.channel != nullptr && is_passing_member_ring(context, router, packet.stamp) &&
      is_congested(*hop.channel, now)) {
    const Duration delay =
        now - hop.channel->backlog.get_oldest_time(now) + router.quality.get_timeout();
    if (!is_recent(packet.stamp, context.now.wall + delay)) status.load = ChannelLoad::kOverloaded;
  }
  status.is_own_link_congested =
      congestion_detector_.is_congested(now) && context.table.is_border() &&
      !neighbors_.get_siblings().empty() && !router.is_overloaded(now) &&
      (status.load >= ChannelLoad::kExcess || router.quality.has_heavy_loss(now));
  return status;
}

bool Dispatcher::try_action(const BatchContext& context, PathAction action, const Hop& hop,
                            StampedPacket packet, PacketKind kind) {
  const Neighbor& router = hop.router;
  Route& route = router.get_route();
  const StampedPacket onward_packet =
      kind == PacketKind::kRedirected ? packet : make_onward_packet(router, packet);
  switch (action) {
    case PathAction::kSend:
      hop.channel->rate.record_transmission(compute_cost(kStampSize + packet.bytes.size()));
      transmit_packet(context, *hop.channel, onward_packet, hop.path_offset);
      return true;
    case PathAction::kSendUnconfirmed:
      encoder_.add_packet(
          context, *router.get_channels()[packet.stamp.get_lane() % router.get_worker_count()],
          packet.get_path_slot() % router.get_path_count(), onward_packet);
      return true;
    case PathAction::kEnqueue:
      return try_enqueue_packet(hop, onward_packet, context.now.boot);
    case PathAction::kDivert:
      return try_divert_packet(context, hop, onward_packet);
    case PathAction::kDetour:
      return try_detour_packet(context, route, packet);
    case PathAction::kOffload:
      return try_offload_packet(context, router, packet);
    case PathAction::kRelay:
      return try_relay_packet(context, router, packet, hop.path_offset);
    case PathAction::kReturn:
      if (packet.stamp.has_flag(Stamp::kResent)) packet.stamp.bits |= Stamp::kDiverted;
      return try_return_packet(context, router.get_peer().side, packet, /*is_optional=*/true);
    case PathAction::kAwaitResends:
      return try_queue_packet(*route.find_failover_queue(), packet, context.now.boot);
    case PathAction::kDrop:
      drop_excess(context, *hop.channel, packet);
      return true;
    case PathAction::kHold:
      break;
  }
  return true;
}

bool Dispatcher::try_enqueue_packet(const Hop& hop, const StampedPacket& packet, BootTime now) {
  const PooledBytes copy = copy_stamped_packet(packet, neighbors_.get_wait_pool());
  if (copy.data == nullptr) return false;
  Channel& channel = *hop.channel;
  if (channel.backlog.is_empty()) neighbors_.advance_deadline(channel.rate.get_next_send_time());
  channel.backlog.add_packet(
      hop.origin, {copy, now, packet.flow_hash, static_cast<std::uint8_t>(hop.path_offset)},
      /*is_resend=*/packet.stamp.get_resend_count() > 0);
  return true;
}

void Dispatcher::send_redundant_copy(const BatchContext& context, const Neighbor& router,
                                     const StampedPacket& packet, unsigned path_offset) {
  Channel* channel = router.find_usable_channel(packet.stamp.get_lane());
  if (channel == nullptr || needs_sibling_decision(context, packet)) return;
  const PooledBytes copy = copy_stamped_packet(packet, neighbors_.get_retention_pool());
  if (copy.data == nullptr) return;
  release_after_batch(neighbors_.get_retention_pool(), copy);
  counters_.resent_count.add(1);
  const unsigned path_index = channel->outgoing.select_path(
      packet.get_path_slot() % router.get_path_count() + path_offset + kMaxPathCount / 2,
      kMaxPathCount);
  encoder_.add_redundant_copy(context, *channel, path_index, copy);
}

bool Dispatcher::try_divert_packet(const BatchContext& context, const Hop& hop,
                                   StampedPacket packet) {
  const Neighbor& router = hop.router;
  Route& route = router.get_route();
  if (route.is_sibling()) return false;
  if (packet.stamp.has_flag(Stamp::kResent)) packet.stamp.bits |= Stamp::kDiverted;
  const auto has_capacity = [&](const Neighbor& other) {
    const Channel* channel = other.find_usable_channel(packet.stamp.get_lane());
    const Peer& peer = other.get_peer();
    return channel != nullptr && !channel->backlog.contains(hop.origin) &&
           (!peer.is_direct() || peer.has_offer(context.now.boot));
  };
  const std::span routers = route.get_routers();
  for (std::size_t offset = 0; offset < std::min(routers.size(), kMaxDivertChoiceCount); ++offset) {
    const Neighbor& other = *routers[((packet.flow_hash >> 16) + offset) % routers.size()];
    if (other.get_health() == Health::kReady && has_capacity(other))
      return try_redirect_packet(context, other, packet);
  }
  const unsigned relay_count = packet.stamp.get_relay_count();
  if (!context.table.is_border() || relay_count >= kMaxExcessRelayCount) return false;
  const Neighbor* sibling =
      select_offload_sibling(neighbors_, route, packet.flow_hash, context.now.boot);
  if (sibling == nullptr || !(sibling->is_unprobed() || has_capacity(*sibling))) {
    // Limits towards two participants hide the loss that a full link of this border would cause.
    const std::span siblings = neighbors_.get_siblings();
    const auto full = std::ranges::find_if(siblings, [&](const Neighbor* other) {
      return other->is_limited() || other->quality.has_heavy_loss(context.now.boot) ||
             other->quality.get_shedder().has_recent_queue(context.now.boot);
    });
    if (full != siblings.end()) {
      congestion_detector_.record_loss(router.get_peer().owner, context.now.boot);
      congestion_detector_.record_loss((*full)->get_peer().owner, context.now.boot);
    }
    return false;
  }
  if (!may_offload_packet(context, router, packet)) return false;
  packet.stamp.set_relay_count(relay_count + 1);
  return try_redirect_packet(context, *sibling, packet);
}

void Dispatcher::drop_excess(const BatchContext& context, Channel& channel,
                             const StampedPacket& packet) {
  channel.backlog.record_drop(context.now.boot);
  // The hierarchy avoids a full link to a direct peer, but it leads to the same busy worker.
  if (channel.neighbor.get_peer().is_direct() && !channel.rate.is_peer_busy()) {
    Route* route = reroute_packet(context, &channel.neighbor.get_route(), false, packet);
    if (route != nullptr) dispatch_packet(context, *route, packet);
    return;
  }
  if (!is_passing_member_ring(context, channel.neighbor, packet.stamp))
    return drop_packet(context, DropReason::kOverload, packet);
  // A second copy is better than a loss. The highest relay count makes this router deliver it.
  skipped_packets_.push_back({packet, &channel.neighbor});
  skipped_packets_.back().packet.stamp.set_relay_count(Stamp::kMaxRelayCount);
}

bool Dispatcher::needs_sibling_decision(const BatchContext& context,
                                        const StampedPacket& packet) const {
  if (!context.may_miss_switch_time()) return false;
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
         std::ranges::any_of(neighbors_.get_siblings(), may_decide);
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
  if (!sibling->is_ready() || sibling->find_usable_channel(packet.stamp.get_lane()) == nullptr ||
      (packet.flow_hash >> 16) % kFullWeight >= sibling->quality.get_weight(context.now.boot) ||
      !context.rules.may_relay_packet(route.get_routers()[0]->get_peer().side, packet.bytes,
                                      packet.stamp)) {
    return false;
  }
  return try_redirect_packet(context, *sibling, packet);
}

void Dispatcher::transmit_packet(const BatchContext& context, Channel& channel,
                                 const StampedPacket& packet, unsigned path_offset,
                                 bool has_waited_long) {
  if (packet.measure_datagram() > channel.outgoing.get_mtu_search().get_upper_bound())
    report_mtu(context, channel, packet);
  const unsigned usual_index =
      channel.outgoing.select_path(packet.get_path_slot(), channel.neighbor.get_path_count());
  const unsigned path_index =
      channel.outgoing.select_path(usual_index + path_offset, kMaxPathCount);
  // A link may prefer the class of the excess, which would then displace other members' packets. It
  // may also police a class, whose packets are then lost on every attempt.
  const bool is_best_effort =
      has_waited_long || packet.stamp.get_resend_count() % kRewoundResendCount > 1;
  encoder_.add_packet(context, channel, path_index, packet, is_best_effort);
}

bool Dispatcher::try_redirect_packet(const BatchContext& context, const Neighbor& router,
                                     const StampedPacket& packet, unsigned path_offset) {
  prober_.check_route(context, router.get_route());
  return try_route_packet(context, router, packet, PacketKind::kRedirected, path_offset) !=
         PathAction::kHold;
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
                                   StampedPacket packet, bool is_optional) {
  if (packet.stamp.has_flag(Stamp::kReturned)) return false;
  const OwnerIndex sender = find_previous_owner(context, next_side, packet.bytes);
  if (sender == kNoOwner) return false;
  Route& route = neighbors_.get_route(sender);
  if (!route.has_routers()) return false;
  prober_.check_route(context, route);
  const Neighbor& router = route.select_router(packet.flow_hash);
  if (is_optional && router.quality.get_shedder().has_recent_queue(context.now.boot)) return false;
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
  route_packet(context, *router, packet, PacketKind::kReturned);
  return true;
}

void Dispatcher::report_mtu(const BatchContext& context, Channel& channel,
                            const StampedPacket& packet) {
  if (!packet.stamp.has_flag(Stamp::kReportsMtu)) return;
  const std::size_t size = measure_packet_too_big(packet.bytes);
  if (size == 0 || channel.neighbor.get_route().is_sibling() ||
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
