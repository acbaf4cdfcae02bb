#include "router/withdrawal_policy.h"

#include <gtest/gtest.h>

#include "unit/forward/state_fixture.h"

namespace zanmere {
namespace {

constexpr std::uint8_t kSibling = 7;

/// Alice's first router, with a lease and a ready sibling. It started at 0 s.
class WithdrawalPolicyTest : public testing::Test {
 protected:
  WithdrawalPolicyTest() {
    get_alice() = make_participant(Side::kLower, ParticipantKind::kMember, {{kAlice, kSibling}});
    install_state();
    set_sibling(Reachability::kReady);
  }

  Participant& get_alice() { return state.participants[1]; }

  void install_state() {
    const TableInputs inputs{
        .signing_key = {kAlice},
        .states = {{Side::kUpper, std::make_shared<SignedState>(SignedState{.state = state})}},
        .exchange_keys = {make_router_key(kAlice)}};
    snapshot.table = std::make_shared<ForwardingTable>(inputs, snapshot.table.get());
  }

  void set_sibling(Reachability reachability) const {
    std::ranges::find_if(snapshot.table->get_peers(), &Peer::is_sibling)->state->reachability =
        reachability;
  }

  bool is_withdrawn_at(Duration elapsed, WithdrawalPolicy::Faults faults = {}) {
    return policy.update_state(snapshot, faults, make_instant(elapsed));
  }

  bool may_exit_at(Duration elapsed) {
    is_withdrawn_at(elapsed);
    return policy.may_exit(make_instant(elapsed).boot);
  }

  AllianceState state = make_region();
  ForwardingSnapshot snapshot{
      .authorization = {BootTime::max(), make_instant(0s).get_wall_offset()},
      .process_start_time = make_instant(0s).boot};
  WithdrawalPolicy policy;
};

TEST_F(WithdrawalPolicyTest, WithdrawsForEachFault) {
  EXPECT_FALSE(is_withdrawn_at(1s));
  EXPECT_TRUE(is_withdrawn_at(10s, {.has_hung_worker = true}));
  snapshot.can_deliver = false;
  EXPECT_TRUE(is_withdrawn_at(11s));
  snapshot.can_deliver = true;
  EXPECT_TRUE(policy.update_state(snapshot, {}, make_instant(12s, /*clock_error=*/2s)));
  snapshot.authorization.lease_deadline = make_instant(14s).boot;
  EXPECT_FALSE(is_withdrawn_at(13s));
  EXPECT_TRUE(is_withdrawn_at(14s));
}

TEST_F(WithdrawalPolicyTest, StaysUnlessASiblingIsReadyAndInService) {
  snapshot.authorization.lease_deadline = {};
  for (const Reachability reachability : {Reachability::kUnreachable, Reachability::kUnready}) {
    set_sibling(reachability);
    EXPECT_FALSE(is_withdrawn_at(10s));
  }
  set_sibling(Reachability::kReady);
  get_alice().routers[1].is_drained = true;
  install_state();
  EXPECT_FALSE(is_withdrawn_at(10s));
}

TEST_F(WithdrawalPolicyTest, AssumesAReadySiblingOnlyWhileItStarts) {
  snapshot.authorization.lease_deadline = {};
  set_sibling(Reachability::kUnknown);
  constexpr Duration kPortOpeningTime = 10s;
  EXPECT_TRUE(is_withdrawn_at(kPortOpeningTime));
  EXPECT_TRUE(is_withdrawn_at(kPortOpeningTime + kRouterStartDelay - 1ms));
  EXPECT_FALSE(is_withdrawn_at(kPortOpeningTime + kRouterStartDelay));
}

TEST_F(WithdrawalPolicyTest, RevokedRouterWithdrawsUnlessItsMemberIsRemoved) {
  set_sibling(Reachability::kUnreachable);
  EXPECT_TRUE(is_withdrawn_at(10s, {.is_revoked = true}));
  snapshot.authorization.is_removed = true;
  EXPECT_FALSE(is_withdrawn_at(11s, {.is_revoked = true}));
}

TEST_F(WithdrawalPolicyTest, RevokedRouterWithdrawsWhateverItKnowsOfItsSiblings) {
  get_alice().routers[1].is_drained = true;
  install_state();
  EXPECT_TRUE(is_withdrawn_at(10s, {.is_revoked = true}));
  get_alice().routers.pop_back();
  install_state();
  EXPECT_TRUE(is_withdrawn_at(11s, {.is_revoked = true}));
}

TEST_F(WithdrawalPolicyTest, KeepsTheSessionsThatRestoreLostInsideRoutes) {
  snapshot.inside_routes = {.is_missing = {true, true}, .are_all_lost = true};
  EXPECT_FALSE(is_withdrawn_at(10s));
}

TEST_F(WithdrawalPolicyTest, DrainedRouterReturnsWhenItsSiblingFails) {
  get_alice().routers[0].is_drained = true;
  install_state();
  EXPECT_TRUE(is_withdrawn_at(10s));
  set_sibling(Reachability::kUnreachable);
  EXPECT_FALSE(is_withdrawn_at(11s));
}

TEST_F(WithdrawalPolicyTest, ShutdownWaitsForTheSiblingsSessionsAndThenForTheNeighbors) {
  snapshot.is_shutting_down = true;
  set_sibling(Reachability::kUnready);
  EXPECT_FALSE(may_exit_at(7s));
  EXPECT_TRUE(may_exit_at(10s));
  set_sibling(Reachability::kReady);
  EXPECT_FALSE(may_exit_at(14s));
  EXPECT_FALSE(is_withdrawn_at(14'999ms));
  EXPECT_TRUE(is_withdrawn_at(15s));
  EXPECT_FALSE(may_exit_at(17'999ms));
  EXPECT_TRUE(may_exit_at(18s));
}

TEST_F(WithdrawalPolicyTest, ShutdownWaitsForTheSessionsOfADrainedSibling) {
  get_alice().routers[1].is_drained = true;
  install_state();
  EXPECT_FALSE(is_withdrawn_at(10s));
  snapshot.is_shutting_down = true;
  EXPECT_FALSE(is_withdrawn_at(11s));
  EXPECT_FALSE(may_exit_at(14s));
  EXPECT_TRUE(is_withdrawn_at(15s));
  EXPECT_TRUE(may_exit_at(18s));
}

}  // namespace
}  // namespace zanmere
