#include "forward/hold_queues.h"

namespace zanmere {

bool HoldQueues::hold_packets(const Peer& peer, std::span<const QueuedPacket> packets,
                              BootTime now) {
  const bool is_late = peer.state->is_late;
  if (!is_late && is_empty()) return false;
  const RouterId router_id = peer.location.router->id;
  auto queue = std::ranges::find_if(queues_, [&](const Queue& item) {
    return !item.packets.empty() && item.side == peer.side && item.router_id == router_id;
  });
  if (queue == queues_.end()) {
    if (!is_late) return false;
    queue = std::ranges::find_if(queues_, &Bytes::empty, &Queue::packets);
    if (queue == queues_.end()) queue = queues_.emplace(queue);
    *queue = {peer.side, router_id, now, std::move(queue->packets)};
  }
  for (const QueuedPacket& packet : packets) {
    queue->packets.insert(queue->packets.end(), packet.data, packet.data + packet.size);
    size_ += packet.size;
  }
  return true;
}

void HoldQueues::release_packets(const ForwardingTable& table, BootTime now,
                                 const Consumer& consume) {
  // `consume` may add queues, which invalidates iterators.
  for (std::size_t index = queues_.size(); index-- > 0;) {
    auto& [side, router_id, start_time, packets] = queues_[index];
    if (packets.empty()) continue;
    const Peer* peer = table.find_peer(side, router_id);
    const bool is_within_limits = size_ < kMaxSize && now < start_time + kMaxJitterAllowance;
    if (peer != nullptr && peer->state->is_late && is_within_limits) continue;
    size_ -= packets.size();
    released_packets_.clear();
    released_packets_.swap(packets);
    consume(peer, released_packets_, start_time);
  }
}

}  // namespace zanmere
