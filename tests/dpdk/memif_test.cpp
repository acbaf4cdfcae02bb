#include <gmock/gmock.h>
#include <sys/eventfd.h>
#include <sys/mman.h>

#include <future>
#include <random>

#include "packet_io/dpdk/environment.h"
#include "packet_io/dpdk/memif/handshake.h"
#include "packet_io/dpdk/memif/memif_device.h"
#include "platform/random.h"

// Connects the router's memif driver to itself, and to a peer whose shared memory the test writes.

namespace zanmere {
namespace {

using namespace std::chrono_literals;
using testing::ElementsAre, testing::HasSubstr, testing::IsEmpty;
using Frames = std::vector<Bytes>;

Bytes make_frame(std::size_t size) {
  Bytes frame(size);
  for (std::size_t index = 0; index < size; ++index) frame[index] = 1 + (index + size) % 251;
  return frame;
}

class MemifTest : public testing::Test {
 protected:
  static void SetUpTestSuite() {
    static std::once_flag flag;
    std::call_once(flag, [] {
      start_environment({.use_huge_pages = false, .eal_arguments = {"--single-file-segments"}}, {},
                        128 << 20);
    });
  }
  void TearDown() override {
    devices.clear();
    EXPECT_EQ(rte_mempool_in_use_count(pool.get_handle()), 0);
  }

  Device& open_device(const std::string& arguments) {
    const DeviceConfig config{"net_memif0,rsize=4,socket=" + address.path + "," + arguments};
    return *devices.emplace_back(Device::open_device(config, pool));
  }

  /// Polls all devices until `is_done()`, for at most 10 s.
  bool poll_until(const std::function<bool()>& is_done) {
    for (int count = 0; count < 10'000 && !is_done(); ++count, std::this_thread::sleep_for(1ms)) {
      for (const auto& device : devices) std::ignore = device->poll_link({});
    }
    return is_done();
  }
  bool wait_for_link(Device& device) {
    return poll_until([&] { return device.poll_link({}); });
  }

  /// Runs `handshake` for the test's own end of a connection, while the devices are polled.
  template <typename Function>
  auto run_peer(const Function& handshake) {
    auto result = std::async(std::launch::async, handshake);
    poll_until([&] { return result.wait_for(0s) == std::future_status::ready; });
    return result.get();
  }
  MemifMemory connect_client(const MemifClientOptions& options = {.ring_size_exponent = 4}) {
    peer_socket = MemifSocket::connect_to_server(address);
    return run_peer([&] { return run_client_handshake(peer_socket, options); });
  }
  MemifMemory accept_client(Device& device) {
    const FileDescriptor listener = MemifSocket::open_listener(address);
    std::ignore = device.poll_link({});
    peer_socket = MemifSocket::accept_client(listener);
    MemifMemory memory = run_server_handshake(peer_socket, 1);
    peer_socket.send_message(memif_message::Connected());
    EXPECT_TRUE(wait_for_link(device));
    return memory;
  }

  std::size_t send_frames(Device& device, const Frames& frames,
                          QueueClass queue_class = QueueClass::kDefault) const {
    std::vector<rte_mbuf*> buffers;
    for (const Bytes& frame : frames) buffers.push_back(pool.copy_frame(frame));
    const std::size_t count = device.offer_frames(0, buffers, queue_class);
    free_buffers(std::span(buffers).subspan(count));
    return count;
  }
  static Frames receive_frames(Device& device, QueueClass queue_class = QueueClass::kDefault) {
    std::array<rte_mbuf*, kBurstSize> storage{};
    const std::span buffers = device.receive_frames(0, storage, queue_class);
    Frames frames;
    for (const rte_mbuf* buffer : buffers)
      frames.emplace_back(get_frame(*buffer).begin(), get_frame(*buffer).end());
    free_buffers(buffers);
    return frames;
  }

