// Filters and traces between direct peers.

#include <gtest/gtest.h>

#include "simulation/paths/peering_network.h"
#include "simulation/paths/signal_agents.h"
#include "simulation/paths/test_seed.h"
#include "unit/forward/state_fixture.h"

namespace zanmere::simulation {
namespace {

class PeeringSignalTest : public testing::Test {
 protected:
  PeeringSignalTest() {
    for (PathRouter& router : network_.routers)
      agents_.try_emplace(&router, router, network_.make_context(router).router);
    network_.edit_member(PeeringNetwork::kLastStage, [](Participant& member) {
      member.prefixes = PrefixList(std::vector{parse_prefix("10.2.0.0/24")});
    });
    network_.scheduler.run_for(2s);
  }

  /// Returns the number of hops, and the last one's verdict.
  std::string run_trace() {
    const TracePath path = agents_.at(&sender_).run_trace(
        network_, sender_, {{parse_address("10.1.0.1")}, {parse_address("10.2.0.1")}});
    return fmt::format("{} {}", path.size(), path.back().report.verdict);
  }
  /// Returns how many packets the sender's router has filtered.
  std::uint64_t send_flood(std::uint32_t packet_count) {
    const Counter& counter =
        sender_.counters.drop_counts[static_cast<std::size_t>(DropReason::kFiltered)];
    const std::uint64_t earlier_count = counter.get_value();
    for (std::uint32_t index = 0; index < packet_count; ++index) {
      network_.send_packet(sender_, victim_, index % 100, 100);
      network_.scheduler.run_for(1ms);
    }
    return counter.get_value() - earlier_count;
  }

  PeeringNetwork network_{take_random_seed(), /*member_router_count=*/2};
  PathRouter& sender_ = network_.get_router(0, 0);
  PathRouter& victim_ = network_.get_router(PeeringNetwork::kLastStage, 0);
  std::map<const PathRouter*, SignalAgents> agents_;
};

TEST_F(PeeringSignalTest, ATraceTakesTheDirectPathWhileThatWorks) {
  EXPECT_EQ(run_trace(), "2 deliver");
  network_.faults.emplace_back([](Transmission& sent) {
    if (PeeringNetwork::is_direct(sent)) sent.delays.clear();
  });
  EXPECT_EQ(run_trace(), "6 deliver");
}

TEST_F(PeeringSignalTest, AFilterCrossesTheDirectPathAndNoBorder) {
  agents_.at(&victim_).filter.get_member_filters().add_filter(network_.make_context(victim_),
                                                              parse_prefix("10.2.0.0/24"), {}, 1h);
  network_.scheduler.run_for(5ms);
  send_flood(100);
  EXPECT_EQ(send_flood(5000), 5000);
  EXPECT_EQ(network_.count_lost_packets(), network_.packets.size());
  for (const auto& [router, agents] : agents_)
    EXPECT_EQ(agents.filter.count_peer_rules(), router == &sender_ ? 1 : 0);
}

TEST_F(PeeringSignalTest, ADirectPeerFiltersOnlyWhatItOffers) {
  const auto count_rules_after_update = [&](const char* last_destination) {
    const RuleNotice notice{{parse_address("10.2.0.0"), parse_address(last_destination)}, 3000};
    const SignalContext context = network_.make_context(victim_);
    for (const Peer& peer : context.snapshot.table->get_peers()) {
      if (peer.is_direct())
        context.router.send_to_peer(context, peer,
                                    {SignalKind::kFilterUpdate, encode_notices({&notice, 1})});
    }
    network_.scheduler.run_for(10ms);
    return agents_.at(&sender_).filter.count_peer_rules();
  };
  EXPECT_EQ(count_rules_after_update("10.2.1.0"), 0);
  EXPECT_EQ(count_rules_after_update("10.2.0.255"), 1);
}

}  // namespace
}  // namespace zanmere::simulation
