#include "packet_io/udp/tunnel_sender.h"

namespace zanmere {

void TunnelSender::send_datagrams(std::span<const OutgoingDatagram> datagrams) {
  const OutgoingDatagram* previous = nullptr;
  int socket = -1;
  for (const std::uint16_t index : layout_.get_order()) {
    const OutgoingDatagram& datagram = datagrams[index];
    const bool is_new_path = previous == nullptr || previous->path_index != datagram.path_index;
    if (is_new_path) {
      ++path_count_;
      const int previous_socket = std::exchange(socket, get_socket(datagram));
      if (previous_socket != socket) messages_.send_messages(previous_socket);
    }
    if (!is_new_path && previous->traffic_class == datagram.traffic_class &&
        messages_.can_extend_message(datagram.size)) {
      messages_.extend_message(datagram.size);
    } else {
      messages_.start_message(*datagram.destination, {datagram.data, datagram.size},
                              datagram.traffic_class);
    }
    previous = &datagram;
  }
  messages_.send_messages(socket);
}

int TunnelSender::get_socket(const OutgoingDatagram& datagram) {
  if (datagram.source_port_index >= sockets_.size())
    sockets_.resize(datagram.source_port_index + 1);
  const Family family = datagram.destination->address.family;
  FileDescriptor& socket = sockets_[datagram.source_port_index][static_cast<std::size_t>(family)];
  try {
    if (socket.get() < 0)
      socket = open_tunnel_socket(family == source_.family ? source_ : Address{family, 0});
  } catch (const std::system_error&) {
    // The host lacks this family or a free descriptor. The path then fails like any other.
  }
  return socket.get();
}

}  // namespace zanmere
