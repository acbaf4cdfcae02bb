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
    if (window.accept_sequence(sequence)) {
      RC_ASSERT(accepted.insert(sequence).second);
    } else if (!accepted.contains(sequence)) {
      RC_ASSERT(!accepted.empty());
      RC_ASSERT(*accepted.rbegin() - sequence > ReplayWindow::kSize);
    }
  }
}

}  // namespace
}  // namespace zanmere
