#include "path/failure_detector.h"

#include <gtest/gtest.h>

namespace zanmere {
namespace {

using namespace std::chrono_literals;

struct FailureDetectorTest : testing::Test {
  static constexpr Duration kTimeout = 4ms;
  static constexpr Duration kMargin = 10ms;

  FailureDetectorTest() { receive_probe(); }

  void receive_probe() {
    detector.handle_probe(true, now);
    detector.expect_probe(now + kTimeout);
  }

  Health poll_health() {
    std::ignore = detector.poll(now);
    return detector.get_health();
  }

  /// Returns the health just before the probe.
  Health receive_late_probe(Duration lateness) {
    receive_probe();
    now += kTimeout + lateness;
    const Health health = poll_health();
    receive_probe();
    poll_health();
    return health;
  }

  std::int64_t measure_allowance_ms() {
    receive_probe();
    FailureDetector copy = detector;
    std::ignore = copy.poll(copy.get_next_poll_time());
    return round<std::chrono::milliseconds>(copy.get_next_poll_time() - now - kTimeout - kMargin)
        .count();
  }

  void wait_without_deadline(Duration duration) {
    detector.handle_probe(true, now);
    now += duration;
  }

  BootTime now{1h};
  FailureDetector detector;
};

TEST_F(FailureDetectorTest, SuspectsAfterTimeoutAndMinimumAllowance) {
  now += 7ms + kMargin - 1ns;
  EXPECT_EQ(poll_health(), Health::kLive);
  EXPECT_TRUE(detector.is_late());
  now += 1ns;
  EXPECT_EQ(poll_health(), Health::kSuspect);
  EXPECT_FALSE(detector.is_late());
}

TEST_F(FailureDetectorTest, AllowanceDoublesUntilItCoversTheLatenessAndDecays) {
  for (const int expected_ms : {6, 12, 24}) {
    EXPECT_EQ(receive_late_probe(24ms), Health::kSuspect);
    EXPECT_EQ(measure_allowance_ms(), expected_ms);
  }
  EXPECT_EQ(receive_late_probe(24ms), Health::kRecovering);
  EXPECT_EQ(measure_allowance_ms(), 36);
  wait_without_deadline(10s);
  EXPECT_EQ(measure_allowance_ms(), 18);
  wait_without_deadline(30s);
  EXPECT_EQ(measure_allowance_ms(), 3);
}

TEST_F(FailureDetectorTest, PeerIsLateAfter7MillisecondsAtTheLargestAllowance) {
  for (int count = 0; count < 8; ++count) EXPECT_EQ(receive_late_probe(200ms), Health::kSuspect);
  EXPECT_EQ(measure_allowance_ms(), 100);
  EXPECT_EQ(detector.get_next_poll_time(), now + 7ms);
}

TEST_F(FailureDetectorTest, OwnStallDoesNotEndLateness) {
  now += 6ms;
  poll_health();
  detector.handle_stall(now += 10ms);
  poll_health();
  EXPECT_TRUE(detector.is_late());
}

TEST_F(FailureDetectorTest, LateHintExpires) {
  wait_without_deadline(1s);
  detector.set_late_hint(true, now);
  EXPECT_TRUE(detector.is_late());
  EXPECT_EQ(detector.get_next_poll_time(), now += kSuspicionDuration);
  EXPECT_EQ(poll_health(), Health::kLive);
  EXPECT_FALSE(detector.is_late());
}

TEST_F(FailureDetectorTest, FailbackAfterAShortOutageTakes100Milliseconds) {
  EXPECT_EQ(receive_late_probe(20ms), Health::kSuspect);
  detector.handle_probe(true, now += 99ms);
  EXPECT_EQ(poll_health(), Health::kRecovering);
  detector.handle_probe(true, now += 1ms);
  EXPECT_EQ(poll_health(), Health::kLive);
}

TEST_F(FailureDetectorTest, OwnStallIsNoJitter) {
  now += 50ms;
  receive_probe();
  detector.handle_stall(now);
  EXPECT_EQ(poll_health(), Health::kLive);
  EXPECT_EQ(measure_allowance_ms(), 3);
}

TEST_F(FailureDetectorTest, RealFailureIsNoJitter) {
  now += 7ms + kMargin;
  poll_health();
  now += kSuspicionDuration;
  EXPECT_EQ(poll_health(), Health::kDead);
  receive_probe();
  EXPECT_EQ(poll_health(), Health::kRecovering);
  EXPECT_EQ(measure_allowance_ms(), 3);
}

TEST_F(FailureDetectorTest, StallExtendsDeadlineOnce) {
  detector.handle_stall(now += 20ms);
  EXPECT_EQ(poll_health(), Health::kLive);
  detector.handle_stall(now += 10ms);
  EXPECT_EQ(poll_health(), Health::kSuspect);
}

TEST_F(FailureDetectorTest, BacklogPostponesTimeoutButNotHint) {
  detector.handle_backlog(now += 10ms);
  detector.handle_backlog(now += 10ms);
  EXPECT_EQ(poll_health(), Health::kLive);
  detector.handle_failure_hint();
  detector.handle_backlog(now);
  EXPECT_EQ(poll_health(), Health::kSuspect);
}

TEST_F(FailureDetectorTest, LastHeartbeatInFlightDoesNotCancelHint) {
  detector.handle_failure_hint();
  receive_probe();
  EXPECT_EQ(poll_health(), Health::kSuspect);
}

}  // namespace
}  // namespace zanmere
