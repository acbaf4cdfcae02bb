#pragma once

#include "packet_io/dpdk/worker_port.h"

namespace zanmere {

/// The port of a worker with `DpdkConfig::use_sockets`. Datagrams take the sockets only if no link
/// has a route for them, so a link that is down loses them. Bare packets take the sockets while no
/// link of their side is usable.
class MixedPort final : public PacketPort {
 public:
  MixedPort(const InterfaceTable& table, DpdkWorkerPort& links, PacketPort& sockets);

  [[nodiscard]] FrameBatch receive_batch() override;
  void wait(BootTime now, BootTime deadline) override;
  void wake() override {}

  void allocate_datagrams(std::span<OutgoingDatagram> datagrams) override;
  void send_datagrams(std::span<const OutgoingDatagram> datagrams) override;
  std::size_t send_packets(Exit exit, std::span<const BarePacket> packets) override;
  void send_host_packets(std::span<const BarePacket> packets) override {
    links_.send_host_packets(packets);
  }

 private:
  /// One port's share of the datagrams of a call.
  struct Share {
    PacketPort& port;
    std::vector<OutgoingDatagram> datagrams;
    /// The index of each among all datagrams.
    std::vector<std::uint16_t> indexes;
  };

  const InterfaceTable& table_;
  DpdkWorkerPort& links_;
  PacketPort& sockets_;
  /// Those of the links and of the sockets. Both are empty if the links take all datagrams.
  std::array<Share, 2> shares_;
  bool is_reading_sockets_ = false;
  bool has_socket_input_ = false;
  BootTime next_socket_poll_time_;
};

}  // namespace zanmere
