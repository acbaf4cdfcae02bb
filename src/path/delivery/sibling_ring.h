#pragma once

#include "path/delivery/duplicate_filter.h"
#include "path/selection/dispatcher.h"

namespace zanmere {

/// Decides which router of the own member delivers a tagged packet, and discards further copies.
///
/// Each router knows only what it has delivered itself. A packet with `Stamp::kDiverted` may have a
/// copy at any of them, so it passes all of them in the order of their identifiers. Each records
/// it, and the last delivers it. It skips a sibling that is down or unready. That sibling may have
/// delivered it too, but a second copy is better than a loss. No router delivers a packet twice.
///
/// A router that cannot deliver a packet delegates it to a sibling. A delegated packet has a relay
/// count above 0, and passes no further routers.
class SiblingRing {
 public:
  /// `filter_secret` must be random. The other arguments must outlive the ring.
  SiblingRing(std::uint64_t filter_secret, std::size_t max_stamp_count,
              const NeighborTable& neighbors, PathMonitor& monitor, Dispatcher& dispatcher,
              ForwardingCounters& counters)
      : neighbors_(neighbors),
        monitor_(monitor),
        dispatcher_(dispatcher),
        counters_(counters),
        duplicate_filter_(filter_secret, max_stamp_count) {}

  /// Returns true if the caller must deliver `packet`. Otherwise it has been passed to a sibling,
  /// or discarded and counted. `sending_sibling` is null for a packet from another participant.
  [[nodiscard]] bool accept_packet(const BatchContext& context, const StampedPacket& packet,
                                   const Neighbor* sending_sibling) {
    const bool is_from_sibling = sending_sibling != nullptr;
    if (is_from_sibling || packet.stamp.has_flag(Stamp::kDiverted) || !context.can_deliver ||
        context.inside_routes.is_any_missing() || context.inside_routes.unrouted_addresses ||
        is_sample_due(context) || context.header_checker.is_before_restart(packet.stamp))
        [[unlikely]] {
      return accept_exceptional_packet(context, packet, is_from_sibling, sending_sibling);
    }
    return record_packet(context, packet);
  }
  /// Continues with the router after the skipped one. The result is that of `accept_packet`.
  [[nodiscard]] bool accept_skipped_packet(const BatchContext& context, SkippedPacket skipped);

  /// Call it every few seconds.
  void release_idle_resources(Instant now) { duplicate_filter_.free_idle_slots(now); }
  [[nodiscard]] std::size_t get_memory_size() const noexcept {
    return duplicate_filter_.get_memory_size();
  }

 private:
  /// Returns whether this router has not seen `packet` yet. Otherwise it counts the packet.
  bool record_packet(const BatchContext& context, const StampedPacket& packet) {
    const StampStatus status =
        duplicate_filter_.record_packet(packet.stamp, packet.bytes, context.now);
    if (status != StampStatus::kNew) [[unlikely]]
      count_discarded_packet(context, packet, status);
    return status == StampStatus::kNew;
  }
  [[nodiscard]] bool is_sample_due(const BatchContext& context) const noexcept {
    return context.inside_routes.destination_sampler != nullptr &&
           context.now.boot >= next_sample_time_;
  }
  /// Returns whether the destination of `packet` has a route to the inside, and samples it if due.
  bool check_inside_route(const BatchContext& context, ByteView packet, bool is_delegated);
  void count_discarded_packet(const BatchContext& context, const StampedPacket& packet,
                              StampStatus status);
  bool accept_exceptional_packet(const BatchContext& context, const StampedPacket& packet,
                                 bool has_passed_predecessors, const Neighbor* sending_sibling);
  /// Sends `packet` to the first available one of `siblings`. Returns false if there is none.
  bool try_pass_packet(const BatchContext& context, std::span<Neighbor* const> siblings,
                       const StampedPacket& packet);
  bool try_delegate_packet(const BatchContext& context, StampedPacket packet,
                           const Neighbor* sending_sibling);

  const NeighborTable& neighbors_;
  PathMonitor& monitor_;
  Dispatcher& dispatcher_;
  ForwardingCounters& counters_;
  DuplicateFilter duplicate_filter_;
  BootTime next_sample_time_;
  std::size_t sample_count_ = 0;
};

}  // namespace zanmere
