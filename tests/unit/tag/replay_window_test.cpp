#include "tag/replay_window.h"

#include <gtest/gtest.h>
#include <rapidcheck/gtest.h>

#include <set>

namespace zanmere {
namespace {

RC_GTEST_PROP(ReplayWindow, AgreesWithSetOfAcceptedSequences, (std::uint32_t sequence)) {
  constexpr int kMaxStep = 2 * ReplayWindow::kSize;
  const auto step = rc::gen::oneOf(rc::gen::inRange(-3, 4), rc::gen::inRange(-kMaxStep, kMaxStep));
  ReplayWindow window;
  std::set<std::int64_t> accepted;
  for (const int offset : *rc::gen::resize(100, rc::gen::container<std::vector<int>>(step))) {
    sequence += offset;
    if (offset % 8 == 0) window.resize(*rc::gen::inRange(0, 20 * kMaxStep));
    const bool is_new = window.is_new(sequence);
    RC_ASSERT(window.accept_sequence(sequence) == is_new);
    if (is_new) {
      RC_ASSERT(accepted.insert(sequence).second);
    } else if (!accepted.contains(sequence)) {
      RC_ASSERT(!accepted.empty());
      RC_ASSERT(*accepted.rbegin() - sequence > ReplayWindow::kSize);
    }
  }
}

TEST(ReplayWindowTest, KeepsSequencesFromItsGrowthOnAndRejectsPassedOnes) {
  ReplayWindow window;
  ASSERT_TRUE(window.accept_sequence(20'000));
  window.resize(100'000);
  ASSERT_TRUE(window.accept_sequence(100'000));
  EXPECT_FALSE(window.accept_sequence(5'000));
  EXPECT_FALSE(window.accept_sequence(20'000));
  EXPECT_TRUE(window.accept_sequence(15'000));

  window.resize(0);
  EXPECT_FALSE(window.accept_sequence(15'001));
  EXPECT_TRUE(window.accept_sequence(100'000 - ReplayWindow::kSize));
}

}  // namespace
}  // namespace zanmere
