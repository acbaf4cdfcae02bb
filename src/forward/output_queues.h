#pragma once

#include <array>
#include <cstring>
#include <functional>
#include <variant>
#include <vector>

#include "net/bytes.h"
#include "net/datagram_writer.h"

// A kernel traversal costs as much as 100 tags, and GSO shares one only among datagrams of one size
// and destination. These classes arrange a batch into such runs and keep each flow in order. They
// hold views of the packets, and stop allocating once they have seen their largest batch.

namespace zanmere {

/// First-in, first-out queues of packets, as linked lists in one array.
class PacketQueues {
 public:
  void add_packet(std::uint32_t queue_index, ByteView packet) {
    if (queue_index >= tails_.size()) tails_.resize(queue_index + 1, kNone);
    const std::uint32_t entry_index = entries_.size();
    entries_.push_back({packet.data(), static_cast<std::uint32_t>(packet.size()), kNone});
    std::uint32_t& tail = tails_[queue_index];
    (tail == kNone ? heads_.emplace_back(queue_index, 0).second : entries_[tail].next) =
        entry_index;
    tail = entry_index;
  }

  /// Empties the queues into `consume(queue_index, packets)`, in the order of their first packets.
  template <typename Consumer>
  void drain_queues(const Consumer& consume) {
    for (const auto& [queue_index, head] : heads_) {
      packets_.clear();
      for (std::uint32_t index = head; index != kNone; index = entries_[index].next) {
        packets_.emplace_back(entries_[index].data, entries_[index].size);
      }
      tails_[queue_index] = kNone;
      consume(queue_index, std::span<const ByteView>(packets_));
    }
    heads_.clear();
    entries_.clear();
  }

 private:
  static constexpr std::uint32_t kNone = UINT32_MAX;

  struct Entry {
    const std::uint8_t* data;
    std::uint32_t size;
    std::uint32_t next;
  };

  std::vector<Entry> entries_;
  std::vector<std::uint32_t> tails_;
  std::vector<std::pair<std::uint32_t, std::uint32_t>> heads_;
  std::vector<ByteView> packets_;
};

/// Returns the largest UDP payload for `destination` that fits in `path_mtu`.
[[nodiscard]] std::size_t compute_bundle_size(std::size_t path_mtu, const Endpoint& destination);

/// Writes `packets` in order, as many per datagram as fit in `bundle_size` after `header_size`
/// bytes. A larger packet gets a datagram of its own, as does every packet if `bundle_size` is 0.
/// All datagrams but the last are padded with zeros to `bundle_size`, so that they form one run.
/// `seal(datagram)` fills in the header.
template <typename Sealer>
void write_bundles(std::span<const ByteView> packets, const Endpoint& destination,
                   std::size_t header_size, std::size_t bundle_size, DatagramWriter& writer,
                   const Sealer& seal) {
  while (!packets.empty()) {
    std::size_t count = 1;
    std::size_t size = header_size + packets.front().size();
    while (count < packets.size() && size + packets[count].size() <= bundle_size) {
      size += packets[count++].size();
    }
    const std::span datagram = writer.append_datagram(
        destination, count == packets.size() ? size : std::max(size, bundle_size));
    std::uint8_t* position = datagram.data() + header_size;
    for (const ByteView packet : packets.first(count)) {
      position = static_cast<std::uint8_t*>(mempcpy(position, packet.data(), packet.size()));
    }
    std::memset(position, 0, datagram.size() - size);
    seal(datagram);
    packets = packets.subspan(count);
  }
}

/// Writes each packet as a datagram of its own.
void write_bare_packets(std::span<const ByteView> packets, const Endpoint& destination,
                        DatagramWriter& writer);

/// Takes packets in place of a UDP endpoint, and keeps no view of them.
using PacketSink = std::function<void(std::span<const ByteView>)>;
using BareOutput = std::variant<Endpoint, PacketSink>;

/// Sorts bare packets for one destination, which cannot be padded, into rounds of descending size.
/// Equal sizes then form runs, and each run can end with a shorter packet. A packet that is larger
/// than the previous one of its flow waits for the next round.
class BareQueue {
 public:
  void add_packet(ByteView packet, std::uint32_t flow_hash);
  /// Empties the queue into a sink, or into `writer` as one datagram per packet.
  void write_packets(const BareOutput& output, DatagramWriter& writer);

 private:
  /// Packets of this size or more do not fit the usual MTU, so GSO would not join them.
  static constexpr std::uint64_t kSizeClassCount = 2048;
  /// Collisions only shorten the runs.
  static constexpr std::size_t kFlowBucketCount = 2048;
  static constexpr unsigned kIndexBitCount = 24;

  std::vector<ByteView> packets_;
  /// Each is a rank, less `first_rank_`, above an index into `packets_`. A rank is a round times
  /// `kSizeClassCount`, plus a number that grows as the size falls.
  std::vector<std::uint64_t> sort_keys_;
  /// Ranks keep growing across batches, so that the table of flows needs no clearing.
  std::uint64_t first_rank_ = 0;
  std::array<std::uint64_t, kFlowBucketCount> last_rank_by_flow_{};
};

}  // namespace zanmere
