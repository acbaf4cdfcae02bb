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

}  // namespace
}  // namespace zanmere
