#include "lease/clock_reference.h"

#include <gtest/gtest.h>

namespace zanmere {
namespace {

using namespace std::chrono_literals;

constexpr Duration kTimeout = ClockReference::kContradictionTimeout;

struct ClockReferenceTest : testing::Test {
  /// Each offset in `offsets_by_group` belongs to another server.
  std::optional<Duration> update_offset(const std::vector<std::vector<Duration>>& offsets_by_group,
                                        Duration elapsed = {}) {
    std::vector<ClockGroup> groups;
    std::uint8_t server_count = 0;
    for (const std::vector<Duration>& offsets : offsets_by_group) {
      groups.emplace_back();
      for (const Duration offset : offsets) groups.back()[{++server_count}] = offset;
    }
    boot_time += elapsed;
    reference.update_offset(groups, has_lease, is_reachable,
                            {boot_time, WallTime(boot_time.time_since_epoch() + own_offset)});
    return reference.get_offset();
  }

  ClockReference reference;
  BootTime boot_time;
  Duration own_offset{};
  bool has_lease = true;
  bool is_reachable = true;
};

TEST_F(ClockReferenceTest, TakesTheServersRecordOfAStepOnlyAtItsStart) {
  update_offset({{0s, 0s}}, 1h);
  reference.record_reported_step(WallTime(1h), /*has_lease=*/false, boot_time);
  EXPECT_EQ(reference.get_history(), ClockHistory());
  reference.record_reported_step(WallTime(2h), /*has_lease=*/true, boot_time + 1min);
  reference.record_reported_step(WallTime(3h), /*has_lease=*/true, boot_time + 2min);
  EXPECT_EQ(reference.get_history(), (ClockHistory{WallTime(2h), 1}));
}

TEST_F(ClockReferenceTest, OneWrongClockIsNeverTheReference) {
  EXPECT_EQ(update_offset({{60s}}), std::nullopt);
  EXPECT_EQ(update_offset({{60s}}, kTimeout), std::nullopt);
  EXPECT_EQ(update_offset({{60s, 1s, 0s}}), 1s);
  own_offset = -60s;
  EXPECT_EQ(update_offset({{0s, 0s}}), 0s);
}

TEST_F(ClockReferenceTest, ServersOnTheOwnHostOutvoteNoOtherHost) {
  own_offset = -30s;
  EXPECT_EQ(update_offset({{-30s}, {-30s}}), std::nullopt);
  EXPECT_EQ(update_offset({{-30s, 0s}, {-30s}}, kTimeout), std::nullopt);
  EXPECT_EQ(update_offset({{-30s, 0s}, {-30s}}, kTimeout), std::nullopt);
  EXPECT_EQ(update_offset({{-30s, 0s, 0s}, {-30s, 0s, 0s}}), 0s);
}

TEST_F(ClockReferenceTest, OneHostDoesNotReplaceAConfirmedOffset) {
  EXPECT_EQ(update_offset({{0s, 0s}}), 0s);
  own_offset = -30s;
  EXPECT_EQ(update_offset({{-30s}, {-30s}}), 0s);
  EXPECT_EQ(update_offset({{-30s}, {-30s}}, kTimeout), 0s);
}

TEST_F(ClockReferenceTest, OnlyServerCountsOnceTheOthersHadTimeToContradictIt) {
  has_lease = false;
  EXPECT_EQ(update_offset({{800ms}}), std::nullopt);
  has_lease = true;
  EXPECT_EQ(update_offset({{800ms}}, kTimeout), std::nullopt);
  EXPECT_EQ(update_offset({{800ms}}, kTimeout), 800ms);
  EXPECT_EQ(update_offset({{800ms, 30s}}), std::nullopt);
}

TEST_F(ClockReferenceTest, ToleratedStepOfTheOwnHostDoesNotMoveTheOffset) {
  EXPECT_EQ(update_offset({{0s, 0s}}), 0s);
  own_offset = 1200ms;
  EXPECT_EQ(update_offset({{1200ms, 0s}}), 0s);
}

TEST_F(ClockReferenceTest, BackwardStepDelaysTheStartByAtMostOnePeriod) {
  update_offset({{0s, 0s}});
  update_offset({{-8s, -8s}}, 5s);
  EXPECT_EQ(reference.get_backward_step(), 8s);
  update_offset({{-1h, -1h}});
  EXPECT_EQ(reference.get_backward_step(), 0s);
}

TEST_F(ClockReferenceTest, OnlyServerDoesNotCountWhileNoPeerAnswers) {
  is_reachable = false;
  update_offset({{0s}});
  EXPECT_EQ(update_offset({{0s}}, kTimeout), std::nullopt);
}

TEST_F(ClockReferenceTest, OffsetOfTheOnlyHostOutlastsSilentPeersAndAToleratedStep) {
  update_offset({{0s}});
  ASSERT_EQ(update_offset({{0s}}, kTimeout), 0s);
  is_reachable = false;
  EXPECT_EQ(update_offset({{0s}}, kTimeout), 0s);
  own_offset = 1400ms;
  EXPECT_EQ(update_offset({{1400ms}}, kTimeout), 0s);
}

TEST_F(ClockReferenceTest, StepOfTheOnlyHostCountsOnlyOnceThePeersHadTimeToFallSilent) {
  update_offset({{0s}});
  ASSERT_EQ(update_offset({{0s}}, kTimeout), 0s);
  own_offset = -30s;
  EXPECT_EQ(update_offset({{-30s}}), std::nullopt);
  EXPECT_EQ(update_offset({{-30s}}, kTimeout), std::nullopt);
  EXPECT_EQ(update_offset({{-30s}}, ClockReference::kSteppedHostTimeout), -30s);
}

TEST_F(ClockReferenceTest, LastCorrectOffsetOutlastsOwnStepsButNoStepOfTheReference) {
  own_offset = 250ms;
  for (const Duration step : {0ms, 1200ms, 1200ms}) {
    own_offset += step;
    update_offset({{-250ms, -250ms}});
    EXPECT_EQ(reference.get_last_correct_offset(), 250ms);
  }
  update_offset({{-2s, -2s}});
  EXPECT_EQ(reference.get_last_correct_offset(), std::nullopt);
}

TEST_F(ClockReferenceTest, HistoryCountsBackwardStepsBeyondTheTolerance) {
  update_offset({{0s, 0s}}, 100s);
  update_offset({{-1s, -1s}});
  EXPECT_EQ(reference.get_history(), (ClockHistory{WallTime(100s), 0}));
  update_offset({{-2s, -2s}});
  EXPECT_EQ(reference.get_history(), (ClockHistory{WallTime(100s), 1}));
  update_offset({{1h, 1h}});
  update_offset({{0s, 0s}});
  EXPECT_EQ(reference.get_history(), (ClockHistory{WallTime(1h + 100s), 2}));
}

TEST_F(ClockReferenceTest, HistoryCountsAStepBeforeTheStart) {
  for (const Duration step : {0s, 1s, 3600s}) {
    reference = ClockReference(WallTime(boot_time.time_since_epoch() + step));
    update_offset({});
    update_offset({{0s, 0s}}, 2s);
    EXPECT_EQ(reference.get_history().step_count, step > 0s);
  }
}

TEST_F(ClockReferenceTest, HostWithTwoServersDoesNotMoveTheOffset) {
  EXPECT_EQ(update_offset({{0s, 0s}}), 0s);
  EXPECT_EQ(update_offset({{1400ms, 0s}, {1400ms}}), 0s);
  EXPECT_EQ(update_offset({{1400ms, 0s, 0s}, {1400ms}}), 0s);
}

TEST_F(ClockReferenceTest, TwoHostsCorrectARouterThatStartsOnAHostWithTwoServers) {
  own_offset = 1400ms;
  update_offset({{1400ms, 0s}, {1400ms}});
  EXPECT_EQ(update_offset({{1400ms, 0s, 0s}, {1400ms}}), 0s);
}

}  // namespace
}  // namespace zanmere
