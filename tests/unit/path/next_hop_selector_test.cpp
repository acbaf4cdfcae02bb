#include "path/selection/next_hop_selector.h"

#include <gtest/gtest.h>

#include <algorithm>
#include <map>
#include <random>

namespace zanmere {
namespace {

constexpr std::size_t kFlowCount = 100'000;

/// The key of the selected router, by flow index.
using Assignment = std::vector<std::uint64_t>;

/// Returns the flows of the busiest router, divided by the mean of `router_count` routers.
double compute_busiest_ratio(const Assignment& assignment, std::size_t router_count) {
  std::map<std::uint64_t, std::size_t> flow_counts;
  std::size_t max_count = 0;
  for (const std::uint64_t key : assignment) max_count = std::max(max_count, ++flow_counts[key]);
  return static_cast<double>(max_count * router_count) / assignment.size();
}

/// The parameter is the random seed.
class NextHopSelectorTest : public testing::TestWithParam<int> {
 protected:
  NextHopSelectorTest() { std::ranges::generate(flow_hashes_, std::ref(random_)); }

  std::vector<NextHopSelector::Candidate> make_candidates(std::size_t count) {
    std::vector<NextHopSelector::Candidate> candidates(count);
    for (auto& candidate : candidates) candidate = {random_(), Health::kReady, &quality_};
    return candidates;
  }

  Assignment assign_flows(const std::vector<NextHopSelector::Candidate>& candidates) {
    selector_.update_candidates(candidates, {});
    Assignment assignment;
    for (const std::uint32_t hash : flow_hashes_)
      assignment.push_back(candidates[selector_.select_router(hash)].key);
    return assignment;
  }

  std::mt19937_64 random_{static_cast<std::uint64_t>(GetParam())};
  std::vector<std::uint32_t> flow_hashes_ = std::vector<std::uint32_t>(kFlowCount);
  PathQuality quality_;
  NextHopSelector selector_;
};

TEST_P(NextHopSelectorTest, EqualRoutersGetEqualShares) {
  for (const std::size_t count : {2, 3, 12, 16})
    EXPECT_LT(compute_busiest_ratio(assign_flows(make_candidates(count)), count), 1.07) << count;
}

TEST_P(NextHopSelectorTest, SecondHopDividesTheFlowsOfOneOriginEvenly) {
  constexpr std::size_t kRouterCount = 12;
  selector_.update_candidates(make_candidates(kRouterCount), {});
  std::vector<NextHopSelector> border_selectors(kRouterCount);
  for (NextHopSelector& selector : border_selectors)
    selector.update_candidates(make_candidates(kRouterCount), {});
  Assignment assignment;
  for (const std::uint32_t hash : flow_hashes_)
    assignment.push_back(border_selectors[selector_.select_router(hash)].select_router(hash));

  EXPECT_LT(compute_busiest_ratio(assignment, kRouterCount), 1.07);
}

TEST_P(NextHopSelectorTest, ChangingOneOfSixteenRoutersMovesOnlyItsShare) {
  auto candidates = make_candidates(15);
  Assignment previous = assign_flows(candidates);
  const auto expect_one_share_moved = [&](const char* change, std::size_t ready_count) {
    const Assignment current = assign_flows(candidates);
    std::size_t move_count = 0;
    for (std::size_t index = 0; index < kFlowCount; ++index)
      move_count += current[index] != previous[index];
    EXPECT_NEAR(16.0 * move_count / kFlowCount, 1, 0.1) << change;
    EXPECT_LT(compute_busiest_ratio(current, ready_count), 1.15) << change;
    previous = current;
  };

  candidates.insert(candidates.begin() + 3, make_candidates(1).front());
  expect_one_share_moved("addition", 16);
  candidates[7].health = Health::kUnready;
  expect_one_share_moved("drain", 15);
  candidates[7].health = Health::kReady;
  expect_one_share_moved("return", 16);
  candidates[0].health = Health::kDown;
  expect_one_share_moved("failure", 15);
  candidates[0].health = Health::kReady;
  expect_one_share_moved("restart", 16);
  candidates.erase(candidates.begin() + 9);
  expect_one_share_moved("removal", 15);
}

INSTANTIATE_TEST_SUITE_P(Seeds, NextHopSelectorTest, testing::Range(0, 4));

}  // namespace
}  // namespace zanmere
