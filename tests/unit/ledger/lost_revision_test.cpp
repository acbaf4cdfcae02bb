// A recovery loses revisions of a parent that were not confirmed, but that a child has applied.

#include <gtest/gtest.h>

#include "unit/ledger/test_federation.h"

namespace zanmere {
namespace {

TEST(LostRevisionTest, TransferCompletesAfterThePreviousOwnerHasAppliedALostGrant) {
  const Prefix prefix = parse_prefix("10.1.0.0/16");
  int lost_move_count = 0;
  for (int round_count = 0; round_count < 12; ++round_count) {
    TestFederation federation({{"north", "root"}, {"east", "root"}});
    const auto make_update = [&](const char* name, PrefixAction action) {
      return UpdatePrefixes{name, action, {prefix}};
    };
    federation.run_command("root", make_update("north", PrefixAction::kAdd));
    federation.run_command("north", AddParticipant{"a", {prefix}});
    federation.run_command("east", AddParticipant{"c"});
    ASSERT_EQ(federation.run_command("root", make_update("east", PrefixAction::kTransfer)), 0);
    const RequestOutcome outcome =
        federation.alliances.at("east").submit_change(make_update("c", PrefixAction::kTransfer));
    for (int round = 0; round < round_count; ++round) {
      for (const char* name : {"east", "root", "north"}) federation.advance_alliance(name);
    }

    Ledger& root = federation.get_ledger("root");
    const AllianceState confirmed_state = root.state;
    federation.advance_alliance("root");
    for (int step = 0; step < 3; ++step) federation.advance_alliance("north");
    lost_move_count += confirmed_state.find_participant("north")->owned.contains(prefix) &&
                       !federation.get_state("north").delegation->ranges.contains(prefix);
    root = recover_ledger({}, confirmed_state, confirmed_state.replicas, {});
    federation.settle_changes();

    EXPECT_EQ(federation.describe_address(prefix.address), "owner=c senders=c enforced")
        << "round_count=" << round_count;
    EXPECT_TRUE(federation.is_complete("east", outcome)) << "round_count=" << round_count;
  }
  EXPECT_GT(lost_move_count, 0);
}

}  // namespace
}  // namespace zanmere
