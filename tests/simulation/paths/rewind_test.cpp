// The previous hop recovers every packet that a failed border had acknowledged but not passed on.
#include <gtest/gtest.h>

#include "simulation/paths/linked_network.h"
#include "simulation/paths/path_faults.h"
#include "simulation/paths/test_seed.h"

namespace zanmere::simulation {
namespace {

/// Stage 2 has three borders.
class RewindTest : public testing::Test {
 protected:
  /// Discards the packets that border `index` sends for `duration`, and then kills the border.
  void fail_border(std::size_t index, Duration duration) {
    PathRouter& border = network_.get_router(2, index);
    drop_datagrams(network_, [&](const Transmission& sent) {
      return &sent.sender == &border && sent.receiver.stage == 3;
    });
    network_.send_load(duration, 2000);
    PathNetwork::kill_router(border);
  }

  LinkedNetwork network_{take_random_seed(), {.router_counts = {1, 1, 3, 1, 1, 1}}};
};

TEST_F(RewindTest, CopiesDisplaceNoPacketFromNearlyFullLinks) {
  network_.set_hop(1, {.delay = 100ms, .capacity = 3750});
  network_.set_hop(2, {.delay = 100ms});
  // The longer round trips move flows between the borders, which return within 20 s.
  network_.send_load(30s, 600);
  network_.send_load(4s, 6000);
  PathNetwork::kill_router(network_.get_router(2, 0));
  network_.send_load(6s, 6000);
  EXPECT_EQ(network_.describe_losses(), "");
}

/// The parameter is added to the random seed. With 20, one link stays lossy for seconds.
class FullLinksTest : public testing::TestWithParam<int> {};

TEST_P(FullLinksTest, BorderFailureLosesNothingAtNinetyPercentUtilization) {
  LinkedNetwork network(GetParam() + take_random_seed(), {.router_counts = {1, 1, 3, 1, 1, 1}});
  network.set_hop(1, {.delay = 100ms, .capacity = 3333});
  network.set_hop(2, {.delay = 100ms});
  network.send_load(30s, 600);
  network.send_load(4s, 6000);
  PathNetwork::kill_router(network.get_router(2, 0));
  network.send_load(16s, 6000);
  EXPECT_EQ(network.describe_losses(), "");
}

INSTANTIATE_TEST_SUITE_P(Rewind, FullLinksTest, testing::Values(0, 1, 2, 3, 4, 5, 6, 7, 20, 32));

TEST_F(RewindTest, RetentionCoversTheTimeoutOfAStarvedBorder) {
  network_.get_router(2, 0).counters.scheduling_delay = 50ms;
  network_.send_load(2s, 2000);
  fail_border(0, 700ms);
  network_.send_load(2s, 2000);
  EXPECT_EQ(network_.describe_losses(), "");
}

TEST_F(RewindTest, RetentionCoversAPacketWhoseResendIsLostToo) {
  PathRouter& border = network_.get_router(2, 0);
  network_.send_load(2s, 2000);
  // One packet in 64 is lost on every attempt, which is far below heavy loss.
  drop_datagrams(network_, [&](const Transmission& sent) {
    bool is_lost = DatagramType{sent.datagram.bytes[0]} == DatagramType::kFragment;
    visit_stamped_packets(ByteView(sent.datagram.bytes).subspan(kTagHeaderSize),
                          [&](Stamp stamp, ByteView) { is_lost |= stamp.bits % 64 == 0; });
    return is_lost && &sent.sender == &border;
  });
  network_.send_load(500ms, 2000);
  PathNetwork::kill_router(border);
  network_.send_load(1s, 2000);
  EXPECT_EQ(network_.describe_losses(), "");
}

/// The parameter is the time between the two failures, in milliseconds.
class SecondRewindTest : public RewindTest, public testing::WithParamInterface<int> {};

TEST_P(SecondRewindTest, RecoversTheCopiesThatASecondBorderHadAcknowledged) {
  network_.send_load(2s, 2000);
  fail_border(0, 30ms);
  network_.send_load(GetParam() * 1ms - 30ms, 2000);
  fail_border(1, 30ms);
  network_.send_load(1s, 2000);
  EXPECT_EQ(network_.describe_losses(), "");
}

INSTANTIATE_TEST_SUITE_P(Rewind, SecondRewindTest, testing::Values(80, 90, 100, 110));

}  // namespace
}  // namespace zanmere::simulation
