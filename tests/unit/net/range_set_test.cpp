#include "net/range_set.h"

#include <gtest/gtest.h>
#include <rapidcheck.h>

#include <algorithm>
#include <map>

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
