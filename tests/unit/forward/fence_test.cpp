#include "path/fence.h"

#include "unit/forward/alliance_fixture.h"

namespace zanmere {
namespace {

struct FenceTest : testing::Test {
  FenceTest() { first.failure_time = second.failure_time = make_instant(0s).boot; }

  [[nodiscard]] BatchContext make_context(Duration time) const {
    const Instant now = make_instant(time);
    const ForwardingSnapshot& snapshot = sender.snapshot;
    return {*snapshot.table,
            snapshot.make_rules(now),
            HeaderChecker(snapshot, now, now.wall),
            now,
            {},
            snapshot.get_unready_reason(now).empty()};
  }

  /// Sends a packet to `first`, and returns whether it is diverted.
  bool send_packet(Duration time, Duration stamp_time) {
    const Stamp stamp = Stamp::make_stamp(compute_time_slot(make_instant(stamp_time).wall), 0, 0);
    return enforce_fence(make_context(time), first, stamp).has_flag(Stamp::kDiverted);
  }

  TestRouter sender{kBorders[0]};
  Neighbor first;
  Neighbor second;
};

TEST_F(FenceTest, DivertsExactlyTheFencedStamps) {
  ASSERT_TRUE(try_extend_fence(make_context(5s), first, second));
  EXPECT_TRUE(send_packet(8s, 6500ms));
  EXPECT_FALSE(send_packet(6s, 6520ms));
}

TEST_F(FenceTest, StartsAfterEveryStampThatWasSentDirectly) {
  ASSERT_FALSE(send_packet(5s, 8s));
  EXPECT_FALSE(try_extend_fence(make_context(8s), first, second));
  EXPECT_TRUE(try_extend_fence(make_context(8001ms), first, second));
}

TEST_F(FenceTest, NeverCoversOneStampOnAllRouters) {
  ASSERT_TRUE(try_extend_fence(make_context(5s), first, second));
  EXPECT_FALSE(try_extend_fence(make_context(6500ms), second, first));
  EXPECT_TRUE(try_extend_fence(make_context(6501ms), second, first));
}

TEST_F(FenceTest, AccountsForThePreviousProcess) {
  EXPECT_TRUE(send_packet(2s, 1500ms));
  EXPECT_FALSE(try_extend_fence(make_context(3s), first, second));
  EXPECT_TRUE(try_extend_fence(make_context(3001ms), first, second));
}

TEST(SiblingReportsTest, CoverNoGapBetweenTwoFences) {
  SiblingReports reports;
  const auto record_fence = [&](Duration time) {
    reports.record_report({1, SiblingReport::kFenced}, make_instant(time).wall, {});
  };
  const auto is_fenced = [&](Duration time) {
    return reports.is_fenced(1, compute_time_slot(make_instant(time).wall));
  };
  record_fence(1s);
  record_fence(2s);
  EXPECT_FALSE(is_fenced(1s));
  EXPECT_TRUE(is_fenced(1020ms));
  EXPECT_TRUE(is_fenced(3480ms));
  EXPECT_FALSE(is_fenced(3500ms));

  record_fence(4s);
  EXPECT_FALSE(is_fenced(3700ms));
  EXPECT_TRUE(is_fenced(5s));
}

}  // namespace
}  // namespace zanmere
