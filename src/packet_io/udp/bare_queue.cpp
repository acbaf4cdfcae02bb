#include "packet_io/udp/bare_queue.h"

#include <algorithm>
#include <cstring>

namespace zanmere {

void write_bare_packets(std::span<const ByteView> packets, const Endpoint& destination,
                        DatagramWriter& writer) {
  while (!packets.empty()) {
    std::array<std::size_t, kMaxDatagramGroupSize> sizes;
    const std::size_t count = std::min(packets.size(), sizes.size());
    std::ranges::transform(packets.first(count), sizes.begin(), &ByteView::size);
    for (const DatagramBuffer datagram :
         writer.append_datagrams(destination, {sizes.data(), count})) {
      std::memcpy(datagram.data(), packets.front().data(), datagram.size());
      packets = packets.subspan(1);
    }
  }
}

void BareQueue::add_packet(ByteView packet, std::uint32_t flow_hash) {
  std::uint64_t& last_rank = last_rank_by_flow_[flow_hash % kFlowBucketCount];
  const std::uint64_t min_rank = std::max(last_rank, first_rank_);
  const std::uint64_t size_class = kSizeClassCount - std::min(packet.size(), kSizeClassCount);
  last_rank = min_rank + (size_class - min_rank) % kSizeClassCount;
  size_class_queues_.add_item(
      size_class, {packet.data(), static_cast<std::uint32_t>(packet.size()),
                   static_cast<std::uint32_t>((last_rank - first_rank_) / kSizeClassCount)});
}

void BareQueue::write_packets(const Endpoint& destination, DatagramWriter& writer) {
  size_class_queues_.consume_queues([&](std::uint32_t /*size_class*/, auto packets) {
    for (const auto& [data, size, round] : packets) round_queues_.add_item(round, {data, size});
  });
  round_queues_.consume_queues([&](std::uint32_t /*round*/, std::span<const ByteView> packets) {
    write_bare_packets(packets, destination, writer);
    first_rank_ += kSizeClassCount;
  });
}

}  // namespace zanmere
