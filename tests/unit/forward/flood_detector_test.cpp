#include "diagnosis/flood_detector.h"

#include <gmock/gmock.h>

namespace zanmere {
namespace {

using namespace std::chrono_literals;

struct FloodDetectorTest : testing::Test {
  /// Returns the event of an interval in which packets of 100 bytes are dropped at `rate`.
  std::string drop_packets(std::uint64_t rate, std::chrono::seconds duration,
                           DropReason reason = DropReason::kMissingTag) {
    totals.packet_counts[static_cast<std::size_t>(reason)] += rate * duration.count();
    totals.byte_counts[static_cast<std::size_t>(reason)] += 100 * rate * duration.count();
    now += duration;
    meter.record_reading({}, totals, now);
    return detector.record_interval(meter.get_last_interval()).value_or("");
  }

  BootTime now;
  DropTotals totals;
  LoadMeter meter{now};
  FloodDetector detector;
};

TEST_F(FloodDetectorTest, PulsesOfOneAttackAreOneFlood) {
  EXPECT_EQ(drop_packets(999, 3s), "");
  EXPECT_EQ(drop_packets(1000, 2s, DropReason::kReplay),
            "flood started: packets_per_second=1000 bytes_per_second=100000 reason=replay");
  EXPECT_EQ(drop_packets(500, 20s), "");
  EXPECT_EQ(drop_packets(0, 9s), "");
  EXPECT_EQ(drop_packets(8000, 1s), "");
  EXPECT_EQ(drop_packets(499, 9s), "");
  EXPECT_TRUE(detector.is_flooded());

  EXPECT_EQ(drop_packets(0, 1s),
            "flood ended: seconds=32 packets=20000 bytes=2000000 peak_packets_per_second=8000 "
            "reason=missing_tag");
  EXPECT_FALSE(detector.is_flooded());
  EXPECT_EQ(detector.get_flood_count(), 1);
}

TEST_F(FloodDetectorTest, CountersThatStartAgainAreNoFlood) {
  EXPECT_EQ(drop_packets(100, 1s), "");
  totals = {};
  EXPECT_EQ(drop_packets(0, 1s), "");
}

}  // namespace
}  // namespace zanmere
