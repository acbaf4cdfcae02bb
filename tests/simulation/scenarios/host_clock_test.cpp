// A router, a replica and a border on one host, which share its clock.

#include <gtest/gtest.h>

#include "net/packet_fields.h"
#include "simulation/federation.h"

namespace zanmere::simulation {
namespace {

constexpr Duration kClockStep = 30s;

/// The parameter is the random seed. It also selects the federation's shape and the replica.
class HostClockTest : public testing::TestWithParam<int> {
 protected:
  HostClockTest() {
    for (Host* host : federation.network.get_hosts()) host->set_enabled(true);
    scheduler.run_for(8s);
  }

  /// Returns a datagram that a peer tags for `receiver`, with the true time of `age` ago.
  Bytes capture_datagram(Duration age = {}) {
    const AllianceState& state = alliance.get_state();
    const Participant& member = *state.find_participant(receiver.participant);
    const Participant& peer = *std::ranges::find_if(state.participants, [&](const auto& other) {
      return &other != &member && !other.routers.empty();
    });
    const RangeSet sources = peer.kind == ParticipantKind::kEdge
                                 ? state.protected_ranges - state.delegation->ranges
                                 : peer.owned;
    const Bytes packet = make_empty_packet(sources.to_prefixes().at(0).address,
                                           member.owned.to_prefixes().at(0).address);
    RouterHost& sender = federation.get_router(peer.routers.back().descriptor.outside);
    for (int attempt = 0; attempt < 1000; ++attempt) {
      const std::optional<PortOutput> output = sender.forge_datagram(packet, age);
      if (output && &federation.get_router(output->destination) == &receiver) return output->bytes;
    }
    throw std::logic_error(fmt::format("{} tags nothing for {}", sender.name, receiver.name));
  }

  bool is_delivered(const Bytes& datagram) {
    return std::ranges::count(receiver.forward_datagram(Origin::kOutside, datagram), Exit::kInside,
                              &PortOutput::exit) > 0;
  }

  EventCounts event_counts;
  Scheduler scheduler{static_cast<std::uint64_t>(GetParam()), false, event_counts};
  Federation federation{scheduler, /*min_border_count=*/3, /*is_flat=*/GetParam() % 2 == 1};
  RouterHost& receiver = *std::ranges::find(federation.routers, false, &RouterHost::is_border);
  Alliance& alliance = *receiver.get_sides().front().alliance;
};

TEST_P(HostClockTest, RestartedRouterDeliversNoExpiredDatagram) {
  const Bytes datagram = capture_datagram();
  ASSERT_TRUE(is_delivered(datagram));
  std::vector<Host*> nodes{&receiver, alliance.replicas[GetParam() % kReplicaCount]};
  if (const auto borders = alliance.get_state().list_server_candidates(); !borders.empty())
    nodes.push_back(&federation.get_router(borders.front()->descriptor.outside));

  for (Host* node : nodes) node->clock_step = -kClockStep;
  receiver.stop_process();
  receiver.start_process();
  scheduler.run_for(kClockStep);
  ASSERT_TRUE(receiver.has_lease());
  EXPECT_FALSE(is_delivered(datagram));
  // Only the clock can refuse this one, because it has the nonce of the new process.
  EXPECT_FALSE(is_delivered(capture_datagram(kClockStep)));

  for (Host* node : nodes) node->clock_step = 0s;
  scheduler.run_for(kRotationPeriod);
  EXPECT_TRUE(is_delivered(capture_datagram()));
}

INSTANTIATE_TEST_SUITE_P(RandomSeeds, HostClockTest, testing::Range(0, 12));

}  // namespace
}  // namespace zanmere::simulation
