#include "packet_io/udp/backlog_pacer.h"

#include <gtest/gtest.h>

namespace zanmere {
namespace {

using namespace std::chrono_literals;

/// Returns how long a reader that wakes every millisecond needs to catch up after a stall of 1 s.
Duration measure_catch_up(Duration batch_interval) {
  const BootTime start_time(1h);
  BootTime arrival_time = start_time - 1s;
  BacklogPacer pacer;
  pacer.record_batch({}, arrival_time);
  BootTime now = start_time;
  while ((arrival_time += batch_interval) < now) {
    while (now < pacer.get_next_read_time()) now += 1ms;
    pacer.record_batch(now - arrival_time, now);
  }
  return now - start_time;
}

TEST(BacklogPacerTest, BacklogIsReadAtTwiceItsArrivalRate) {
  EXPECT_NEAR(measure_catch_up(100us) / 1ms, 950, 60);
  EXPECT_NEAR(measure_catch_up(20ms) / 1ms, 950, 60);
}

TEST(BacklogPacerTest, BurstAfterAnIdlePeriodIsNotDelayed) {
  BacklogPacer pacer;
  const BootTime arrival_time(1h);
  for (BootTime now = arrival_time + 50ms; now < arrival_time + 100ms; now += 100us) {
    EXPECT_GE(now, pacer.get_next_read_time());
    pacer.record_batch(now - arrival_time, now);
  }
}

}  // namespace
}  // namespace zanmere
