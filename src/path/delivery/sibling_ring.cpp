#include "path/delivery/sibling_ring.h"

#include "net/address_sampler.h"
#include "net/ip_packet.h"
#include "net/packet_fields.h"

namespace zanmere {
namespace {

constexpr std::chrono::seconds kMaxStallDuration{2};

bool has_destination(const std::shared_ptr<const RangeSet>& addresses, ByteView packet) {
  return addresses && addresses->contains(parse_packet_fields(packet).destination.address);
}

}  // namespace

bool SiblingRing::accept_skipped_packet(const BatchContext& context, SkippedPacket skipped) {
  const Link* link = skipped.sibling != nullptr ? &skipped.sibling->get_peer().link : nullptr;
  const bool was_for_successor = link != nullptr && link->peer_id > link->own_id;
  skipped.packet.stamp.set_resend_count(0);
  return accept_exceptional_packet(context, skipped.packet, was_for_successor,
                                   /*sending_sibling=*/nullptr);
}

bool SiblingRing::accept_exceptional_packet(const BatchContext& context,
                                            const StampedPacket& packet,
                                            bool has_passed_predecessors,
                                            const Neighbor* sending_sibling) {
  const std::span siblings = neighbors_.get_siblings();
  const std::size_t position = neighbors_.count_preceding_siblings();
  const bool is_delegated = packet.stamp.get_relay_count() > 0;
  const bool is_in_ring = packet.stamp.has_flag(Stamp::kDiverted) && !is_delegated;
  // Routers record a packet only in ascending order. Otherwise each of two copies could be
  // discarded by the router that has recorded the other.
  if (is_in_ring && !has_passed_predecessors &&
      try_pass_packet(context, siblings.first(position), packet)) {
    return false;
  }
  // The previous process of this router may have delivered the packet, so only a sibling may.
  if (context.header_checker.is_before_restart(packet.stamp)) {
    if (!try_delegate_packet(context, packet, sending_sibling)) {
      counters_.record_drop(DropReason::kBeforeRestart, /*is_from_inside=*/false, context.now,
                            packet.bytes);
    }
    return false;
  }
  // If this router has only passed an earlier copy on, that copy may be lost. This one takes the
  // same way, so it is discarded by the router that has delivered the other.
  if (is_in_ring || is_delegated)
    duplicate_filter_.erase_passed_packet(packet.stamp, packet.bytes, context.now.wall);
  if (!record_packet(context, packet)) return false;

  // Peers fall back to an unready router, so one that cannot deliver still receives packets.
  const bool can_deliver =
      context.can_deliver && check_inside_route(context, packet.bytes, is_delegated);
  const bool is_passed =
      (is_in_ring && try_pass_packet(context, siblings.subspan(position), packet)) ||
      (!can_deliver && try_delegate_packet(context, packet, sending_sibling));
  if (is_passed) duplicate_filter_.mark_passed_packet(packet.stamp, packet.bytes, context.now.wall);
  return !is_passed;
}

bool SiblingRing::check_inside_route(const BatchContext& context, ByteView packet,
                                     bool is_delegated) {
  // Consecutive packets are sampled, because the first of each burst may always be of one flow.
  constexpr std::size_t kSampleCountPerInterval = 16;
  constexpr std::chrono::milliseconds kSampleInterval{10};
  const InsideRoutes& routes = context.inside_routes;
  if (is_sample_due(context)) {
    routes.destination_sampler->add_address(parse_packet_fields(packet).destination.address);
    if (++sample_count_ % kSampleCountPerInterval == 0)
      next_sample_time_ = context.now.boot + kSampleInterval;
  }
  // The survey of one destination can be older than a loss of all routes. It therefore overrides
  // `is_missing` only for a packet that a sibling could not deliver either.
  if (is_delegated && has_destination(routes.routed_addresses, packet)) return true;
  return !routes.is_missing[get_ipv6_bit(packet)] &&
         !has_destination(routes.unrouted_addresses, packet);
}

bool SiblingRing::try_pass_packet(const BatchContext& context, std::span<Neighbor* const> siblings,
                                  const StampedPacket& packet) {
  const auto sibling = std::ranges::find_if(siblings, &Neighbor::is_in_ring);
  if (sibling == siblings.end()) return false;
  monitor_.raise_retention_time(**sibling, context.now.boot);
  dispatcher_.dispatch_packet(context, (*sibling)->get_route(), packet);
  return true;
}

// The packet keeps its identity, because the sibling may also get a copy that skips this router.
bool SiblingRing::try_delegate_packet(const BatchContext& context, StampedPacket packet,
                                      const Neighbor* sending_sibling) {
  const std::span siblings = neighbors_.get_siblings();
  const unsigned relay_count = packet.stamp.get_relay_count();
  // The first router may have taken unused addresses for lost routes. It therefore gets the packet
  // back from a router that is known to lack the route.
  const std::size_t max_relay_count =
      siblings.size() +
      (has_destination(context.inside_routes.unrouted_addresses, packet.bytes) ? 1 : 0);
  if (relay_count >= std::min<std::size_t>(max_relay_count, Stamp::kMaxRelayCount)) return false;
  packet.stamp.set_relay_count(relay_count + 1);
  packet.stamp.bits = (packet.stamp.bits | Stamp::kResent) & ~Stamp::kDiverted;
  // The last router of the ring also gets the diverted copies, and so delivers only one of all.
  // A delegated packet descends the ring from this router. The sibling that has just delegated it
  // is the last choice.
  const bool is_passed_on = relay_count > 0 && sending_sibling != nullptr;
  const std::size_t position = is_passed_on ? neighbors_.count_preceding_siblings() : 0;
  for (const bool skips_sender : {is_passed_on, false}) {
    for (std::size_t offset = siblings.size(); offset-- > 0;) {
      const std::span sibling = siblings.subspan((position + offset) % siblings.size(), 1);
      if (skips_sender && sibling[0] == sending_sibling) continue;
      if (try_pass_packet(context, sibling, packet)) return true;
    }
  }
  if (!context.requires_sibling(packet.stamp)) return false;
  // Delivery by this router would lose the packet, so it waits for a sibling that may only stall.
  // After a longer silence, a next hop that only omits its replies is the better chance.
  const auto sibling = std::ranges::find_if(siblings, [&](const Neighbor* candidate) {
    const BootTime failure_time = candidate->get_failure_time().value_or(context.now.boot);
    return candidate->is_ready() && context.now.boot - failure_time < kMaxStallDuration;
  });
  if (sibling == siblings.end()) return false;
  dispatcher_.dispatch_packet(context, (*sibling)->get_route(), packet);
  return true;
}

void SiblingRing::count_discarded_packet(const BatchContext& context, const StampedPacket& packet,
                                         StampStatus status) {
  if (status == StampStatus::kDuplicate) return counters_.duplicate_count.add(1);
  const DropReason reason = status == StampStatus::kExpired ? DropReason::kExpiredTimestamp
                                                            : DropReason::kFutureTimestamp;
  counters_.record_drop(reason, /*is_from_inside=*/false, context.now, packet.bytes);
}

}  // namespace zanmere
