#include "packet_io/socket_ports.h"

#include <gtest/gtest.h>

#include "packet_io/udp/udp_sender.h"
#include "support/loopback.h"
#include "tag/constants.h"

namespace zanmere {
namespace {

using namespace std::chrono_literals;

// A worker may pause after each pass, so one batch per pass would never catch up with the traffic.
TEST(SocketPortsTest, OnePassDiscardsSeveralExpiredBatches) {
  constexpr std::size_t kPacketCount = 2000;
  const LoopbackSocket outside;
  const LoopbackSocket inside;
  const Endpoint& endpoint = inside.get_endpoint();
  const std::unique_ptr ports = open_socket_ports(
      {.outside = outside.get_endpoint(), .member = {{endpoint, endpoint, endpoint}}});
  PacketPort& port = ports->bind_worker(0);
  // The kernel enables arrival times asynchronously.
  std::this_thread::sleep_for(200ms);
  UdpSender sender(endpoint.address, /*use_gso=*/false);
  for (std::size_t index = 0; index < kPacketCount; ++index) {
    std::ranges::fill(sender.append_datagram(endpoint, 1400), 0);
    sender.flush();
  }
  std::this_thread::sleep_for(kTimestampTolerance + 100ms);

  port.wait({}, {});
  const std::size_t received_count = port.receive_batch().frames.size();

  const PortStatistics statistics = ports->read_statistics();
  EXPECT_EQ(received_count + statistics.timeout_count + statistics.overflow_count, kPacketCount);
}

}  // namespace
}  // namespace zanmere
