#include "alliance/node_columns.h"

#include <gtest/gtest.h>

#include <random>
#include <set>

#include "alliance/list_delta.h"
#include "support/input_error.h"

namespace zanmere {
namespace {

constexpr Uint128 kMaxIpv6Address = ~Uint128{0};

void expect_round_trip(const std::vector<AnyList>& lists) {
  const std::vector<AnyList> nodes = KnownNodes().add_lists(lists);
  const Bytes frames = encode_frames(nodes);
  const Bytes columns = encode_columns(nodes);
  EXPECT_LE(columns.size(), get_max_columns_size(frames.size()));
  EXPECT_EQ(convert_columns_to_frames(columns, frames.size()), frames);
  EXPECT_INPUT_ERROR(convert_columns_to_frames(columns, frames.size() - 1), "signed size");
}

/// Returns a list of nested prefixes of every length, and the ranges that are not adjacent.
std::vector<AnyList> generate_lists(std::mt19937_64& random, std::size_t element_count) {
  std::set<Prefix> prefixes;
  std::set<Uint128> bounds;
  while (prefixes.size() < element_count) {
    const Family family = random() % 2 == 0 ? Family::kIpv4 : Family::kIpv6;
    const unsigned bit_count = get_bit_count(family);
    const unsigned length = 1 + random() % bit_count;
    const Uint128 value = Uint128{random()} << 64 | random();
    prefixes.insert(make_prefix({family, value >> (128 - length) << (bit_count - length)}, length));
    bounds.insert(value >> random() % 128 << 1);
  }
  RangeList<Uint128>::Builder ranges;
  for (auto bound = bounds.begin(); std::distance(bound, bounds.end()) > 1;)
    ranges.append_element({*bound++, *bound++});
  return {PrefixList(std::vector(prefixes.begin(), prefixes.end())), ranges.finish_list()};
}

TEST(NodeColumnsTest, RestoresElementsAtTheLimitsOfEachFamily) {
  expect_round_trip(
      {PrefixList{parse_prefix("0.0.0.0/0"), parse_prefix("0.0.0.0/32"),
                  parse_prefix("255.255.255.255/32"), parse_prefix("::/0"), parse_prefix("::/1"),
                  parse_prefix("8000::/1"), make_prefix({Family::kIpv6, kMaxIpv6Address}, 128)},
       RangeList<std::uint32_t>{{0, UINT32_MAX}},
       RangeList<std::uint32_t>{{1, 1}, {3, UINT32_MAX - 1}},
       RangeList<Uint128>{{0, kMaxIpv6Address}}, RangeList<Uint128>{{1, kMaxIpv6Address - 1}},
       RangeList<Uint128>{{0, 0}, {kMaxIpv6Address, kMaxIpv6Address}}});
}

TEST(NodeColumnsTest, RestoresRandomTrees) {
  for (int random_seed = 0; random_seed < 10; ++random_seed) {
    SCOPED_TRACE(random_seed);
    std::mt19937_64 random(random_seed);
    expect_round_trip(generate_lists(random, 2'000));
  }
}

TEST(NodeColumnsTest, DamagedColumnsGiveAnErrorOrTheSignedLists) {
  std::mt19937_64 random(1);
  const std::vector<AnyList> lists = generate_lists(random, 300);
  const std::vector<AnyList> nodes = KnownNodes().add_lists(lists);
  const std::size_t signed_size = encode_frames(nodes).size();
  const Bytes columns = encode_columns(nodes);
  std::size_t error_count = 0;
  for (std::size_t index = 0; index < columns.size(); index += 1 + index / 100) {
    Bytes damaged = columns;
    damaged[index] ^= 1 + random() % UINT8_MAX;
    try {
      const Bytes frames = convert_columns_to_frames(damaged, signed_size);
      EXPECT_EQ(KnownNodes().decode_lists(summarize_lists(lists), frames), lists);
    } catch (const InputError&) {
      ++error_count;
    }
  }
  EXPECT_GT(error_count, 300U);
}

}  // namespace
}  // namespace zanmere
