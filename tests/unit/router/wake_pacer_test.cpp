#include "router/wake_pacer.h"

#include <gtest/gtest.h>

namespace zanmere {
namespace {

using namespace std::chrono_literals;

class WakePacerTest : public testing::Test {
 protected:
  /// Each pass runs for 100 us, pauses, sleeps for a further `idle_time`, and then waits for a CPU.
  void run_passes(int pass_count, Duration idle_time, Duration wait_time) {
    for (; pass_count > 0; --pass_count) {
      times.run_time += 100us;
      times.wait_time += wait_time;
      now += 100us + pacer.get_pause() + idle_time + wait_time;
      if (pacer.record_pass(now)) pacer.record_times(times, now);
    }
  }

  WakePacer pacer;
  SchedulingTimes times;
  BootTime now{1h};
};

TEST_F(WakePacerTest, BusyWorkerThatSharesItsCpuWithOneThreadNeverPauses) {
  run_passes(1000, 0ms, 900us);

  EXPECT_EQ(pacer.get_scheduling_delay(), 0ms);
  EXPECT_EQ(pacer.get_pause(), 0ms);
}

TEST_F(WakePacerTest, SingleLongWaitCausesNoPause) {
  run_passes(100, 1s, 50us);
  run_passes(1, 1s, 10ms);

  EXPECT_EQ(pacer.get_scheduling_delay(), 0ms);
}

TEST_F(WakePacerTest, PauseFollowsTheWaitUpToItsLimitAndEndsWithIt) {
  run_passes(1000, 0ms, 1500us);
  EXPECT_NEAR(pacer.get_pause() / 1us, 8000, 100);
  run_passes(100, 0ms, 50ms);
  EXPECT_EQ(pacer.get_pause(), 20ms);
  run_passes(200, 0ms, 50us);
  EXPECT_EQ(pacer.get_pause(), 0ms);
}

TEST_F(WakePacerTest, WorkerWithSparseInputReportsItsDelayButNeverPauses) {
  run_passes(200, 100ms, 3ms);

  EXPECT_NEAR(pacer.get_scheduling_delay() / 1us, 2000, 10);
  EXPECT_EQ(pacer.get_pause(), 0ms);
}

}  // namespace
}  // namespace zanmere
