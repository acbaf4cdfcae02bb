#include "lab/load/scenario.h"

#include "packet_io/udp/udp_sender.h"

namespace zanmere {

void Encapsulator::write_packets(std::span<const NetworkPorts> ports, std::size_t /*lane_index*/,
                                 std::span<const BurstPacket> packets, DatagramWriter& writer) {
  for (const BurstPacket& packet : packets) queues_.add_item(packet.source_index, packet.bytes);
  queues_.consume_queues([&](std::uint32_t source_index, std::span<const ByteView> queue) {
    write_bare_packets(queue, *ports[source_index].entry, writer);
  });
}

void Encapsulator::extract_packets(std::uint32_t /*destination_index*/,
                                   std::span<const Frame> datagrams,
                                   std::vector<ByteView>& packets) {
  for (const Frame& datagram : datagrams) packets.emplace_back(datagram.get_bytes());
}

std::unique_ptr<DatagramWriter> LoadContext::open_writer() const {
  if (scenario.make_writer) return scenario.make_writer();
  return std::make_unique<UdpSender>(Address(), options.use_gso);
}

}  // namespace zanmere
