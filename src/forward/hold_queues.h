#pragma once

#include "forward/forwarding_table.h"
#include "forward/output_queues.h"

namespace zanmere {

/// Keeps one worker's packets for peers that are late. Sending them would lose them if the peer has
/// failed, and moving their flows would reorder them if it has only stalled (journal/failover.md).
/// It stops allocating once it has seen its largest load.
class HoldQueues {
 public:
  /// For all queues together. It is 17 ms of a third of 2 Mpps of IMIX.
  static constexpr std::size_t kMaxSize = 4 << 20;

  /// Takes concatenated `packets`, of which the first was held at `start_time`. `peer` is null if
  /// the table no longer has it. The consumer may call `hold_packets`.
  using Consumer = std::function<void(const Peer* peer, ByteView packets, BootTime start_time)>;

  /// Copies `packets` and returns true, if `peer` is late or earlier packets for it are held.
  [[nodiscard]] bool hold_packets(const Peer& peer, std::span<const QueuedPacket> packets,
                                  BootTime now);

  /// Empties the queues whose peer is no longer late, and those past a limit of size or time.
  void release_packets(const ForwardingTable& table, BootTime now, const Consumer& consume);

  [[nodiscard]] bool is_empty() const noexcept { return size_ == 0; }

 private:
  /// Without `packets`, it is free for any peer.
  struct Queue {
    Side side{};
    RouterId router_id{};
    BootTime start_time;
    Bytes packets;
  };

  std::vector<Queue> queues_;
  std::size_t size_ = 0;
  Bytes released_packets_;
};

}  // namespace zanmere
