#pragma once

#include "path/delivery/sibling_ring.h"
#include "path/selection/direct_paths.h"
#include "path/stream/resender.h"

namespace zanmere {

/// One worker's recovery and path management (docs/failover.md). The pipeline uses no other class
/// of this directory that has behavior of its own. It gets routes, neighbors and channels as
/// handles, which `update_table` invalidates.
///
/// Each part depends only on those before it:
///
///     NeighborTable    owns the state about the peers
///     StreamWriter     numbers, records and retains datagrams
///     FrameEncoder     tags ordinary packets in their frames
///     DatagramEncoder  builds and tags all other datagrams
///     Prober           probes idle paths, and updates each route's selection
///     DirectPaths      selects the packets that go to a direct peer
///     PathMonitor      sends and applies acknowledgements, and times datagrams out
///     Dispatcher       sends, relays, returns or holds a packet, as `select_action` decides
///     Resender         schedules lost packets, and passes them to the dispatcher
///     SiblingRing      decides which router of a member delivers a packet
///
/// The bytes of each packet that is passed in must stay valid until `send_batch`.
class PathManager {
 public:
  /// `stream_number` and `filter_secret` must be random. The other arguments must outlive the
  /// manager.
  PathManager(const ForwarderConfig& config, std::uint64_t stream_number,
              std::uint64_t filter_secret, PacketPort& port, ForwardingCounters& counters);
  PathManager(const PathManager&) = delete;

  /// Must precede each batch.
  void update_table(const ForwardingTable& table, BootTime now) {
    if (neighbors_.has_table(table)) return;
    neighbors_.update_table(table, now);
    monitor_.update_table(table);
    direct_paths_.update_table(table, now);
    writer_.invalidate_header_templates();
  }
  /// Must precede each batch too.
  void update_epoch(WallTime now) noexcept {
    const Epoch epoch = compute_epoch(now);
    if (std::exchange(epoch_, epoch) != epoch) writer_.invalidate_header_templates();
  }
  /// Must follow each change of this router's readiness.
  void announce_readiness(BootTime now) { monitor_.announce_readiness(now); }

  // Receiving datagrams.

  /// Follows each batch with `FrameBatch::may_lose_acknowledgements`.
  void record_input_loss(BootTime now) noexcept { monitor_.record_input_loss(now); }

  [[nodiscard]] Neighbor& get_neighbor(std::size_t peer_index) const noexcept {
    return *neighbors_.get_neighbors()[peer_index];
  }
  [[nodiscard]] Channel& get_channel(Neighbor& neighbor, std::size_t worker_index) {
    return neighbors_.get_channel(neighbor, worker_index);
  }
  /// Follows each datagram of `stream` that needs an acknowledgement. It may be omitted
  /// after `IncomingStream::try_accept_next_datagram`.
  void schedule_acknowledgement(Channel& channel, const IncomingStream& stream,
                                const TagHeader& header, BootTime now) {
    monitor_.schedule_acknowledgement(channel, stream, header, now);
  }
  /// `records` start with a valid acknowledgement. Returns whether it is about a channel's stream.
  bool handle_acknowledgement(const BatchContext& context, Neighbor& sender, WallTime timestamp,
                              ByteView records) {
    StreamAcknowledgement acknowledgement = *parse_acknowledgement(records);
    acknowledgement.header.stream_id = ClassStreams::remove_class(
        acknowledgement.header.stream_id, sender.get_acknowledgement_stream_number());
    const std::uint8_t worker_count = sender.get_worker_count();
    const bool has_channel = monitor_.handle_acknowledgement(
        context, sender, timestamp, acknowledgement, find_arrival_rate(records));
    if (sender.get_worker_count() != worker_count) writer_.invalidate_header_templates();
    return has_channel;
  }
  /// Takes the nonce that `sender` has sent, or `kNoNonce`.
  void record_nonce(Neighbor& sender, ReceiverNonce nonce) noexcept {
    std::atomic<ReceiverNonce>& shared_nonce = sender.get_peer().state->nonce;
    // All workers share the variable, so a needless store would invalidate their cache lines.
    if (nonce != kNoNonce && nonce != shared_nonce.load(std::memory_order_relaxed))
      shared_nonce.store(nonce, std::memory_order_relaxed);
    writer_.update_nonce(sender);
  }
  /// Follows an acknowledgement without the queue secret. Its sender has restarted, and only
  /// receives. It would not learn the nonce otherwise, and a flood would displace its answers.
  void send_nonce(const BatchContext& context, Channel& channel) {
    const Peer& peer = channel.neighbor.get_peer();
    if (peer.uses_nonces && peer.link.sending_seed_index) encoder_.add_nonce(context, channel);
  }
  void send_challenge_record(const BatchContext& context, Channel& channel,
                             const ChallengeRecord& record) {
    if (channel.neighbor.get_peer().link.sending_seed_index)
      encoder_.add_challenge_record(context, channel, record);
  }

