#include "path/neighbor_table.h"

#include <algorithm>

namespace zanmere {
namespace {

/// Leaves space for the wraps of a channel's sequence number during a century.
constexpr std::uint64_t kStreamNumberSpacing = std::uint64_t{1} << 24;

/// Most acknowledged packets have arrived, so their copies must not overload the other borders.
constexpr Duration kMinRewindInterval = std::chrono::microseconds(8);

/// No source port serves two workers of the peer, so receive offload never joins their datagrams.
void assign_source_ports(Channel& channel) {
  const unsigned worker_count = std::max<unsigned>(channel.neighbor.worker_count, 1);
  for (std::size_t index = 0; index < channel.paths.size(); ++index) {
    channel.paths[index].destination = &channel.neighbor.endpoint;
    channel.paths[index].source_port_index = channel.peer_worker_index + index * worker_count;
  }
}

}  // namespace

Health Neighbor::get_health() const noexcept {
  const auto is_down = [](const auto& channel) { return channel->outgoing.is_down(); };
  if (worker_count == 0 || std::ranges::any_of(get_channels(), is_down)) {
    return Health::kDown;
  }
  return is_ready && peer->is_in_service ? Health::kReady : Health::kUnready;
}

void NeighborTable::update_table(const ForwardingTable& table, BootTime now) {
  table_serial_number_ = table.get_serial_number();
  remove_former_neighbors(table, now);
  for (auto& [key, route] : routes_) {
    route.routers.clear();
    route.next_check_time = {};
  }
  neighbors_by_peer_.clear();
  siblings_.clear();
  routes_by_owner_.assign(table.get_addresses().get_owners().size(), &empty_route_);
  for (const Peer& peer : table.get_peers()) add_neighbor(peer, now);
  std::ranges::sort(siblings_, {},
                    [](const Neighbor* sibling) { return sibling->peer->link.peer_id; });
  remove_empty_routes(now);
  has_own_member_siblings = !table.is_border() && !siblings_.empty();
}

void NeighborTable::remove_former_neighbors(const ForwardingTable& table, BootTime now) {
  for (auto entry = neighbors_.begin(); entry != neighbors_.end();) {
    auto& [key, neighbor] = *entry;
    const Peer* peer = table.find_peer(key.first, key.second);
    // A new endpoint must answer a probe first. The replay windows stay.
    if (peer == nullptr || peer->link.endpoint != neighbor.endpoint ||
        !peer->link.sending_seed_index) {
      neighbor.worker_count = 0;
      neighbor.late_workers = 0;
      neighbor.quality = {};
      neighbor.failure_time.reset();
      neighbor.unanswered_poll.reset();
      for (LostPackets& lost : postponed_packets) {
        if (lost.neighbor == &neighbor) lost.neighbor = nullptr;
      }
      for (std::size_t index = 0; index < neighbor.channels.size(); ++index) {
        const std::unique_ptr<Channel> channel = std::move(neighbor.channels[index]);
        if (!channel) continue;
        while (channel->outgoing.get_oldest_send_time()) expire_datagram(*channel, now);
        channel->outgoing.release_acknowledged_packets(BootTime::max(), retention_pool);
        std::erase(active_channels_, channel.get());
        if (peer == nullptr) continue;
        neighbor.endpoint = peer->link.endpoint;
        get_channel(neighbor, index).incoming = std::move(channel->incoming);
      }
    }
    if (peer == nullptr) {
      neighbor.route->last_removal_time = now;
      for (auto& [route_key, route] : routes_) {
        if (route.detour == &neighbor) route.detour = nullptr;
      }
    }
    entry = peer == nullptr ? neighbors_.erase(entry) : std::next(entry);
  }
  for (LostPackets& lost : lost_packets) lost.neighbor = nullptr;
}

void NeighborTable::add_neighbor(const Peer& peer, BootTime now) {
  const auto [entry, is_new] = neighbors_.try_emplace({peer.side, peer.link.peer_id});
  Neighbor& neighbor = entry->second;
  if (is_new) neighbor.acknowledgement_stream_number = next_stream_number_ += kStreamNumberSpacing;
  neighbor.peer = &peer;
  neighbor.endpoint = peer.link.endpoint;
  neighbor.route = &empty_route_;
  neighbors_by_peer_.push_back(&neighbor);
  if (peer.is_sibling() && peer.may_be_running) siblings_.push_back(&neighbor);
  const bool had_member_siblings = std::exchange(neighbor.has_member_siblings, false);
  if (!peer.link.sending_seed_index) return;

  const Participant& participant = *peer.location.participant;
  const auto [route_entry, is_new_route] = routes_.try_emplace(
      {peer.side, participant.id, peer.is_sibling() ? peer.link.peer_id : RouterId{}});
  Route& route = route_entry->second;
  if (is_new_route) route.last_removal_time = now;
  route.is_sibling = peer.is_sibling();
  route.is_member = participant.kind == ParticipantKind::kMember;
  route.routers.push_back(&neighbor);
  neighbor.route = &route;
  if (!had_member_siblings) neighbor.last_direct_packet_time = now;
  neighbor.has_member_siblings =
      route.is_member && !route.is_sibling && participant.routers.size() > 1;
  if (!peer.is_sibling()) routes_by_owner_[peer.owner] = &route;
}

void NeighborTable::remove_empty_routes(BootTime now) {
  std::erase_if(waiting_routes, [&](Route* route) {
    if (!route->routers.empty()) return false;
    while (const auto packet = route->wait_queue.find_packet(BootTime::max())) {
      route->wait_queue.remove_packet();
      lost_packets.push_back({.packets = *packet, .pool = &wait_pool, .send_time = now});
    }
    return true;
  });
  std::erase_if(routes_, [](const auto& entry) { return entry.second.routers.empty(); });
}

std::size_t NeighborTable::count_preceding_siblings() const noexcept {
  return std::ranges::count_if(siblings_, [](const Neighbor* sibling) {
    return sibling->peer->link.peer_id < sibling->peer->link.own_id;
  });
}

void NeighborTable::create_channel(Neighbor& neighbor, std::size_t worker_index) {
  if (worker_index >= neighbor.channels.size()) neighbor.channels.resize(worker_index + 1);
  next_stream_number_ += kStreamNumberSpacing;
  neighbor.channels[worker_index] =
      std::make_unique<Channel>(neighbor, worker_index, next_stream_number_,
                                MtuSearch(neighbor.endpoint.address.family, path_mtu_));
  assign_source_ports(*neighbor.channels[worker_index]);
}

void NeighborTable::set_worker_count(Neighbor& neighbor, std::uint8_t worker_count) {
  if (std::exchange(neighbor.worker_count, worker_count) == worker_count) return;
  for (std::size_t index = 0; index < worker_count; ++index) {
    assign_source_ports(get_channel(neighbor, index));
    neighbor.channels[index]->sibling_reports = {};
  }
}

OutgoingStream::Loss NeighborTable::expire_datagram(Channel& channel, BootTime now) {
  const auto [datagram, is_unexpected] = channel.outgoing.expire_datagram(now);
  channel.neighbor.route->budget.remove_unacknowledged_packets(datagram.packet_count);
  if (datagram.packet_count == 0) {
    retention_pool.release_bytes(datagram.packets);
  } else {
    lost_packets.push_back({datagram.packets, &retention_pool, datagram.packet_count,
                            datagram.send_time, &channel.neighbor});
  }
  return {datagram, is_unexpected};
}

void NeighborTable::rewind_channel(Channel& channel, BootTime now) {
  std::optional<BootTime> first_time;
  channel.outgoing.take_acknowledged_packets(
      BootTime::max(), [&](const PooledBytes& packets, BootTime time) {
        if (time < now - kTimestampTolerance) return retention_pool.release_bytes(packets);
        // They leave at up to four times their original rate, and not in one burst.
        first_time = first_time.value_or(time);
        next_rewind_time_ = std::max(next_rewind_time_, now + (time - *first_time) / 4);
        visit_stamped_packets(packets.get_bytes(),
                              [&](Stamp, ByteView) { next_rewind_time_ += kMinRewindInterval; });
        next_rewind_time_ = std::min<BootTime>(next_rewind_time_, now + kTimestampTolerance);
        postponed_packets.append_item({.packets = packets,
                                       .pool = &retention_pool,
                                       .send_time = next_rewind_time_ - kResendBackoff,
                                       .neighbor = &channel.neighbor,
                                       .was_acknowledged = true});
      });
}

void NeighborTable::release_idle_resources(BootTime now) {
  retention_pool.free_idle_blocks();
  wait_pool.free_idle_blocks();
  postponed_packets.shrink_if_empty();
  for (auto& [key, route] : routes_) route.budget.decay_reserve();
  for (const Neighbor* neighbor : neighbors_by_peer_) {
    for (const auto& channel : neighbor->channels) {
      if (!channel) continue;
      channel->outgoing.release_acknowledged_packets(now - kTimestampTolerance, retention_pool);
      channel->outgoing.shrink_if_empty();
    }
  }
}

}  // namespace zanmere
