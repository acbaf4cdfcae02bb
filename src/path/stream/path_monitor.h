#pragma once

#include "path/rate/arrival_meter.h"
#include "path/selection/prober.h"
#include "path/stream/retention_times.h"

namespace zanmere {

/// Acknowledges what one worker receives, and times out what it sends. It records what the
/// acknowledgements and timeouts imply about each neighbor's health and quality.
class PathMonitor {
 public:
  /// All arguments must outlive the monitor.
  PathMonitor(NeighborTable& neighbors, DatagramEncoder& encoder, Prober& prober,
              CongestionDetector& congestion_detector, ForwardingCounters& counters)
      : neighbors_(neighbors),
        encoder_(encoder),
        prober_(prober),
        congestion_detector_(congestion_detector),
        counters_(counters) {}

  /// Must follow `NeighborTable::update_table`.
  void update_table(const ForwardingTable& table) noexcept {
    is_border_ = table.is_border();
    has_member_siblings_ = !is_border_ && !neighbors_.get_siblings().empty();
  }

  /// Follows each accepted datagram that needs an acknowledgement.
  void schedule_acknowledgement(Channel& channel, const IncomingStream& stream,
                                const TagHeader& header, BootTime now) {
    channel.neighbor.record_reception(now);
    if (header.carries_packets()) [[likely]] {
      channel.acknowledgement_timer.record_datagram(get_acknowledgement_interval(stream));
    } else {
      channel.acknowledgement_timer.record_probe();
      if (header.type == DatagramType::kAcknowledgement) channel.request_path_check(now);
    }
    neighbors_.activate_channel(channel, channel.acknowledgement_timer.get_deadline());
  }
  void record_input_loss(BootTime now) noexcept { stalls_.record_input_loss(now); }
  /// Makes the next poll tell this router's readiness to every peer that has sent to it.
  void announce_readiness(BootTime now);
  /// Must be called when a packet waits for an unprobed `next_hop`, or goes to a member's sibling.
  void raise_retention_time(const Neighbor& next_hop, BootTime now) noexcept {
    retention_times_.cover_packet(next_hop, now);
  }
  /// Must be called for each lost packet. See `RetentionTimes::cover_resend`.
  void record_lost_packet(Duration recovery_time, BootTime now) noexcept {
    if (is_border_) retention_times_.cover_resend(recovery_time, now);
  }
  /// Must be called when a packet that was acknowledged is routed again.
  void record_rewound_packet() noexcept { ++rewound_packet_count_; }

  /// `timestamp` and `arrival_rate` are those of the datagram that carried `acknowledgement`.
  /// Returns whether it acknowledges the stream of one of the channels.
  bool handle_acknowledgement(const BatchContext& context, Neighbor& neighbor, WallTime timestamp,
                              const StreamAcknowledgement& acknowledgement, double arrival_rate);

  /// Adds the due acknowledgements and probes to the encoder, and expires datagrams. Requires that
  /// all packets received so far have been sent on.
  void poll_channels(const BatchContext& context);
  /// Lets a border's retention times follow falling timeouts. Call it every few seconds.
  void recompute_retention_times() noexcept;

 private:
  /// Returns the least time between two acknowledgements of the channel of `stream`.
  [[nodiscard]] Duration get_acknowledgement_interval(const IncomingStream& stream) const noexcept {
    if (stream.is_acknowledgement_urgent()) return {};
    if (has_member_siblings_) return kShortAcknowledgementDelay;
    return stream.get_unacknowledged_count() >= kBusyDatagramCount ? kBusyAcknowledgementDelay
                                                                   : kMaxAcknowledgementDelay;
  }
  void apply_progress(const BatchContext& context, Neighbor& neighbor,
                      const AcknowledgementHeader& header,
                      const OutgoingStream::Progress& progress);
  /// Passes an acknowledgement with `timestamp` to the rate controller of `channel`.
  void update_rate(Channel& channel, const AcknowledgementHeader& header, WallTime timestamp,
                   double arrival_rate, const OutgoingStream::Progress& progress, Instant now);
  void send_acknowledgements(const BatchContext& context, Channel& channel);
  /// Returns false while a lack of CPU time or the own link may make `peer` seem silent.
  [[nodiscard]] bool has_usual_timeout(const Neighbor& peer, BootTime now) const noexcept;
  /// Returns when the next datagram expires.
  BootTime expire_datagrams(Channel& channel, BootTime now);
  void expire_datagram(Channel& channel, BootTime now);

  NeighborTable& neighbors_;
  DatagramEncoder& encoder_;
  Prober& prober_;
  CongestionDetector& congestion_detector_;
  ForwardingCounters& counters_;
  RetentionTimes retention_times_;
  bool is_border_ = false;
  /// This router is one of several routers of a member.
  bool has_member_siblings_ = false;
  StallDetector stalls_;
  ArrivalMeter arrivals_;
  /// The earliest deadline that `poll_channels` has left.
  BootTime next_poll_time_ = BootTime::max();
  /// Rewound packets have counted as forwarded already, so this many acknowledged packets do not.
  std::uint64_t rewound_packet_count_ = 0;
};

}  // namespace zanmere
