#include "forward/output_queues.h"

#include <algorithm>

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
  std::uint64_t& size_run = last_run_by_size_[packet.size() % kBucketCount];
  std::uint64_t& flow_run = last_run_by_flow_[flow_hash % kBucketCount];
  if (size_run < std::max(flow_run, first_run_)) size_run = next_run_++;
  flow_run = size_run;
  runs_.add_packet(size_run - first_run_, packet);
}

void BareQueue::write_packets(const BareOutput& output, DatagramWriter& writer) {
  runs_.drain_queues([&](std::uint32_t /*run_index*/, std::span<const ByteView> packets) {
    if (const auto* destination = std::get_if<Endpoint>(&output)) {
      write_bare_packets(packets, *destination, writer);
    } else {
      std::get<PacketSink>(output)(packets);
    }
  });
  first_run_ = next_run_;
}

}  // namespace zanmere
