#pragma once

#include <boost/container/small_vector.hpp>
#include <map>
#include <memory>
#include <vector>

#include "path/bundler.h"
#include "path/congestion_detector.h"
#include "path/incoming_streams.h"
#include "path/next_hop_selector.h"
#include "path/outgoing_stream.h"
#include "path/resend_budget.h"
#include "path/sibling_reports.h"
#include "path/wait_queue.h"
#include "rules/forwarding_table.h"
#include "rules/key_cache.h"

// One worker's mutable state about its peers. No other thread uses it, and it outlives forwarding
// tables.

namespace zanmere {

struct Neighbor;
struct Route;

/// The exchange between this worker and one worker of a peer, in both directions.
struct Channel {
  Channel(Neighbor& owner, std::uint8_t worker_index, std::uint64_t stream_number,
          const MtuSearch& mtu_search)
      : neighbor(owner), peer_worker_index(worker_index), outgoing(stream_number, mtu_search) {}

  Neighbor& neighbor;
  std::uint8_t peer_worker_index;
  /// It is in `NeighborTable::get_active_channels`.
  bool is_active = false;
  /// While the channel is down, probes take the paths round-robin.
  std::uint8_t probe_count = 0;
  /// Acknowledgements always do.
  std::uint8_t acknowledgement_count = 0;
  /// The index in `Route::routers` of the router in the previous `SiblingReport`.
  std::uint8_t report_index = 0;
  /// Received datagrams that no acknowledgement has covered yet.
  std::uint32_t unacknowledged_count = 0;
  BootTime acknowledgement_deadline = BootTime::max();
  BootTime last_acknowledgement_time;
  BootTime last_data_time;
  OutgoingStream outgoing;
  IncomingStreams incoming;
  std::array<BundlePath, kMaxPathCount> paths;
  SiblingReports sibling_reports;
};

struct SentPoll {
  BootTime send_time;
  StreamPosition position;
};

struct Neighbor {
  /// Returns how many paths each channel has, so that about 8 lead to the peer.
  [[nodiscard]] unsigned get_path_count() const noexcept {
    return worker_count <= 1 ? kMaxPathCount : kMaxPathCount / 2;
  }
  /// Returns null unless the channel that carries `lane` may be sent packets.
  [[nodiscard]] Channel* find_usable_channel(std::uint8_t lane) const noexcept {
    if (worker_count == 0) return nullptr;
    Channel* channel = channels[worker_count == 1 ? 0 : lane % worker_count].get();
    return channel->outgoing.is_down() ? nullptr : channel;
  }
  /// Returns the channel to each of the peer's current workers.
  [[nodiscard]] std::span<const std::unique_ptr<Channel>> get_channels() const noexcept {
    return {channels.data(), worker_count};
  }
  [[nodiscard]] bool is_unprobed() const noexcept { return worker_count == 0 && !failure_time; }
  [[nodiscard]] Health get_health() const noexcept;

  /// In the current forwarding table.
  const Peer* peer = nullptr;
  Route* route = nullptr;
  /// 0 until the endpoint has acknowledged a probe. All channels below this index exist.
  std::uint8_t worker_count = 0;
  /// What its latest acknowledgement said.
  bool is_ready = false;
  std::uint8_t retention_time = 0;
  /// It is one of several routers of another member, so its failure loses the packets sent to it.
  bool has_member_siblings = false;
  /// One bit for each of its workers whose acknowledgements are late. New packets wait meanwhile.
  std::uint64_t late_workers = 0;
  /// By the index of the peer's worker. Unused ones are null.
  boost::container::small_vector<std::unique_ptr<Channel>, 8> channels;
  KeyCache keys;
  Endpoint endpoint;
  PathQuality quality;
  /// When a channel went down, if the peer has acknowledged nothing since.
  std::optional<BootTime> failure_time;
  /// The first poll since the peer's latest answer.
  std::optional<SentPoll> unanswered_poll;
  BootTime last_probe_time;
  BootTime last_reception_time;
  /// Packets with stamps up to this time must be sent to it as diverted (path/fence.h).
  WallTime fence_end;
  /// When it was last sent a packet that was not diverted. Requires `has_member_siblings`.
  BootTime last_direct_packet_time;
  /// Acknowledgements overtake data, so those of all channels form a stream of their own.
  std::uint64_t acknowledgement_stream_number = 0;
  StreamPosition acknowledgement_position = 0;
};

/// The way to another participant, or to one sibling.
struct Route {
  /// Returns `avoided`, which may be null, only if no other router is as good.
  [[nodiscard]] const Neighbor& select_other_router(std::uint32_t flow_hash,
                                                    const Neighbor* avoided) const noexcept {
    return *routers[selector.select_other_router(
        flow_hash, std::ranges::find(routers, avoided) - routers.begin())];
  }

