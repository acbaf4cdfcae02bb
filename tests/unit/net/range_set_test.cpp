#include "net/range_set.h"

#include <gtest/gtest.h>
#include <rapidcheck.h>

#include <algorithm>
#include <bitset>
#include <map>
#include <random>
#include <set>

#include "net/prefix_coverage.h"

namespace zanmere {
namespace {

constexpr unsigned kWindowBitCount = 6;
constexpr unsigned kWindowSize = 1U << kWindowBitCount;

/// The first and the last 64 addresses of each family, where arithmetic can wrap.
const std::vector<Prefix> kWindows{parse_prefix("0.0.0.0/26"), parse_prefix("255.255.255.192/26"),
                                   parse_prefix("::/122"),
                                   parse_prefix("ffff:ffff:ffff:ffff:ffff:ffff:ffff:ffc0/122")};

std::vector<Prefix> generate_prefixes() {
  std::vector<Prefix> prefixes(*rc::gen::inRange(0, 30));
  for (Prefix& prefix : prefixes) {
    const Address base = (*rc::gen::elementOf(kWindows)).address;
    const unsigned host_bit_count = *rc::gen::inRange(0U, kWindowBitCount + 1);
    const unsigned offset = *rc::gen::inRange(0U, kWindowSize) >> host_bit_count << host_bit_count;
    prefix = make_prefix({base.family, base.value + offset},
                         get_bit_count(base.family) - host_bit_count);
  }
  return prefixes;
}

std::vector<Address> list_window_addresses() {
  std::vector<Address> addresses;
  for (const Prefix& window : kWindows) {
    for (unsigned offset = 0; offset < kWindowSize; ++offset)
      addresses.push_back({window.address.family, window.address.value + offset});
  }
  return addresses;
}

bool is_covered(const std::vector<Prefix>& prefixes, const Address& address) {
  return std::ranges::any_of(prefixes,
                             [&](const Prefix& prefix) { return prefix.contains(address); });
}

TEST(RangeSetTest, CoverageOfAChangingListAgreesWithConversion) {
  const auto generate_list = [] {
    const std::vector<Prefix> prefixes = generate_prefixes();
    const std::set<Prefix> sorted(prefixes.begin(), prefixes.end());
    return PrefixList(std::vector(sorted.begin(), sorted.end()));
  };
  EXPECT_TRUE(rc::check([&] {
    PrefixCoverage coverage;
    PrefixList prefixes;
    for (int step = 0; step < 10; ++step) {
      prefixes = prefixes.add_elements(generate_list()).subtract_elements(generate_list());
      RC_ASSERT(coverage.convert_prefixes(prefixes) == RangeSet(prefixes));
    }
  }));
}

TEST(RangeSetTest, OperationsAgreeWithLinearScan) {
  EXPECT_TRUE(rc::check([] {
    const auto left_prefixes = generate_prefixes();
    const auto right_prefixes = generate_prefixes();
    const RangeSet left(left_prefixes);
    const RangeSet right(right_prefixes);
    for (const Address& address : list_window_addresses()) {
      const bool is_in_left = is_covered(left_prefixes, address);
      const bool is_in_right = is_covered(right_prefixes, address);
      RC_ASSERT((left | right).contains(address) == (is_in_left || is_in_right));
      RC_ASSERT((left & right).contains(address) == (is_in_left && is_in_right));
      RC_ASSERT((left - right).contains(address) == (is_in_left && !is_in_right));
    }
    RC_ASSERT(RangeSet((left - right).to_prefixes()) == left - right);
  }));
}

TEST(RangeSetTest, SelectionOfOverlappingPrefixesAgreesWithLinearScan) {
  EXPECT_TRUE(rc::check([] {
    const RangeSet scope = RangeSet(generate_prefixes()) - RangeSet(generate_prefixes());
    PrefixList prefixes;
    for (const Prefix& prefix : generate_prefixes()) prefixes = prefixes.add_elements({prefix});
    std::vector<Prefix> expected = prefixes.to_vector();
    std::erase_if(expected,
                  [&](const Prefix& prefix) { return (RangeSet(prefix) & scope).empty(); });
    RC_ASSERT(scope.select_overlapping(prefixes).to_vector() == expected);
  }));
}

constexpr std::uint32_t kBitmapSize = 20'000;
using Bitmap = std::bitset<kBitmapSize>;

RangeSet convert_bitmap(const Bitmap& bitmap) {
  std::vector<Ipv4Range> ranges;
  for (std::uint32_t address = 0; address < kBitmapSize; ++address) {
    if (bitmap[address]) ranges.push_back({address, address});
  }
  return {std::move(ranges), {}};
}

/// Returns runs of set and clear bits whose lengths have two random orders of magnitude.
Bitmap generate_bitmap(std::mt19937& random) {
  const std::array max_lengths{2U << random() % 12, 2U << random() % 12};
  Bitmap bitmap;
  for (std::size_t index = 0, bit = random() % 2; index < kBitmapSize; bit ^= 1) {
    for (auto length = 1 + random() % max_lengths[bit]; length > 0 && index < kBitmapSize; --length)
      bitmap[index++] = bit != 0;
  }
  return bitmap;
}

TEST(RangeSetTest, OperationsOnManyChunksAgreeWithBitmaps) {
  for (unsigned random_seed = 0; random_seed < 40; ++random_seed) {
    SCOPED_TRACE(random_seed);
    std::mt19937 random(random_seed);
    Bitmap left_bitmap;
    for (std::size_t index = 0; index < kBitmapSize; ++index)
      left_bitmap[index] = random() % 2 == 0;
    const Bitmap right_bitmap = generate_bitmap(random);
    const RangeSet left = convert_bitmap(left_bitmap);
    const RangeSet right = convert_bitmap(right_bitmap);
    ASSERT_GT(left.get_ipv4_ranges().get_height(), 0);
    EXPECT_EQ(left | right, convert_bitmap(left_bitmap | right_bitmap));
    EXPECT_EQ(left & right, convert_bitmap(left_bitmap & right_bitmap));
    EXPECT_EQ(left - right, convert_bitmap(left_bitmap & ~right_bitmap));
    EXPECT_EQ(right - left, convert_bitmap(right_bitmap & ~left_bitmap));
    EXPECT_EQ(compute_delta(left, left | right).added, right - left);
    EXPECT_EQ(compute_delta(left, left - right).removed, left & right);
  }
}

TEST(RangeSetTest, LongestMatchAgreesWithLinearScan) {
  EXPECT_TRUE(rc::check([] {
    constexpr std::size_t kLabelCount = 3;
    std::map<Prefix, std::size_t> labels;
    for (const Prefix& prefix : generate_prefixes())
      labels[prefix] = *rc::gen::inRange<std::size_t>(0, kLabelCount);
    std::vector<LabelledPrefix> prefixes;
    prefixes.reserve(labels.size());
    for (const auto& [prefix, label] : labels) prefixes.push_back({prefix, label});
    const auto sets = resolve_longest_match(prefixes, kLabelCount);
    for (const Address& address : list_window_addresses()) {
      std::size_t expected_label = kLabelCount;
      for (const auto& [prefix, label] : labels) {
        if (prefix.contains(address)) expected_label = label;
      }
      for (std::size_t label = 0; label < kLabelCount; ++label)
        RC_ASSERT(sets[label].contains(address) == (label == expected_label));
    }
  }));
}

TEST(RangeSetTest, HoldsWholeAddressFamilies) {
  const std::vector prefixes{parse_prefix("0.0.0.0/0"), parse_prefix("::/0")};
  EXPECT_EQ(RangeSet(prefixes).to_prefixes(), prefixes);
}

}  // namespace
}  // namespace zanmere
