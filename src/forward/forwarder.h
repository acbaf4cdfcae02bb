#pragma once

#include "forward/datagram_decoder.h"
#include "forward/filter_stage.h"

namespace zanmere {

/// One worker's packet pipeline, for every role and port. It reads no clock, and does its I/O
/// through the port.
///
/// A group of frames passes through one stage after the other. Each stage is a short loop, so the
/// processor overlaps the cache misses of several packets.
///
///     check headers   `DatagramDecoder`   finds each datagram's stream and key
///     verify          `compute_tags`
///     accept          `DatagramDecoder`   rejects replays, and extracts the packets
///     filter          `FilterStage`       drops what a destination's owner has asked to drop
///     look up         `AddressTable`      labels both addresses
///     classify        `Rules`             drops a packet, or names its next stage
///     dispatch        `PathManager`       selects the next hop of each packet that needs a tag
///     deliver         `PathManager`       discards the copies of packets for the own member
///     write, record   `PathManager`       in the own frame, or else in a bundle
///     tag and retain  `compute_tags`
///
/// Meanwhile the stages prefetch the frames of the next group.
class Forwarder {
 public:
  /// The random numbers that a forwarder needs.
  struct RandomValues {
    std::uint64_t stream_number = 0;
    std::uint64_t filter_secret = 0;
    std::uint32_t stamp_counter = 0;
  };

  /// `port` and `counters` must outlive the forwarder.
  Forwarder(const ForwarderConfig& config, const RandomValues& random_values, PacketPort& port,
            ForwardingCounters& counters);
  Forwarder(const Forwarder&) = delete;

  /// For the first worker only. `queues` must outlive the forwarder.
  void set_signal_queues(SignalQueues& queues) { decoder_.get_signal_port().set_queues(queues); }

  /// `now` must have been read after `batch` was received.
  void forward_batch(const ForwardingSnapshot& snapshot, Instant now, const FrameBatch& batch);

  /// Does the work that is due, and returns the time of the next. Call it again by then, after each
  /// run of batches, and when the router's readiness changes.
  [[nodiscard]] BootTime poll(const ForwardingSnapshot& snapshot, Instant now);

 private:
  /// A packet that needs a tag.
  struct Departure {
    StampedPacket packet;
    Route* route = nullptr;
    /// Null unless the packet is an ordinary first transmission.
    Channel* channel = nullptr;
  };

  [[nodiscard]] BatchContext start_batch(const ForwardingSnapshot& snapshot, Instant now);
  /// Returns `now` without any step of the wall clock that has led away from the reference.
  [[nodiscard]] Instant filter_clock_steps(const Authorization& authorization,
                                           Instant now) noexcept;
  void start_prefetch(const BatchContext& context, Origin origin, std::span<const Frame> frames);
  void route_packets(const BatchContext& context, Origin origin);
  /// Gives each packet of a direct peer the rights of its voucher, if it has offered the source.
  void resolve_direct_senders(const BatchContext& context);
  /// Redirects the departures from the inside that a direct peer can take.
  void select_direct_routes(const BatchContext& context);
  void dispatch_packets(const BatchContext& context);

  /// Applies the general rules to a packet of `packets_`. Returns `kOwnParticipant` if it is tagged
  /// and must be delivered, the next participant if it needs a tag, and otherwise `kNoOwner`.
  [[nodiscard]] OwnerIndex classify_packet(const BatchContext& context, Origin origin,
                                           std::size_t index);
  /// Handles a verdict that drops, records or modifies the packet. Returns whether it goes on.
  bool apply_exceptional_verdict(const BatchContext& context, Origin origin, std::size_t index,
                                 Verdict verdict);
  void add_departure(const BatchContext& context, ByteView bytes,
                     const PacketGroup::Details& details, OwnerIndex next_owner);
  void deliver_packets(const BatchContext& context);
  /// Passes `packets_to_dispatch_` and `packets_to_deliver_` to the `FlowSampler`.
  void sample_tagged_packets(const BatchContext& context, Origin origin);

  [[nodiscard]] Stamp make_stamp(const BatchContext& context, ByteView packet) noexcept;
  void deliver_packet(const StampedPacket& packet) {
    bare_packets_[static_cast<std::size_t>(Exit::kInside)].append_item() = packet.remove_stamp();
  }
  void route_mtu_reports(const BatchContext& context);
  void send_batch(const BatchContext& context);
  [[nodiscard]] BootTime get_timer_deadline() const noexcept;
  void run_timers(const BatchContext& context);

  ForwarderConfig config_;
  PacketPort& port_;
  ForwardingCounters& counters_;
  PathManager paths_;
  DatagramDecoder decoder_;
  std::uint32_t stamp_counter_;

  PacketGroup packets_;
  std::vector<PacketLabels> labels_;
  /// The input of the stages after `classify_packet`. The second has indexes in `packets_`.
  BatchArray<Departure> packets_to_dispatch_;
  BatchArray<std::uint32_t> packets_to_deliver_;
  GroupLines group_lines_;
  /// So much of the last group from the inside needed a tag that a prefetch of whole frames is
  /// cheaper than the misses.
  bool tags_inside_packets_ = true;
  /// By `Exit`.
  std::array<BatchArray<BarePacket>, 2> bare_packets_;
  BatchArray<BarePacket> host_packets_;

  std::optional<Duration> wall_offset_;
  bool is_ready_ = false;
  std::uint64_t snapshot_serial_number_ = 0;
  /// More frames were waiting after the latest batch.
  bool has_backlog_ = false;
  BootTime last_timer_time_;
  BootTime next_readiness_check_time_;
  /// The worker is not woken for this.
  BootTime next_cleanup_time_;
  FilterStage filter_stage_{config_.worker_index, counters_};
};

}  // namespace zanmere
