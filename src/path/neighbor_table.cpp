#include "path/neighbor_table.h"

#include <algorithm>
#include <bit>

#include "path/delivery/duplicate_filter.h"

namespace zanmere {
namespace {

/// Leaves space for the wraps of a channel's sequence number during a century.
constexpr std::uint64_t kStreamNumberSpacing = std::uint64_t{1} << 24;
/// Memory stays for at least this long after its last use. A pool grows whenever a peer stalls, and
/// the page faults can then stall this worker in turn (journal/design/starved-hosts.md).
constexpr Duration kFreeInterval = std::chrono::seconds(4);
/// The last router still accepts a packet that is resent at this age.
constexpr Duration kMaxStampAge = DuplicateFilter::kMaxAge - std::chrono::milliseconds(400);

/// No source port serves two workers of the peer, so receive offload never joins their datagrams.
void assign_source_ports(Channel& channel) {
  const unsigned worker_count = std::max<unsigned>(channel.neighbor.get_worker_count(), 1);
  for (std::size_t index = 0; index < channel.paths.size(); ++index) {
    channel.paths[index].source_port_index = channel.peer_worker_index + index * worker_count;
  }
}

}  // namespace

bool is_recent(Stamp stamp, WallTime now) noexcept {
  const TimeSlot slot = stamp.get_slot(compute_time_slot(now));
  return slot > compute_time_slot(now - kMaxStampAge) &&
         slot <= compute_time_slot(now + kTimestampTolerance);
}

void NeighborTable::update_table(const ForwardingTable& table, BootTime now) {
  table_serial_number_ = table.get_serial_number();
  deadline_ = now;
  remove_former_neighbors(table, now);
  for (auto& [key, route] : routes_) {
    route.routers_.clear();
    route.request_check();
  }
  neighbors_by_peer_.clear();
  siblings_.clear();
  routes_by_owner_.assign(table.get_addresses().get_owners().size(), &empty_route_);
  for (const Peer& peer : table.get_peers()) add_neighbor(peer);
  std::ranges::sort(siblings_, {},
                    [](const Neighbor* sibling) { return sibling->get_peer().link.peer_id; });
  remove_empty_routes(now);
}

// The previous table may have been freed, so nothing here may use `Neighbor::get_peer`.
void NeighborTable::remove_former_neighbors(const ForwardingTable& table, BootTime now) {
  for (auto entry = neighbors_.begin(); entry != neighbors_.end();) {
    auto& [key, neighbor] = *entry;
    const Peer* peer = table.find_peer(key.first, key.second);
    if (peer == nullptr || peer->link.endpoint != neighbor.endpoint_ ||
        !peer->link.sending_seed_index) {
      reset_neighbor(neighbor, peer, now);
    }
    if (peer == nullptr) {
      for (auto& [route_key, route] : routes_) {
        if (route.detour_ == &neighbor) route.detour_ = nullptr;
      }
    }
    entry = peer == nullptr ? neighbors_.erase(entry) : std::next(entry);
  }
}

// A new endpoint must answer a probe before it gets packets. The replay windows stay, because the
// peer's keys do.
void NeighborTable::reset_neighbor(Neighbor& neighbor, const Peer* peer, BootTime now) {
  neighbor.worker_count_ = 0;
  neighbor.quality = {};
  neighbor.failure_time_.reset();
  neighbor.unanswered_poll_.reset();
  for (std::size_t index = 0; index < neighbor.channels_.size(); ++index) {
    const std::unique_ptr<Channel> channel = std::move(neighbor.channels_[index]);
    if (!channel) continue;
    while (channel->outgoing.get_oldest_send_time()) expire_datagram(*channel, now);
    channel->outgoing.release_acknowledged_packets(BootTime::max(), retention_pool_);
    flush_backlog(*channel, now);
    active_channels_.remove_channel(*channel);
    std::erase(limited_channels_, channel.get());
    if (peer == nullptr) continue;
    neighbor.endpoint_ = peer->link.endpoint;
    get_channel(neighbor, index).incoming = std::move(channel->incoming);
  }
}

void NeighborTable::add_neighbor(const Peer& peer) {
  const auto [entry, is_new] = neighbors_.try_emplace({peer.side, peer.link.peer_id});
  Neighbor& neighbor = entry->second;
  if (is_new) neighbor.acknowledgement_stream_number_ = next_stream_number_ += kStreamNumberSpacing;
  neighbor.key_ = entry->first;
  neighbor.peer_ = &peer;
  neighbor.endpoint_ = peer.link.endpoint;
  neighbor.route_ = &empty_route_;
  neighbors_by_peer_.push_back(&neighbor);
  if (!peer.link.sending_seed_index) return;

  const Participant& participant = *peer.location.participant;
  Route& route =
      routes_[{peer.side, participant.id, peer.is_sibling() ? peer.link.peer_id : RouterId{}}];
  route.is_sibling_ = peer.is_sibling();
  route.is_member_ = participant.kind == ParticipantKind::kMember;
  route.routers_.push_back(&neighbor);
  neighbor.route_ = &route;
  if (!peer.is_sibling()) {
    routes_by_owner_[peer.owner] = &route;
  } else if (peer.may_be_running) {
    siblings_.push_back(&neighbor);
  }
}

void NeighborTable::remove_empty_routes(BootTime now) {
  std::erase_if(waiting_routes_, [&](Route* route) {
    if (route->has_routers()) return false;
    for (WaitQueue* queue : {&route->wait_queue, route->find_failover_queue()}) {
      while (queue != nullptr && !queue->is_empty()) {
        lost_packets_.push_back({.packets = queue->take_packet(),
                                 .pool = &wait_pool_,
                                 .time = now,
                                 .was_for_sibling = route->is_sibling()});
      }
    }
    return true;
  });
  std::erase_if(routes_, [](const auto& entry) { return !entry.second.has_routers(); });
}

Neighbor* NeighborTable::find_neighbor(NeighborKey key) noexcept {
  const auto entry = neighbors_.find(key);
  return entry == neighbors_.end() ? nullptr : &entry->second;
}

std::size_t NeighborTable::count_preceding_siblings() const noexcept {
  return std::ranges::count_if(siblings_, [](const Neighbor* sibling) {
    return sibling->get_peer().link.peer_id < sibling->get_peer().link.own_id;
  });
}

void NeighborTable::create_channel(Neighbor& neighbor, std::size_t worker_index) {
  if (worker_index >= neighbor.channels_.size()) neighbor.channels_.resize(worker_index + 1);
  next_stream_number_ += kStreamNumberSpacing;
  auto channel = std::make_unique<Channel>(neighbor, worker_index, next_stream_number_,
                                           MtuSearch(neighbor.endpoint_.address.family, path_mtu_));
  for (BundlePath& path : channel->paths) path.destination = &neighbor.endpoint_;
  assign_source_ports(*channel);
  neighbor.channels_[worker_index] = std::move(channel);
}

void NeighborTable::set_worker_count(Neighbor& neighbor, std::uint8_t worker_count) {
  neighbor.worker_count_ = worker_count;
  update_path_count(neighbor);
  neighbor.get_route().request_check();
  for (std::size_t index = 0; index < worker_count; ++index)
    assign_source_ports(get_channel(neighbor, index));
}

// Only packets of one path share a datagram and a system call, so further paths cost CPU time. They
// are used only at rates that could fill one of several equal-cost links.
void NeighborTable::update_path_count(Neighbor& neighbor) const noexcept {
  // A change can reorder packets, so the threshold has a hysteresis.
  const std::uint64_t threshold = multipath_byte_rate_ / (neighbor.path_count_ > 1 ? 4 : 1);
  const unsigned channel_count = std::max<unsigned>(neighbor.worker_count_, own_worker_count_);
  neighbor.path_count_ = neighbor.delivered_size_ * own_worker_count_ < threshold
                             ? 1
                             : std::max(std::bit_floor(kMaxPathCount / channel_count), 2U);
  neighbor.delivered_size_ = 0;
}

BootTime NeighborTable::find_oldest_send_time(BootTime now) const noexcept {
  BootTime oldest_time = now;
  for (const Channel* channel : active_channels_.get_channels()) {
    if (!channel->outgoing.is_down() && channel->neighbor.get_worker_count() > 0)
      oldest_time = std::min(oldest_time, channel->outgoing.get_oldest_send_time().value_or(now));
  }
  for (const Channel* channel : limited_channels_)
    oldest_time = channel->backlog.get_oldest_time(oldest_time);
  return oldest_time;
}

void NeighborTable::add_limited_channel(Channel& channel, BootTime now) {
  channel.neighbor.get_route().request_check();
  if (std::ranges::find(limited_channels_, &channel) == limited_channels_.end())
    limited_channels_.push_back(&channel);
  advance_deadline(now);
}

void NeighborTable::flush_backlog(Channel& channel, BootTime now) {
  while (!channel.backlog.is_empty()) {
    lost_packets_.push_back({.packets = channel.backlog.take_packet().packet,
                             .pool = &wait_pool_,
                             .time = now,
                             .receiver = channel.neighbor.get_key(),
                             .was_for_sibling = channel.neighbor.get_route().is_sibling()});
    advance_deadline(now);
  }
}

void NeighborTable::add_waiting_route(Route& route, BootTime now) {
  route.bypass_end_time_ = {};
  if (std::ranges::find(waiting_routes_, &route) == waiting_routes_.end())
    waiting_routes_.push_back(&route);
  deadline_ = std::min(deadline_, now);
}

OutgoingStream::Loss NeighborTable::expire_datagram(Channel& channel, BootTime now) {
  const OutgoingStream::Loss loss = channel.outgoing.expire_datagram(now);
  const SentDatagram& datagram = loss.datagram;
  Route& route = channel.neighbor.get_route();
  route.unacknowledged_count -= datagram.packet_count;
  if (datagram.packet_count > 0) {
    route.record_loss(now);
    lost_packets_.push_back({datagram.get_packets(), &retention_pool_, datagram.packet_count,
                             datagram.time, channel.neighbor.get_key(), route.is_sibling()});
  }
  return loss;
}

void NeighborTable::rewind_neighbor(const Neighbor& neighbor, BootTime now) {
  const auto declare_lost = [&](const PooledBytes& packets, BootTime time) {
    if (time < now - kMaxStampAge) return retention_pool_.release_bytes(packets);
    lost_packets_.push_back({.packets = packets,
                             .pool = &retention_pool_,
                             .time = time,
                             .receiver = neighbor.get_key(),
                             .was_for_sibling = neighbor.get_route().is_sibling(),
                             .was_acknowledged = true});
  };
  for (const auto& channel : neighbor.get_channels())
    channel->outgoing.take_acknowledged_packets(BootTime::max(), declare_lost);
}

void NeighborTable::release_idle_resources(BootTime now) {
  // A quota reserves space in a ring that may shrink here.
  revoke_frame_quotas();
  if (now >= next_free_time_) {
    next_free_time_ = now + kFreeInterval;
    retention_pool_.free_idle_blocks();
    wait_pool_.free_idle_blocks();
  }
  for (Neighbor* neighbor : neighbors_by_peer_) {
    update_path_count(*neighbor);
    for (const auto& channel : neighbor->channels_) {
      if (!channel) continue;
      channel->outgoing.release_acknowledged_packets(now - kMaxStampAge, retention_pool_);
      channel->outgoing.release_idle_resources();
    }
  }
}

}  // namespace zanmere
