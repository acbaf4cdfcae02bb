#include "packet_io/socket_ports.h"

#include <gmock/gmock.h>
#include <sched.h>

#include <future>

#include "packet_io/udp/udp_sender.h"
#include "support/loopback.h"
#include "tag/constants.h"
#include "tag/header.h"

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

/// Returns how many of two packets each exit takes: at once, after a hang, and in the next batch.
std::vector<std::size_t> send_around_a_hang() {
  check_system_call(unshare(CLONE_NEWNET), "unshare");
  // NOLINTNEXTLINE(bugprone-command-processor): the command is a constant.
  EXPECT_EQ(std::system("ip link set lo up && ip tuntap add tun1 mode tun multi_queue &&"
                        "ip link set tun1 up"),
            0);
  const std::unique_ptr ports = open_socket_ports(
      {.outside = parse_endpoint("127.0.0.1:7000"),
       .member = {{.deliver = TunDevice{"tun1"}, .upstream = parse_endpoint("127.0.0.1:9")}}});
  PacketPort& port = ports->bind_worker(0);
  const std::array<std::uint8_t, 20> header{0x45, 0, 0, 20};
  const std::vector packets(2, BarePacket{header.data(), header.size()});
  std::vector<std::size_t> sent_counts;
  for (const Duration delay : {0ms, kTimestampTolerance + 1ms, 0ms}) {
    EXPECT_TRUE(port.receive_batch().frames.empty());
    std::this_thread::sleep_for(delay);
    for (const Exit exit : {Exit::kInside, Exit::kUpstream})
      sent_counts.push_back(port.send_packets(exit, packets));
  }
  return sent_counts;
}

