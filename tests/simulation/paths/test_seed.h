#pragma once

#include <gtest/gtest.h>

#include <map>

namespace zanmere::simulation {

/// Each repetition of a test under --gtest_repeat takes the next random seed. The first is that of
/// --gtest_random_seed, or 0.
inline std::uint64_t take_random_seed() {
  static std::map<std::string, std::uint64_t> run_counts;
  return GTEST_FLAG_GET(random_seed) +
         run_counts[testing::UnitTest::GetInstance()->current_test_info()->name()]++;
}

}  // namespace zanmere::simulation
