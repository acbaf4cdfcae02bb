#pragma once

#include "path/selection/return_history.h"
#include "path/stream/path_monitor.h"

namespace zanmere {

/// A packet for the own member that a sibling has failed to take.
struct SkippedPacket {
  StampedPacket packet;
  /// Null if the sibling is no longer a peer.
  const Neighbor* sibling;
};

/// Returns whether a member's router passes a packet to `router` only to rule out a second copy.
[[nodiscard]] bool is_passing_member_ring(const BatchContext& context, const Neighbor& router,
                                          Stamp stamp);

/// Gets each packet to a router of its next participant. It tries, in this order:
///
/// 1. the router and the path that the packet's flow selects;
/// 2. on a border, a relay through a sibling;
/// 3. on a border that cannot reach all its siblings, a return to the previous hop;
/// 4. the route's wait queue, until one of the above works or the packet has waited too long.
///
/// The bytes of each packet must stay valid until `send_batch`.
class Dispatcher {
 public:
  /// All arguments must outlive the dispatcher.
  Dispatcher(NeighborTable& neighbors, DatagramEncoder& encoder, Prober& prober,
             PathMonitor& monitor, ForwardingCounters& counters)
      : neighbors_(neighbors),
        encoder_(encoder),
        prober_(prober),
        monitor_(monitor),
        counters_(counters) {}

  /// Makes this router's first transmission of `packet`. A packet from a sibling takes no detour,
  /// so that it cannot loop.
  void dispatch_packet(const BatchContext& context, Route& route, const StampedPacket& packet);

  /// Sends `packet` to `router` or, if that is down, continues with step 2. `path_offset` selects
  /// another path than the flow's usual one.
  void send_packet(const BatchContext& context, const Neighbor& router, const StampedPacket& packet,
                   unsigned path_offset = 0) {
    if (!try_send_packet(context, router, packet, path_offset)) [[unlikely]]
      handle_missing_path(context, router, packet);
  }

  /// Follows `send_packet` with a copy on another path, which is never resent. It has datagrams of
  /// its own, so it also passes a path whose MTU has fallen.
  void send_redundant_copy(const BatchContext& context, const Neighbor& router,
                           const StampedPacket& packet, unsigned path_offset);
  /// Tries the steps 2 and 3 for a packet whose next hop is `router`.
  bool try_relay_packet(const BatchContext& context, const Neighbor& router, StampedPacket packet,
                        unsigned path_offset);
  /// Tries only step 3, whether or not the siblings answer.
  bool try_return_packet(const BatchContext& context, Side next_side, StampedPacket packet);

  /// Relays a packet that a border could also send itself, if a sibling may have a better link.
  bool try_offload_packet(const BatchContext& context, const Neighbor& router,
                          StampedPacket packet);
  /// Returns false after dropping or offloading `packet` as excess traffic for an overloaded
  /// router.
  [[nodiscard]] bool admit_packet(const BatchContext& context, Neighbor& router,
                                  const StampedPacket& packet, bool is_resend);
  /// Returns the key under which the limiter of `router` counts `packet`.
  [[nodiscard]] OriginKey find_origin(const BatchContext& context, const Neighbor& router,
                                      const StampedPacket& packet) const;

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
  /// Queues a lost packet until the budget of `route` covers it, or the loss has ended.
  void defer_resend(const BatchContext& context, Route& route, StampedPacket packet,
                    ResendPriority priority);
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
  /// Returns false if the packet must wait.
  bool try_send_packet(const BatchContext& context, const Neighbor& router,
                       const StampedPacket& packet, unsigned path_offset = 0);
  /// Tries only step 1.
  bool try_transmit_packet(const BatchContext& context, const Neighbor& router,
                           const StampedPacket& packet, unsigned path_offset = 0);
  /// Like `try_transmit_packet`, for a `router` outside the packet's route.
  bool try_redirect_packet(const BatchContext& context, const Neighbor& router,
                           const StampedPacket& packet, unsigned path_offset = 0);

  bool try_detour_packet(const BatchContext& context, const Route& route,
                         const StampedPacket& packet);
  /// Relays a packet that the limit of `router` has refused, if a sibling may have capacity.
  bool try_offload_excess(const BatchContext& context, Neighbor& router, StampedPacket packet);
  /// Sends `packet` to `router` although that is down, or else holds it.
  void handle_missing_path(const BatchContext& context, const Neighbor& router,
                           StampedPacket packet);
  void hold_packet(const BatchContext& context, Route& route, const StampedPacket& packet);
  /// Returns false if there is no memory for a copy of `packet`.
  bool try_queue_packet(WaitQueue& queue, const StampedPacket& packet, BootTime now);
  /// These return when to call them again.
  BootTime release_deferred_resends(const BatchContext& context, Route& route,
                                    ResendPriority priority);
  BootTime release_held_packets(const BatchContext& context, Route& route);
  BootTime release_failover_packets(const BatchContext& context, Route& route);
  /// Sends or drops a waiting packet. Returns false if it has no working path.
  bool try_release_packet(const BatchContext& context, Route& route, const StampedPacket& packet);
  void report_mtu(const BatchContext& context, Channel& channel, const StampedPacket& packet);

  NeighborTable& neighbors_;
  DatagramEncoder& encoder_;
  Prober& prober_;
  PathMonitor& monitor_;
  ForwardingCounters& counters_;
  /// Memory to which the pending batch refers.
  std::vector<std::pair<BlockPool*, PooledBytes>> temporaries_;
  std::vector<SkippedPacket> skipped_packets_;
  ReturnHistory return_history_;
  std::vector<ByteView> mtu_reports_;
  /// When the token buckets of those messages and of repeated returns are full again.
  BootTime report_refill_time_;
  BootTime return_refill_time_;
  /// The same for the deferred resends that no budget covers.
  BootTime idle_resend_refill_time_;
};

}  // namespace zanmere
