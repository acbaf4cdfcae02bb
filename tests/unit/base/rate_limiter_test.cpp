#include "base/rate_limiter.h"

#include <gtest/gtest.h>

namespace zanmere {
namespace {

using namespace std::chrono_literals;

TEST(RateLimiterTest, AllowsABurstAndThenOneEventPerIntervalForEachKey) {
  RateLimiter<char> limiter;
  const auto take_all_tokens = [&](char key, Duration time) {
    int token_count = 0;
    for (int attempt = 0; attempt < 10; ++attempt) {
      if (limiter.take_token(key, {.burst_count = 3, .interval = 1s}, BootTime{time}))
        ++token_count;
    }
    return token_count;
  };

  EXPECT_EQ(take_all_tokens('a', 0s), 3);
  EXPECT_EQ(take_all_tokens('b', 500ms), 3);
  EXPECT_EQ(take_all_tokens('a', 999ms), 0);
  EXPECT_EQ(take_all_tokens('a', 1s), 1);
  EXPECT_EQ(take_all_tokens('a', 1h), 3);
}

}  // namespace
}  // namespace zanmere
