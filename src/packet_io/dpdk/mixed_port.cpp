#include "packet_io/dpdk/mixed_port.h"

#include <algorithm>

namespace zanmere {
namespace {

/// Keeps the system calls for idle sockets under 1% of a worker's time.
constexpr Duration kSocketPollInterval = std::chrono::microseconds(200);

}  // namespace

MixedPort::MixedPort(const InterfaceTable& table, DpdkWorkerPort& links, PacketPort& sockets)
    : table_(table), links_(links), sockets_(sockets), shares_{{{links}, {sockets}}} {}

FrameBatch MixedPort::receive_batch() {
  if (is_reading_sockets_) {
    const FrameBatch batch = sockets_.receive_batch();
    is_reading_sockets_ = !batch.frames.empty();
    has_socket_input_ |= is_reading_sockets_;
    if (is_reading_sockets_) return batch;
  }
  return links_.receive_batch();
}

void MixedPort::wait(BootTime now, BootTime deadline) {
  if (has_socket_input_) links_.record_activity();
  links_.wait(now, deadline);
  if (!std::exchange(has_socket_input_, false) && now < next_socket_poll_time_) return;
  next_socket_poll_time_ = now + kSocketPollInterval;
  sockets_.wait(now, now);
  is_reading_sockets_ = true;
}

void MixedPort::allocate_datagrams(std::span<OutgoingDatagram> datagrams) {
  const auto has_route = [&](const OutgoingDatagram& datagram) {
    return table_.has_route(*datagram.destination);
  };
  if (std::ranges::all_of(datagrams, has_route)) return links_.allocate_datagrams(datagrams);
  // By old path index: the index in its share of the path's last datagram, which is the new one.
  std::array<std::uint16_t, kMaxDatagramCount> path_indexes;
  for (std::size_t index = 0; index < datagrams.size(); ++index) {
    Share& share = shares_[has_route(datagrams[index]) ? 0 : 1];
    path_indexes[datagrams[index].path_index] = share.datagrams.size();
    share.datagrams.push_back(datagrams[index]);
    share.indexes.push_back(index);
  }
  for (Share& share : shares_) {
    for (OutgoingDatagram& copy : share.datagrams) copy.path_index = path_indexes[copy.path_index];
    share.port.allocate_datagrams(share.datagrams);
    for (std::size_t index = 0; index < share.indexes.size(); ++index) {
      datagrams[share.indexes[index]].data = share.datagrams[index].data;
      datagrams[share.indexes[index]].size = share.datagrams[index].size;
    }
  }
}

void MixedPort::send_datagrams(std::span<const OutgoingDatagram> datagrams) {
  if (shares_[1].datagrams.empty()) return links_.send_datagrams(datagrams);
  for (Share& share : shares_) {
    share.port.send_datagrams(share.datagrams);
    share.datagrams.clear();
    share.indexes.clear();
  }
}

std::size_t MixedPort::send_packets(Exit exit, std::span<const BarePacket> packets) {
  return table_.find_exit(exit) != nullptr ? links_.send_packets(exit, packets)
                                           : sockets_.send_packets(exit, packets);
}

}  // namespace zanmere
