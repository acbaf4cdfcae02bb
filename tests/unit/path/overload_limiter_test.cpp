#include "path/rate/overload_limiter.h"

#include <gtest/gtest.h>

namespace zanmere {
namespace {

using namespace std::chrono_literals;

// A router without a lease acknowledges probes, but no packets.
TEST(OverloadLimiterTest, AdmitsEverythingOnceAPeerThatRefusedAllPacketsHasRecovered) {
  OverloadLimiter limiter;
  PathQuality quality;
  int drop_count = 0;
  const BootTime repair_time(30s);
  for (BootTime now(10s); now < repair_time + 10s; now += 1ms) {
    const bool is_healthy = now >= repair_time;
    const bool is_admitted = !limiter.is_active(now) || limiter.admit_packet({}, 500, false, now);
    drop_count += is_healthy && !is_admitted;
    limiter.record_transmissions(is_admitted);
    if (is_admitted && !is_healthy) {
      limiter.record_budget_exhaustion(now);
      limiter.record_timeouts(1, true);
    }
    quality.record_round_trip(1ms, 0, now);
    limiter.record_deliveries(is_admitted && is_healthy, quality, now);
  }
  EXPECT_EQ(drop_count, 0);
}

// The lost packets are resent to another router, so this one delivers fewer than it is offered.
TEST(OverloadLimiterTest, AdmitsEverythingWhileTheBudgetCoversTheLoss) {
  OverloadLimiter limiter;
  PathQuality quality;
  limiter.record_budget_exhaustion(BootTime(10s));
  for (int index = 0; index < 100'000; ++index) {
    const BootTime now = BootTime(10s) + index * 100us;
    ASSERT_TRUE(!limiter.is_active(now) || limiter.admit_packet({}, 500, false, now)) << index;
    const bool is_lost = index % 10 == 0;
    limiter.record_transmissions(1);
    limiter.record_timeouts(is_lost, true);
    quality.record_round_trip(1ms, 0, now);
    limiter.record_deliveries(!is_lost, quality, now);
  }
}

// A heavier sender ends the overload after 4 s, and then keeps a queue of 25 ms.
TEST(OverloadLimiterTest, LightSenderOutgrowsItsLimitBesideAStandingQueue) {
  OverloadLimiter limiter;
  PathQuality quality;
  quality.record_round_trip(1ms, 0, BootTime(10s));
  BootTime last_drop_time;
  for (int index = 0; index < 150'000; ++index) {
    const BootTime now = BootTime(10s) + index * 100us;
    const bool is_admitted = !limiter.is_active(now) || limiter.admit_packet({}, 500, false, now);
    if (!is_admitted) last_drop_time = now;
    const bool is_lost = is_admitted && now < BootTime(14s) && index % 5 == 0;
    if (is_lost) limiter.record_budget_exhaustion(now);
    limiter.record_transmissions(is_admitted);
    limiter.record_timeouts(is_lost, true);
    quality.record_round_trip(now < BootTime(14s) ? 400ms : 26ms, 0, now);
    limiter.record_deliveries(is_admitted && !is_lost, quality, now);
  }
  EXPECT_GT(last_drop_time, BootTime(12s));
  EXPECT_LT(last_drop_time, BootTime(18s));
}

// Until 16 s, other senders have no limit, so two of three packets are lost at any rate. Then they
// keep their own parts of the link, which leaves this sender 3,333 packets/s.
TEST(OverloadLimiterTest, LossEndsSoonAfterTheOtherSendersHaveLimits) {
  OverloadLimiter limiter;
  PathQuality quality;
  int admitted_count = 0;
  int token_count = 0;
  BootTime last_loss_time;
  for (int index = 0; index < 80'000; ++index) {
    const BootTime now = BootTime(10s) + index * 100us;
    const bool is_admitted = !limiter.is_active(now) || limiter.admit_packet({}, 500, false, now);
    admitted_count += is_admitted;
    token_count = std::min(token_count + (index % 3 == 0), 30);
    const bool is_lost =
        is_admitted && (now < BootTime(16s) ? admitted_count % 3 != 0 : token_count == 0);
    token_count = std::max(token_count - is_admitted, 0);
    if (is_lost) limiter.record_budget_exhaustion(last_loss_time = now);
    limiter.record_transmissions(is_admitted);
    limiter.record_timeouts(is_lost, true);
    quality.record_round_trip(1ms, 0, now);
    limiter.record_deliveries(is_admitted && !is_lost, quality, now);
    if (now > BootTime(16s) && now > last_loss_time + 200ms) break;
  }
  EXPECT_LT((last_loss_time - BootTime(16s)) / 1ms, 1200);
}

// The link carries 4,000 packets/s of this sender. Once that has a limit, a light sender regains
// 8%.
TEST(OverloadLimiterTest, LossEndsAfterALightSenderHasRegainedItsPart) {
  OverloadLimiter limiter;
  PathQuality quality;
  double token_count = 0;
  int late_loss_count = 0;
  for (int index = 0; index < 80'000; ++index) {
    const BootTime now = BootTime(10s) + index * 100us;
    const bool is_admitted = !limiter.is_active(now) || limiter.admit_packet({}, 500, false, now);
    token_count = std::min(token_count + (limiter.is_limiting() ? 0.368 : 0.4), 30.0);
    const bool is_lost = is_admitted && token_count < 1;
    token_count -= is_admitted && !is_lost;
    late_loss_count += is_lost && now > BootTime(15s);
    if (is_lost) limiter.record_budget_exhaustion(now);
    limiter.record_transmissions(is_admitted);
    limiter.record_timeouts(is_lost, true);
    quality.record_round_trip(1ms, 0, now);
    limiter.record_deliveries(is_admitted && !is_lost, quality, now);
  }
  EXPECT_LT(late_loss_count, 300);
}

// The limiter becomes idle every 2 s, and the queue of 400 ms activates it again.
TEST(OverloadLimiterTest, StandingQueueWithoutADeficitDropsNothing) {
  OverloadLimiter limiter;
  PathQuality quality;
  quality.record_round_trip(1ms, 0, BootTime(10s));
  limiter.record_transmissions(4000);
  for (int index = 0; index < 60'000; ++index) {
    const BootTime now = BootTime(10s) + index * 100us;
    ASSERT_TRUE(!limiter.is_active(now) || limiter.admit_packet({}, 500, false, now)) << index;
    limiter.record_transmissions(1);
    quality.record_round_trip(400ms, 0, now);
    limiter.record_deliveries(1, quality, now);
  }
}

// The peer alternates between this sender's packets and those of others, in a queue of 500 ms.
TEST(OverloadLimiterTest, UnevenDeliveriesDoNotMakeAQueueLookTooLong) {
  OverloadLimiter limiter;
  PathQuality quality;
  quality.record_round_trip(1ms, 0, BootTime(10s));
  limiter.record_transmissions(5000);
  for (int index = 0; index < 18'000; ++index) {
    const BootTime now = BootTime(10s) + index * 100us;
    ASSERT_TRUE(!limiter.is_active(now) || limiter.admit_packet({}, 500, false, now)) << index;
    limiter.record_transmissions(1);
    quality.record_round_trip(500ms, 0, now);
    limiter.record_deliveries(index % 5000 < 2500 ? 2 : 0, quality, now);
  }
}

// At a high rate, some lost datagrams lie between the bitmaps of two acknowledgements.
TEST(OverloadLimiterTest, UnreportedLossAtAnAnsweringPeerKeepsTheQueueBounded) {
  OverloadLimiter limiter;
  PathQuality quality;
  quality.record_round_trip(1ms, 0, BootTime(10s));
  limiter.record_deliveries(0, quality, BootTime(10s));
  limiter.record_transmissions(4000);
  int drop_count = 0;
  for (int index = 0; index < 15'000; ++index) {
    const BootTime now = BootTime(10s) + index * 100us;
    const bool is_admitted = !limiter.is_active(now) || limiter.admit_packet({}, 500, false, now);
    drop_count += !is_admitted;
    limiter.record_transmissions(is_admitted);
    limiter.record_timeouts(index % 100 == 0, /*is_reported=*/false);
    quality.record_round_trip(500ms, 0, now);
    limiter.record_deliveries(index % 2, quality, now);
  }
  EXPECT_GT(drop_count, 2000);
}

}  // namespace
}  // namespace zanmere