  // Sending signals.

  void check_route(const BatchContext& context, Route& route) {
    prober_.check_route(context, route);
  }
  void probe_idle_neighbor(const BatchContext& context, Neighbor& neighbor) {
    prober_.probe_idle_neighbor(context, neighbor);
  }
  /// Sends optional `records` to the first worker of `neighbor`, which does not acknowledge them.
  void send_records(const BatchContext& context, Neighbor& neighbor, ByteView records) {
    if (neighbor.get_peer().link.sending_seed_index)
      encoder_.add_records(context, get_channel(neighbor, 0), records);
  }

  // Forwarding and delivering packets. `Dispatcher` and `SiblingRing` state the contracts.

  [[nodiscard]] Route& get_route(OwnerIndex owner) const noexcept {
    return neighbors_.get_route(owner);
  }
  [[nodiscard]] Route* find_direct_route(const BatchContext& context, OwnerIndex owner,
                                         const StampedPacket& packet) {
    return direct_paths_.find_route(context, owner, packet);
  }
  /// Returns the channel for an ordinary first transmission, which then goes to `send_packet`.
  /// Returns null if the packet needs `dispatch_packet`.
  [[nodiscard]] static Channel* select_channel(const Route& route, std::uint32_t flow_hash,
                                               std::uint8_t lane, BootTime now) noexcept {
    if (!route.can_bypass_dispatcher(now)) [[unlikely]]
      return nullptr;
    return route.select_router(flow_hash).find_usable_channel(lane);
  }
  /// Returns false if the packet needs `dispatch_packet` after all, because of its size.
  [[nodiscard]] bool send_packet(const BatchContext& context, Channel& channel,
                                 const StampedPacket& packet) {
    if (!frames_.try_add_packet(context, channel, packet)) {
      if (!channel.can_carry_packet(packet)) [[unlikely]]
        return false;
      encoder_.add_packet(
          context, channel,
          channel.outgoing.select_path(packet.get_path_slot(), channel.neighbor.get_path_count()),
          packet);
    }
    return true;
  }
  void dispatch_packet(const BatchContext& context, Route& route, const StampedPacket& packet) {
    dispatcher_.dispatch_packet(context, route, packet);
  }
  bool accept_returned_packet(const BatchContext& context, const Neighbor& sender,
                              const StampedPacket& packet) {
    return dispatcher_.accept_returned_packet(context, sender, packet);
  }
  /// Returns true if the caller must deliver the tagged `packet` to the own member.
  [[nodiscard]] bool accept_delivery(const BatchContext& context, const StampedPacket& packet,
                                     const Neighbor* sending_sibling) {
    return ring_.accept_packet(context, packet, sending_sibling);
  }

  /// Must follow each group of frames.
  void send_frames(const BatchContext& context) { frames_.send_frames(context); }

  // Ending a batch, in this order.

  /// Returns the Packet Too Big messages of this batch. The caller routes and removes them.
  [[nodiscard]] std::vector<ByteView>& get_mtu_reports() noexcept {
    return dispatcher_.get_mtu_reports();
  }
  /// Calls `deliver(packet)` for the packets that this router must deliver in place of a sibling.
  template <typename Function>
  void take_skipped_packets(const BatchContext& context, const Function& deliver) {
    std::vector<SkippedPacket>& packets = dispatcher_.get_skipped_packets();
    // A packet that the next sibling's backlog refuses is appended.
    for (std::size_t index = 0; index < packets.size();) {
      const SkippedPacket skipped = packets[index++];
      if (ring_.accept_skipped_packet(context, skipped)) deliver(skipped.packet);
    }
    packets.clear();
  }
  void send_batch(const BatchContext& context) { dispatcher_.send_batch(context); }

  /// Adds the due acknowledgements, probes and resends to a new batch, which the caller then ends.
  void run_timers(const BatchContext& context);
  /// Returns when to call `run_timers`.
  [[nodiscard]] BootTime get_deadline() const noexcept {
    return std::min({neighbors_.get_deadline(), next_packet_time_, prober_.get_next_poll_time(),
                     direct_paths_.get_next_poll_time()});
  }
  /// Frees unused memory, and publishes the size of the rest. Call it every second.
  void release_idle_resources(const BatchContext& context);

 private:
  ForwardingCounters& counters_;
  NeighborTable neighbors_;
  CongestionDetector congestion_detector_;
  StreamWriter writer_;
  FrameEncoder frames_;
  DatagramEncoder encoder_;
  Prober prober_;
  DirectPaths direct_paths_;
  PathMonitor monitor_;
  Dispatcher dispatcher_;
  Resender resender_;
  SiblingRing ring_;
  Epoch epoch_{};
  /// When the next lost or waiting packet is due.
  BootTime next_packet_time_ = BootTime::max();
};

}  // namespace zanmere
