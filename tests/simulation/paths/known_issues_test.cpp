// Open bugs. tests/failures/test_path_known_issues.py runs these tests, and expects them to fail.
#include <gtest/gtest.h>

#include "simulation/paths/linked_network.h"
#include "simulation/paths/test_seed.h"

namespace zanmere::simulation {
namespace {

TEST(KnownIssueTest, DISABLED_BorderFailureLosesNothingAtNinetyPercentUtilization) {
  LinkedNetwork network(take_random_seed(), {.router_counts = {1, 1, 3, 1, 1, 1}});
  network.set_hop(1, {.delay = 100ms, .capacity = 3333});
  network.set_hop(2, {.delay = 100ms});
  network.send_load(30s, 600);
  network.send_load(4s, 6000);
  PathNetwork::kill_router(network.get_router(2, 0));
  network.send_load(6s, 6000);
  EXPECT_EQ(network.describe_losses(), "");
}

}  // namespace
}  // namespace zanmere::simulation
