#pragma once

#include <vector>

#include "base/bytes.h"
#include "packet_io/udp/datagram_writer.h"

namespace zanmere {

struct WrittenDatagram {
  Endpoint destination;
  Bytes bytes;
};

/// Records datagrams. Bytes that the caller does not fill are 0xff.
class MemoryWriter final : public DatagramWriter {
 public:
  std::span<const DatagramBuffer> append_datagrams(const Endpoint& destination,
                                                   std::span<const std::size_t> sizes) override {
    buffers_.clear();
    for (const std::size_t size : sizes) {
      datagrams.push_back({destination, Bytes(size, 0xff)});
      buffers_.emplace_back(datagrams.back().bytes);
    }
    return buffers_;
  }

  std::vector<WrittenDatagram> datagrams;

 private:
  std::vector<DatagramBuffer> buffers_;
};

}  // namespace zanmere
