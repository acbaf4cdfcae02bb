#include "path/dispatcher.h"

#include "base/rate_limiter.h"
#include "net/packet_too_big.h"

namespace zanmere {
namespace {

using namespace std::chrono_literals;

constexpr unsigned kMaxResendCount = 6;
/// Later resends wait for `kResendBackoff`, which gives the traffic time to leave a congested link.
constexpr unsigned kMaxPromptResendCount = 2;
/// Only a pause of this process makes a retained packet this old.
constexpr Duration kMaxResendAge = kTimestampTolerance + 500ms;
constexpr unsigned kMaxCopyCount = 4;
constexpr float kMaxRandomLossRatio = 0.25;
constexpr Duration kMaxFlightTime = 250ms;
constexpr Duration kReleaseInterval = 1ms;
/// Once half of the memory for waiting packets is in use, a route gets no more than this.
constexpr std::size_t kGuaranteedWaitSize = std::size_t{4} << 20;
constexpr RateLimit kMtuReportLimit{.burst_count = 100, .interval = 1ms};

StampedPacket load_stamped_packet(const PooledBytes& bytes) {
  const ByteView packet = bytes.get_bytes().subspan(kStampSize);
  return {packet, Stamp{boost::endian::load_big_u64(bytes.data)}, hash_flow(packet)};
}

bool is_recent(Stamp stamp, WallTime now) {
  const TimeSlot slot = stamp.get_slot(compute_time_slot(now));
  return slot > compute_time_slot(now - kMaxResendAge) &&
         slot <= compute_time_slot(now + kTimestampTolerance);
}

/// During a transfer, a border that retries a packet may send it towards the other owner. Taking
/// such a packet for a returned one would put it in a loop.
bool may_be_reversed(const BatchContext& context, ByteView packet, Side side) {
  const AddressTable& addresses = context.table.get_addresses();
  const PacketLabels labels = addresses.find_labels(packet);
  return addresses.get_class(labels.destination).is_in_transfer &&
         context.rules.resolve_source(packet, labels).get_users(side).sender != kNoOwner;
}

/// Classifies a packet that this router has validated before, without knowing its sender.
Verdict classify_own_packet(const BatchContext& context, ByteView packet, bool was_tagged) {
  const PacketLabels labels = context.table.get_addresses().find_labels(packet);
  if (was_tagged) return context.rules.classify_tagged_packet(kOwnParticipant, packet, labels);
  const Verdict verdict = context.rules.classify_inside_packet(packet, labels);
  if (verdict.action == Action::kDrop || verdict.action == Action::kTag) return verdict;
  // New packets need no tag now, but only its stamp keeps this one from being delivered twice.
  const OwnerIndex receiver =
      context.table.get_addresses().get_class(labels.destination).get_users(Side::kUpper).receiver;
  const bool may_tag =
      receiver != kNoOwner && context.rules.resolve_source(packet, labels).is_own_source;
  return may_tag ? Verdict(Action::kTag, receiver) : verdict;
}

}  // namespace

bool Dispatcher::try_detour_packet(const BatchContext& context, Route& route,
                                   const StampedPacket& packet) {
  monitor_.check_route(context, route);
  const Neighbor* sibling = route.detour;
  if (sibling == nullptr || !sibling->is_ready ||
      packet.stamp.has_flag(Stamp::kResent | Stamp::kReturned) ||
      sibling->find_usable_channel(packet.stamp.get_lane()) == nullptr ||
      (packet.flow_hash >> 16) % kFullWeight >= sibling->quality.get_weight(context.now.boot)) {
    return false;
  }
  monitor_.check_route(context, *sibling->route);
  sibling->route->budget.record_first_transmission();
  return try_send_packet(context, *sibling, packet, 0);
}

// The siblings form a ring, so a packet visits each at most once.
bool Dispatcher::try_relay_packet(const BatchContext& context, const Neighbor& router,
                                  StampedPacket packet, unsigned path_offset) {
  const std::span siblings = neighbors_.get_siblings();
  const unsigned relay_count = packet.stamp.get_relay_count();
  if (!context.table.is_border() || router.is_unprobed() ||
      relay_count >= std::min<std::size_t>(siblings.size(), Stamp::kMaxRelayCount)) {
    return false;
  }
  packet.stamp.set_relay_count(relay_count + 1);
  bool is_any_sibling_down = false;
  const std::size_t first_index = neighbors_.count_preceding_siblings();
  for (std::size_t offset = 0; offset < siblings.size(); ++offset) {
    const Neighbor& sibling = *siblings[(first_index + offset) % siblings.size()];
    if (sibling.route->routers.empty()) continue;
    monitor_.check_route(context, *sibling.route);
    if (sibling.is_unprobed()) return false;
    const Health health = sibling.get_health();
    is_any_sibling_down |= health == Health::kDown;
    if (health != Health::kReady) continue;
    sibling.route->budget.record_first_transmission();
    return try_send_packet(context, sibling, packet, path_offset);
  }
  return is_any_sibling_down && try_return_packet(context, router.peer->side, packet);
}

// One link can lead to both the next hops and the siblings. The previous hop then acts as the
// relay.
bool Dispatcher::try_return_packet(const BatchContext& context, Side next_side,
                                   StampedPacket packet) {
  if (packet.stamp.has_flag(Stamp::kReturned)) return false;
  const AddressClass& source = context.rules.resolve_source(
      packet.bytes, context.table.get_addresses().find_labels(packet.bytes));
  const OwnerIndex sender =
      source.get_users(next_side == Side::kUpper ? Side::kLower : Side::kUpper).sender;
  if (sender == kNoOwner) return false;
  Route& route = neighbors_.get_route(sender);
  if (route.routers.empty()) return false;
  monitor_.check_route(context, route);
  const Neighbor& router = *route.routers[route.selector.select_router(packet.flow_hash)];
  if (router.get_health() == Health::kDown) return false;
  route.budget.record_first_transmission();
  packet.stamp.bits |= Stamp::kReturned;
  return try_send_packet(context, router, packet, 0);
}

// The border gains nothing by this that it could not do by relaying the packet itself.
bool Dispatcher::accept_returned_packet(const BatchContext& context, const Neighbor& sender,
                                        StampedPacket packet) {
  Route& route = *sender.route;
  const Verdict verdict = classify_own_packet(context, packet.bytes, context.table.is_border());
  if (verdict.action != Action::kTag || verdict.next_owner != sender.peer->owner ||
      route.is_member || route.routers.empty() ||
      may_be_reversed(context, packet.bytes, sender.peer->side)) {
    return false;
  }
  packet.stamp.set_relay_count(0);
  packet.stamp.set_resend_count(0);
  route.budget.record_first_transmission();
  monitor_.check_route(context, route);
  if (!try_send_packet(context, route.select_other_router(packet.flow_hash, &sender), packet, 0))
    hold_packet(context, route, packet);
  return true;
}

// A border that can send but not receive still gets, and acknowledges, the packets that were in
// flight.
bool Dispatcher::try_send_unacknowledged_copy(const BatchContext& context, Route& route,
                                              StampedPacket packet) {
  const Neighbor& router = *route.routers[route.selector.select_router(packet.flow_hash)];
  const bool has_just_failed = router.worker_count > 0 && router.failure_time &&
                               context.now.boot < *router.failure_time + kMaxFlightTime;
  if (!context.table.is_border() || !has_just_failed || packet.stamp.get_resend_count() > 0 ||
      !route.budget.take_resend()) {
    return false;
  }
  counters_.resent_count.add(1);
  packet.stamp.set_resend_count(Stamp::kRedundantCopy);
  packet.frame_index = kNoFrame;
  add_packet(context, *router.channels[packet.stamp.get_lane() % router.worker_count], 0, packet);
  return true;
}

void Dispatcher::hold_packet(const BatchContext& context, Route& route, StampedPacket packet) {
  if (try_send_unacknowledged_copy(context, route, packet))
    packet.stamp.bits |= Stamp::kResent | Stamp::kDiverted;
  BlockPool& pool = neighbors_.wait_pool;
  const bool has_capacity =
      route.wait_queue.get_size() < kGuaranteedWaitSize || !pool.is_half_full();
  const PooledBytes copy = has_capacity ? copy_stamped_packet(packet, pool) : PooledBytes();
  if (copy.data == nullptr) return drop_packet(context, DropReason::kPeerUnreachable, packet);
  if (!std::exchange(route.is_waiting, true)) {
    neighbors_.waiting_routes.push_back(&route);
    neighbors_.next_channel_deadline = std::min(neighbors_.next_channel_deadline, context.now.boot);
  }
  counters_.held_count.add(1);
  route.wait_queue.add_packet(copy, context.now.boot);
}

BootTime Dispatcher::poll_packets(const BatchContext& context) {
  for (const LostPackets& lost : neighbors_.lost_packets) resend_packets(context, lost);
  neighbors_.lost_packets.clear();
  GrowingRing<LostPackets>& postponed = neighbors_.postponed_packets;
  for (; !postponed.empty() && context.now.boot >= postponed.front().send_time + kResendBackoff;
       postponed.pop_front()) {
    resend_packets(context, postponed.front());
  }

  BootTime deadline =
      postponed.empty() ? BootTime::max() : postponed.front().send_time + kResendBackoff;
  // A released packet can make another route wait.
  std::vector<Route*>& routes = neighbors_.waiting_routes;
  for (std::size_t index = 0; index < routes.size(); ++index) {
    deadline = std::min(deadline, release_waiting_packets(context, *routes[index]));
  }
  for (Route* route : routes) route->is_waiting = !route->wait_queue.is_empty();
  std::erase_if(routes, [](const Route* route) { return !route->is_waiting; });
  return deadline;
}

void Dispatcher::resend_packets(const BatchContext& context, const LostPackets& lost) {
  if (lost.packets.data == nullptr)
    counters_.count_drops(DropReason::kUnacknowledged, lost.packet_count);
  visit_stamped_packets(lost.packets.get_bytes(), [&](Stamp stamp, ByteView bytes) {
    if (stamp.get_resend_count() == Stamp::kRedundantCopy) return;
    const StampedPacket packet{bytes, stamp, hash_flow(bytes)};
    if (lost.was_acknowledged) return resend_acknowledged_packet(context, lost.neighbor, packet);
    const bool is_due = stamp.get_resend_count() < kMaxPromptResendCount ||
                        context.now.boot >= lost.send_time + kResendBackoff;
    const PooledBytes copy =
        is_due ? PooledBytes() : copy_stamped_packet(packet, neighbors_.wait_pool);
    if (copy.data == nullptr) return resend_packet(context, lost, packet);
    neighbors_.postponed_packets.append_item(
        {copy, &neighbors_.wait_pool, 1, lost.send_time, lost.neighbor});
  });
  temporaries_.emplace_back(lost.pool, lost.packets);
}

void Dispatcher::resend_acknowledged_packet(const BatchContext& context,
                                            const Neighbor* failed_router, StampedPacket packet) {
  const Verdict verdict = classify_own_packet(context, packet.bytes, context.table.is_border());
  if (verdict.action != Action::kTag) return;
  Route& route = neighbors_.get_route(verdict.next_owner);
  if (route.routers.empty()) return;
  monitor_.check_route(context, route);
  packet.stamp.bits |= Stamp::kResent | Stamp::kDiverted;
  packet.stamp.set_resend_count(Stamp::kRedundantCopy);
  counters_.resent_count.add(try_send_packet(
      context, route.select_other_router(packet.flow_hash, failed_router), packet, 0));
}

void Dispatcher::resend_packet(const BatchContext& context, const LostPackets& lost,
                               StampedPacket packet) {
  Route* previous_route = lost.neighbor != nullptr ? lost.neighbor->route : nullptr;
  Route* route = reclassify_packet(context, previous_route, packet);
  if (route == nullptr) return;
  ResendBudget& budget = (previous_route != nullptr ? previous_route : route)->budget;
  const bool is_congested = neighbors_.congestion_detector.is_congested(context.now.boot);
  unsigned resend_count = packet.stamp.get_resend_count() + 1;
  // Congestion of a border ends when its flows have moved, so further attempts can succeed.
  if (is_congested && is_recent(packet.stamp, context.now.wall))
    resend_count = std::min(resend_count, kMaxResendCount);
  if (resend_count > kMaxResendCount || context.now.boot > lost.send_time + kMaxResendAge ||
      !budget.take_resend()) {
    return drop_packet(context, DropReason::kUnacknowledged, packet);
  }
  monitor_.check_route(context, *route);
  // A copy for another router of a member must pass all of them, which fails if one is down.
  const bool keeps_router = route->is_member && previous_route == route &&
                            lost.neighbor->find_usable_channel(packet.stamp.get_lane()) != nullptr;
  const Neighbor& router =
      keeps_router ? *lost.neighbor : route->select_other_router(packet.flow_hash, lost.neighbor);
  // A relay or a return that was lost does not count.
  if (previous_route != nullptr && previous_route != route) {
    packet.stamp.set_relay_count(std::max(packet.stamp.get_relay_count(), 1U) - 1);
    if (!previous_route->is_sibling) packet.stamp.bits &= ~Stamp::kReturned;
  }
  packet.stamp.bits |= keeps_router ? Stamp::kResent : Stamp::kResent | Stamp::kDiverted;
  packet.stamp.set_resend_count(resend_count);
  counters_.resent_count.add(1);
  if (!try_send_packet(context, router, packet, resend_count))
    return hold_packet(context, *route, packet);

  // Repeated loss means that the own link is lossy, and further round trips would take too long.
  // Heavy loss means congestion instead, which more copies would add to.
  if (router.quality.get_loss_ratio(context.now.boot) > kMaxRandomLossRatio || is_congested) return;
  packet.stamp.set_resend_count(Stamp::kRedundantCopy);
  for (unsigned index = 1; index < std::min(1U << (resend_count - 1), kMaxCopyCount) &&
                           budget.has_surplus() && budget.take_resend();
       ++index) {
    counters_.resent_count.add(try_send_packet(context, router, packet, resend_count + index));
  }
}

BootTime Dispatcher::release_waiting_packets(const BatchContext& context, Route& route) {
  const BootTime now = context.now.boot;
  WaitQueue& queue = route.wait_queue;
  const auto remove_packet = [&](const PooledBytes& bytes) {
    temporaries_.emplace_back(&neighbors_.wait_pool, bytes);
    queue.remove_packet();
  };
  // A packet behind a blocked one may have had a path all along.
  const bool was_blocked = std::exchange(route.is_blocked, false);
  while (const auto bytes = queue.find_packet(now - WaitQueue::kMaxWaitTime)) {
    const StampedPacket packet = load_stamped_packet(*bytes);
    if (!was_blocked || !try_release_packet(context, route, packet))
      drop_packet(context, DropReason::kPeerUnreachable, packet);
    remove_packet(*bytes);
  }
  if (queue.is_empty()) return BootTime::max();

  const BootTime release_time = queue.advance_release_time(now);
  while (const auto bytes = queue.find_packet(release_time)) {
    if (!try_release_packet(context, route, load_stamped_packet(*bytes))) {
      queue.reset_release_time();
      route.is_blocked = std::ranges::none_of(
          route.routers, [](const Neighbor* router) { return router->late_workers != 0; });
      return route.next_check_time;
    }
    remove_packet(*bytes);
  }
  return queue.is_empty() ? BootTime::max() : now + kReleaseInterval;
}

bool Dispatcher::try_release_packet(const BatchContext& context, Route& route,
                                    const StampedPacket& packet) {
  Route* current_route = reclassify_packet(context, &route, packet);
  if (current_route == &route) return try_send_packet(context, route, packet);
  if (current_route != nullptr) dispatch_packet(context, *current_route, packet);
  return true;
}

Route* Dispatcher::reclassify_packet(const BatchContext& context, Route* previous,
                                     const StampedPacket& packet) {
  const bool is_border = context.table.is_border();
  const bool is_for_own_member = !is_border && previous != nullptr && previous->is_sibling;
  const Verdict verdict =
      classify_own_packet(context, packet.bytes, is_border || is_for_own_member);
  const std::optional<DropReason> tag_drop_reason = context.header_checker.get_tag_drop_reason();
  if (tag_drop_reason || verdict.action == Action::kDrop) {
    drop_packet(context, tag_drop_reason.value_or(verdict.drop_reason), packet);
    return nullptr;
  }
  if (is_for_own_member && verdict.action == Action::kDeliver) return previous;
  if (verdict.action == Action::kTag) {
    if (Route& route = neighbors_.get_route(verdict.next_owner); !route.routers.empty())
      return &route;
  }
  drop_packet(context, DropReason::kNoRoute, packet);
  return nullptr;
}

void Dispatcher::report_mtu(const BatchContext& context, Channel& channel,
                            const StampedPacket& packet) {
  const std::size_t size = measure_packet_too_big(packet.bytes);
  if (!packet.stamp.has_flag(Stamp::kReportsMtu) || size == 0 ||
      channel.neighbor.route->is_sibling ||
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
  const PooledBytes bytes = neighbors_.retention_pool.allocate_bytes(size);
  temporaries_.emplace_back(&neighbors_.retention_pool, bytes);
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
