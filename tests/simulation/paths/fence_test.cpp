#include <gtest/gtest.h>

#include "simulation/paths/linked_network.h"
#include "simulation/paths/test_seed.h"

namespace zanmere::simulation {
namespace {

/// Returns how many borders report a fence within 1 s. Each must name `sibling`.
std::size_t count_fencing_borders(LinkedNetwork& network, const PathRouter& sibling) {
  std::set<const PathRouter*> borders;
  network.faults.emplace_back([&](const Transmission& sent) {
    const auto acknowledgement =
        parse_acknowledgement(ByteView(sent.datagram.bytes).subspan(kTagHeaderSize));
    if (!acknowledgement || acknowledgement->header.sibling_report.min_rtt != UINT16_MAX) return;
    EXPECT_EQ(acknowledgement->header.sibling_report.key_prefix.value(),
              boost::endian::load_big_u32(sibling.inputs.signing_key.data()));
    borders.insert(&sent.sender);
  });
  network.send_load(1s, 1000);
  network.faults.pop_back();
  return borders.size();
}

TEST(FenceTest, BordersReportADeadMemberRouterOnlyAtVersion2) {
  for (const ProtocolVersion version : {kLifeCycleVersion, kRollingUpgradeVersion}) {
    LinkedNetwork network(take_random_seed(), {.router_counts = {1, 1, 1, 1, 2, 2}});
    network.is_one_way = false;
    for (const std::size_t index : {0, 1}) {
      TableInputs& inputs = network.get_router(4, index).inputs;
      AllianceState state = inputs.states[Side::kLower]->state;
      state.active_version = version;
      inputs.states[Side::kLower] = std::make_shared<SignedState>(SignedState{.state = state});
      inputs.first_epoch = {};
    }
    PathRouter& sibling = network.get_router(5, 0);
    network.send_load(2s, 1000);
    EXPECT_EQ(count_fencing_borders(network, sibling), 0);
    PathNetwork::kill_router(sibling);
    network.allow_copies(sibling, 5s);
    EXPECT_EQ(count_fencing_borders(network, sibling), version == kLifeCycleVersion ? 2 : 0);
  }
}

}  // namespace
}  // namespace zanmere::simulation
