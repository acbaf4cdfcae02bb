#include "registry/activation.h"

#include <gmock/gmock.h>

namespace zanmere {
namespace {

TEST(ActivationTest, NoActivationEntersALogThatTheReleaseOfVersion2CanReplay) {
  Ledger ledger;
  for (const ProtocolVersion active_version : {1, 2}) {
    ledger.state.active_version = active_version;
    for (const ProtocolVersion version : {1, 2}) {
      EXPECT_THAT(find_activation_error(ledger, {}, {}, {ActivateVersion{.version = version}}),
                  testing::HasSubstr("only version 3 or later"));
    }
  }
  ledger.state.active_version = 3;
  EXPECT_EQ(find_activation_error(ledger, {}, {}, {ActivateVersion{.version = 3}}), "");
}

}  // namespace
}  // namespace zanmere
