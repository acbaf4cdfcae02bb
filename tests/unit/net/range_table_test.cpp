#include "net/range_table.h"

#include <gtest/gtest.h>

#include <algorithm>
#include <random>

#include "net/membership_table.h"
#include "net/packet_fields.h"
#include "support/range_tables.h"

namespace zanmere {
namespace {

RangeLabel scan_linearly(const std::vector<RangeSet>& sets, const Address& address) {
  const auto contains_address = [&](const auto& range) {
    return range.first <= address.value && address.value <= range.last;
  };
  for (std::size_t label = sets.size(); label > 0; --label) {
    const RangeSet& set = sets[label - 1];
    if (address.family == Family::kIpv4
            ? std::ranges::any_of(set.get_ipv4_ranges(), contains_address)
            : std::ranges::any_of(set.get_ipv6_ranges(), contains_address)) {
      return label;
    }
  }
  return kNoLabel;
}

/// Returns a random word, or one near zero, the sign bit or the maximum so that bounds coincide.
template <typename Word>
Word draw_word(std::mt19937_64& random) {
  if (random() % 2 == 0) return random();
  return (random() % 2 << (8 * sizeof(Word) - 1)) + random() % 4 - 2;
}

Uint128 draw_ipv6_value(std::mt19937_64& random) {
  const Uint128 high = draw_word<std::uint64_t>(random);
  return high << 64 | draw_word<std::uint64_t>(random);
}

/// Returns ranges of all magnitudes, and appends both sides of each bound to `probes`.
template <typename Value>
std::vector<Range<Value>> draw_ranges(std::mt19937_64& random,
                                      Value (*draw_value)(std::mt19937_64&), Family family,
                                      std::vector<Address>& probes) {
  std::vector<Range<Value>> ranges(random() % 40);
  for (auto& [first, last] : ranges) {
    first = draw_value(random);
    const unsigned shift = random() % get_bit_count(family);
    last = first | draw_value(random) >> shift;
    for (const Value value : {first - 1, first, last, last + 1}) probes.push_back({family, value});
  }
  return ranges;
}

TEST(RangeTableTest, AgreesWithLinearScan) {
  for (unsigned random_seed = 0; random_seed < 200; ++random_seed) {
    std::mt19937_64 random(random_seed);
    std::vector<Address> probes;
    std::vector<RangeSet> sets(random_seed % 30);
    for (RangeSet& set : sets) {
      set = RangeSet{draw_ranges(random, draw_word<std::uint32_t>, Family::kIpv4, probes),
                     draw_ranges(random, draw_ipv6_value, Family::kIpv6, probes)};
    }
    std::ranges::shuffle(probes, random);

    std::vector<Bytes> buffers;
    buffers.reserve(probes.size());
    for (const Address& probe : probes)
      buffers.push_back(make_empty_packet(probe, {probe.family, probe.value ^ 1}));
    const std::vector<ByteView> packets(buffers.begin(), buffers.end());
    std::vector<PacketLabels> labels(probes.size());
    std::vector<RangeLabel> destination_labels(probes.size());
    const RangeTable table = build_table(sets);
    table.find_labels(packets, labels);
    table.find_destination_labels(packets, destination_labels);

    for (std::size_t index = 0; index < probes.size(); ++index) {
      const Address& probe = probes[index];
      const RangeLabel expected_source = scan_linearly(sets, probe);
      const RangeLabel expected_destination = scan_linearly(sets, {probe.family, probe.value ^ 1});
      ASSERT_EQ(
          std::tuple(labels[index].source, table.find_label(probe), labels[index].destination,
                     destination_labels[index]),
          std::tuple(expected_source, expected_source, expected_destination, expected_destination))
          << "seed=" << random_seed << " address=" << to_string(probe);
    }
  }
}

using SetsByKey = std::map<SetKey, RangeSet>;

void update_table(MembershipTable& table, const SetsByKey& old_sets, const SetsByKey& sets) {
  const auto list_sets = [](const SetsByKey& source) {
    std::vector<KeyedSet> list;
    for (const auto& [key, set] : source) list.push_back({key, &set});
    return list;
  };
  table.update_sets(list_sets(old_sets), list_sets(sets));
}

void check_memberships(const MembershipTable& table, const SetsByKey& sets,
                       const std::vector<Address>& probes) {
  for (const Address& probe : probes) {
    std::vector<SetKey> expected;
    for (const auto& [key, set] : sets) {
      if (set.contains(probe)) expected.push_back(key);
    }
    ASSERT_EQ(table.get_combinations().at(table.get_labels().find_label(probe)), expected)
        << to_string(probe);
  }
}

TEST(MembershipTableTest, AgreesWithItsSetsAfterEachChangeAndLeavesCopiesIntact) {
  for (unsigned random_seed = 0; random_seed < 6 && !HasFailure(); ++random_seed) {
    SCOPED_TRACE(testing::Message() << "seed=" << random_seed);
    std::mt19937_64 random(random_seed);
    std::vector<Address> probes;
    SetsByKey sets;
    MembershipTable table;
    for (unsigned step = 0; step < 40; ++step) {
      const SetsByKey old_sets = sets;
      const MembershipTable old_table = table;
      const RangeSet change{draw_ranges(random, draw_word<std::uint32_t>, Family::kIpv4, probes),
                            draw_ranges(random, draw_ipv6_value, Family::kIpv6, probes)};
      RangeSet& set = sets[random() % 8];
      set = random() % 3 == 0 ? set - change : set | change;
      if (random() % 8 == 0) sets.erase(random() % 8);
      update_table(table, old_sets, sets);
      check_memberships(table, sets, probes);
      check_memberships(old_table, old_sets, probes);
    }
  }
}

TEST(MembershipTableTest, KeepsOtherLabelsAndReusesThoseOfRemovedSets) {
  const Prefix stable = parse_prefix("10.1.0.0/16");
  SetsByKey sets;
  MembershipTable table;
  std::set<RangeLabel> stable_labels;
  for (SetKey key = 0; key < 100; ++key) {
    const SetsByKey next{{key, RangeSet(parse_prefix("10.0.0.0/16"))}, {1000, RangeSet(stable)}};
    update_table(table, std::exchange(sets, next), next);
    stable_labels.insert(table.get_labels().find_label(stable.address));
  }
  EXPECT_EQ(stable_labels.size(), 1);
  EXPECT_EQ(table.get_combinations().size(), 4);
}

TEST(MembershipTableTest, MarksCombinationsBeyondTheLastLabelAndRecovers) {
  // Set N contains those of the first 2^16 addresses that have bit N set.
  SetsByKey sets;
  for (unsigned bit = 0; bit < 16; ++bit) {
    std::vector<Ipv4Range> ranges;
    for (unsigned first = 1 << bit; first < 1 << 16; first += 2 << bit)
      ranges.push_back({first, first + (1 << bit) - 1});
    sets[bit] = RangeSet(ranges, {});
  }
  const Address last{Family::kIpv4, UINT16_MAX};
  MembershipTable table;
  update_table(table, {}, sets);
  EXPECT_EQ(table.get_labels().find_label(last), MembershipTable::kOverflowLabel);

  SetsByKey fewer = sets;
  fewer[15] = {};
  update_table(table, sets, fewer);
  check_memberships(table, fewer, {last});
}

TEST(RangeTableTest, LastLayerWinsWhateverItsPrefixLength) {
  const RangeTable table =
      build_table({RangeSet(parse_prefix("2001:db8::/48")), RangeSet(parse_prefix("::/0")),
                   RangeSet(parse_prefix("2001:db8::5/128"))});

  EXPECT_EQ(table.find_label(parse_address("2001:db8::4")), 2);
  EXPECT_EQ(table.find_label(parse_address("2001:db8::5")), 3);
  EXPECT_EQ(table.find_label(parse_address("2001:db8::6")), 2);
  EXPECT_EQ(table.find_label(parse_address("0.0.0.5")), kNoLabel);
}

TEST(RangeTableTest, EmptyTableLabelsNothing) {
  for (const char* text : {"0.0.0.0", "255.255.255.255", "::", "ffff:ffff:ffff:ffff::1"}) {
    EXPECT_EQ(RangeTable().find_label(parse_address(text)), kNoLabel) << text;
  }
}

}  // namespace
}  // namespace zanmere
