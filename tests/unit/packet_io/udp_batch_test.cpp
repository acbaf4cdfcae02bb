#include <gtest/gtest.h>
#include <poll.h>

#include "packet_io/udp/udp_receiver.h"
#include "packet_io/udp/udp_sender.h"
#include "support/loopback.h"

namespace zanmere {
namespace {

std::uint16_t get_port(int socket) {
  SocketAddress address{};
  socklen_t size = sizeof address;
  check_system_call(getsockname(socket, &address.generic, &size), "getsockname");
  return ntohs(address.ipv4.sin_port);
}

class UdpBatchTest : public testing::Test {
 protected:
  /// Returns a receiving socket on a free loopback port, and stores that port in `endpoint`.
  static FileDescriptor open_socket(Endpoint& endpoint) {
    FileDescriptor result = std::move(open_receiving_sockets(endpoint, 1, true).front());
    endpoint.port = get_port(result.get());
    return result;
  }

  void append_datagrams(std::size_t count, std::size_t size) {
    for (std::size_t index = 0; index < count; ++index) {
      const Bytes& datagram = expected.emplace_back(size, expected.size());
      std::ranges::copy(datagram, sender.append_datagram(destination, size).begin());
    }
  }

  void expect_delivery() {
    sender.flush();
    constexpr std::size_t kPathCount = 50;
    UdpReceiver receiver;
    std::vector<Bytes> received;
    wait_until([&] {
      for (const Frame& datagram : receiver.receive_datagrams(socket.get(), kPathCount)) {
        received.emplace_back(datagram.data, datagram.data + datagram.size);
      }
      return received.size() >= expected.size();
    });
    EXPECT_EQ(received, expected);
  }

  Endpoint destination{parse_address("127.0.0.1")};
  FileDescriptor socket = open_socket(destination);
  UdpSender sender{destination.address, true};
  std::vector<Bytes> expected;
};

TEST_F(UdpBatchTest, KeepsBoundariesOfMixedSizes) {
  for (const std::size_t size : {576, 64, 1400, 1399, 20}) append_datagrams(3, size);
  append_datagrams(300, 64);
  expect_delivery();
}

TEST_F(UdpBatchTest, KeepsSmallAndLargeMessagesOfSeveralSystemCalls) {
  for (std::size_t size = 4080; size < 4110; ++size) append_datagrams(1, size);
  append_datagrams(1, 5000);
  expect_delivery();
}

TEST_F(UdpBatchTest, ReceivesLargestGroBatchAndDatagram) {
  append_datagrams(50, kMaxDatagramSize / 50);
  append_datagrams(1, kMaxDatagramSize);
  expect_delivery();
}

TEST_F(UdpBatchTest, LosesNothingIfGsoIsRefused) {
  // Without checksums, the kernel refuses GSO with EINVAL.
  const int is_enabled = 1;
  ASSERT_EQ(setsockopt(sender.get_socket(Family::kIpv4), SOL_SOCKET, SO_NO_CHECK, &is_enabled,
                       sizeof is_enabled),
            0);
  append_datagrams(40, 1000);
  append_datagrams(1, 500);
  expect_delivery();
}

TEST_F(UdpBatchTest, UnreachablePeerLeavesNoErrorThatCouldFailAnotherSend) {
  Endpoint closed_endpoint{destination.address};
  open_socket(closed_endpoint);
  sender.append_datagram(closed_endpoint, 1).front() = 0;
  append_datagrams(1, 64);
  expect_delivery();
  pollfd descriptor{sender.get_socket(Family::kIpv4)};
  EXPECT_EQ(poll(&descriptor, 1, 0), 0);
}

TEST_F(UdpBatchTest, ReportsKernelDrops) {
  const int buffer_size = 4096;
  ASSERT_EQ(setsockopt(socket.get(), SOL_SOCKET, SO_RCVBUF, &buffer_size, sizeof buffer_size), 0);
  EXPECT_EQ(read_drop_count(socket.get()), 0);
  append_datagrams(500, 1400);
  sender.flush();
  EXPECT_TRUE(wait_until([&] { return read_drop_count(socket.get()) > 0; }));
}

}  // namespace
}  // namespace zanmere
