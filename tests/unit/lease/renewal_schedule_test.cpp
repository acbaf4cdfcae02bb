#include "lease/renewal_schedule.h"

#include <gtest/gtest.h>

#include <set>

namespace zanmere {
namespace {

using namespace std::chrono_literals;

constexpr AllianceId kAlliance{7};

TEST(RenewalScheduleTest, NodesWithDifferentBootTimesShareOneSlotPerSecond) {
  constexpr Duration kWallTime = 1'000'000s;
  std::set<Duration> delays;
  for (std::uint16_t node = 0; node < 50; ++node) {
    const Duration uptime = node * 1'237ms;
    const BootTime now(uptime);
    delays.insert(RenewalSchedule(kAlliance, node).get_next_time(now, kWallTime - uptime, 3s) -
                  now);
  }
  const Duration first = *delays.begin();
  EXPECT_EQ(delays, (std::set{first, first + 1s, first + 2s}));
  EXPECT_GT(first, 0s);
  EXPECT_LT(first, 1'050ms);
}

TEST(RenewalScheduleTest, SmallChangeOfTheClockOffsetCausesNoExtraRenewal) {
  const RenewalSchedule schedule(kAlliance, 0);
  const BootTime slot = schedule.get_next_time({}, 1h, 3s);
  for (const Duration change : {-5ms, 0ms, 5ms})
    EXPECT_EQ(schedule.get_next_time(slot, 1h + change, 3s), slot + 3s - change);
}

}  // namespace
}  // namespace zanmere
