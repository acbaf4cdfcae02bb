#pragma once

#include <optional>
#include <utility>
#include <vector>

#include "net/port.h"
#include "tag/header.h"

namespace zanmere {

/// A tagged datagram or a bare packet that a router has sent.
struct PortOutput {
  /// Absent for a tagged datagram.
  std::optional<Exit> exit;
  Bytes bytes;
  Endpoint destination;
  std::uint8_t source_port_index = 0;
  std::uint8_t traffic_class = 0;
  /// The frame in which the datagram was built, if any.
  FrameIndex frame_index = kNoFrame;

  [[nodiscard]] bool has_packets() const {
    return exit || load_tag_header(bytes).carries_packets();
  }
};

/// Records output, and receives nothing. Bytes that the caller does not fill are 0xff.
class MemoryPort final : public PacketPort {
 public:
  FrameBatch receive_batch() override { return {}; }
  void wait(BootTime /*now*/, BootTime /*deadline*/) override {}
  void wake() override {}

  void allocate_datagrams(std::span<OutgoingDatagram> datagrams) override {
    for (OutgoingDatagram& datagram : datagrams) {
      outputs_.push_back({std::nullopt, Bytes(datagram.size, 0xff), *datagram.destination,
                          datagram.source_port_index, datagram.traffic_class});
      datagram.data = outputs_.back().bytes.data();
    }
  }
  void send_datagrams(std::span<const OutgoingDatagram> /*datagrams*/) override {}
  void send_frames(std::span<const OutgoingDatagram> datagrams) override {
    for (const OutgoingDatagram& datagram : datagrams) {
      outputs_.push_back({std::nullopt, Bytes(datagram.data, datagram.data + datagram.size),
                          *datagram.destination, datagram.source_port_index, datagram.traffic_class,
                          datagram.frame_index});
    }
  }

  std::size_t send_packets(Exit exit, std::span<const BarePacket> packets) override {
    for (const BarePacket& packet : packets)
      outputs_.push_back({exit, Bytes(packet.data, packet.data + packet.size)});
    return packets.size();
  }

  [[nodiscard]] std::vector<PortOutput> take_outputs() { return std::exchange(outputs_, {}); }

 private:
  std::vector<PortOutput> outputs_;
};

[[nodiscard]] inline Frame make_frame(Bytes& bytes, std::uint8_t traffic_class = 0) {
  return {bytes.data(), static_cast<std::uint32_t>(bytes.size()), traffic_class};
}

}  // namespace zanmere
