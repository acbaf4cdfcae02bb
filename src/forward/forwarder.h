#pragma once

#include <array>

#include "forward/forwarding_counters.h"
#include "forward/forwarding_snapshot.h"
#include "forward/hold_queues.h"
#include "forward/output_queues.h"

namespace zanmere {

enum class Port : std::uint8_t { kOutside, kInside };

struct ForwarderConfig {
  std::uint32_t worker_index = 0;
  std::uint32_t worker_count = 1;
  /// Limit on the outer IP packet of a bundle. 0 turns bundling and padding off.
  std::size_t bundle_mtu = 0;
  /// Unused on a border.
  BareOutput deliver;
  BareOutput upstream;
};

/// One worker's packet path, from received datagrams to datagrams to send.
class Forwarder {
 public:
  /// Packets whose addresses are looked up together.
  static constexpr std::size_t kGroupSize = 64;

  /// `counters` must outlive the forwarder.
  Forwarder(const ForwarderConfig& config, ForwardingCounters& counters)
      : config_(config),
        counters_(counters),
        deliver_queue_(config.deliver),
        upstream_queue_(config.upstream) {}

  /// `now` must have been read after `datagrams` were received.
  void forward_datagrams(const ForwardingSnapshot& snapshot, Instant now, Port port,
                         std::span<const ByteView> datagrams, DatagramWriter& writer);

  /// Returns whether packets wait for a late peer. Any later batch, even an empty one, can send
  /// them.
  [[nodiscard]] bool has_held_packets() const noexcept { return !hold_queues_.is_empty(); }

 private:
  struct Batch {
    const ForwardingTable& table;
    Rules rules;
    HeaderChecker header_checker;
    Port port;
    Instant time;
  };

  struct PendingPacket {
    /// Null for a bare packet.
    const Peer* sender;
    std::uint32_t flow_hash;
  };

  /// Requires that `have_equal_context` holds for `datagrams`.
  void accept_tagged_datagrams(const Batch& batch, std::span<const ByteView> datagrams);
  void accept_packet(const Batch& batch, ByteView packet, const Peer* sender);
  void route_pending_packets(const Batch& batch);
  void route_packet(const Batch& batch, ByteView bytes, const PendingPacket& packet,
                    PacketLabels labels);
  /// Returns false if it drops the packet, because `destination` has no next hop.
  bool queue_tagged_packet(const Batch& batch, ByteView packet, std::uint32_t flow_hash,
                           OwnerIndex destination, const Peer* avoided = nullptr);
  void write_tagged_packets(const Batch& batch, bool may_hold, DatagramWriter& writer);
  void release_held_packets(const Batch& batch, DatagramWriter& writer);
  void drop_bytes(const Batch& batch, DropReason reason, ByteView bytes);

  ForwarderConfig config_;
  ForwardingCounters& counters_;
  std::size_t pending_count_ = 0;
  std::array<PendingPacket, kGroupSize> pending_packets_{};
  std::array<ByteView, kGroupSize> pending_bytes_;
  /// By peer index.
  BatchQueues<QueuedPacket> tagged_queues_;
  HoldQueues hold_queues_;
  BareQueue deliver_queue_;
  BareQueue upstream_queue_;
};

}  // namespace zanmere