  /// The routers for which this one has a sending key.
  std::vector<Neighbor*> routers;
  NextHopSelector selector;
  BootTime next_check_time;
  /// The sibling border through which the participant is clearly nearer, or null.
  const Neighbor* detour = nullptr;
  WaitQueue wait_queue;
  ResendBudget budget;
  /// It is in `NeighborTable::waiting_routes`.
  bool is_waiting = false;
  /// The oldest waiting packet has no working path, so others may overtake it.
  bool is_blocked = false;
  /// A router has gone down since the last check.
  bool has_new_failure = false;
  bool is_sibling = false;
  bool is_member = false;
  /// When the participant last lost a router, or else when the route was created.
  BootTime last_removal_time;
  /// When one of its routers last reported a fence.
  BootTime last_fence_report_time = BootTime::min();
};

constexpr Duration kResendBackoff = std::chrono::milliseconds(200);

/// Stamped packets that must be routed again.
struct LostPackets {
  PooledBytes packets;
  BlockPool* pool = nullptr;
  /// Valid if `packets` is empty, because there was no memory to retain them.
  std::uint32_t packet_count = 0;
  BootTime send_time;
  /// Where they were sent; null if that is no longer a peer.
  Neighbor* neighbor = nullptr;
  /// They were acknowledged just before the neighbor failed, and have probably arrived.
  bool was_acknowledged = false;
};

class NeighborTable {
 public:
  /// Holds 1.4 s of 2 million packets per second of usual sizes.
  static constexpr std::size_t kMaxRetainedSize = std::size_t{1} << 30;
  static constexpr std::size_t kMaxWaitingSize = std::size_t{512} << 20;

  /// `random_seed` must be random. It determines the stream numbers.
  NeighborTable(std::size_t path_mtu, std::uint64_t random_seed)
      : path_mtu_(path_mtu), next_stream_number_(random_seed) {}

  /// Follows `table`, which the other methods then use. That invalidates all references to routes
  /// and neighbors. Requires that no lost packets are pending, and adds those of former peers.
  void update_table(const ForwardingTable& table, BootTime now);
  [[nodiscard]] bool has_table(const ForwardingTable& table) const noexcept {
    return table_serial_number_ == table.get_serial_number();
  }

  /// By peer index.
  [[nodiscard]] std::span<Neighbor* const> get_neighbors() const noexcept {
    return neighbors_by_peer_;
  }
  [[nodiscard]] Route& get_route(OwnerIndex owner) const noexcept {
    return *routes_by_owner_[owner];
  }
  /// Returns the siblings that may be running, by ascending router identifier.
  [[nodiscard]] std::span<Neighbor* const> get_siblings() const noexcept { return siblings_; }
  /// Returns how many of them have a lower identifier than this router.
  [[nodiscard]] std::size_t count_preceding_siblings() const noexcept;

  [[nodiscard]] Channel& get_channel(Neighbor& neighbor, std::size_t worker_index) {
    if (worker_index >= neighbor.channels.size() || !neighbor.channels[worker_index]) [[unlikely]] {
      create_channel(neighbor, worker_index);
    }
    return *neighbor.channels[worker_index];
  }
  void set_worker_count(Neighbor& neighbor, std::uint8_t worker_count);

  /// Makes sure that the channel is polled by `deadline`.
  void activate_channel(Channel& channel, BootTime deadline) {
    if (!std::exchange(channel.is_active, true)) active_channels_.push_back(&channel);
    next_channel_deadline = std::min(next_channel_deadline, deadline);
  }
  /// The channels that may have a deadline.
  [[nodiscard]] std::vector<Channel*>& get_active_channels() noexcept { return active_channels_; }

  /// Moves the packets of the oldest unacknowledged datagram of `channel` to `lost_packets`.
  OutgoingStream::Loss expire_datagram(Channel& channel, BootTime now);

  /// Schedules one more copy of the packets that a failed border may have taken with it.
  void rewind_channel(Channel& channel, BootTime now);

  /// Call it every few seconds.
  void release_idle_resources(BootTime now);

  BlockPool retention_pool{kMaxRetainedSize};
  /// Separate, because a waiting packet would pin a whole block of retained ones.
  BlockPool wait_pool{kMaxWaitingSize};
  std::vector<LostPackets> lost_packets;
  /// Packets whose resend is due `kResendBackoff` after their `send_time`.
  GrowingRing<LostPackets> postponed_packets;
  /// Exactly the routes with waiting packets.
  std::vector<Route*> waiting_routes;
  /// The values for acknowledgements, by `Peer::get_group_index` of their receiver.
  std::array<std::uint8_t, kPeerGroupCount> retention_times{};
  CongestionDetector congestion_detector;
  /// This router is one of several routers of a member.
  bool has_own_member_siblings = false;
  BootTime next_channel_deadline = BootTime::max();

 private:
  /// A side and a participant, or a sibling's router.
  using RouteKey = std::tuple<Side, ParticipantId, RouterId>;

  void create_channel(Neighbor& neighbor, std::size_t worker_index);
  void remove_former_neighbors(const ForwardingTable& table, BootTime now);
  void add_neighbor(const Peer& peer, BootTime now);
  void remove_empty_routes(BootTime now);

  std::size_t path_mtu_;
  std::uint64_t next_stream_number_;
  std::uint64_t table_serial_number_ = 0;
  /// When the latest copy that `rewind_channel` has scheduled is due.
  BootTime next_rewind_time_;
  std::map<std::pair<Side, RouterId>, Neighbor> neighbors_;
  std::map<RouteKey, Route> routes_;
  /// Stands for every participant that has no router.
  Route empty_route_;
  std::vector<Neighbor*> neighbors_by_peer_;
  std::vector<Route*> routes_by_owner_;
  std::vector<Neighbor*> siblings_;
  std::vector<Channel*> active_channels_;
};

}  // namespace zanmere
