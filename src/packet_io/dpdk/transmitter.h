#pragma once

#include "packet_io/dpdk/interface_table.h"
#include "packet_io/ethernet/outer_header.h"

namespace zanmere {

/// The buffers of a `FrameBatch`, by frame index. One that has been taken for output is null.
struct BatchBuffers {
  std::span<rte_mbuf*> buffers;
  /// Where the batch's bare packets can pass in their own frames. Null for datagrams.
  const Interface* opposite = nullptr;
};

/// The output half of one worker's port. The methods are those of `PacketPort`.
class Transmitter {
 public:
  Transmitter(const InterfaceTable& table, std::size_t worker_index);

  void allocate_datagrams(std::span<OutgoingDatagram> datagrams, BatchBuffers batch) noexcept;
  void send_datagrams(std::span<const OutgoingDatagram> datagrams) noexcept;
  std::size_t send_packets(Exit exit, std::span<const BarePacket> packets,
                           BatchBuffers batch) noexcept;

 private:
  /// Returns the buffer of `frame_index` if it holds `bytes` and `header_size` bytes before them.
  static rte_mbuf* take_buffer(BatchBuffers batch, FrameIndex frame_index, ByteView bytes,
                               std::size_t header_size) noexcept;
  void queue_packet(const Interface& interface, const EthernetHeader& header,
                    const BarePacket& packet, BatchBuffers batch) noexcept;
  /// Returns the number of frames that the devices accepted.
  std::size_t flush_queues() noexcept;

  const InterfaceTable& table_;
  std::size_t worker_index_;
  OuterHeaderWriter outer_header_;
  /// By datagram index; null for a datagram in `scratch_`.
  std::array<rte_mbuf*, PacketPort::kMaxDatagramCount> datagram_buffers_{};
  /// By interface index.
  std::vector<std::vector<rte_mbuf*>> queues_;
  /// Copies of `Interface::get_header`, by interface index.
  std::vector<EthernetHeader> headers_;
  Bytes scratch_ = Bytes(UINT16_MAX);
};

}  // namespace zanmere
