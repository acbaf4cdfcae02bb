#pragma once

#include <array>
#include <functional>
#include <variant>
#include <vector>

#include "base/bytes.h"
#include "forward/batch_queues.h"
#include "net/datagram_writer.h"

// A kernel traversal costs as much as 100 tags, and GSO shares one only among datagrams of one size
// and destination. This code arranges a batch into such runs and keeps each flow in order.

namespace zanmere {

/// Returns the largest UDP payload for `destination` that fits in `path_mtu`.
[[nodiscard]] std::size_t compute_bundle_size(std::size_t path_mtu, const Endpoint& destination);

/// Fills in the headers of at most `kMaxDatagramGroupSize` datagrams.
using Sealer = std::function<void(std::span<const DatagramBuffer>)>;

struct QueuedPacket {
  QueuedPacket() = default;
  QueuedPacket(ByteView bytes, std::uint32_t hash) noexcept
      : data(bytes.data()), size(bytes.size()), flow_hash(hash) {}

  const std::uint8_t* data = nullptr;
  std::uint32_t size = 0;
  std::uint32_t flow_hash = 0;
};

/// Packs `packets` into datagrams of `bundle_size` bytes, after `header_size` bytes each. A packet
/// may fill a gap in an earlier datagram, but never overtakes a packet of its flow. One that is too
/// large gets a datagram of its own, as does every packet if `bundle_size` is 0. All datagrams but
/// the last are padded with zeros to `bundle_size`, so that they form one run.
void write_bundles(
    std::span<const QueuedPacket> packets, const Endpoint& destination, std::size_t header_size,
    std::size_t bundle_size, DatagramWriter& writer,
    const Sealer& seal = [](auto /*datagrams*/) {});

/// Writes each packet as a datagram of its own.
void write_bare_packets(std::span<const ByteView> packets, const Endpoint& destination,
                        DatagramWriter& writer);

/// Takes packets in place of a UDP endpoint, and keeps no view of them.
using PacketSink = std::function<void(std::span<const ByteView>)>;
using BareOutput = std::variant<Endpoint, PacketSink>;

/// Sorts bare packets for one destination, which cannot be padded, into rounds of descending size.
/// Equal sizes then form runs, and each run can end with a shorter packet. A packet that is larger
/// than the previous one of its flow waits for the next round. It holds views of the packets.
class BareQueue {
 public:
  explicit BareQueue(BareOutput output) : output_(std::move(output)) {}

  void add_packet(ByteView packet, std::uint32_t flow_hash);
  /// Empties the queue into the sink, unsorted, or into `writer` as one datagram per packet.
  void write_packets(DatagramWriter& writer);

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

  BareOutput output_;
  std::vector<ByteView> sink_packets_;
  /// The two passes of a radix sort.
  BatchQueues<ScheduledPacket> size_class_queues_;
  BatchQueues<ByteView> round_queues_;
  /// A rank is a round times `kSizeClassCount`, plus a size class, which grows as the size falls.
  /// Ranks keep growing across batches, so that the table of flows needs no clearing.
  std::uint64_t first_rank_ = 0;
  std::array<std::uint64_t, kFlowBucketCount> last_rank_by_flow_{};
};

}  // namespace zanmere
