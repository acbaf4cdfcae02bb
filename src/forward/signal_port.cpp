#include "forward/signal_port.h"

namespace zanmere {
namespace {

using namespace std::chrono_literals;

/// Keeps a backlog of signals from delaying packets, and from overflowing a peer's receive queue.
constexpr std::size_t kMaxSignalsPerBatch = 64;

RateLimit get_rate_limit(SignalKind kind, const Peer& sender) {
  const SignalTraits& traits = get_traits(kind);
  const int rate = sender.location.participant->kind == ParticipantKind::kMember
                       ? traits.member_rate
                       : traits.alliance_rate;
  return {.burst_count = rate, .interval = Duration(1s) / rate};
}

OwnerIndex find_owner(const BatchContext& context, Side side, ParticipantId id) {
  if (id == ParticipantId{}) return kNoOwner;
  const std::vector<Owner>& owners = context.table.get_addresses().get_owners();
  const auto owner = std::ranges::find_if(owners, [&](const Owner& candidate) {
    return candidate.side == side && candidate.participant->id == id;
  });
  return owner != owners.end() ? owner - owners.begin() : kNoOwner;
}

bool is_working(const Neighbor* router) { return router->get_health() != Health::kDown; }

/// Returns the router that follows `first_index` by `step_count` working ones, in a ring.
Neighbor* skip_working_routers(std::span<Neighbor* const> routers, std::size_t first_index,
                               std::size_t step_count) {
  const std::size_t working_count = std::ranges::count_if(routers, is_working);
  if (working_count == 0) return routers[(first_index + step_count) % routers.size()];
  std::size_t index = first_index;
  for (step_count %= working_count; step_count > 0 || !is_working(routers[index]);) {
    step_count -= is_working(routers[index]);
    index = (index + 1) % routers.size();
  }
  return routers[index];
}

}  // namespace

void SignalPort::accept_records(const BatchContext& context, const Neighbor& sender,
                                ByteView records) {
  const ByteView body = find_optional_record(records, kSignalRecordType);
  const std::optional kind = parse_signal_kind(body);
  if (queues_ == nullptr || !kind) return;
  const Peer& peer = sender.get_peer();
  const std::size_t bucket_index = peer.is_sibling() ? 0 : peer.owner + 1;
  if (refill_times_.size() <= bucket_index) refill_times_.resize(bucket_index + 1);
  const auto kind_index = static_cast<std::size_t>(*kind);
  const bool is_queued =
      get_rate_limit(*kind, peer)
          .take_token(refill_times_[bucket_index][kind_index], context.now.boot) &&
      queues_->received.push_signal(
          {.side = peer.side, .router = peer.link.peer_id, .receive_time = context.now.boot}, body);
  (is_queued ? queues_->received_counts : queues_->throttled_counts)[kind_index].add(1);
}

void SignalPort::send_signals(const BatchContext& context) {
  QueuedSignal signal;
  for (std::size_t count = 0; count < kMaxSignalsPerBatch && queues_->outgoing.pop_signal(signal);
       ++count) {
    Neighbor* receiver = select_receiver(context, signal.envelope);
    if (receiver == nullptr) continue;
    paths_.send_records(context, *receiver, signal.get_bytes());
    // The next selection must avoid a router that has failed, also on a route without packets.
    if (signal.envelope.router == RouterId{}) paths_.probe_idle_neighbor(context, *receiver);
  }
}

Neighbor* SignalPort::select_receiver(const BatchContext& context, const SignalEnvelope& envelope) {
  if (envelope.router != RouterId{}) {
    const Peer* peer = context.table.find_peer(envelope.side, envelope.router);
    return peer != nullptr ? &paths_.get_neighbor(peer - context.table.get_peers().data())
                           : nullptr;
  }
  if (const OwnerIndex peer = find_owner(context, envelope.side, envelope.direct_peer);
      peer != kNoOwner) {
    const StampedPacket packet{{}, Stamp::make_stamp(0, envelope.lane, 0), envelope.flow_hash};
    const Route* route = paths_.find_direct_route(context, peer, packet);
    // Without packets, only the probed channel shows a failure, and it need not be the lane's.
    Neighbor* router = route != nullptr ? &route->select_router(envelope.flow_hash) : nullptr;
    if (router != nullptr && is_working(router)) return router;
  }
  const OwnerIndex owner = find_owner(context, envelope.side, envelope.participant);
  if (owner == kNoOwner) return nullptr;
  Route& route = paths_.get_route(owner);
  if (!route.has_routers()) return nullptr;
  paths_.check_route(context, route);
  if (Neighbor* sibling = select_relay(context, route, envelope)) return sibling;
  return skip_working_routers(route.get_routers(),
                              route.find_index(&route.select_router(envelope.flow_hash)),
                              envelope.attempt);
}

Neighbor* SignalPort::select_relay(const BatchContext& context, const Route& route,
                                   const SignalEnvelope& envelope) {
  if (!envelope.may_be_relayed) return nullptr;
  const auto has_failed = [](const Neighbor* router) {
    return router->get_failure_time().has_value();
  };
  const bool is_cut_off = std::ranges::all_of(route.get_routers(), has_failed);
  boost::container::small_vector<Neighbor*, kMaxRoutersPerParticipant> siblings;
  for (std::size_t index = 0; index < context.table.get_peers().size(); ++index) {
    Neighbor& neighbor = paths_.get_neighbor(index);
    if (&neighbor == route.get_detour()) return &neighbor;
    if (is_cut_off && neighbor.get_peer().is_sibling() && !has_failed(&neighbor))
      siblings.push_back(&neighbor);
  }
  return siblings.empty() ? nullptr : siblings[relay_count_++ % siblings.size()];
}

}  // namespace zanmere
