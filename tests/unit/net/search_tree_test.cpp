#include "net/search_tree.h"

#include <gtest/gtest.h>

#include <algorithm>
#include <limits>

namespace zanmere {
namespace {

template <typename Key>
void expect_ranks_of_binary_search(const std::vector<Key>& keys, const std::vector<Key>& values) {
  std::vector<std::uint32_t> expected(values.size());
  std::ranges::transform(values, expected.begin(), [&](Key value) {
    return std::ranges::lower_bound(keys, value) - keys.begin();
  });
  const SearchTree<Key> tree(keys);
  for (const auto method : {&SearchTree<Key>::find_ranks, &SearchTree<Key>::find_ranks_portably}) {
    std::vector<std::uint32_t> ranks(values.size());
    (tree.*method)(values, ranks);
    EXPECT_EQ(ranks, expected) << "key_count=" << keys.size();
  }
}

template <typename Key>
class SearchTreeTest : public testing::Test {};
using KeyTypes = testing::Types<std::int32_t, std::int64_t>;
TYPED_TEST_SUITE(SearchTreeTest, KeyTypes);

TYPED_TEST(SearchTreeTest, RanksEveryValueOnBothSidesOfEachHeight) {
  for (const int key_count :
       {0, 1, 7, 8, 9, 15, 16, 17, 63, 64, 255, 256, 511, 512, 4095, 4096, 4097}) {
    std::vector<TypeParam> keys;
    std::vector<TypeParam> values{std::numeric_limits<TypeParam>::min(),
                                  std::numeric_limits<TypeParam>::max()};
    for (TypeParam key = -key_count; key < key_count; key += 2) {
      keys.push_back(key);
      values.insert(values.end(), {key, key + 1});
    }
    expect_ranks_of_binary_search(keys, values);
  }
}

TYPED_TEST(SearchTreeTest, RanksDuplicatesThatSpanNodes) {
  const std::vector<TypeParam> values{std::numeric_limits<TypeParam>::min(), 0,
                                      std::numeric_limits<TypeParam>::max()};
  std::vector<TypeParam> keys;
  for (const TypeParam value : values) keys.insert(keys.end(), 100, value);
  expect_ranks_of_binary_search(keys, values);
}

}  // namespace
}  // namespace zanmere
