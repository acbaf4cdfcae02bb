// A congested reverse path loses and delays acknowledgements, while the forward path has capacity.

#include <gtest/gtest.h>

#include "simulation/paths/linked_network.h"
#include "simulation/paths/path_faults.h"
#include "simulation/paths/test_seed.h"

namespace zanmere::simulation {
namespace {

class ReversePathTest : public testing::Test {
 protected:
  static constexpr int kRatePps = 2200;

  ReversePathTest() {
    network_.set_hop(2, {.delay = 50ms, .capacity = 4000});
    network_.send_load(2s, kRatePps);
  }
  static bool is_reverse(const Transmission& sent) {
    return sent.sender.stage == 3 && sent.receiver.stage == 2;
  }

  LinkedNetwork network_{take_random_seed(), {.router_counts = {1, 1, 1, 1, 1, 1}}};
};

TEST_F(ReversePathTest, RepeatedPausesOfTheAcknowledgementsLoseNothing) {
  drop_datagrams(network_, [&](const Transmission& sent) {
    return is_reverse(sent) && network_.scheduler.get_time() % 1s < 450ms;
  });
  network_.send_load(12s, 3000);

  EXPECT_EQ(network_.describe_losses(), "");
  EXPECT_LT(network_.sum_counters(&ForwardingCounters::resent_count), 12 * 3000 / 4);
}

TEST_F(ReversePathTest, LargestAcknowledgementFitsAnMtuOf576Bytes) {
  network_.set_hop(2, {});
  std::size_t max_size = 0;
  network_.faults.emplace_back([&](const Transmission& sent) {
    if (is_reverse(sent) && is_acknowledgement(sent.datagram.bytes))
      max_size = std::max(max_size, kIpv4HeaderSize + kUdpHeaderSize + sent.datagram.bytes.size());
  });
  network_.send_load(500ms, 10'000);

  EXPECT_LE(max_size, 576);
  EXPECT_GT(max_size, 576 - sizeof(std::uint64_t));
}

TEST_F(ReversePathTest, DISABLED_DeepReverseQueueDelaysAndLosesNoPacket) {
  const Duration start_time = network_.scheduler.get_time();
  // A flood of twice the link's capacity fills its queue within 300 ms.
  network_.faults.emplace_back([&](Transmission& sent) {
    if (!is_reverse(sent) || sent.delays.empty()) return;
    const Duration elapsed = network_.scheduler.get_time() - start_time;
    sent.delays[0] += std::min<Duration>(elapsed, 300ms);
    if (elapsed > 300ms && network_.scheduler.draw_boolean(50)) sent.delays.clear();
  });
  network_.send_load(10s, kRatePps);

  EXPECT_EQ(network_.describe_losses(), "");
  EXPECT_LT(network_.get_max_delay(start_time) / 1ms, 50 + 100);
}

}  // namespace
}  // namespace zanmere::simulation
