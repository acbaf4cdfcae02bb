#include "filter/filter_table.h"

#include <gtest/gtest.h>

#include <random>

#include "base/error.h"
#include "filter/filter_messages.h"
#include "unit/forward/state_fixture.h"

namespace zanmere {
namespace {

std::shared_ptr<InstalledRule> install_rule(const FilterRule& rule) {
  return std::make_shared<InstalledRule>(rule, 0, BootTime::max());
}

TEST(FilterTableTest, FindsTheSameRulesAsALinearScan) {
  std::mt19937 random(1);
  // The values are near both ends of each family, so ranges overlap and reach the ends.
  const auto draw_address = [&](Family family) {
    const Uint128 max_value = family == Family::kIpv4 ? UINT32_MAX : ~Uint128();
    return Address{family, random() % 2 == 0 ? random() % 20 : max_value - random() % 20};
  };
  for (std::size_t rule_count = 0; rule_count < kMaxFiltersPerMember; ++rule_count) {
    std::vector<std::shared_ptr<InstalledRule>> rules;
    while (rules.size() < rule_count) {
      const auto family = static_cast<Family>(random() % 2);
      const auto [first, last] = std::minmax({draw_address(family), draw_address(family)});
      rules.push_back(install_rule({first, last}));
    }
    const FilterTable table(rules, nullptr);
    for (int lookup_index = 0; lookup_index < 200; ++lookup_index) {
      const Address address = draw_address(static_cast<Family>(random() % 2));
      std::vector<InstalledRule*> expected;
      for (const auto& rule : rules) {
        if (rule->rule.get_destinations().contains(address)) expected.push_back(rule.get());
      }
      EXPECT_TRUE(std::ranges::equal(table.find_candidates(address), expected))
          << "rule_count=" << rule_count << " address=" << to_string(address);
    }
  }
}

TEST(FilterTableTest, LimitsTheCandidatesOfOneAddress) {
  const Address address = parse_address("10.0.0.1");
  const FilterTable table(std::vector(1000, install_rule({address, address})), nullptr);
  EXPECT_EQ(table.find_candidates(address).size(), kMaxFiltersPerMember);
}

TEST(FilterTableTest, MatchesNothingFromTheDeadlineOn) {
  InstalledRule rule{.deadline = BootTime(1s)};
  const std::array candidates{&rule};
  EXPECT_EQ(FilterTable::find_match(candidates, {}, BootTime(1s - 1ns)), &rule);
  EXPECT_EQ(FilterTable::find_match(candidates, {}, BootTime(1s)), nullptr);
}

TEST(FilterConditionsTest, ReadsPortsBehindExtensionHeadersAndInFirstFragments) {
  const auto set_ipv4_fragment = [](std::uint16_t fields) {
    Bytes packet = make_packet("10.0.0.1", "10.0.0.2", 53);
    boost::endian::store_big_u16(&packet[6], fields);
    return packet;
  };
  const auto insert_ipv6_header = [](std::uint8_t type, const Bytes& header) {
    Bytes packet = make_packet("2001:db8::1", "2001:db8::2", 53);
    packet[6] = type;
    packet.insert(packet.begin() + kIpv6HeaderSize, header.begin(), header.end());
    return packet;
  };
  const std::tuple<const char*, Bytes, std::uint16_t> test_cases[] = {
      {"first IPv4 fragment", set_ipv4_fragment(0x2000), 53},
      {"later IPv4 fragment", set_ipv4_fragment(0x0001), 0},
      {"options", insert_ipv6_header(IPPROTO_DSTOPTS, {IPPROTO_UDP, 0, 1, 4, 0, 0, 0, 0}), 53},
      {"long options", insert_ipv6_header(IPPROTO_DSTOPTS, {IPPROTO_UDP, 9, 0, 0, 0, 0, 0, 0}), 0},
      {"first IPv6 fragment",
       insert_ipv6_header(IPPROTO_FRAGMENT, {IPPROTO_UDP, 0, 0, 1, 0, 0, 0, 0}), 53},
      {"later IPv6 fragment",
       insert_ipv6_header(IPPROTO_FRAGMENT, {IPPROTO_UDP, 0, 0, 8, 0, 0, 0, 0}), 0}};
  for (const auto& [name, packet, expected_port] : test_cases) {
    const FlowFields flow = parse_flow_fields(packet);
    EXPECT_EQ(flow.protocol, IPPROTO_UDP) << name;
    EXPECT_EQ(flow.source.port, expected_port) << name;
  }
}

TEST(FilterConditionsTest, RequiresEveryCondition) {
  const FlowFields flow{{parse_address("10.0.0.1"), 53}, {parse_address("10.0.0.2"), 9}, 17};
  const std::pair<FilterConditions, bool> test_cases[] = {
      {{}, true},
      {{parse_prefix("10.0.0.0/31"), 17, 53, 9}, true},
      {{parse_prefix("10.0.0.2/31"), 17, 53, 9}, false},
      {{.protocol = 6}, false},
      {{.source_port = 9}, false},
      {{.destination_port = 53}, false}};
  for (const auto& [conditions, expected] : test_cases)
    EXPECT_EQ(conditions.matches_flow(flow), expected) << &conditions - &test_cases[0].first;
  EXPECT_FALSE(FilterConditions{.source_port = 0}.matches_flow({.protocol = IPPROTO_ICMP}));
}

TEST(FilterMessagesTest, TheLargestListsFitASignalAndTheSmallestDecode) {
  const Prefix prefix = parse_prefix("ffff:ffff:ffff:ffff:ffff:ffff:ffff:ffff/128");
  const FilterConditions conditions{prefix, 17, UINT16_MAX, UINT16_MAX};
  const WallTime time(Duration::max() / 2);
  for (const RuleNotice& notice :
       {RuleNotice{{prefix.address, prefix.address, conditions}, UINT32_MAX, UINT64_MAX}, {}}) {
    const std::vector notices(kMaxElementsPerSignal, notice);
    EXPECT_LE(encode_notices(notices).size(), kMaxSignalBodySize);
    EXPECT_EQ(decode_notices(encode_notices(notices)), notices);
  }
  for (const MemberFilter& filter : {MemberFilter{prefix, conditions, time, time, time}, {}}) {
    const std::vector filters(kMaxElementsPerSignal, filter);
    EXPECT_LE(encode_member_filters(filters).size(), kMaxSignalBodySize);
    EXPECT_EQ(decode_member_filters(encode_member_filters(filters)), filters);
  }
}

TEST(FilterMessagesTest, RefusesInvalidRules) {
  const Address low = parse_address("10.0.0.1");
  const Address high = parse_address("10.0.0.2");
  for (const FilterRule& rule : {FilterRule{high, low},
                                 {low, parse_address("2001:db8::1")},
                                 {low, high, {.source = parse_prefix("::/0")}},
                                 {low, high, {.protocol = IPPROTO_ICMP, .source_port = 1}}}) {
    EXPECT_THROW(std::ignore = decode_notices(encode_notices({{{rule}}})), InputError);
  }
}

}  // namespace
}  // namespace zanmere
