#include "signaling/signal_router.h"

#include "base/error.h"
#include "net/ip_packet.h"
#include "net/packet_fields.h"

namespace zanmere {
namespace {

/// The control thread also renews the leases, so it returns to its event loop after this many.
constexpr std::size_t kMaxSignalsPerPoll = 256;

void count_signal(SignalCounters& counters, SignalKind kind) {
  counters[static_cast<std::size_t>(kind)].add(1);
}

Verdict classify_transit(const SignalContext& context, const Peer& sender, const Signal& signal) {
  const Bytes packet = make_empty_packet(signal.source, signal.destination);
  const AddressTable& addresses = context.snapshot.table->get_addresses();
  const PacketLabels labels = addresses.find_labels(packet);
  const bool follows_packets = get_traits(signal.kind).follows_packets;
  // A direct peer has no rights of its own, so no other routed signal passes a direct link.
  const OwnerIndex owner = sender.is_direct() && follows_packets
                               ? addresses.resolve_sender(sender.owner, labels)
                               : sender.owner;
  const Rules rules = context.snapshot.make_rules(context.now);
  const Verdict verdict = rules.classify_tagged_packet(owner, packet, labels);
  if (verdict.action == Action::kDrop) return verdict;
  // The sibling has checked the source.
  if (sender.is_sibling()) return follows_packets ? verdict : DropReason::kNoRoute;
  const AddressClass& source = rules.resolve_source(packet, labels);
  const bool is_permitted = source.get_users(sender.side).sender == owner ||
                            std::ranges::count(source.further_senders, owner) > 0;
  return is_permitted ? verdict : DropReason::kSourceNotOwned;
}

/// Returns the direct peer that may get `packet` in place of `receiver`, or 0.
ParticipantId find_direct_peer(const AddressTable& addresses, ByteView packet,
                               OwnerIndex receiver) {
  if (!addresses.has_direct_peers()) return {};
  const Offerer* offerer = addresses.find_direct_receiver(addresses.find_labels(packet));
  if (offerer == nullptr || offerer->voucher != receiver) return {};
  return addresses.get_owners()[offerer->owner].participant->id;
}

}  // namespace

SignalRouter::SignalRouter(SignalQueues& queues, const PublicKey& signing_key)
    : queues_(queues), signing_key_(signing_key) {}

void SignalRouter::add_handler(SignalHandler& handler, std::initializer_list<SignalKind> kinds) {
  handlers_.push_back(&handler);
  for (const SignalKind kind : kinds) handlers_by_kind_[static_cast<std::size_t>(kind)] = &handler;
}

BootTime SignalRouter::poll(const ForwardingSnapshot& snapshot, Instant now) {
  SignalContext context{snapshot, now, *this};
  std::size_t count = 0;
  for (QueuedSignal record; count < kMaxSignalsPerPoll && queues_.received.pop_signal(record);
       ++count) {
    // This thread can pause after it has read the clock, and a signal can arrive meanwhile. Its
    // handler must not check a lease, or start a timer, at an earlier time.
    const Duration delay = std::max(record.envelope.receive_time - context.now.boot, Duration());
    context.now = {context.now.boot + delay, context.now.wall + delay};
    handle_record(context, record);
  }
  BootTime deadline = count == kMaxSignalsPerPoll ? now.boot : BootTime::max();
  for (SignalHandler* handler : handlers_) deadline = std::min(deadline, handler->poll(context));
  return deadline;
}

void SignalRouter::handle_record(const SignalContext& context, const QueuedSignal& record) {
  // The worker queues only known kinds.
  const SignalKind kind{record.buffer[0]};
  SignalHandler* handler = handlers_by_kind_[static_cast<std::size_t>(kind)];
  const Peer* sender =
      context.snapshot.table->find_peer(record.envelope.side, record.envelope.router);
  std::optional signal = parse_signal(record.get_bytes());
  if (handler == nullptr || sender == nullptr || !signal)
    return count_signal(queues_.refused_counts, kind);
  try {
    get_traits(kind).is_routed ? route_signal(context, *sender, *signal, *handler)
                               : handler->handle_signal(context, *sender, *signal);
  } catch (const InputError&) {
    count_signal(queues_.refused_counts, kind);
  }
}

void SignalRouter::route_signal(const SignalContext& context, const Peer& sender, Signal& signal,
                                SignalHandler& handler) {
  const Verdict verdict = classify_transit(context, sender, signal);
  if (verdict.action == Action::kDeliver &&
      (signal.destination_router == 0 || signal.destination_router == get_key_prefix()))
    return handler.handle_signal(context, sender, signal);
  if (verdict.action == Action::kTag && handler.accept_transit(context, sender, signal)) {
    return send_to_participant(context, verdict.next_owner, signal,
                               get_traits(signal.kind).follows_packets && !sender.is_sibling());
  }
  count_signal(queues_.refused_counts, signal.kind);
  if (verdict.action == Action::kDrop)
    handler.handle_drop(context, sender, signal, verdict.drop_reason);
}

Verdict SignalRouter::classify_own_signal(const SignalContext& context, const Signal& signal) {
  const Bytes packet = make_empty_packet(signal.source, signal.destination);
  const PacketLabels labels = context.snapshot.table->get_addresses().find_labels(packet);
  return context.snapshot.make_rules(context.now).classify_inside_packet(packet, labels);
}

Verdict SignalRouter::send_routed_signal(const SignalContext& context, const Signal& signal) {
  const Verdict verdict = classify_own_signal(context, signal);
  if (verdict.action == Action::kTag)
    send_to_participant(context, verdict.next_owner, signal, /*may_be_relayed=*/false);
  return verdict;
}

void SignalRouter::send_to_peer(const SignalContext& context, const Peer& peer,
                                const Signal& signal) {
  enqueue_signal(context, {.side = peer.side, .router = peer.link.peer_id}, signal);
}

void SignalRouter::send_to_participant(const SignalContext& context, OwnerIndex owner,
                                       const Signal& signal, bool may_be_relayed) {
  const AddressTable& addresses = context.snapshot.table->get_addresses();
  const auto& [side, participant, direct_peer] = addresses.get_owners()[owner];
  const Bytes packet = make_empty_packet(signal.source, signal.destination);
  SignalEnvelope envelope{.side = side,
                          .participant = participant->id,
                          .flow_hash = hash_lane(packet, signal.lane),
                          .attempt = signal.attempt,
                          .may_be_relayed = may_be_relayed,
                          .lane = signal.lane};
  if (get_traits(signal.kind).follows_packets)
    envelope.direct_peer = find_direct_peer(addresses, packet, owner);
  if (signal.destination_router != 0 && participant->kind == ParticipantKind::kMember) {
    const auto router = std::ranges::find(
        participant->routers, signal.destination_router, [](const Router& candidate) {
          return boost::endian::load_big_u32(candidate.descriptor.signing_key.data());
        });
    if (router == participant->routers.end())
      return count_signal(queues_.refused_counts, signal.kind);
    envelope.router = router->id;
  }
  enqueue_signal(context, envelope, signal);
}

void SignalRouter::enqueue_signal(const SignalContext& context, const SignalEnvelope& envelope,
                                  const Signal& signal) {
  if (context.snapshot.table->get_states().at(envelope.side)->state.active_version < kSignalVersion)
    return;
  if (queues_.outgoing.push_signal(envelope, encode_signal(signal)))
    count_signal(queues_.sent_counts, signal.kind);
}

}  // namespace zanmere
