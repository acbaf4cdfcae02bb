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

TEST(SocketPortsTest, OverflowCountCoversTheDatagramsOfDroppedGroMessages) {
  constexpr std::size_t kPacketCount = 120'000;
  constexpr std::size_t kSegmentCount = 40;
  const LoopbackSocket outside;
  const Endpoint& endpoint = outside.get_endpoint();
  const std::unique_ptr ports = open_socket_ports({.outside = endpoint});
  PacketPort& port = ports->bind_worker(0);
  UdpSender sender(endpoint.address, /*use_gso=*/true);
  for (std::size_t count = 1; count <= kPacketCount; ++count) {
    std::ranges::fill(sender.append_datagram(endpoint, 1400), 0);
    if (count % kSegmentCount == 0) sender.flush();
  }

  std::size_t received_count = 0;
  for (std::size_t count = 1; count > 0; received_count += count) {
    port.wait({}, BootTime(100ms));
    count = port.receive_batch().frames.size();
  }

  ASSERT_LT(received_count, kPacketCount);
  EXPECT_EQ(received_count + ports->read_statistics().overflow_count, kPacketCount);
}

}  // namespace
}  // namespace zanmere