  MemifAddress address{"zanmere-test-" + std::to_string(generate_random<std::uint64_t>())};
  BufferPool pool{4096, ETH_DATA_LEN};
  std::vector<std::unique_ptr<Device>> devices;
  MemifSocket peer_socket;
};

class MemifLinkTest : public MemifTest, public testing::WithParamInterface<const char*> {};

TEST_P(MemifLinkTest, CarriesFramesOfEverySizeInBothDirections) {
  Device& server = open_device("role=server");
  Device& client = open_device(GetParam());
  ASSERT_TRUE(wait_for_link(client));

  for (std::size_t size = 1; size <= ETH_FRAME_LEN; ++size) {
    const Frames frames{make_frame(size), make_frame(ETH_ZLEN)};
    for (const auto& [sender, receiver] : {std::pair(&client, &server), {&server, &client}}) {
      ASSERT_EQ(send_frames(*sender, frames), 2);
      ASSERT_EQ(receive_frames(*receiver), frames);
    }
  }
}

TEST_P(MemifLinkTest, CarriesAnAcknowledgementPastAFullRing) {
  Device& server = open_device("role=server");
  Device& client = open_device(GetParam());
  ASSERT_TRUE(wait_for_link(client));

  EXPECT_EQ(send_frames(client, Frames(20, make_frame(100))), 16);
  EXPECT_EQ(send_frames(client, {make_frame(80)}, QueueClass::kAcknowledgement), 1);

  EXPECT_TRUE(server.separates_acknowledgements());
  EXPECT_THAT(receive_frames(server, QueueClass::kAcknowledgement), ElementsAre(make_frame(80)));
}

TEST_P(MemifLinkTest, ConnectsAgainAfterEitherEndHasClosed) {
  open_device("role=server");
  ASSERT_TRUE(wait_for_link(open_device(GetParam())));

  for (const std::string arguments : {"role=server", GetParam()}) {
    devices.erase(devices.begin());
    ASSERT_TRUE(wait_for_link(open_device(arguments)));
    ASSERT_TRUE(wait_for_link(*devices[0]));

    send_frames(*devices[0], {make_frame(100)});
    EXPECT_THAT(receive_frames(*devices[1]), ElementsAre(make_frame(100)));
  }
}

INSTANTIATE_TEST_SUITE_P(Clients, MemifLinkTest,
                         testing::Values("role=client", "bsize=200", "zero-copy=yes"));

TEST_F(MemifTest, ServerDropsOnlyTheFramesWithInvalidDescriptors) {
  Device& server = open_device("role=server");
  const MemifMemory memory = connect_client();
  const MemifRing& ring = memory.client_rings[0];
  const std::uint32_t end = memory.regions[0].size();
  const std::vector<MemifDescriptor> descriptors{
      {.region_index = 1, .size = 60},
      {.size = 60, .offset = end - 59},
      {.size = 60, .offset = end - 60},
      {.size = 60, .offset = UINT32_MAX},
      {.size = UINT32_MAX, .offset = 64},
      {.size = 0},
      {.size = 4000},
      {.flags = MemifDescriptor::kNextFlag, .size = 1500},
      {.size = 1500},
      {.size = 70, .offset = end - 70},
      {.flags = MemifDescriptor::kNextFlag, .size = 60}};
  std::ranges::copy(descriptors, ring.descriptors.begin());
  ring.header->head = descriptors.size();

  EXPECT_THAT(receive_frames(server), ElementsAre(Bytes(60), Bytes(70)));
  EXPECT_EQ(server.read_overflow_count(), 7);
}

TEST_F(MemifTest, ServerWritesNothingOutsideTheClientsBuffers) {
  Device& server = open_device("role=server");
  const MemifMemory memory = connect_client();
  const MemifRing& ring = memory.server_rings[0];
  const std::span region = memory.regions[0];
  ring.descriptors[0].offset = region.size() - 10;
  ring.descriptors[1] = {.size = 100, .offset = static_cast<std::uint32_t>(region.size() - 128)};
  ring.header->head = 2;

  EXPECT_EQ(send_frames(server, Frames(3, make_frame(100))), 2);

  EXPECT_EQ(ring.descriptors[0].size, 0);
  EXPECT_THAT(region.last(128).first(100), testing::ElementsAreArray(make_frame(100)));
  EXPECT_THAT(region.last(28), testing::Each(0));
  EXPECT_EQ(server.read_overflow_count(), 1);
}

TEST_F(MemifTest, PeerSeesNoBytesOfAnEarlierFrame) {
  Device& server = open_device("role=server");
  const MemifMemory memory = connect_client();
  const MemifRing& ring = memory.server_rings[0];
  ring.header->head = 1;
  rte_mbuf* buffer = pool.copy_frame(make_frame(1000));
  set_frame(*buffer, get_frame(*buffer).first(65));

  server.transmit_frames(0, {&buffer, 1});

  EXPECT_THAT(memory.regions[0].subspan(ring.descriptors[0].offset + 65, 900), testing::Each(0));
}

TEST_F(MemifTest, RandomRingsCauseNoFaultAndLeakNoBuffer) {
  std::mt19937 random(testing::UnitTest::GetInstance()->random_seed());
  for (const std::string arguments : {"role=server", "role=client", "zero-copy=yes"}) {
    Device& device = open_device(arguments);
    const bool is_server = arguments == "role=server";
    const MemifMemory memory = is_server ? connect_client() : accept_client(device);
    const auto draw_value = [&] { return static_cast<std::uint32_t>(random() >> random() % 32); };
    std::size_t received_count = 0;
    for (int round = 0; round < 20'000; ++round) {
      for (const MemifRing* ring : {&memory.client_rings[0], &memory.server_rings[0]}) {
        // Offsets stay out of the rings, so that the driver's own counters stay readable.
        for (MemifDescriptor& descriptor : ring->descriptors) {
          descriptor = {static_cast<std::uint16_t>(random() % 4 == 0), random() % 16 == 0,
                        draw_value(), std::max(draw_value(), 4096U)};
        }
        const MemifSlot driver_slot = is_server ? ring->header->tail : ring->header->head;
        (is_server ? ring->header->head : ring->header->tail) = driver_slot + random() % 48 - 24;
      }
      for (const Bytes& frame : receive_frames(device)) {
        ASSERT_LE(frame.size(), pool.get_max_frame_size());
        ++received_count;
      }
      send_frames(device, {make_frame(1 + random() % ETH_FRAME_LEN)});
    }
    EXPECT_GT(received_count, 0) << arguments;
    devices.clear();
  }
}

TEST_F(MemifTest, ServerRefusesAnUnexpectedClient) {
  open_device("role=server,id=7,secret=abc");
  const auto expect_refusal = [&](const MemifClientOptions& options, const char* expected) {
    EXPECT_THAT([&] { connect_client(options); },
                testing::ThrowsMessage<std::runtime_error>(HasSubstr(expected)));
  };

  expect_refusal({.interface_id = 8, .secret = "abc"}, "id=8 is unknown");
  expect_refusal({.interface_id = 7, .secret = "abd"}, "the secret is wrong");
  expect_refusal({.interface_id = 7, .secret = "abc", .queue_count = 2}, "needs 1 queues");
  ASSERT_TRUE(wait_for_link(open_device("id=7,secret=abc")));
  expect_refusal({.interface_id = 7, .secret = "abc"}, "has a client already");
}

TEST_F(MemifTest, ServerRefusesMemoryThatDoesNotExist) {
  using namespace memif_message;
  open_device("role=server");
  const FileDescriptor file(memfd_create("region", MFD_CLOEXEC));
  const FileDescriptor event_file(eventfd(0, EFD_CLOEXEC));
  ASSERT_EQ(ftruncate(file.get(), 4096), 0);
  const auto get_refusal = [&](const AddRegion& region, const AddRing& ring) {
    return run_peer([&]() -> std::string {
      try {
        const MemifSocket socket = MemifSocket::connect_to_server(address);
        socket.receive_message().check_type(Hello::kType);
        socket.send_message(Initialize{kVersion});
        socket.receive_message().check_type(Acknowledgement::kType);
        socket.send_message(region, file.get());
        socket.receive_message().check_type(Acknowledgement::kType);
        socket.send_message(ring, event_file.get());
        socket.receive_message().check_type(Acknowledgement::kType);
        return {};
      } catch (const std::runtime_error& error) {
        return error.what();
      }
    });
  };

  EXPECT_THAT(get_refusal({0, 4097}, {}), HasSubstr("exceeds its file"));
  EXPECT_THAT(get_refusal({0, 4096}, {.size_exponent = 8}), HasSubstr("is invalid"));
  EXPECT_THAT(get_refusal({0, 4096}, {.region_index = 1}), HasSubstr("is invalid"));
  EXPECT_THAT(get_refusal({0, 4096}, {.offset = 4032}), HasSubstr("is invalid"));
  EXPECT_THAT(get_refusal({0, 4096}, {}), HasSubstr("wrong cookie"));
}

TEST_F(MemifTest, SilentClientDelaysNoOther) {
  open_device("role=server");
  const MemifSocket silent_socket = MemifSocket::connect_to_server(address);

  EXPECT_TRUE(wait_for_link(open_device("role=client")));
}

TEST_F(MemifTest, InvalidArgumentIsNamed) {
  for (const char* arguments : {"role=master", "bsize=0", "color=red"}) {
    EXPECT_THAT([&] { open_device(arguments); },
                testing::ThrowsMessage<std::runtime_error>(HasSubstr(arguments)));
  }
  EXPECT_THAT(devices, IsEmpty());
}

}  // namespace
}  // namespace zanmere
