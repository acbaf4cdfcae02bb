#include "forward/output_queues.h"

#include <algorithm>
#include <boost/sort/pdqsort/pdqsort.hpp>

#include "net/ip_packet.h"

namespace zanmere {

std::size_t compute_bundle_size(std::size_t path_mtu, const Endpoint& destination) {
  const bool is_ipv4 = destination.address.family == Family::kIpv4;
  const std::size_t overhead = (is_ipv4 ? kIpv4HeaderSize : kIpv6HeaderSize) + kUdpHeaderSize;
  return std::clamp(path_mtu, overhead, kMaxDatagramSize) - overhead;
}

void write_bare_packets(std::span<const ByteView> packets, const Endpoint& destination,
                        DatagramWriter& writer) {
  for (const ByteView packet : packets) {
    std::memcpy(writer.append_datagram(destination, packet.size()).data(), packet.data(),
                packet.size());
  }
}

void BareQueue::add_packet(ByteView packet, std::uint32_t flow_hash) {
  std::uint64_t& last_rank = last_rank_by_flow_[flow_hash % kFlowBucketCount];
  const std::uint64_t min_rank = std::max(last_rank, first_rank_);
  const std::uint64_t size_class = kSizeClassCount - std::min(packet.size(), kSizeClassCount);
  last_rank = min_rank + (size_class - min_rank) % kSizeClassCount;
  sort_keys_.push_back((last_rank - first_rank_) << kIndexBitCount | packets_.size());
  packets_.push_back(packet);
}

void BareQueue::write_packets(const BareOutput& output, DatagramWriter& writer) {
  if (packets_.empty()) return;
  if (const auto* destination = std::get_if<Endpoint>(&output)) {
    boost::sort::pdqsort_branchless(sort_keys_.begin(), sort_keys_.end());
    for (const std::uint64_t key : sort_keys_) {
      write_bare_packets({&packets_[key % (1 << kIndexBitCount)], 1}, *destination, writer);
    }
  } else {
    std::get<PacketSink>(output)(packets_);
  }
  first_rank_ += packets_.size() * kSizeClassCount;
  packets_.clear();
  sort_keys_.clear();
}

}  // namespace zanmere
