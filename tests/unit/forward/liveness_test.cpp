#include "forward/liveness.h"

#include <gtest/gtest.h>

namespace zanmere {
namespace {

using namespace std::chrono_literals;

struct LivenessSessionTest : testing::Test {
  LivenessSessionTest() { session.handle_message({.is_ready = 1, .promised_interval_ms = 2}, now); }

  Health poll_health() {
    std::ignore = session.poll(true, now);
    return session.get_health();
  }

  BootTime now{1h};
  LivenessSession session;
};

TEST_F(LivenessSessionTest, SuspectsAfterTwoIntervalsAndSlack) {
  now += 7ms - 1ns;
  EXPECT_EQ(poll_health(), Health::kLive);
  now += 1ns;
  EXPECT_EQ(poll_health(), Health::kSuspect);
}

TEST_F(LivenessSessionTest, StallExtendsDeadlineOnce) {
  session.handle_stall(now += 10ms);
  EXPECT_EQ(poll_health(), Health::kLive);
  session.handle_stall(now += 10ms);
  EXPECT_EQ(poll_health(), Health::kSuspect);
}

TEST_F(LivenessSessionTest, BacklogPostponesTimeoutButNotHint) {
  session.handle_backlog(now += 10ms);
  session.handle_backlog(now += 10ms);
  EXPECT_EQ(poll_health(), Health::kLive);
  session.handle_hint();
  session.handle_backlog(now);
  EXPECT_EQ(poll_health(), Health::kSuspect);
}

TEST_F(LivenessSessionTest, LastHeartbeatInFlightDoesNotCancelHint) {
  session.handle_hint();
  session.handle_message({.is_ready = 1}, now);
  EXPECT_EQ(poll_health(), Health::kSuspect);
}

}  // namespace
}  // namespace zanmere
