#include <gtest/gtest.h>

#include "unit/ledger/test_federation.h"

namespace zanmere {
namespace {

TEST(ActivationOrderTest, RegionLearnsWhenTheRootHasActivated) {
  TestFederation federation({{"europe", "root"}, {"north", "europe"}}, kRollingUpgradeVersion);
  for (const char* name : {"north", "europe", "root"}) {
    EXPECT_FALSE(federation.get_state("north").has_version_4_everywhere()) << name;
    EXPECT_EQ(federation.run_command(name, ActivateVersion{.version = kProtocolVersion4}), 0);
  }
  EXPECT_TRUE(federation.get_state("north").has_version_4_everywhere());
}

TEST(ActivationOrderTest, VersionIsSettledOnceEveryRouterHasAppliedTheActivation) {
  TestFederation federation({}, kProtocolVersion4);
  Ledger& ledger = federation.get_ledger("root");
  const Revision revision =
      federation.alliances.at("root").submit_change(ActivateVersion{kNewestVersion}).revision;
  EXPECT_EQ(ledger.state.active_version, kNewestVersion);

  apply_command(ledger, RecordProgress{revision, revision - 1});
  EXPECT_EQ(ledger.state.get_settled_version(), kProtocolVersion4);
  apply_command(ledger, RecordProgress{revision, revision});
  EXPECT_EQ(ledger.state.get_settled_version(), kNewestVersion);

  federation.alliances.at("root").submit_change(ActivateVersion{kNewestVersion});
  EXPECT_FALSE(ledger.state.unsettled_activation);
}

}  // namespace
}  // namespace zanmere
