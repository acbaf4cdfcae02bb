#pragma once

#include "path/selection/dispatcher.h"

namespace zanmere {

/// Decides whether, when and to which router each lost packet is sent again.
class Resender {
 public:
  /// All arguments must outlive the resender.
  Resender(NeighborTable& neighbors, PathMonitor& monitor, Dispatcher& dispatcher,
           const CongestionDetector& congestion_detector, ForwardingCounters& counters)
      : neighbors_(neighbors),
        monitor_(monitor),
        dispatcher_(dispatcher),
        congestion_detector_(congestion_detector),
        counters_(counters) {}

  /// Takes the table's lost packets, and resends those that are due. Returns when the next is due.
  BootTime resend_due_packets(const BatchContext& context);
  /// Call it every few seconds.
  void release_idle_resources();

 private:
  struct ScheduledPackets {
    BootTime due_time;
    LostPackets lost;
  };

  void schedule_rewind(const LostPackets& lost, BootTime earliest_time, BootTime now);
  void resend_packets(const BatchContext& context, const LostPackets& lost);
  /// Returns false if `packet` must be resent at once.
  bool try_postpone_packet(LostPackets lost, const Neighbor* receiver, const StampedPacket& packet,
                           BootTime now);
  /// `receiver` is the router that lost `packet`, or null.
  void resend_packet(const BatchContext& context, const LostPackets& lost, Neighbor* receiver,
                     StampedPacket packet);
  /// Counts a resend in `stamp`. Returns false if the packet has no attempt left.
  bool try_count_resend(const BatchContext& context, const Neighbor* receiver, BootTime send_time,
                        Stamp& stamp) const;

  NeighborTable& neighbors_;
  PathMonitor& monitor_;
  Dispatcher& dispatcher_;
  const CongestionDetector& congestion_detector_;
  ForwardingCounters& counters_;
  /// Packets that were lost repeatedly, during their backoff.
  GrowingRing<ScheduledPackets> postponed_packets_;
  BootTime last_postponed_time_;
  /// Packets that a router acknowledged before it failed. Sending them can take 1.5 s, so they have
  /// their own queue.
  GrowingRing<ScheduledPackets> rewound_packets_;
  /// When the last of those is due.
  BootTime last_rewind_time_;
};

}  // namespace zanmere
