#include "path/queue/origin_scheduler.h"

#include <gtest/gtest.h>

#include <array>

namespace zanmere {
namespace {

TEST(OriginSchedulerTest, DividesTheLimitWithMaxMinFairness) {
  // In each step, the limit is 1 packet, and the origins offer 0.1, 1 and 4.
  OriginScheduler scheduler;
  std::array<int, 3> admitted_counts{};
  int token_count = 0;
  const auto offer_packet = [&](OriginKey origin) {
    if (!scheduler.admit_packet(origin, 1000, token_count > 0)) return;
    --token_count;
    ++admitted_counts[origin];
  };
  for (int step = 0; step < 100'000; ++step) {
    ++token_count;
    for (const OriginKey origin : {2, 2, 2, 2, 1}) offer_packet(origin);
    if (step % 10 == 0) offer_packet(0);
  }

  EXPECT_EQ(admitted_counts[0], 10'000);
  EXPECT_NEAR(admitted_counts[1], 45'000, 100);
  EXPECT_NEAR(admitted_counts[2], 45'000, 100);
  EXPECT_FALSE(scheduler.is_heavy(0));
  EXPECT_TRUE(scheduler.is_heavy(1));
}

}  // namespace
}  // namespace zanmere
