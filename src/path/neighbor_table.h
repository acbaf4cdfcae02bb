#pragma once

#include <map>
#include <vector>

#include "path/forwarder_context.h"
#include "path/selection/route.h"
#include "path/stream/active_channels.h"

namespace zanmere {

/// A retained packet is not sent again after this time.
constexpr Duration kMaxResendAge = kTimestampTolerance + std::chrono::milliseconds(500);
/// Marks a rewound packet. Only its age limits its further resends and rewinds.
constexpr unsigned kRewoundResendCount = 7;

/// Returns whether the last router will still accept a packet with `stamp` that is sent `now`.
[[nodiscard]] bool is_recent(Stamp stamp, WallTime now) noexcept;

/// Stamped packets that must be routed again.
struct LostPackets {
  PooledBytes packets;
  BlockPool* pool = nullptr;
  /// Valid if `packets` is empty, because there was no memory to retain them.
  std::uint32_t packet_count = 0;
  /// When they were sent or, if `was_acknowledged`, acknowledged.
  BootTime time;
  /// Where they were sent, if anywhere. That router may no longer be a peer.
  std::optional<NeighborKey> receiver;
  bool was_for_sibling = false;
  /// They were acknowledged just before the receiver failed, and have probably arrived.
  bool was_acknowledged = false;
};

/// Owns one worker's routes, neighbors and channels, and the packets that they retain. It outlives
/// forwarding tables. No other thread uses it.
class NeighborTable {
 public:
  /// `random_seed` must be random. It determines the stream numbers.
  NeighborTable(const ForwarderConfig& config, std::uint64_t random_seed)
      : path_mtu_(config.path_mtu),
        multipath_byte_rate_(config.multipath_threshold_mbps * 125'000),
        own_worker_count_(config.worker_count),
        next_stream_number_(random_seed),
        retention_pool_(config.recovery_memory.get_max_retained_size(),
                        config.recovery_memory.resident_size / 4 * 3),
        wait_pool_(config.recovery_memory.get_max_waiting_size(),
                   config.recovery_memory.resident_size / 4) {}

  /// Follows `table`, which the other methods then use. That invalidates all references to routes
  /// and neighbors. The packets of former peers become lost packets.
  void update_table(const ForwardingTable& table, BootTime now);
  [[nodiscard]] bool has_table(const ForwardingTable& table) const noexcept {
    return table_serial_number_ == table.get_serial_number();
  }

  /// By peer index.
  [[nodiscard]] std::span<Neighbor* const> get_neighbors() const noexcept {
    return neighbors_by_peer_;
  }
  /// Returns null unless `key` names a current peer.
  [[nodiscard]] Neighbor* find_neighbor(NeighborKey key) noexcept;
  [[nodiscard]] Route& get_route(OwnerIndex owner) const noexcept {
    return *routes_by_owner_[owner];
  }
  /// Returns the siblings that may be running, by ascending router identifier.
  [[nodiscard]] std::span<Neighbor* const> get_siblings() const noexcept { return siblings_; }
  /// Returns how many of them have a lower identifier than this router.
  [[nodiscard]] std::size_t count_preceding_siblings() const noexcept;

  [[nodiscard]] Channel& get_channel(Neighbor& neighbor, std::size_t worker_index) {
    if (worker_index >= neighbor.channels_.size() || !neighbor.channels_[worker_index])
        [[unlikely]] {
      create_channel(neighbor, worker_index);
    }
    return *neighbor.channels_[worker_index];
  }
  void set_worker_count(Neighbor& neighbor, std::uint8_t worker_count);

  /// Returns when `poll_active_channels` and `poll_waiting_routes` are due at the latest.
  [[nodiscard]] BootTime get_deadline() const noexcept { return deadline_; }
  /// Makes sure that the channel is polled by `deadline`.
  void activate_channel(Channel& channel, BootTime deadline) {
    active_channels_.add_channel(channel, deadline);
    deadline_ = std::min(deadline_, deadline);
  }
  [[nodiscard]] bool is_full_poll_due(BootTime now) const noexcept {
    return active_channels_.is_full_poll_due(now);
  }
  /// See `ActiveChannels::poll_channels`.
  template <typename Function>
  void poll_active_channels(BootTime now, const Function& poll) {
    deadline_ = BootTime::max();
    const BootTime deadline = active_channels_.poll_channels(now, poll);
    deadline_ = std::min(deadline_, deadline);
  }

  /// Returns when the oldest unacknowledged datagram to a working peer was sent, or else `now`.
  [[nodiscard]] BootTime find_oldest_send_time(BootTime now) const noexcept;
  /// Only an active channel has a quota.
  void revoke_frame_quotas() noexcept {
    for (Channel* channel : active_channels_.get_channels())
      channel->frame_quota.datagram_count = 0;
  }

  /// Must be called when `route.is_waiting()` becomes true.
  void add_waiting_route(Route& route, BootTime now);
  /// Calls `poll(route)` for each waiting route, and returns the earliest of the deadlines that it
  /// returns. It may add other routes.
  template <typename Function>
  BootTime poll_waiting_routes(const Function& poll) {
    BootTime deadline = BootTime::max();
    for (std::size_t index = 0; index < waiting_routes_.size();) {
      deadline = std::min(deadline, poll(*waiting_routes_[index++]));
    }
    for (Route* route : waiting_routes_) route->update_bypass();
    std::erase_if(waiting_routes_, [](const Route* route) { return !route->is_waiting(); });
    return deadline;
  }

  /// Must be called when the rate of `channel` becomes limited.
  void add_limited_channel(Channel& channel, BootTime now);
  /// Calls `poll(channel)` for each limited channel, and returns the earliest of the deadlines that
  /// it returns.
  template <typename Function>
  BootTime poll_limited_channels(const Function& poll) {
    std::erase_if(limited_channels_, [](const Channel* channel) { return !channel->is_limited(); });
    BootTime deadline = BootTime::max();
    for (Channel* channel : limited_channels_) deadline = std::min(deadline, poll(*channel));
    return deadline;
  }
  /// Makes sure that the timers run by `deadline`.
  void advance_deadline(BootTime deadline) noexcept { deadline_ = std::min(deadline_, deadline); }
  /// Declares the packets lost that wait for `channel`, so that they are routed again.
  void flush_backlog(Channel& channel, BootTime now);

  /// Declares the oldest unacknowledged datagram of `channel`, and so its packets, lost.
  OutgoingStream::Loss expire_datagram(Channel& channel, BootTime now);
  /// Declares the packets lost that `neighbor` has acknowledged within its `retention_time`.
  void rewind_neighbor(const Neighbor& neighbor, BootTime now);
  /// Calls `take(lost_packets)` in the order of the losses, and passes their ownership.
  template <typename Function>
  void take_lost_packets(const Function& take) {
    for (const LostPackets& lost : lost_packets_) take(lost);
    lost_packets_.clear();
  }

  [[nodiscard]] BlockPool& get_retention_pool() noexcept { return retention_pool_; }
  /// It is separate, because a waiting packet would pin a whole block of retained ones.
  [[nodiscard]] BlockPool& get_wait_pool() noexcept { return wait_pool_; }
  /// Also updates the path counts. Call it every second.
  void release_idle_resources(BootTime now);

 private:
  /// A side and a participant, or a sibling's router.
  using RouteKey = std::tuple<Side, ParticipantId, RouterId>;

  void create_channel(Neighbor& neighbor, std::size_t worker_index);
  void update_path_count(Neighbor& neighbor) const noexcept;
  void remove_former_neighbors(const ForwardingTable& table, BootTime now);
  /// Discards all that was learned about the endpoint. `peer` is null for a former peer.
  void reset_neighbor(Neighbor& neighbor, const Peer* peer, BootTime now);
  void add_neighbor(const Peer& peer);
  void remove_empty_routes(BootTime now);

  std::size_t path_mtu_;
  std::uint64_t multipath_byte_rate_;
  unsigned own_worker_count_;
  std::uint64_t next_stream_number_;
  std::uint64_t table_serial_number_ = 0;
  BootTime deadline_ = BootTime::max();
  BootTime next_free_time_;
  BlockPool retention_pool_;
  BlockPool wait_pool_;
  std::map<NeighborKey, Neighbor> neighbors_;
  std::map<RouteKey, Route> routes_;
  /// Stands for every participant that has no router.
  Route empty_route_;
  std::vector<Neighbor*> neighbors_by_peer_;
  std::vector<Route*> routes_by_owner_;
  std::vector<Neighbor*> siblings_;
  ActiveChannels active_channels_;
  std::vector<Channel*> limited_channels_;
  std::vector<Route*> waiting_routes_;
  std::vector<LostPackets> lost_packets_;
};

}  // namespace zanmere
