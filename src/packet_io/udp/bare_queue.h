#pragma once

#include <array>

#include "base/bytes.h"
#include "packet_io/udp/batch_queues.h"
#include "packet_io/udp/datagram_writer.h"

// A kernel traversal costs as much as 100 tags, and GSO shares one only among datagrams of one size
// and destination. This code arranges a batch into such runs and keeps each flow in order.

namespace zanmere {

/// Writes each packet as a datagram of its own.
void write_bare_packets(std::span<const ByteView> packets, const Endpoint& destination,
                        DatagramWriter& writer);

/// Sorts bare packets for one destination, which cannot be padded, into rounds of descending size.
/// Equal sizes then form runs, and each run can end with a shorter packet. A packet that is larger
/// than the previous one of its flow waits for the next round. It holds views of the packets.
class BareQueue {
 public:
  void add_packet(ByteView packet, std::uint32_t flow_hash);
  /// Empties the queue into `writer`, as one datagram per packet.
  void write_packets(const Endpoint& destination, DatagramWriter& writer);

 private:
  /// Packets of this size or more do not fit the usual MTU, so GSO would not join them.
  static constexpr std::uint64_t kSizeClassCount = 2048;
  /// Collisions only shorten the runs.
  static constexpr std::size_t kFlowBucketCount = 2048;

  struct ScheduledPacket {
    const std::uint8_t* data;
    std::uint32_t size;
    std::uint32_t round;
  };

  /// The two passes of a radix sort.
  BatchQueues<ScheduledPacket> size_class_queues_;
  BatchQueues<ByteView> round_queues_;
  /// A rank is a round times `kSizeClassCount`, plus a size class, which grows as the size falls.
  /// Ranks keep growing across batches, so that the table of flows needs no clearing.
  std::uint64_t first_rank_ = 0;
  std::array<std::uint64_t, kFlowBucketCount> last_rank_by_flow_{};
};

}  // namespace zanmere
