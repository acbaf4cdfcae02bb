#include "path/queue/fair_queue.h"

#include <gtest/gtest.h>

#include <map>

namespace zanmere {
namespace {

using namespace std::chrono_literals;

/// The queue never reads the packets, so the flow hash identifies each.
class FairQueueTest : public testing::Test {
 protected:
  void add_packets(OriginKey origin, unsigned count, std::uint32_t size = 1000) {
    for (; count > 0; --count)
      queue_.add_packet(origin, {{nullptr, size}, now_, origin}, /*is_resend=*/false);
  }
  std::map<OriginKey, unsigned> take_packets(unsigned count) {
    std::map<OriginKey, unsigned> counts;
    for (; count > 0 && !queue_.is_empty(); --count) ++counts[queue_.take_packet().flow_hash];
    return counts;
  }
  /// Advances the time by 10 ms, and returns the dropped packets by origin.
  std::map<OriginKey, unsigned> advance_time() {
    now_ += 10ms;
    queue_.update_state(RateController(), 1ms, now_);
    std::map<OriginKey, unsigned> counts;
    while (const std::optional entry = queue_.take_dropped_packet(now_)) ++counts[entry->flow_hash];
    return counts;
  }

  BootTime now_{10s};
  FairQueue queue_;
};

TEST_F(FairQueueTest, LightOriginWaitsForOneTurnOfAHeavyOne) {
  add_packets(1, 1000);
  add_packets(2, 1);
  EXPECT_EQ(take_packets(3)[2], 1);
}

TEST_F(FairQueueTest, OriginsGetEqualCostWhateverTheirPacketSizes) {
  add_packets(1, 1000, 1280);
  add_packets(2, 1000, 128);
  std::map counts = take_packets(500);
  EXPECT_NEAR(counts[1], 100, 2);
  EXPECT_NEAR(counts[2], 400, 2);
}

TEST_F(FairQueueTest, ResendsKeepTheirOrderAndPrecedeNewPackets) {
  for (const std::uint32_t number : {3, 1, 4, 2})
    queue_.add_packet(0, {{nullptr, 100}, now_, number}, /*is_resend=*/number < 3);
  for (const std::uint32_t number : {1, 2, 3, 4}) EXPECT_EQ(queue_.take_packet().flow_hash, number);
  EXPECT_TRUE(queue_.is_empty());
}

TEST_F(FairQueueTest, ShrinkingBacklogLosesNothing) {
  add_packets(1, 1000);
  for (int step = 0; step < 300; ++step) {
    add_packets(1, 10);
    take_packets(12);
    ASSERT_TRUE(advance_time().empty()) << "step=" << step;
  }
  EXPECT_FALSE(queue_.is_overloaded(now_));
}

TEST_F(FairQueueTest, GrowingBacklogLosesOnlyPacketsOfTheHeavyOrigin) {
  const BootTime start_time = now_;
  std::map<OriginKey, unsigned> drop_counts;
  while (drop_counts.empty()) {
    add_packets(1, 20);
    take_packets(10);
    add_packets(2, 2);
    drop_counts = advance_time();
  }
  EXPECT_NEAR((now_ - start_time) / 1ms, 1100, 100);
  EXPECT_EQ(drop_counts.count(2), 0);
  EXPECT_TRUE(queue_.is_overloaded(now_));
  EXPECT_TRUE(queue_.is_excess(1));
  EXPECT_FALSE(queue_.is_excess(2));
  EXPECT_LT(take_packets(1000)[1], 50);
}

TEST_F(FairQueueTest, BurstAfterAnOverloadLosesNothing) {
  while (!queue_.is_overloaded(now_)) {
    add_packets(1, 20);
    advance_time();
  }
  take_packets(1000);
  for (int step = 0; step < 5; ++step) advance_time();
  add_packets(1, 200);

  EXPECT_TRUE(advance_time().empty());
}

TEST_F(FairQueueTest, OneScanDropsTheOldPacketsOfAllOrigins) {
  constexpr OriginKey kOriginCount = 3000;
  for (OriginKey origin = 0; origin < kOriginCount; origin += 2) add_packets(origin, 1);
  now_ += 500ms;
  for (OriginKey origin = 1; origin < kOriginCount; origin += 2) add_packets(origin, 1);
  // These origins keep their turns after the scan.
  for (OriginKey origin = 0; origin < kOriginCount; origin += 6) add_packets(origin, 1);
  now_ += 500ms;

  const std::map counts = advance_time();
  EXPECT_EQ(counts.size(), kOriginCount / 2);
  for (const auto& [origin, count] : counts) EXPECT_EQ(origin % 2 + count, 1) << origin;
}

TEST_F(FairQueueTest, OverloadDividesTheRateWithMaxMinFairness) {
  // In each step, 10 packets leave, and the origins offer 1, 10 and 40.
  std::map<OriginKey, unsigned> sent_counts;
  for (int step = 0; step < 1000; ++step) {
    for (int index = 0; index < 10; ++index) {
      for (const OriginKey origin : {2, 2, 2, 2, 1}) {
        const bool is_dropped = queue_.is_overloaded(now_) && queue_.is_excess(origin);
        is_dropped ? queue_.record_drop(now_) : add_packets(origin, 1);
      }
      add_packets(0, index == 0);
      ++sent_counts[queue_.take_packet().flow_hash];
    }
    advance_time();
  }
  EXPECT_EQ(sent_counts[0], 1000);
  EXPECT_NEAR(sent_counts[1], 4500, 10);
  EXPECT_NEAR(sent_counts[2], 4500, 10);
}

TEST_F(FairQueueTest, NoPacketWaitsForMoreThanOneSecond) {
  add_packets(1, 2);
  add_packets(2, 1);
  now_ += 990ms;
  EXPECT_TRUE(advance_time().empty());
  EXPECT_EQ(advance_time(), (std::map<OriginKey, unsigned>{{1, 2}, {2, 1}}));
  EXPECT_TRUE(queue_.is_empty());
}

}  // namespace
}  // namespace zanmere
