#pragma once

#include "path/fence.h"
#include "path/path_monitor.h"

namespace zanmere {

/// Gets each packet to a router of its next participant. It selects the next hop, resends what is
/// lost, relays through a sibling, and holds packets while no path works (docs/failover.md).
class Dispatcher {
 public:
  /// All arguments must outlive the dispatcher.
  Dispatcher(NeighborTable& neighbors, DatagramEncoder& encoder, PathMonitor& monitor,
             ForwardingCounters& counters)
      : neighbors_(neighbors), encoder_(encoder), monitor_(monitor), counters_(counters) {}

  /// The bytes of `packet` must stay valid until `send_batch`.
  void dispatch_packet(const BatchContext& context, Route& route, const StampedPacket& packet) {
    if (route.routers.empty()) [[unlikely]]
      return drop_packet(context, DropReason::kNoRoute, packet);
    route.budget.record_first_transmission();
    if ((!route.wait_queue.is_empty() && !route.is_blocked) ||
        !try_send_packet(context, route, packet)) [[unlikely]] {
      hold_packet(context, route, packet);
    }
  }

  /// Like `dispatch_packet`, but through `route.detour`. Returns false if the packet must go
  /// directly.
  bool try_detour_packet(const BatchContext& context, Route& route, const StampedPacket& packet);

  /// Sends a packet that the border `sender` could not forward to one of its siblings. Returns
  /// false unless this router's rules would send the packet to their participant.
  bool accept_returned_packet(const BatchContext& context, const Neighbor& sender,
                              StampedPacket packet);

  /// Resends `NeighborTable::lost_packets`, and sends or drops the waiting packets that are due.
  /// Returns when to call it again for the others.
  BootTime poll_packets(const BatchContext& context);

  /// Returns the Packet Too Big messages for the sources of this batch's packets. The caller routes
  /// and removes them before `send_batch`.
  [[nodiscard]] std::vector<ByteView>& get_mtu_reports() noexcept { return mtu_reports_; }

  /// Returns memory that is valid until `send_batch`, or an empty span.
  [[nodiscard]] std::span<std::uint8_t> allocate_temporary(std::size_t size);

  void send_batch(const BatchContext& context);

 private:
  /// Returns false if the packet must wait.
  bool try_send_packet(const BatchContext& context, Route& route, const StampedPacket& packet) {
    monitor_.check_route(context, route);
    const Neighbor& router = *route.routers[route.selector.select_router(packet.flow_hash)];
    return router.late_workers == 0 && try_send_packet(context, router, packet, 0);
  }

  /// `path_offset` selects another path than the flow's usual one.
  bool try_send_packet(const BatchContext& context, const Neighbor& router,
                       const StampedPacket& packet, unsigned path_offset) {
    Channel* channel = router.find_usable_channel(packet.stamp.get_lane());
    if (channel == nullptr) [[unlikely]]
      return try_relay_packet(context, router, packet, path_offset);
    if (kTagHeaderSize + kStampSize + packet.bytes.size() >
        channel->outgoing.get_mtu_search().get_upper_bound()) [[unlikely]] {
      report_mtu(context, *channel, packet);
    }
    // The lowest byte of the hash is the lane.
    const unsigned path_index = channel->outgoing.select_path((packet.flow_hash >> 8) + path_offset,
                                                              router.get_path_count());
    add_packet(context, *channel, path_index, packet);
    return true;
  }

  void add_packet(const BatchContext& context, Channel& channel, unsigned path_index,
                  StampedPacket packet) {
    if (channel.neighbor.has_member_siblings) [[unlikely]]
      packet.stamp = enforce_fence(context, channel.neighbor, packet.stamp);
    encoder_.add_packet(context, channel, path_index, packet);
  }

  bool try_relay_packet(const BatchContext& context, const Neighbor& router, StampedPacket packet,
                        unsigned path_offset);
  bool try_return_packet(const BatchContext& context, Side next_side, StampedPacket packet);
  bool try_send_unacknowledged_copy(const BatchContext& context, Route& route,
                                    StampedPacket packet);
  void hold_packet(const BatchContext& context, Route& route, StampedPacket packet);
  void resend_packets(const BatchContext& context, const LostPackets& lost);
  void resend_acknowledged_packet(const BatchContext& context, const Neighbor* failed_router,
                                  StampedPacket packet);
  void resend_packet(const BatchContext& context, const LostPackets& lost, StampedPacket packet);
  /// Returns when to call it again.
  BootTime release_waiting_packets(const BatchContext& context, Route& route);
  /// Sends or drops a waiting packet. Returns false if it must wait longer.
  bool try_release_packet(const BatchContext& context, Route& route, const StampedPacket& packet);
  /// Applies the current rules to a packet that was on its way along `previous`, which may be null.
  /// Returns null if it drops the packet.
  Route* reclassify_packet(const BatchContext& context, Route* previous,
                           const StampedPacket& packet);
  void report_mtu(const BatchContext& context, Channel& channel, const StampedPacket& packet);
  void drop_packet(const BatchContext& context, DropReason reason, const StampedPacket& packet);

  NeighborTable& neighbors_;
  DatagramEncoder& encoder_;
  PathMonitor& monitor_;
  ForwardingCounters& counters_;
  /// Memory to which the pending batch refers.
  std::vector<std::pair<BlockPool*, PooledBytes>> temporaries_;
  std::vector<ByteView> mtu_reports_;
  /// When the token bucket of those messages is full again.
  BootTime report_refill_time_;
};

}  // namespace zanmere
