// Faults of a long link between direct peers with two routers each, and packets that need a split.

#include <gtest/gtest.h>

#include "simulation/paths/peering_network.h"
#include "simulation/paths/test_seed.h"

namespace zanmere::simulation {
namespace {

/// The network throws `Violation` if both routers of a member deliver a packet.
class DirectLinkFaultTest : public testing::Test {
 protected:
  DirectLinkFaultTest() {
    network_.faults.emplace_back([this](Transmission& sent) {
      if (!PeeringNetwork::is_direct(sent)) return;
      sent.delays = delays_[sent.sender.stage == 0 ? 0 : 1];
    });
    exchange_packets(2s);
  }

  /// Sends 1,000 packets per second in each direction.
  void exchange_packets(Duration duration) {
    constexpr std::array<std::uint16_t, 3> kSizes{64, 1400, 1500};
    Scheduler& scheduler = network_.scheduler;
    const std::array members{network_.list_routers(0),
                             network_.list_routers(PeeringNetwork::kLastStage)};
    for (auto count = duration / 1ms; count > 0; --count) {
      for (const unsigned end : {0, 1}) {
        network_.send_packet(*scheduler.draw_element(members[end]), *members[1 - end].front(),
                             2 * scheduler.draw_number(256) + end, scheduler.draw_element(kSizes));
      }
      scheduler.run_for(1ms);
    }
  }
  /// Applies `delays` to each direction in turn.
  void apply_fault(const std::vector<Duration>& delays, Duration duration) {
    for (std::vector<Duration>& current_delays : delays_) {
      current_delays = delays;
      exchange_packets(duration);
      current_delays = {kDelay};
      exchange_packets(1300ms);
    }
  }

  static constexpr Duration kDelay = 20ms;
  /// By direction: the delay of each copy of a datagram.
  std::array<std::vector<Duration>, 2> delays_{{{kDelay}, {kDelay}}};
  PeeringNetwork network_{take_random_seed(), 2};
};

TEST_F(DirectLinkFaultTest, ShortCutsLoseAndDuplicateNothing) {
  for (const Duration duration : {30ms, 100ms, 400ms, 1200ms}) apply_fault({}, duration);
  EXPECT_EQ(network_.describe_losses(), "");
}

TEST_F(DirectLinkFaultTest, OriginalsThatFollowTheirResendsAreDiscarded) {
  for (const Duration delay : {200ms, 600ms, 1400ms}) apply_fault({delay}, 1s);
  EXPECT_EQ(network_.describe_losses(), "");
}

TEST_F(DirectLinkFaultTest, ReplaysAreRefusedWhileAPeerIsRemovedAndAdded) {
  delays_.fill({kDelay, 70ms, 600ms, 1400ms});
  for (const std::size_t stage : {std::size_t{0}, PeeringNetwork::kLastStage}) {
    for (PathRouter* router : network_.list_routers(stage)) {
      network_.set_peers(*router, {});
      exchange_packets(20ms);
      network_.set_peers(*router, {network_.make_peer_config(PeeringNetwork::kLastStage - stage)});
      exchange_packets(700ms);
    }
  }
  EXPECT_EQ(network_.describe_losses(), "");
}

}  // namespace
}  // namespace zanmere::simulation
