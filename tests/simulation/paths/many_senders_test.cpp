// An overload of all borders by many senders, each of which is too sparse for a rate limit.

#include <gtest/gtest.h>

#include "simulation/paths/path_network.h"
#include "simulation/paths/test_seed.h"

namespace zanmere::simulation {
namespace {

/// The capacity of each border's link in each direction, in bytes per second.
constexpr double kLinkRate = 2.5e6;
constexpr Duration kQueueDelay = 50ms;
constexpr std::size_t kOuterHeaderSize = kIpv4HeaderSize + kUdpHeaderSize;
constexpr std::size_t kOverhead = kOuterHeaderSize + kTagHeaderSize + kStampSize;
constexpr double kMeanPacketSize = 346;

/// Members send IMIX through the borders of stage 1, whose links carry all their datagrams.
class CappedBorders : public PathNetwork {
 public:
  CappedBorders(std::size_t border_count, std::size_t member_count)
      : PathNetwork(take_random_seed(), {.router_counts = {1, border_count, 3, 1, 1, 1},
                                         .other_member_count = member_count - 1}),
        input_idle_times_(border_count),
        output_idle_times_(border_count) {
    max_queue_length = 100'000;
    packet_sizes = {64, 64, 64, 64, 64, 64, 64, 576, 576, 576, 576, 1400};
    for (PathRouter& router : routers) stages_[router.stage].push_back(&router);
    faults.emplace_back([this](Transmission& sent) {
      if (sent.sender.stage == 1) queue_datagram(sent, output_idle_times_[sent.sender.index]);
      if (sent.receiver.stage == 1) queue_datagram(sent, input_idle_times_[sent.receiver.index]);
    });
    scheduler.run_for(4s);
  }

  /// `load` is relative to the capacity of all borders, and so is the returned goodput.
  double send_load(Duration duration, double load) {
    constexpr Duration kStep = 250us;
    const Duration start_time = scheduler.get_time();
    const double capacity = stages_[1].size() * kLinkRate;
    const double step_count = load * capacity / (kMeanPacketSize + kOverhead) * (kStep / 1.0s);
    while (scheduler.get_time() < start_time + duration) {
      for (int count = step_count + scheduler.draw_number(1000) / 1000.0; count > 0; --count) {
        PathRouter& sender = *scheduler.draw_element(stages_.front());
        const PathRouter& receiver = *scheduler.draw_element(stages_.back());
        const std::uint32_t flow_index = 2 * scheduler.draw_number(30'000);
        send_packet(sender, receiver, flow_index, scheduler.draw_element(packet_sizes));
      }
      scheduler.run_for(kStep);
    }
    double byte_count = 0;
    for (const PacketRecord& packet : packets) {
      if (packet.delay && packet.send_time + *packet.delay >= start_time)
        byte_count += packet.size + kOverhead;
    }
    return byte_count / (capacity * (duration / 1.0s));
  }

 private:
  /// The queue limits its bytes, so it drops large datagrams first.
  void queue_datagram(Transmission& sent, Duration& idle_time) const {
    const Duration now = scheduler.get_time();
    const std::size_t size = kOuterHeaderSize + sent.datagram.bytes.size();
    const Duration end_time =
        std::max(idle_time, now) + std::chrono::duration_cast<Duration>(1.0s * size / kLinkRate);
    if (sent.delays.empty() || end_time > now + kQueueDelay) return sent.delays.clear();
    idle_time = end_time;
    sent.delays[0] += end_time - now;
  }

  std::array<std::vector<PathRouter*>, kStageCount> stages_;
  std::vector<Duration> input_idle_times_;
  std::vector<Duration> output_idle_times_;
};

/// The parameters are the numbers of borders and of members, and the lowest goodput.
class ManySendersTest : public testing::TestWithParam<std::tuple<int, int, double>> {};

TEST_P(ManySendersTest, SlightOverloadOfAllBordersCausesNoCollapse) {
  const auto [border_count, member_count, min_goodput] = GetParam();
  CappedBorders network(border_count, member_count);
  network.send_load(1s, 0.5);
  network.send_load(3s, 1.1);
  const double goodput = network.send_load(3s, 1.1);
  RecordProperty("goodput", std::to_string(goodput));

  EXPECT_GT(goodput, min_goodput);
}

INSTANTIATE_TEST_SUITE_P(Congestion, ManySendersTest,
                         testing::Values(std::tuple(6, 10, 0.8), std::tuple(3, 30, 0.6)));

}  // namespace
}  // namespace zanmere::simulation
