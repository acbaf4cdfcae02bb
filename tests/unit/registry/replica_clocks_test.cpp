#include "registry/replica/replica_clocks.h"

#include <gtest/gtest.h>

namespace zanmere {
namespace {

using namespace std::chrono_literals;

struct ReplicaClockHistoryTest : testing::Test {
  /// Advances the boot time by 1 s, and returns the end of the repeated time.
  WallTime update_history(Duration own_offset, Duration first_offset, Duration second_offset) {
    uptime += 1s;
    clocks.record_time(1, {BootTime(uptime), WallTime(uptime + first_offset)});
    clocks.record_time(2, {BootTime(uptime), WallTime(uptime + second_offset)});
    history.update_history(clocks, {BootTime(uptime), WallTime(uptime + own_offset)});
    return history.get_repeated_time_end();
  }

  ReplicaClocks clocks;
  ReplicaClockHistory history;
  Duration uptime{};
};

TEST_F(ReplicaClockHistoryTest, RecordsAStepBeforeTheOtherReplicasReportTheirs) {
  EXPECT_EQ(update_history(2h, 2h, 2h), WallTime());
  EXPECT_EQ(update_history(1h, 2h, 2h), WallTime(2h + 2s));
  EXPECT_EQ(update_history(1h, 1h, 1h), WallTime(2h + 3s));
  EXPECT_EQ(update_history(1h, 1h, 1h), WallTime(2h + 3s));
}

TEST_F(ReplicaClockHistoryTest, IgnoresOneClockThatWasAheadAndDelayedMessages) {
  for (const auto& [own, first, second] : {std::array{1h, 1h, 1h},
                                           {9h, 1h, 1h},
                                           {1h, 1h, 1h},
                                           {1h, 9h, 1h},
                                           {1h, 0h, 0h},
                                           {1h, 1h, 1h}})
    EXPECT_EQ(update_history(own, first, second), WallTime());
}

}  // namespace
}  // namespace zanmere
