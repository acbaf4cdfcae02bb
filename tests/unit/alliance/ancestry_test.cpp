#include "alliance/ancestry.h"

#include <gtest/gtest.h>

namespace zanmere {
namespace {

AllianceState add_revisions(AllianceState state, std::uint64_t branch, int revision_count = 1) {
  for (int index = 0; index < revision_count; ++index) {
    ++state.version.revision;
    record_branch(state, BranchId{branch});
  }
  return state;
}

TEST(AncestryTest, DetectsAForkAfterAnyNumberOfRevisions) {
  const AllianceState first{.version = {1, 1}};
  const AllianceState common = add_revisions(first, 10);
  const HistoryPosition lost = get_position(add_revisions(common, 10));
  const AllianceState fork = add_revisions(common, 11, 10'000);
  EXPECT_TRUE(descends_from(fork, get_position(first)));
  EXPECT_TRUE(descends_from(fork, get_position(common)));
  EXPECT_FALSE(diverges_from(fork, get_position(common)));
  EXPECT_FALSE(descends_from(fork, lost));
  EXPECT_TRUE(diverges_from(fork, lost));
  EXPECT_TRUE(diverges_from(add_revisions(first, 0, 5), lost));
}

TEST(AncestryTest, UnrecordedPositionIsNeitherConfirmedNorExcluded) {
  AllianceState state = add_revisions({.version = {2, 1}}, 1);
  const HistoryPosition oldest = get_position(state);
  for (std::size_t index = 0; index < kMaxBranchCount; ++index) {
    ASSERT_TRUE(descends_from(state, oldest));
    state = add_revisions(state, index + 2);
  }
  for (const HistoryPosition& position :
       {oldest, get_position(add_revisions(state, 1)), HistoryPosition{{1, 100}, BranchId{1}}}) {
    EXPECT_FALSE(descends_from(state, position));
    EXPECT_FALSE(diverges_from(state, position));
  }
}

}  // namespace
}  // namespace zanmere
