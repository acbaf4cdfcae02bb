#include "path/fence.h"

#include "alliance/lease.h"

namespace zanmere {
namespace {

/// No receiver delivers a packet whose stamp is further ahead of its datagram's timestamp.
constexpr Duration kMaxStampLead = 2 * kTimestampTolerance;
/// A sibling with an older state can accept packets from a former router for this long.
constexpr Duration kMaxStateLag = kLeaseDuration + 2 * kTimestampTolerance;

bool has_fenced_sibling(const BatchContext& context, const Route& sender, const Neighbor& sibling,
                        TimeSlot slot) {
  if (sender.routers.empty() || context.now.boot < sender.last_removal_time + kMaxStateLag ||
      sender.routers.size() != sender.routers[0]->peer->location.participant->routers.size()) {
    return false;
  }
  const auto has_fence = [&](const std::unique_ptr<Channel>& channel) {
    return channel->sibling_reports.is_fenced(sibling.peer->get_key_prefix(), slot);
  };
  return std::ranges::all_of(sender.routers, [&](const Neighbor* router) {
    return router->worker_count > 0 && std::ranges::all_of(router->get_channels(), has_fence);
  });
}

}  // namespace

bool try_extend_fence(const BatchContext& context, Neighbor& router,
                      const Neighbor& receiver) noexcept {
  const bool has_failed = router.failure_time || (router.worker_count > 0 && !router.is_ready);
  // Readiness implies that the previous process has sent nothing for `kMaxStampLead`. The receiver
  // must have no fence itself, so that all copies of a packet pass at least one common router.
  if (!has_failed || !context.is_ready || receiver.fence_end >= context.now.wall ||
      context.now.boot <= router.last_direct_packet_time + kMaxStampLead) {
    return false;
  }
  router.fence_end = std::max(router.fence_end, context.now.wall + kFenceDuration);
  return true;
}

Stamp enforce_fence(const BatchContext& context, Neighbor& router, Stamp stamp) noexcept {
  // The previous process may have reported a fence. A sibling that does not know this router yet
  // does not wait for its reports.
  if (stamp.get_slot(compute_time_slot(context.now.wall)) <= compute_time_slot(router.fence_end) ||
      context.header_checker.is_before_restart(stamp) ||
      !context.table.get_unready_reason().empty()) {
    stamp.bits |= Stamp::kResent | Stamp::kDiverted;
  }
  if (!stamp.has_flag(Stamp::kDiverted)) router.last_direct_packet_time = context.now.boot;
  return stamp;
}

bool is_sibling_fenced(const BatchContext& context, const NeighborTable& neighbors,
                       const Neighbor& sibling, const StampedPacket& packet) noexcept {
  const AddressClass& source = context.rules.resolve_source(
      packet.bytes, context.table.get_addresses().find_labels(packet.bytes));
  const TimeSlot slot = packet.stamp.get_slot(compute_time_slot(context.now.wall));
  const auto has_fence = [&](OwnerIndex sender) {
    return sender != kNoOwner &&
           has_fenced_sibling(context, neighbors.get_route(sender), sibling, slot);
  };
  return has_fence(source.get_users(Side::kUpper).sender) &&
         std::ranges::all_of(source.further_senders, has_fence);
}

}  // namespace zanmere
