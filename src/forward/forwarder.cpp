#include "forward/forwarder.h"

#include "net/ip_packet.h"

namespace zanmere {
namespace {

bool is_tagged_data(ByteView datagram) {
  return datagram.size() > kTagHeaderSize && DatagramType{datagram[0]} == DatagramType::kData;
}

/// Returns how many leading `datagrams` can be verified together. Those that a peer sent in one
/// batch have equal contexts.
std::size_t measure_group(std::span<const ByteView> datagrams) {
  const std::size_t limit = std::min(datagrams.size(), kMaxDatagramGroupSize);
  std::size_t count = 1;
  while (count < limit && is_tagged_data(datagrams[count]) &&
         have_equal_context(datagrams.front(), datagrams[count])) {
    ++count;
  }
  return count;
}

std::uint32_t hash_flow(ByteView packet) {
  Address source;
  Address destination;
  return parse_flow(packet, source, destination);
}

}  // namespace

[[gnu::flatten]] void Forwarder::forward_datagrams(const ForwardingSnapshot& snapshot, Instant now,
                                                   Port port, std::span<const ByteView> datagrams,
                                                   DatagramWriter& writer) {
  const Batch batch{*snapshot.table, snapshot.make_rules(now), HeaderChecker(snapshot, now), port,
                    now};
  if (has_held_packets()) release_held_packets(batch, writer);
  while (!datagrams.empty()) {
    const ByteView first = datagrams.front();
    std::size_t count = 1;
    if (port == Port::kOutside && is_tagged_data(first)) {
      count = measure_group(datagrams);
      accept_tagged_datagrams(batch, datagrams.first(count));
    } else if (!first.empty() && measure_packet(first) == first.size()) {
      accept_packet(batch, first, nullptr);
    } else {
      drop_bytes(batch, DropReason::kMalformed, first);
    }
    datagrams = datagrams.subspan(count);
  }
  route_pending_packets(batch);
  write_tagged_packets(batch, /*may_hold=*/true, writer);
  deliver_queue_.write_packets(writer);
  upstream_queue_.write_packets(writer);
}

void Forwarder::accept_tagged_datagrams(const Batch& batch, std::span<const ByteView> datagrams) {
  const TagHeader header = load_tag_header(datagrams.front());
  const HeaderChecker::ClaimedSender claim =
      header.get_worker_index(config_.worker_count) == config_.worker_index
          ? batch.header_checker.check_header(header)
          : HeaderChecker::ClaimedSender{nullptr, DropReason::kWrongQueue};
  if (claim.sender == nullptr) {
    for (const ByteView datagram : datagrams) drop_bytes(batch, claim.drop_reason, datagram);
    return;
  }
  std::array<std::optional<DropReason>, kMaxDatagramGroupSize> drop_reasons;
  claim.sender->state->threads[config_.worker_index].channel.verify_datagrams(
      claim.sender->link, datagrams, batch.time.wall, drop_reasons);
  const auto accept = [&](ByteView packet) { accept_packet(batch, packet, claim.sender); };
  for (std::size_t index = 0; index < datagrams.size(); ++index) {
    if (drop_reasons[index]) {
      drop_bytes(batch, *drop_reasons[index], datagrams[index]);
    } else if (!visit_packets(datagrams[index].subspan(kTagHeaderSize), accept)) {
      drop_bytes(batch, DropReason::kMalformed, datagrams[index]);
    }
  }
}

void Forwarder::accept_packet(const Batch& batch, ByteView packet, const Peer* sender) {
  const std::size_t index = pending_count_++;
  PendingPacket& pending = pending_packets_[index];
  pending_bytes_[index] = packet;
  pending.sender = sender;
  pending.flow_hash = hash_flow(packet);
  if (pending_count_ == kGroupSize) route_pending_packets(batch);
}

[[gnu::flatten, gnu::noinline]] void Forwarder::route_pending_packets(const Batch& batch) {
  std::array<PacketLabels, kGroupSize> labels;
  batch.table.get_addresses().find_labels(std::span(pending_bytes_).first(pending_count_), labels);
  for (std::size_t index = 0; index < pending_count_; ++index) {
    route_packet(batch, pending_bytes_[index], pending_packets_[index], labels[index]);
  }
  pending_count_ = 0;
}

void Forwarder::route_packet(const Batch& batch, ByteView bytes, const PendingPacket& packet,
                             PacketLabels labels) {
  const Rules& rules = batch.rules;
  const Verdict verdict = batch.port == Port::kInside ? rules.classify_inside_packet(bytes, labels)
                          : packet.sender == nullptr
                              ? rules.classify_bare_packet(bytes, labels)
                              : rules.classify_tagged_packet(packet.sender->owner, bytes, labels);
  if (verdict.action == Action::kDrop) return drop_bytes(batch, verdict.drop_reason, bytes);
  if (bytes.size() > kMaxDatagramSize - kTagHeaderSize) {
    return drop_bytes(batch, DropReason::kMalformed, bytes);
  }
  if (verdict.action == Action::kTag) {
    if (!queue_tagged_packet(batch, bytes, packet.flow_hash, verdict.next_owner)) return;
  } else {
    BareQueue& queue = verdict.action == Action::kDeliver ? deliver_queue_ : upstream_queue_;
    queue.add_packet(bytes, packet.flow_hash);
  }
  if (verdict.would_drop) {
    counters_.record_would_drop(verdict.drop_reason, batch.port == Port::kInside, batch.time,
                                bytes);
  }
  counters_.forwarded_count.add(1);
}

bool Forwarder::queue_tagged_packet(const Batch& batch, ByteView packet, std::uint32_t flow_hash,
                                    OwnerIndex destination, const Peer* avoided) {
  const auto peer_index = batch.table.select_next_hop(destination, flow_hash, avoided);
  if (!peer_index) {
    drop_bytes(batch, DropReason::kNoRoute, packet);
    return false;
  }
  tagged_queues_.add_item(*peer_index, {packet, flow_hash});
  return true;
}

void Forwarder::write_tagged_packets(const Batch& batch, bool may_hold, DatagramWriter& writer) {
  tagged_queues_.drain_queues([&](std::uint32_t peer_index, auto packets) {
    const Peer& peer = batch.table.get_peers()[peer_index];
    if (may_hold && hold_queues_.hold_packets(peer, packets, batch.time.boot)) {
      return counters_.held_count.add(packets.size());
    }
    PeerState::ThreadState& state = peer.state->threads[config_.worker_index];
    const auto seal = [&](std::span<const DatagramBuffer> datagrams) {
      state.channel.seal_datagrams(peer.link, DatagramType::kData, config_.worker_index,
                                   batch.time.wall, datagrams);
    };
    write_bundles(packets, peer.link.endpoint, kTagHeaderSize,
                  compute_bundle_size(config_.bundle_mtu, peer.link.endpoint), writer,
                  std::cref(seal));
    state.sent_packet_count.add(packets.size());
  });
}

[[gnu::noinline]] void Forwarder::release_held_packets(const Batch& batch, DatagramWriter& writer) {
  const auto send_packets = [&](const Peer* peer, ByteView packets, BootTime start_time) {
    std::optional<DropReason> drop_reason = batch.header_checker.get_tag_drop_reason();
    // After a pause of this process, their source may have been removed since it was validated.
    if (batch.time.boot > start_time + kTimestampTolerance) drop_reason = DropReason::kQueueTimeout;
    const bool has_exceeded_limit = peer != nullptr && peer->state->is_late;
    visit_packets(packets, [&](ByteView packet) {
      if (drop_reason || peer == nullptr) {
        return drop_bytes(batch, drop_reason.value_or(DropReason::kNoRoute), packet);
      }
      const std::uint32_t flow_hash = hash_flow(packet);
      queue_tagged_packet(batch, packet, flow_hash, peer->owner,
                          has_exceeded_limit ? peer : nullptr);
    });
    write_tagged_packets(batch, /*may_hold=*/!has_exceeded_limit, writer);
  };
  hold_queues_.release_packets(batch.table, batch.time.boot, std::cref(send_packets));
}

void Forwarder::drop_bytes(const Batch& batch, DropReason reason, ByteView bytes) {
  counters_.record_drop(reason, batch.port == Port::kInside, batch.time, bytes);
}

}  // namespace zanmere
