#include "ledger/removal_limits.h"

#include "alliance/state_limits.h"
#include "support/input_error.h"
#include "unit/ledger/ledger_fixture.h"

namespace zanmere {
namespace {

TEST(RemovalLimitsTest, UnconfirmedRemovalsBeyondTheLimitsBlockOnlyAdditions) {
  Ledger ledger = TestAlliance("root", {add_member("a", "10.0.0.0/24")}).ledger;
  const std::vector<Change> addition{AddParticipant{"b"}};
  ledger.removals.resize(kMaxParticipantCount - 1);
  EXPECT_NO_THROW(validate_removal_backlog(ledger, addition));

  ledger.removals.emplace_back();
  EXPECT_INPUT_ERROR(validate_removal_backlog(ledger, addition), "10001 participants");
  EXPECT_NO_THROW(validate_removal_backlog(ledger, {RemoveParticipant{"a"}}));

  const PrefixList prefixes(list_isolated_addresses("11.0.0.0/8", kMaxPrefixCount / 1'000));
  ledger.removals.assign(1'000, {.participant = {.prefixes = prefixes}});
  EXPECT_INPUT_ERROR(validate_removal_backlog(ledger, addition), "750001 prefixes");
}

}  // namespace
}  // namespace zanmere
