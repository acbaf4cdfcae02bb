#pragma once

#include <memory>

#include "net/port.h"
#include "packet_io/udp/batch_queues.h"

namespace zanmere {

/// Gives one batch of tagged datagrams buffers, so that those of each path are adjacent. It pads
/// them to one size, as GSO requires, unless that wastes much of the link.
class DatagramLayout {
 public:
  void allocate_datagrams(std::span<OutgoingDatagram> datagrams);
  /// Returns the indexes of those datagrams in the order of their buffers, which is by source port.
  [[nodiscard]] std::span<const std::uint16_t> get_order() const noexcept { return order_; }

 private:
  BatchQueues<std::uint16_t> path_queues_;
  BatchQueues<std::uint16_t> source_port_queues_;
  std::vector<std::uint16_t> order_;
  std::unique_ptr<std::uint8_t[]> storage_;
  std::size_t storage_size_ = 0;
};

}  // namespace zanmere
