#include <gtest/gtest.h>

#include "unit/ledger/test_federation.h"

namespace zanmere {
namespace {

TEST(ActivationOrderTest, RegionLearnsWhenTheRootHasActivated) {
  TestFederation federation({{"europe", "root"}, {"north", "europe"}}, kRollingUpgradeVersion);
  for (const char* name : {"north", "europe", "root"}) {
    EXPECT_FALSE(federation.get_state("north").is_federation_corrected()) << name;
    EXPECT_EQ(federation.run_command(name, ActivateVersion{.version = kCorrectedRulesVersion}), 0);
  }
  EXPECT_TRUE(federation.get_state("north").is_federation_corrected());
}

}  // namespace
}  // namespace zanmere
