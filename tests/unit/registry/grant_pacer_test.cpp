#include "registry/services/grant_pacer.h"

#include <gtest/gtest.h>

#include "ledger/progress/lease_tracker.h"

namespace zanmere {
namespace {

using namespace std::chrono_literals;

class GrantPacerTest : public testing::Test {
 protected:
  GrantPacerTest() { pacer.record_proposal(kStart); }

  static constexpr BootTime kStart{1h};
  GrantPacer pacer;
};

TEST_F(GrantPacerTest, GrantAfterSettlementDoesNotWait) {
  pacer.record_settlement(kStart + 200ms);
  pacer.record_arrival(kStart + 201ms);
  EXPECT_LE(pacer.get_due_time(), kStart + 201ms);
}

TEST_F(GrantPacerTest, StreamIsAppliedWhenItPausesOrAfterMaxInterval) {
  pacer.record_arrival(kStart + 100ms);
  pacer.record_settlement(kStart + 200ms);
  EXPECT_EQ(pacer.get_due_time(), kStart + 500ms);
  for (Duration time = 300ms; time < GrantPacer::kMaxInterval; time += 100ms) {
    EXPECT_GT(pacer.get_due_time(), kStart + time);
    pacer.record_arrival(kStart + time);
  }
  EXPECT_EQ(pacer.get_due_time(), kStart + GrantPacer::kMaxInterval);
}

TEST_F(GrantPacerTest, GrantThatNeverSettlesDelaysTheNextOnlyByMaxInterval) {
  pacer.record_arrival(kStart + 100ms);
  EXPECT_EQ(pacer.get_due_time(), kStart + GrantPacer::kMaxInterval);
}

TEST_F(GrantPacerTest, BatchingAndOneLeaseLeaveASecondOfTheJoinDeadline) {
  pacer.record_arrival(kStart + 100ms);
  EXPECT_LT(pacer.get_due_time() + kSettlementTimeout, kStart + 2 * kRotationPeriod - 1s);
}

TEST_F(GrantPacerTest, UrgentGrantDoesNotWait) {
  pacer.record_arrival(kStart + 100ms);
  pacer.expedite_grant();
  EXPECT_LE(pacer.get_due_time(), kStart + 100ms);
}

}  // namespace
}  // namespace zanmere
