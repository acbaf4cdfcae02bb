#include <gtest/gtest.h>

#include "lab/load/sink.h"
#include "packet_io/udp/udp_sender.h"
#include "platform/random.h"
#include "support/loopback.h"

namespace zanmere {
namespace {

constexpr std::size_t kStreamCount = 3;
constexpr std::size_t kSourcePortCount = 16;

/// The only byte of each datagram is the index of its stream.
class StreamChecker final : public Encapsulator {
 public:
  explicit StreamChecker(std::atomic<std::size_t>& datagram_count)
      : datagram_count_(datagram_count) {}

  void extract_packets(std::uint32_t /*destination_index*/, std::span<const Frame> datagrams,
                       std::vector<ByteView>& /*packets*/) override {
    for (const Frame& datagram : datagrams) {
      EXPECT_EQ(stream_index_.value_or(*datagram.data), *datagram.data);
      stream_index_ = *datagram.data;
      ++datagram_count_;
    }
  }

 private:
  std::atomic<std::size_t>& datagram_count_;
  std::optional<std::uint8_t> stream_index_;
};

TEST(LoadSinkTest, GivesEachStreamItsOwnThreadWhateverItsSourcePorts) {
  const Endpoint exit{{Family::kIpv4, 0x7f'00'00'02U | generate_random<std::uint16_t>() << 8},
                      9000};
  std::atomic<std::size_t> datagram_count = 0;
  const LoadScenario scenario{
      .ports = {{.exit = exit, .steering_offset = 0}},
      .make_encapsulator = [&] { return std::make_unique<StreamChecker>(datagram_count); }};
  const LoadOptions options{.sink = {.thread_count = kStreamCount}};
  const TestPacketCodec codec(scenario.flows, 1);
  LoadProgress progress;
  LoadThreads threads;
  threads.start_tasks(make_sink_tasks({scenario, options, codec, progress}), options.sink);

  for (std::size_t port_index = 0; port_index < kSourcePortCount; ++port_index) {
    UdpSender sender(exit.address, /*use_gso=*/false);
    for (std::size_t index = 0; index < kStreamCount; ++index)
      sender.append_datagram(exit, 1)[0] = index;
    sender.flush();
  }
  EXPECT_TRUE(wait_until([&] { return datagram_count == kStreamCount * kSourcePortCount; }));
}

}  // namespace
}  // namespace zanmere
