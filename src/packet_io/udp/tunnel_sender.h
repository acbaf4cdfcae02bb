#pragma once

#include "packet_io/udp/datagram_layout.h"
#include "packet_io/udp/message_batch.h"

namespace zanmere {

/// Sends one worker's tagged datagrams. It opens a socket for each source port on its first use.
class TunnelSender {
 public:
  /// Datagrams of the family of `source` have that source address.
  TunnelSender(const Address& source, bool use_gso) : source_(source), messages_(use_gso) {}

  /// These methods are those of `PacketPort`.
  void allocate_datagrams(std::span<OutgoingDatagram> datagrams) {
    layout_.allocate_datagrams(datagrams);
  }
  void send_datagrams(std::span<const OutgoingDatagram> datagrams);

  /// Returns the number of paths of each batch so far, summed.
  [[nodiscard]] std::uint64_t get_path_count() const noexcept { return path_count_; }

 private:
  /// Returns -1 if the socket cannot be opened.
  [[nodiscard]] int get_socket(const OutgoingDatagram& datagram);

  Address source_;
  DatagramLayout layout_;
  MessageBatch messages_;
  /// By source port index and family.
  std::vector<std::array<FileDescriptor, 2>> sockets_;
  std::uint64_t path_count_ = 0;
};

}  // namespace zanmere
