#pragma once

#include "path/selection/return_history.h"
#include "path/selection/select_action.h"
#include "path/stream/path_monitor.h"

namespace zanmere {

/// A packet for the own member that a sibling has failed to take.
struct SkippedPacket {
  StampedPacket packet;
  /// Null if the sibling is no longer a peer.
  const Neighbor* sibling;
};

/// Gets each packet to a router of its next participant. It gathers the inputs of `select_action`,
/// and carries out the action.
///
/// The bytes of each packet must stay valid until `send_batch`.
class Dispatcher {
 public:
  /// All arguments must outlive the dispatcher.
  Dispatcher(NeighborTable& neighbors, DatagramEncoder& encoder, Prober& prober,
             PathMonitor& monitor, CongestionDetector& congestion_detector,
             ForwardingCounters& counters)
      : neighbors_(neighbors),
        encoder_(encoder),
        prober_(prober),
        monitor_(monitor),
        congestion_detector_(congestion_detector),
        counters_(counters) {}

  /// Makes this router's first transmission of `packet`. A packet from a sibling takes no detour,
  /// so that it cannot loop.
  void dispatch_packet(const BatchContext& context, Route& route, const StampedPacket& packet);

  /// Takes the next step with a `packet` whose next hop is `router`, and returns that step.
  /// `path_offset` selects another path than the flow's usual one.
  PathAction route_packet(const BatchContext& context, const Neighbor& router,
                          const StampedPacket& packet, PacketKind kind, unsigned path_offset = 0);

  /// Follows `route_packet` with a copy on another path, which is never resent. It has datagrams of
  /// its own, so it also passes a path whose MTU has fallen.
  void send_redundant_copy(const BatchContext& context, const Neighbor& router,
                           const StampedPacket& packet, unsigned path_offset);

  /// Sends a packet that the border `sender` could not forward to one of its siblings. Returns
  /// false unless this router's rules would send the packet to their participant.
  bool accept_returned_packet(const BatchContext& context, const Neighbor& sender,
                              StampedPacket packet);

  /// Applies the current rules to a retained packet that was on its way along `previous`, which may
  /// be null. Returns its checked route, or null after dropping or skipping it. With
  /// `was_returning`, `previous` leads to the previous hop.
  [[nodiscard]] Route* reroute_packet(const BatchContext& context, Route* previous,
                                      bool was_for_sibling, const StampedPacket& packet,
                                      bool was_returning = false);
  /// Sends or drops the waiting packets that are due. Returns when to call it again.
  BootTime release_waiting_packets(const BatchContext& context);
  void drop_packet(const BatchContext& context, DropReason reason, const StampedPacket& packet);

  /// The caller handles and removes the elements of these two before `send_batch`. The reports are
  /// Packet Too Big messages for the sources of this batch's packets.
  [[nodiscard]] std::vector<ByteView>& get_mtu_reports() noexcept { return mtu_reports_; }
  [[nodiscard]] std::vector<SkippedPacket>& get_skipped_packets() noexcept {
    return skipped_packets_;
  }

  /// Returns memory that is valid until `send_batch`, or an empty span.
  [[nodiscard]] std::span<std::uint8_t> allocate_temporary(std::size_t size);
  void release_after_batch(BlockPool& pool, const PooledBytes& bytes) {
    temporaries_.emplace_back(&pool, bytes);
  }

  void send_batch(const BatchContext& context);
  /// Call it every second.
  void release_idle_resources() { return_history_.expire_entries(); }

 private:
  /// The channel that carries a packet, and the packet's origin if it must wait there.
  struct Hop {
    const Neighbor& router;
    Channel* channel = nullptr;
    unsigned path_offset = 0;
    OriginKey origin = 0;
  };

  /// Like `route_packet`, but it leaves `PathAction::kHold` to the caller.
  PathAction try_route_packet(const BatchContext& context, const Neighbor& router,
                              const StampedPacket& packet, PacketKind kind,
                              unsigned path_offset = 0);
  /// Sets `hop.origin` too.
  [[nodiscard]] RouteStatus gather_status(const BatchContext& context, Hop& hop,
                                          const StampedPacket& packet, PacketKind kind) const;
  /// Returns whether a border may have missed the switch time of a transfer of the packet's
  /// destination. Its siblings may then send another copy to the other owner, so one of them must
  /// select the owner of this copy too. A sibling that knows the time has renewed its lease, and is
  /// ready.
  [[nodiscard]] bool needs_sibling_decision(const BatchContext& context,
                                            const StampedPacket& packet) const;
  /// Returns the key under which the backlog of a channel to `router` counts `packet`.
  [[nodiscard]] OriginKey find_origin(const BatchContext& context, const Neighbor& router,
                                      const StampedPacket& packet) const;
  /// Returns false if the action is impossible. So do the following methods, one for each action.
  bool try_action(const BatchContext& context, PathAction action, const Hop& hop,
                  StampedPacket packet, PacketKind kind);
  bool try_enqueue_packet(const Hop& hop, const StampedPacket& packet, BootTime now);
  bool try_divert_packet(const BatchContext& context, const Hop& hop, StampedPacket packet);
  bool try_detour_packet(const BatchContext& context, const Route& route,
                         const StampedPacket& packet);
  bool try_offload_packet(const BatchContext& context, const Neighbor& router,
                          StampedPacket packet);
  bool try_relay_packet(const BatchContext& context, const Neighbor& router, StampedPacket packet,
                        unsigned path_offset);
  /// A return that `is_optional` only avoids a congestion, and so takes no link with a queue.
  bool try_return_packet(const BatchContext& context, Side next_side, StampedPacket packet,
                         bool is_optional = false);
  /// Sends `packet` to a `router` that its flow does not select. Returns false if that is down.
  bool try_redirect_packet(const BatchContext& context, const Neighbor& router,
                           const StampedPacket& packet, unsigned path_offset = 0);

  /// A packet that `has_waited_long` in the backlog leaves in a best-effort datagram.
  void transmit_packet(const BatchContext& context, Channel& channel, const StampedPacket& packet,
                       unsigned path_offset, bool has_waited_long = false);
  void drop_excess(const BatchContext& context, Channel& channel, const StampedPacket& packet);
  void hold_packet(const BatchContext& context, Route& route, const StampedPacket& packet);
  /// Returns false if there is no memory for a copy of `packet`.
  bool try_queue_packet(WaitQueue& queue, const StampedPacket& packet, BootTime now);
  /// These return when to call them again.
  BootTime release_backlog(const BatchContext& context, Channel& channel);
  BootTime release_held_packets(const BatchContext& context, Route& route);
  BootTime release_failover_packets(const BatchContext& context, Route& route);
  /// Sends or drops a waiting packet. Returns false if it has no working path.
  bool try_release_packet(const BatchContext& context, Route& route, const StampedPacket& packet);
  void report_mtu(const BatchContext& context, Channel& channel, const StampedPacket& packet);

  NeighborTable& neighbors_;
  DatagramEncoder& encoder_;
  Prober& prober_;
  PathMonitor& monitor_;
  CongestionDetector& congestion_detector_;
  ForwardingCounters& counters_;
  /// Memory to which the pending batch refers.
  std::vector<std::pair<BlockPool*, PooledBytes>> temporaries_;
  std::vector<SkippedPacket> skipped_packets_;
  ReturnHistory return_history_;
  std::vector<ByteView> mtu_reports_;
  /// When the token buckets of those messages and of repeated returns are full again.
  BootTime report_refill_time_;
  BootTime return_refill_time_;
};

}  // namespace zanmere
