#include "path/delivery/duplicate_filter.h"

#include <gtest/gtest.h>

namespace zanmere {
namespace {

using namespace std::chrono_literals;
using enum StampStatus;

constexpr WallTime kStart{1'800'000'000s};

struct DuplicateFilterTest : testing::Test {
  StampStatus record_packet(std::uint32_t counter, std::uint64_t flags = 0,
                            Duration stamp_time = {}) {
    const Stamp stamp = Stamp::make_stamp(compute_time_slot(kStart + stamp_time), 0, counter);
    return filter.record_packet({stamp.bits | flags}, packet, {boot_time, now});
  }

  Bytes packet = Bytes(20, 0x45);
  BootTime boot_time;
  WallTime now = kStart;
  DuplicateFilter filter{1, /*max_entry_count=*/100};
};

TEST_F(DuplicateFilterTest, PassesOnlyTheFirstOfAnOriginalAndItsCopy) {
  EXPECT_EQ(record_packet(1), kNew);
  EXPECT_EQ(record_packet(1, Stamp::kResent), kDuplicate);
  EXPECT_EQ(record_packet(2, Stamp::kResent | Stamp::kDiverted), kNew);
  EXPECT_EQ(record_packet(2), kDuplicate);
}

TEST_F(DuplicateFilterTest, LetsNoSourceUseUpTheStampsOfAnother) {
  EXPECT_EQ(record_packet(1, Stamp::kResent), kNew);
  ++packet[15];
  EXPECT_EQ(record_packet(1), kNew);
}

TEST_F(DuplicateFilterTest, AcceptsOnlyRecentStamps) {
  EXPECT_EQ(record_packet(1, 0, -3020ms), kExpired);
  EXPECT_EQ(record_packet(1, 0, -3s), kNew);
  EXPECT_EQ(record_packet(1, 0, 1500ms), kNew);
  EXPECT_EQ(record_packet(1, 0, 1520ms), kFuture);
}

TEST_F(DuplicateFilterTest, RefusesAForgottenSlotAfterTheClockStepsBack) {
  EXPECT_EQ(record_packet(1), kNew);
  filter.free_idle_slots({boot_time += 4s, now + 4s});
  EXPECT_EQ(filter.get_memory_size(), 0);
  EXPECT_EQ(record_packet(1, Stamp::kResent), kExpired);
}

TEST_F(DuplicateFilterTest, ExpiresTheOldestSlotAtItsMemoryLimit) {
  for (std::uint32_t counter = 0; counter < 150; ++counter) {
    EXPECT_EQ(record_packet(counter, 0, counter < 75 ? -1s : 0s), kNew);
  }
  EXPECT_EQ(record_packet(0, Stamp::kResent, -1s), kExpired);
  EXPECT_EQ(record_packet(75, Stamp::kResent), kDuplicate);
}

TEST_F(DuplicateFilterTest, FreesTheLargeSlotsOfASenderThatFillsEachSlotSuccessively) {
  constexpr std::uint32_t kBurstCount = 20'000;
  filter = DuplicateFilter(1);
  for (Duration time{}; time < 1s; time += 17ms) {
    now = kStart + time;
    // This slot recycles the previous burst's, and stays open for 4.5 s.
    ASSERT_EQ(record_packet(0, 0, time + 1500ms), kNew);
    for (std::uint32_t counter = 1; counter <= kBurstCount; ++counter)
      ASSERT_EQ(record_packet(counter, 0, time - 3s), kNew);
  }
  EXPECT_LT(filter.get_memory_size(), 4 * kBurstCount * sizeof(std::uint64_t));
}

TEST_F(DuplicateFilterTest, AcceptsCurrentStampsAfterAClockThatWasAheadIsCorrected) {
  const auto record_current_packet = [&](Duration time, std::uint32_t counter,
                                         std::uint64_t flags) {
    now = kStart + time;
    boot_time += 100ms;
    return record_packet(counter, flags, time);
  };
  for (const Duration start_time : {0s, 3660s, 120s}) {
    for (Duration time = start_time; time < start_time + 60s; time += 100ms)
      ASSERT_EQ(record_current_packet(time, 1, time == 3670s ? Stamp::kResent : 0), kNew);
    EXPECT_EQ(record_current_packet(start_time + 60s, 2, Stamp::kResent), kNew);
  }

  // The clock repeats the time in which it was ahead. `StreamChallenge` refuses old datagrams.
  EXPECT_EQ(record_current_packet(3670s, 3, 0), kNew);
  EXPECT_EQ(record_current_packet(3680s, 3, Stamp::kResent), kNew);
  EXPECT_EQ(record_current_packet(3680s, 3, 0), kDuplicate);
}

TEST_F(DuplicateFilterTest, FutureStampsAtTheMemoryLimitExpireNoPunctualOriginal) {
  for (const std::uint64_t flags : {std::uint64_t{0}, Stamp::kResent}) {
    filter = DuplicateFilter(1, /*max_entry_count=*/100);
    for (Duration time{}; time < 5s; time += 20ms) {
      now = kStart + time;
      for (std::uint32_t counter = 1; counter <= 30; ++counter)
        std::ignore = record_packet(counter, flags, time + 1400ms);
      ASSERT_EQ(record_packet(0, 0, time - 500ms), kNew);
      ASSERT_NE(record_packet(0, Stamp::kResent, time - 500ms), kNew);
    }
  }
}

}  // namespace
}  // namespace zanmere
