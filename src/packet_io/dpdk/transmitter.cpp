#include "packet_io/dpdk/transmitter.h"

namespace zanmere {

Transmitter::Transmitter(const InterfaceTable& table, std::size_t worker_index)
    : table_(table),
      worker_index_(worker_index),
      outer_header_(table.get_outside().address),
      queues_(table.get_interfaces().size()),
      headers_(queues_.size()) {
  for (auto& queue : queues_) queue.reserve(PacketPort::kMaxDatagramCount);
}

rte_mbuf* Transmitter::take_buffer(BatchBuffers batch, FrameIndex frame_index, ByteView bytes,
                                   std::size_t header_size) noexcept {
  if (frame_index >= batch.buffers.size()) return nullptr;
  const ByteView storage = get_storage(*batch.buffers[frame_index]);
  const bool has_headroom = bytes.data() >= storage.data() + header_size &&
                            bytes.data() + bytes.size() <= storage.data() + storage.size();
  return has_headroom ? std::exchange(batch.buffers[frame_index], nullptr) : nullptr;
}

void Transmitter::allocate_datagrams(std::span<OutgoingDatagram> datagrams,
                                     BatchBuffers batch) noexcept {
  const std::size_t header_size = ETH_HLEN + outer_header_.get_size();
  for (std::size_t index = 0; index < datagrams.size(); ++index) {
    OutgoingDatagram& datagram = datagrams[index];
    rte_mbuf*& buffer = datagram_buffers_[index];
    buffer = take_buffer(batch, datagram.frame_index, {datagram.data, datagram.size},
                         header_size + kVlanTagSize);
    if (buffer != nullptr) continue;
    buffer = table_.get_pool().allocate_frame(header_size + datagram.size);
    datagram.data = buffer == nullptr ? scratch_.data() : get_frame(*buffer).data() + header_size;
  }
}

void Transmitter::send_datagrams(std::span<const OutgoingDatagram> datagrams) noexcept {
  const std::uint16_t ether_type = get_ether_type(outer_header_.get_family());
  for (const auto& interface : table_.get_interfaces())
    headers_[interface->index] = interface->get_header();
  for (std::size_t index = 0; index < datagrams.size(); ++index) {
    const OutgoingDatagram& datagram = datagrams[index];
    rte_mbuf* buffer = datagram_buffers_[index];
    const Interface* interface =
        table_.find_route(*datagram.destination, datagram.source_port_index);
    if (buffer == nullptr || interface == nullptr ||
        outer_header_.get_size() + datagram.size > interface->link.mtu) [[unlikely]] {
      rte_pktmbuf_free(buffer);
      continue;
    }
    const bool is_checksum_offloaded = interface->device.is_udp_checksum_offloaded();
    std::uint8_t* packet = outer_header_.prepend_to(datagram, is_checksum_offloaded);
    std::uint8_t* frame = headers_[interface->index].prepend_to(packet, ether_type);
    set_frame(*buffer, {frame, datagram.data + datagram.size});
    buffer->ol_flags = 0;
    if (is_checksum_offloaded) {
      buffer->ol_flags = RTE_MBUF_F_TX_IPV6 | RTE_MBUF_F_TX_UDP_CKSUM;
      buffer->l2_len = packet - frame;
      buffer->l3_len = kIpv6HeaderSize;
    }
    queues_[interface->index].push_back(buffer);
  }
  flush_queues();
}

std::size_t Transmitter::send_packets(Exit exit, std::span<const BarePacket> packets,
                                      BatchBuffers batch) noexcept {
  const bool is_transit = batch.opposite != nullptr && batch.opposite->side == exit;
  const Interface* interface = is_transit ? batch.opposite : table_.find_exit(exit);
  if (interface == nullptr) return 0;
  const EthernetHeader header = interface->get_header();
  std::vector<rte_mbuf*>& queue = queues_[interface->index];
  std::size_t sent_count = 0;
  for (const BarePacket& packet : packets) {
    if (is_transit && packet.frame_index != kNoFrame) {
      queue.push_back(std::exchange(batch.buffers[packet.frame_index], nullptr));
    } else if (interface->is_usable()) {
      queue_packet(*interface, header, packet, batch);
    }
    if (queue.size() == kBurstSize) sent_count += flush_queues();
  }
  return sent_count + flush_queues();
}

void Transmitter::queue_packet(const Interface& interface, const EthernetHeader& header,
                               const BarePacket& packet, BatchBuffers batch) noexcept {
  if (packet.size > interface.link.mtu) return;
  auto* data = const_cast<std::uint8_t*>(packet.data);
  rte_mbuf* buffer = take_buffer(batch, packet.frame_index, {data, packet.size}, header.get_size());
  if (buffer == nullptr) {
    buffer = table_.get_pool().allocate_frame(header.get_size() + packet.size);
    if (buffer == nullptr) return;
    data = get_frame(*buffer).data() + header.get_size();
    std::memcpy(data, packet.data, packet.size);
  }
  const std::uint16_t ether_type = get_ether_type({packet.data, packet.size});
  set_frame(*buffer, {header.prepend_to(data, ether_type), data + packet.size});
  buffer->ol_flags = 0;
  queues_[interface.index].push_back(buffer);
}

std::size_t Transmitter::flush_queues() noexcept {
  std::size_t sent_count = 0;
  for (const auto& interface : table_.get_interfaces()) {
    std::vector<rte_mbuf*>& queue = queues_[interface->index];
    if (!queue.empty()) sent_count += interface->device.transmit_frames(worker_index_, queue);
    queue.clear();
  }
  return sent_count;
}

}  // namespace zanmere
