#include "path/stream/resender.h"

namespace zanmere {
namespace {

using namespace std::chrono_literals;

constexpr unsigned kMaxResendCount = 6;
constexpr float kMaxWorkingLossRatio = 0.5;
/// The resends after the prompt ones wait this long, so that the traffic can leave a congested
/// link.
constexpr Duration kResendBackoff = 200ms;
/// They also leave at a fraction of the traffic's rate, or a burst would overflow the same queue on
/// every attempt.
constexpr int kPacketsPerLateResend = 8;
constexpr Duration kMaxResendSpacing = 2ms;
constexpr Duration kMaxSpacingDelay = 100ms;
/// Most acknowledged packets have arrived, so their copies must not overload the other borders.
/// They leave at up to `kRewindSpeed` times their original rate, and this far apart.
constexpr Duration kMinRewindInterval = 8us;
constexpr int kRewindSpeed = 4;

/// Returns whether a member's `router` should get the packets that its `sibling` has lost.
bool is_better_router(const Neighbor& router, const Neighbor& sibling, BootTime now) {
  return std::pair(router.get_health(), !router.quality.has_heavy_loss(now)) >
         std::pair(sibling.get_health(), !sibling.quality.has_heavy_loss(now));
}

Duration compute_spacing(const Neighbor* receiver) {
  if (receiver == nullptr) return {};
  const Duration packet_interval = receiver->get_route().estimate_packet_interval(*receiver);
  return std::min(kPacketsPerLateResend * packet_interval, kMaxResendSpacing);
}

/// Returns the time from the first transmission of a lost packet to the timeout of its next resend.
Duration compute_recovery_time(Stamp stamp, Duration timeout) {
  const int count = stamp.get_resend_count() == kRewoundResendCount ? 1 : stamp.get_resend_count();
  const int backoff_count = std::max(count + 1 - int{kMaxPromptResendCount}, 0);
  return (count + 2 - backoff_count) * timeout + backoff_count * std::max(timeout, kResendBackoff);
}

}  // namespace

BootTime Resender::resend_due_packets(const BatchContext& context) {
  const BootTime now = context.now.boot;
  BootTime first_acknowledgement_time = BootTime::max();
  neighbors_.take_lost_packets([&](const LostPackets& lost) {
    if (!lost.was_acknowledged) return resend_packets(context, lost);
    first_acknowledgement_time = std::min(first_acknowledgement_time, lost.time);
    schedule_rewind(lost, now + (lost.time - first_acknowledgement_time) / kRewindSpeed, now);
  });

  BootTime deadline = BootTime::max();
  for (GrowingRing<ScheduledPackets>* queue : {&postponed_packets_, &rewound_packets_}) {
    for (; !queue->empty() && now >= queue->front().due_time; queue->pop_front())
      resend_packets(context, queue->front().lost);
    if (!queue->empty()) deadline = std::min(deadline, queue->front().due_time);
  }
  return deadline;
}

void Resender::schedule_rewind(const LostPackets& lost, BootTime earliest_time, BootTime now) {
  BootTime due_time = std::max(last_rewind_time_, earliest_time);
  visit_stamped_packets(lost.packets.get_bytes(),
                        [&](Stamp, ByteView) { due_time += kMinRewindInterval; });
  last_rewind_time_ = std::min<BootTime>(due_time, now + kTimestampTolerance);
  rewound_packets_.append_item({last_rewind_time_, lost});
}

void Resender::resend_packets(const BatchContext& context, const LostPackets& lost) {
  if (lost.packets.data == nullptr)
    counters_.count_drops(DropReason::kUnacknowledged, lost.packet_count);
  Neighbor* receiver = lost.receiver ? neighbors_.find_neighbor(*lost.receiver) : nullptr;
  visit_stamped_packets(lost.packets.get_bytes(), [&](Stamp stamp, ByteView bytes) {
    const StampedPacket packet{bytes, stamp, hash_lane(bytes, stamp.get_lane())};
    if (!lost.was_acknowledged && receiver != nullptr && receiver->is_ready()) {
      const bool was_sent = lost.pool != &neighbors_.get_wait_pool();
      const Duration timeout = std::max(receiver->quality.get_timeout(),
                                        was_sent ? context.now.boot - lost.time : Duration());
      monitor_.record_lost_packet(compute_recovery_time(stamp, timeout), context.now.boot);
    }
    if (!try_postpone_packet(lost, receiver, packet, context.now.boot))
      resend_packet(context, lost, receiver, packet);
  });
  dispatcher_.release_after_batch(*lost.pool, lost.packets);
}

bool Resender::try_postpone_packet(LostPackets lost, const Neighbor* receiver,
                                   const StampedPacket& packet, BootTime now) {
  BlockPool& wait_pool = neighbors_.get_wait_pool();
  if (lost.was_acknowledged || packet.stamp.get_resend_count() < kMaxPromptResendCount ||
      lost.pool == &wait_pool)
    return false;
  const BootTime backoff_end_time = std::max(now, lost.time + kResendBackoff);
  last_postponed_time_ = std::clamp(last_postponed_time_ + compute_spacing(receiver),
                                    backoff_end_time, backoff_end_time + kMaxSpacingDelay);
  lost.pool = &wait_pool;
  lost.packets = copy_stamped_packet(packet, *lost.pool);
  if (lost.packets.data == nullptr) return false;
  postponed_packets_.append_item({last_postponed_time_, lost});
  return true;
}

void Resender::resend_packet(const BatchContext& context, const LostPackets& lost,
                             Neighbor* receiver, StampedPacket packet) {
  Stamp& stamp = packet.stamp;
  if (lost.was_acknowledged) {
    if (stamp.get_resend_count() == kRewoundResendCount && !is_recent(stamp, context.now.wall))
      return dispatcher_.drop_packet(context, DropReason::kUnacknowledged, packet);
    stamp.set_resend_count(kRewoundResendCount);
    monitor_.record_rewound_packet();
  }
  Route* previous_route = receiver != nullptr ? &receiver->get_route() : nullptr;
  const bool was_returning = !lost.was_for_sibling && stamp.is_returning();
  Route* route = dispatcher_.reroute_packet(context, previous_route, lost.was_for_sibling, packet,
                                            was_returning);
  if (route == nullptr) return;

  if (!lost.was_acknowledged && !try_count_resend(context, receiver, lost.time, stamp)) {
    if (!route->is_sibling())
      return dispatcher_.drop_packet(context, DropReason::kUnacknowledged, packet);
    // The sibling has acknowledged this packet before, so it has the packet unless it has just
    // failed.
    if (stamp.get_resend_count() == kRewoundResendCount &&
        (!receiver->get_failure_time() || !is_recent(stamp, context.now.wall)))
      return counters_.duplicate_count.add(1);
    // The packet is for the own member. The highest relay count makes this router deliver it.
    stamp.set_relay_count(Stamp::kMaxRelayCount);
    return dispatcher_.get_skipped_packets().push_back({packet, receiver});
  }

  // A relay or a return that was lost does not count.
  if (previous_route != nullptr && previous_route != route) {
    stamp.set_relay_count(std::max(stamp.get_relay_count(), 1U) - 1);
    if (!lost.was_for_sibling) stamp.bits &= ~Stamp::kReturned;
  }
  // A copy for another router of a member must pass all of them, so an equally good one keeps
  // it. A border keeps a returned packet, because the other may be the one that has returned it.
  Neighbor& other_router = route->select_other_router(packet.flow_hash, receiver);
  const bool keeps_router =
      previous_route == route && !lost.was_acknowledged &&
      receiver->find_usable_channel(stamp.get_lane()) != nullptr &&
      (route->is_member() ? !is_better_router(other_router, *receiver, context.now.boot)
                          : stamp.has_flag(Stamp::kReturned) && receiver->is_ready());
  Neighbor& router = keeps_router ? *receiver : other_router;
  stamp.bits |= keeps_router ? Stamp::kResent : Stamp::kResent | Stamp::kDiverted;
  counters_.resent_count.add(1);
  // Each attempt takes another path. The first attempt with another router takes the flow's usual
  // path, because the flow's next packets will follow it there.
  const bool follows_flow =
      &router != receiver && (stamp.get_resend_count() == 1 || lost.was_acknowledged);
  const unsigned path_offset = follows_flow ? 0 : stamp.get_resend_count();
  const BootTime now = context.now.boot;
  const PacketKind kind = lost.was_acknowledged ? PacketKind::kRewound
                          : was_returning       ? PacketKind::kLostReturn
                                                : PacketKind::kLost;
  if (dispatcher_.route_packet(context, router, packet, kind, path_offset) != PathAction::kSend)
    return;
  // Few packets are lost twice, so this costs little, and it shortens the longest delays.
  if (stamp.get_resend_count() > 1 && !lost.was_acknowledged && !router.is_limited() &&
      !router.quality.has_full_queue() && !route->is_waiting() &&
      !congestion_detector_.is_congested(now)) {
    dispatcher_.send_redundant_copy(context, router, packet, path_offset);
  }
}

bool Resender::try_count_resend(const BatchContext& context, const Neighbor* receiver,
                                BootTime send_time, Stamp& stamp) const {
  const unsigned count = stamp.get_resend_count();
  // The rate limit keeps resends from sustaining an overload, so only the age of the stamp limits
  // them while the peer takes packets. So it does for a rewound packet, which has no count.
  const BootTime now = context.now.boot;
  const bool is_limited_by_age =
      (receiver != nullptr && receiver->get_health() == Health::kReady &&
       (receiver->is_limited() || receiver->quality.get_loss_ratio(now) < kMaxWorkingLossRatio)) ||
      count == kRewoundResendCount || congestion_detector_.is_congested(now);
  const bool has_attempts =
      count < kMaxResendCount || (is_limited_by_age && is_recent(stamp, context.now.wall));
  if (!has_attempts || context.now.boot > send_time + kMaxResendAge) return false;
  if (count < kMaxResendCount) stamp.set_resend_count(count + 1);
  return true;
}

void Resender::release_idle_resources() {
  postponed_packets_.shrink_if_sparse();
  rewound_packets_.shrink_if_sparse();
}

}  // namespace zanmere