TEST(SocketPortsTest, BatchIsNotDeliveredAfterAHang) {
  if (geteuid() != 0) GTEST_SKIP() << "a network namespace needs root";

  EXPECT_THAT(std::async(std::launch::async, send_around_a_hang).get(),
              testing::ElementsAre(2, 2, 0, 0, 2, 2));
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

/// Fills both devices of a member. Returns the origin of each packet, in the order of reception.
std::vector<Origin> receive_from_full_devices(std::size_t packet_count) {
  check_system_call(unshare(CLONE_NEWNET), "unshare");
  // NOLINTNEXTLINE(bugprone-command-processor): the command is a constant.
  EXPECT_EQ(std::system("set -e; ip link set lo up; for index in 1 2; do"
                        "  ip tuntap add tun$index mode tun multi_queue;"
                        "  ip link set tun$index txqueuelen 4096 up;"
                        "  ip address add 192.0.2.9 peer 192.0.2.$index dev tun$index; done"),
            0);
  const std::unique_ptr ports = open_socket_ports(
      {.outside = parse_endpoint("127.0.0.1:7000"),
       .member = {{.deliver = TunDevice{"tun1"}, .upstream = TunDevice{"tun2"}}}});
  PacketPort& port = ports->bind_worker(0);
  // After a change of the carrier, the kernel would start the queues only asynchronously.
  // NOLINTNEXTLINE(bugprone-command-processor): the command is a constant.
  EXPECT_EQ(std::system("for index in 1 2; do ip link set tun$index down;"
                        "  ip link set tun$index up; done"),
            0);
  UdpSender sender(parse_address("192.0.2.9"), /*use_gso=*/false);
  for (std::size_t index = 0; index < 2 * packet_count; ++index) {
    const Endpoint endpoint = parse_endpoint(index % 2 == 0 ? "192.0.2.1:9" : "192.0.2.2:9");
    std::ranges::fill(sender.append_datagram(endpoint, 8), 0);
    sender.flush();
  }
  std::vector<Origin> origins;
  for (std::size_t pass = 0; pass < packet_count; ++pass) {
    port.wait({}, {});
    for (FrameBatch batch; batch = port.receive_batch(), !batch.frames.empty();)
      origins.insert(origins.end(), batch.frames.size(), batch.origin);
  }
  return origins;
}

TEST(SocketPortsTest, UpstreamDeviceKeepsASmallShareBesideABacklog) {
  if (geteuid() != 0) GTEST_SKIP() << "a network namespace needs root";
  constexpr std::size_t kCount = 3000;

  const std::vector origins =
      std::async(std::launch::async, receive_from_full_devices, kCount).get();

  ASSERT_GE(origins.size(), 2 * kCount);
  const auto count = std::ranges::count(std::span(origins).first(kCount), Origin::kUpstream);
  EXPECT_GT(count, 0);
  EXPECT_LT(count, kCount / 5);
}

struct SocketQueueTest : testing::Test {
  static constexpr std::uint32_t kWorkerIndex = 2;
  static constexpr std::uint8_t kBareType = 0x45;
  static constexpr std::uint8_t kDataType = 0x20;
  static constexpr std::uint8_t kAcknowledgementType = 0x21;
  /// More than a receive buffer holds.
  static constexpr std::size_t kFloodCount = 60'000;

  void send_datagrams(std::uint8_t type, std::uint8_t secret, std::size_t count) {
    for (; count > 0; --count) {
      const std::span bytes = sender.append_datagram(endpoint, 1400);
      std::ranges::fill(bytes, 0);
      bytes[0] = type;
      bytes[offsetof(TagHeader, queue_index)] = kWorkerIndex;
      bytes[kQueueSecretOffset + 1] = secret;
    }
    sender.flush();
  }
  /// Returns the type and the secret of each frame that a worker receives, in order.
  std::vector<std::pair<int, int>> receive_frames(std::uint32_t worker_index = kWorkerIndex) {
    PacketPort& port = ports->bind_worker(worker_index);
    std::vector<std::pair<int, int>> result;
    for (std::size_t count = SIZE_MAX; std::exchange(count, result.size()) != result.size();) {
      port.wait({}, BootTime(50ms));
      for (FrameBatch batch; batch = port.receive_batch(), !batch.frames.empty();) {
        for (const Frame& frame : batch.frames)
          result.emplace_back(frame.data[0], frame.data[kQueueSecretOffset + 1]);
      }
    }
    return result;
  }

  const LoopbackSocket outside;
  const Endpoint endpoint = outside.get_endpoint();
  const std::unique_ptr<PortGroup> ports =
      open_socket_ports({.outside = endpoint, .worker_count = 3});
  UdpSender sender{endpoint.address, /*use_gso=*/false};
};

TEST_F(SocketQueueTest, FloodDisplacesNoDatagramWithASecretAndNoBareOne) {
  ports->set_queue_secrets({.current = 1, .previous = 2});
  send_datagrams(kDataType, 3, kFloodCount);
  send_datagrams(kAcknowledgementType, 3, kFloodCount);
  send_datagrams(kDataType, 1, 1);
  send_datagrams(kDataType, 2, 1);
  send_datagrams(kAcknowledgementType, 2, 1);
  send_datagrams(kBareType, 0, 1);

  std::vector frames = receive_frames();
  ASSERT_GT(frames.size(), 3);
  ASSERT_GT(ports->read_statistics().overflow_count, 0);
  EXPECT_THAT(std::vector(frames.begin(), frames.begin() + 3),
              testing::ElementsAre(std::pair(kAcknowledgementType, 2), std::pair(kDataType, 1),
                                   std::pair(kDataType, 2)));
  for (const std::uint32_t worker_index : {0, 1})
    std::ranges::copy(receive_frames(worker_index), std::back_inserter(frames));
  EXPECT_EQ(std::ranges::count(frames, std::pair<int, int>(kBareType, 0)), 1);
}

TEST_F(SocketQueueTest, DatagramsWithoutASecretKeepASmallShareBesideABacklog) {
  constexpr std::size_t kCount = 2500;
  ports->set_queue_secrets({.current = 1, .previous = 1});
  send_datagrams(kDataType, 3, kCount);
  send_datagrams(kDataType, 1, kCount);

  const std::vector frames = receive_frames();
  if (frames.size() < 2 * kCount) GTEST_SKIP() << "net.core.rmem_max is too small";
  const auto count =
      std::ranges::count(std::span(frames).first(kCount), std::pair<int, int>(kDataType, 3));
  EXPECT_GT(count, 0);
  EXPECT_LT(count, kCount / 5);
}

TEST_F(SocketQueueTest, AcknowledgementsOvertakeDataBeforeTheFirstSecret) {
  send_datagrams(kDataType, 3, 1);
  send_datagrams(kAcknowledgementType, 4, 1);
  EXPECT_THAT(receive_frames(),
              testing::ElementsAre(std::pair(kAcknowledgementType, 4), std::pair(kDataType, 3)));
}

}  // namespace
}  // namespace zanmere
