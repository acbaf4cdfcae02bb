#include "registry/services/activation.h"

#include <gmock/gmock.h>

namespace zanmere {
namespace {

TEST(ActivationTest, UnattachedChildWithBordersAndPrefixesIsCutOffOnlyByForce) {
  Ledger ledger;
  ledger.state.active_version = kRollingUpgradeVersion;
  ledger.state.participants = {
      {.name = "east", .kind = ParticipantKind::kAlliance, .routers = {Router{}}}};
  const NodeVersions versions{.releases = {{PublicKey{}, get_own_release()}}};
  const auto find_error = [&](bool is_forced) {
    return find_activation_error(ledger, versions, {},
                                 {ActivateVersion{kProtocolVersion4, is_forced}});
  };
  EXPECT_EQ(find_error(false), "");

  ledger.state.participants[0].prefixes = {parse_prefix("10.0.0.0/8")};

  EXPECT_THAT(find_error(false), testing::HasSubstr("child alliance east has not reported"));
  EXPECT_EQ(find_error(true), "");
}

}  // namespace
}  // namespace zanmere
