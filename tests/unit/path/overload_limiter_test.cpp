#include "path/overload_limiter.h"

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

}  // namespace
}  // namespace zanmere
