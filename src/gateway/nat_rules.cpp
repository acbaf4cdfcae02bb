#include "gateway/nat_rules.h"

#include <endian.h>
#include <fmt/core.h>
#include <linux/netfilter/nf_conntrack_common.h>
#include <linux/netfilter/nf_tables.h>
#include <linux/netfilter/nf_tables_compat.h>
#include <linux/netfilter/nfnetlink.h>
#include <net/if.h>

#include <algorithm>
#include <array>
#include <bit>
#include <span>

namespace zanmere::gateway {
namespace {

using Action = NatRule::Action;

struct TableName {
  std::uint8_t family = 0;
  std::string name;

  auto operator<=>(const TableName&) const = default;
};

struct Expression {
  std::string name;
  std::string_view payload;
  NetlinkAttributes attributes{payload.data(), payload.size()};

  [[nodiscard]] std::uint32_t get_number(int type) const {
    return be32toh(attributes.get_value(type));
  }
  [[nodiscard]] bool is_meta_key(std::initializer_list<std::uint32_t> keys) const {
    return name == "meta" && attributes.contains(NFTA_META_DREG) &&
           std::ranges::count(keys, get_number(NFTA_META_KEY)) > 0;
  }
};

NetlinkMessage make_query(int type, std::uint8_t family) {
  return {static_cast<std::uint16_t>(NFNL_SUBSYS_NFTABLES << 8 | type),
          nfgenmsg{.nfgen_family = family}};
}

void set_verdict(NatRule& rule, const NetlinkAttributes& data) {
  const NetlinkAttributes verdict = data.get_nested(NFTA_DATA_VERDICT);
  const auto code = static_cast<std::int32_t>(be32toh(verdict.get_value(NFTA_VERDICT_CODE)));
  rule.target_chain = verdict.get_string(NFTA_VERDICT_CHAIN);
  if (code == NFT_JUMP) rule.action = Action::kJump;
  if (code == NFT_GOTO) rule.action = Action::kGoto;
  if (code == NFT_RETURN) rule.action = Action::kReturn;
  if (code >= 0) rule.action = Action::kEnd;
}

/// Returns false if `expression` is a condition.
bool parse_statement(const Expression& expression, NatRule& rule) {
  const std::string name = expression.name == "target"
                               ? expression.attributes.get_string(NFTA_TARGET_NAME)
                               : expression.name;
  if (const Action action = parse_nat_action(name); action != Action::kNone) {
    rule.action = action;
  } else if (name == "immediate") {
    if (expression.get_number(NFTA_IMMEDIATE_DREG) == NFT_REG_VERDICT)
      set_verdict(rule, expression.attributes.get_nested(NFTA_IMMEDIATE_DATA));
  } else {
    return name == "counter" || name == "log" ||
           (name == "match" && expression.attributes.get_string(NFTA_MATCH_NAME) == "comment");
  }
  return true;
}

std::string parse_link_pattern(const Expression& load, const NetlinkAttributes& data) {
  if (load.is_meta_key({NFT_META_IIFNAME, NFT_META_OIFNAME}))
    return std::string(data.get_payload(NFTA_DATA_VALUE));
  std::array<char, IF_NAMESIZE> name{'/'};
  if_indextoname(data.get_value(NFTA_DATA_VALUE), name.data());
  return {name.begin(), name.end()};
}

/// Returns whether `expressions` start with a test that every new connection passes. A NAT chain
/// sees no other packets that it would translate.
bool starts_with_new_state_test(std::span<const Expression> expressions) {
  if (expressions.size() < 3 || expressions[0].name != "ct" || expressions[1].name != "bitwise" ||
      expressions[2].name != "cmp")
    return false;
  const auto get_value = [&](std::size_t index, int type) {
    return expressions[index].attributes.get_nested(type).get_value(NFTA_DATA_VALUE);
  };
  return expressions[0].get_number(NFTA_CT_KEY) == NFT_CT_STATE &&
         (get_value(1, NFTA_BITWISE_MASK) & NF_CT_STATE_BIT(IP_CT_NEW)) != 0 &&
         expressions[2].get_number(NFTA_CMP_OP) == NFT_CMP_NEQ && get_value(2, NFTA_CMP_DATA) == 0;
}

/// Returns an empty string unless `load` reads a header field.
std::string get_field_name(const Expression& load) {
  if (load.is_meta_key({NFT_META_NFPROTO})) return kFamilyField;
  if (load.is_meta_key({NFT_META_L4PROTO})) return "protocol";
  if (load.name != "payload") return {};
  const std::uint32_t base = load.get_number(NFTA_PAYLOAD_BASE);
  const std::uint32_t offset = load.get_number(NFTA_PAYLOAD_OFFSET);
  // The protocol of IPv4, and the next header of IPv6.
  if (base == NFT_PAYLOAD_NETWORK_HEADER && load.get_number(NFTA_PAYLOAD_LEN) == 1 &&
      (offset == 9 || offset == 6))
    return "protocol";
  return fmt::format("{} {}", base, offset);
}

NatCondition::Interval get_interval(const NetlinkAttributes& attributes, int type) {
  return make_interval(attributes.get_nested(type).get_payload(NFTA_DATA_VALUE));
}

class RuleParser {
 public:
  RuleParser(NetlinkSocket& socket, const TableName& table) : socket_(socket), table_(table) {}

  /// A verdict map of links gives one rule for each element.
  std::vector<NatRule> parse_rule(const NetlinkAttributes& attributes) {
    NatRule rule{fmt::format("the NAT rule with handle {} in chain {} of table {}",
                             be64toh(attributes.get_value<std::uint64_t>(NFTA_RULE_HANDLE)),
                             attributes.get_string(NFTA_RULE_CHAIN), table_.name)};
    std::vector<Expression> expressions;
    for (const NetlinkAttributes& element : attributes.get_list(NFTA_RULE_EXPRESSIONS))
      expressions.push_back(
          {element.get_string(NFTA_EXPR_NAME), element.get_payload(NFTA_EXPR_DATA)});
    branches_.clear();
    for (std::span<const Expression> rest = expressions; !rest.empty();) {
      std::size_t count = 1;
      if (rest.size() > 1 && parse_link_match(rest[0], rest[1], rule)) {
        count = 2;
      } else if (starts_with_new_state_test(rest)) {
        count = 3;
      } else if (!parse_statement(rest[0], rule)) {
        count = parse_condition(rest, rule);
      }
      rest = rest.subspan(count);
    }
    return branches_.empty() ? std::vector{rule} : branches_;
  }

 private:
  /// Takes the first of `expressions` and those that mask or test its value. Returns their number.
  std::size_t parse_condition(std::span<const Expression> expressions, NatRule& rule) {
    static const std::set<std::string> operations{"bitwise", "cmp", "range", "lookup"};
    const Expression& load = expressions[0];
    if (load.name == "payload") parse_address_match(expressions, rule);
    rule.has_opaque_condition |=
        get_field_name(load).empty() && !operations.contains(load.name) &&
        !(load.name == "match" && is_header_match(load.attributes.get_string(NFTA_MATCH_NAME)));
    std::size_t count = 1;
    while (count < expressions.size() && operations.contains(expressions[count].name)) ++count;
    NatCondition& condition = rule.conditions.emplace_back();
    for (const Expression& expression : expressions.first(count)) {
      condition.text += expression.name;
      // Equal anonymous sets have different names.
      if (expression.name != "lookup" ||
          !expression.attributes.get_string(NFTA_LOOKUP_SET).starts_with("__"))
        condition.text += expression.payload;
    }
    if (const std::string field = get_field_name(load); !field.empty()) {
      condition.intervals = parse_intervals(load, expressions.subspan(1, count - 1));
      if (!condition.intervals.empty()) condition.field = field;
    }
    return count;
  }

  /// Returns the values of `load` that pass `tests`, or none if those are not examined.
  std::vector<NatCondition::Interval> parse_intervals(const Expression& load,
                                                      std::span<const Expression> tests) {
    const auto is_comparison = [&](std::size_t index, std::uint32_t operation) {
      return tests[index].name == "cmp" && tests[index].get_number(NFTA_CMP_OP) == operation;
    };
    const auto get_operand = [&](std::size_t index) {
      return get_interval(tests[index].attributes, NFTA_CMP_DATA);
    };
    if (tests.size() == 2 && is_comparison(0, NFT_CMP_GTE) && is_comparison(1, NFT_CMP_LTE))
      return {{get_operand(0).first, get_operand(1).last}};
    if (tests.size() == 2 && tests[0].name == "bitwise" && is_comparison(1, NFT_CMP_EQ)) {
      const Uint128 host_bits = ~get_interval(tests[0].attributes, NFTA_BITWISE_MASK).first;
      if ((host_bits & (host_bits + 1)) != 0) return {};
      return {{get_operand(1).first, get_operand(1).first | host_bits}};
    }
    if (tests.size() != 1) return {};
    if (is_comparison(0, NFT_CMP_EQ)) return {get_operand(0)};
    const Expression& test = tests[0];
    if (test.name == "range" && test.get_number(NFTA_RANGE_OP) == NFT_RANGE_EQ) {
      return {{get_interval(test.attributes, NFTA_RANGE_FROM_DATA).first,
               get_interval(test.attributes, NFTA_RANGE_TO_DATA).last}};
    }
    const int register_type = load.name == "meta" ? int{NFTA_META_DREG} : int{NFTA_PAYLOAD_DREG};
    const bool is_set = test.name == "lookup" && test.get_number(NFTA_LOOKUP_FLAGS) == 0 &&
                        test.get_number(NFTA_LOOKUP_SREG) == load.get_number(register_type);
    return is_set ? list_set_intervals(test) : std::vector<NatCondition::Interval>();
  }

  /// In a set of intervals, an element with a flag is the first value after one.
  std::vector<NatCondition::Interval> list_set_intervals(const Expression& lookup) {
    std::vector<NatCondition::Interval> intervals;
    std::set<Uint128> ends;
    for (const NetlinkMessage& reply : list_set_elements(lookup)) {
      for (const NetlinkAttributes& element :
           reply.parse_payload<nfgenmsg>().second.get_list(NFTA_SET_ELEM_LIST_ELEMENTS)) {
        const NatCondition::Interval key = get_interval(element, NFTA_SET_ELEM_KEY);
        if (element.get_value(NFTA_SET_ELEM_FLAGS) == 0) {
          intervals.push_back(key);
        } else {
          ends.insert(key.first);
        }
      }
    }
    if (ends.empty()) return intervals;
    for (NatCondition::Interval& interval : intervals) {
      const auto end = ends.upper_bound(interval.first);
      interval.last = end == ends.end() ? ~Uint128{0} : *end - 1;
    }
    return intervals;
  }

  /// `expressions` starts with a load from the packet.
  void parse_address_match(std::span<const Expression> expressions, NatRule& rule) {
    const Expression& load = expressions[0];
    const std::uint32_t offset = load.get_number(NFTA_PAYLOAD_OFFSET);
    const std::uint32_t size = load.get_number(NFTA_PAYLOAD_LEN);
    // One byte at offset 8 is the TTL of IPv4.
    const bool is_source = offset == 12 || (offset == 8 && size > 1);
    const bool has_mask = expressions.size() > 1 && expressions[1].name == "bitwise";
    const auto rest = expressions.subspan(has_mask ? 2 : 1);
    if (load.get_number(NFTA_PAYLOAD_BASE) != NFT_PAYLOAD_NETWORK_HEADER || rest.empty() ||
        (!is_source && offset != 16 && offset != 24))
      return;
    const Family family = offset == 12 || offset == 16 ? Family::kIpv4 : Family::kIpv6;
    const unsigned bit_count = get_bit_count(family);
    const auto get_value = [&](const NetlinkAttributes& attributes, int type) {
      return attributes.get_nested(type).get_address(NFTA_DATA_VALUE, family);
    };
    const Expression& test = rest[0];
    std::vector<Prefix> prefixes;
    const auto add_address = [&](const NetlinkAttributes& attributes, int type) {
      prefixes.push_back(make_prefix(get_value(attributes, type), bit_count));
    };
    if (test.name == "cmp" && test.get_number(NFTA_CMP_OP) == NFT_CMP_EQ) {
      const Address address = get_value(test.attributes, NFTA_CMP_DATA);
      prefixes = {has_mask
                      ? apply_mask(address, get_value(expressions[1].attributes, NFTA_BITWISE_MASK))
                      : make_prefix(address, std::min(size * 8, bit_count))};
    } else if (test.name == "cmp" && test.get_number(NFTA_CMP_OP) == NFT_CMP_GTE) {
      add_address(test.attributes, NFTA_CMP_DATA);
    } else if (test.name == "range" && test.get_number(NFTA_RANGE_OP) == NFT_RANGE_EQ) {
      add_address(test.attributes, NFTA_RANGE_FROM_DATA);
    } else if (test.name == "lookup" && test.get_number(NFTA_LOOKUP_FLAGS) == 0 &&
               test.get_number(NFTA_LOOKUP_SREG) == load.get_number(NFTA_PAYLOAD_DREG)) {
      for (const NetlinkMessage& reply : list_set_elements(test)) {
        for (const NetlinkAttributes& element :
             reply.parse_payload<nfgenmsg>().second.get_list(NFTA_SET_ELEM_LIST_ELEMENTS)) {
          if (element.get_value(NFTA_SET_ELEM_FLAGS) == 0) add_address(element, NFTA_SET_ELEM_KEY);
        }
      }
    } else {
      // Most destinations remain after an exclusion, but possibly no source.
      rule.has_opaque_condition |= is_source || (test.name != "cmp" && test.name != "lookup");
      return;
    }
    (is_source ? rule.sources : rule.destinations) = std::move(prefixes);
  }

  /// Returns false unless the two expressions compare a link, and nothing else, with constants.
  bool parse_link_match(const Expression& load, const Expression& test, NatRule& rule) {
    if (!load.is_meta_key({NFT_META_IIF, NFT_META_OIF, NFT_META_IIFNAME, NFT_META_OIFNAME}))
      return false;
    LinkMatch match{load.is_meta_key({NFT_META_IIF, NFT_META_IIFNAME})};
    if (test.name == "cmp") {
      match.is_inverted = test.get_number(NFTA_CMP_OP) == NFT_CMP_NEQ;
      match.patterns = {parse_link_pattern(load, test.attributes.get_nested(NFTA_CMP_DATA))};
      rule.link_matches.push_back(match);
      return true;
    }
    if (test.name != "lookup" ||
        test.get_number(NFTA_LOOKUP_SREG) != load.get_number(NFTA_META_DREG))
      return false;
    match.is_inverted = (test.get_number(NFTA_LOOKUP_FLAGS) & NFT_LOOKUP_F_INV) != 0;
    std::vector<NatRule> branches;
    for (const NetlinkMessage& reply : list_set_elements(test)) {
      for (const NetlinkAttributes& element :
           reply.parse_payload<nfgenmsg>().second.get_list(NFTA_SET_ELEM_LIST_ELEMENTS)) {
        // A set with wildcards holds intervals.
        if (element.contains(NFTA_SET_ELEM_FLAGS)) {
          if (!load.is_meta_key({NFT_META_IIFNAME, NFT_META_OIFNAME}) ||
              test.attributes.contains(NFTA_LOOKUP_DREG))
            return false;
          rule.link_matches.push_back(
              {match.is_input, match.is_inverted, {}, list_set_intervals(test)});
          return true;
        }
        match.patterns.push_back(parse_link_pattern(load, element.get_nested(NFTA_SET_ELEM_KEY)));
        const NetlinkAttributes data = element.get_nested(NFTA_SET_ELEM_DATA);
        if (!data.contains(NFTA_DATA_VERDICT)) continue;
        NatRule& branch = branches.emplace_back(rule);
        branch.link_matches.push_back({match.is_input, false, {match.patterns.back()}});
        set_verdict(branch, data);
      }
    }
    branches_ = std::move(branches);
    rule.link_matches.push_back(match);
    return true;
  }

  std::vector<NetlinkMessage> list_set_elements(const Expression& lookup) {
    NetlinkMessage query = make_query(NFT_MSG_GETSETELEM, table_.family);
    query.add_string(NFTA_SET_ELEM_LIST_TABLE, table_.name);
    query.add_string(NFTA_SET_ELEM_LIST_SET, lookup.attributes.get_string(NFTA_LOOKUP_SET));
    return socket_.list_entries_weakly(query, "an nftables set");
  }

  NetlinkSocket& socket_;
  const TableName& table_;
  std::vector<NatRule> branches_;
};

/// Returns the tables without their rules.
std::map<TableName, NatTable> list_base_chains(NetlinkSocket& socket) {
  std::map<TableName, NatTable> tables_by_name;
  for (const NetlinkMessage& chain :
       socket.list_entries(make_query(NFT_MSG_GETCHAIN, 0), "the nftables chains")) {
    const auto [header, attributes] = chain.parse_payload<nfgenmsg>();
    if (attributes.get_string(NFTA_CHAIN_TYPE) != "nat" ||
        attributes.get_value(NFTA_CHAIN_USE) == 0)
      continue;
    tables_by_name[{header.nfgen_family, attributes.get_string(NFTA_CHAIN_TABLE)}]
        .base_chains.emplace(
            be32toh(attributes.get_nested(NFTA_CHAIN_HOOK).get_value(NFTA_HOOK_HOOKNUM)),
            attributes.get_string(NFTA_CHAIN_NAME));
  }
  return tables_by_name;
}

}  // namespace

bool LinkMatch::matches_link(const std::string& name) const {
  const std::string padded_name = name + std::string(IF_NAMESIZE, '\0');
  const Uint128 value = make_interval(padded_name).first;
  const auto is_prefix = [&](const std::string& pattern) {
    return padded_name.starts_with(pattern);
  };
  const auto has_value = [&](const NatCondition::Interval& interval) {
    return interval.first <= value && value <= interval.last;
  };
  return is_inverted !=
         (std::ranges::any_of(patterns, is_prefix) || std::ranges::any_of(intervals, has_value));
}

Action parse_nat_action(const std::string& name) {
  static const std::set<std::string> translations{"nat",  "redir",  "SNAT",
                                                  "DNAT", "NETMAP", "REDIRECT"};
  if (name == "masq" || name == "MASQUERADE") return Action::kMasquerade;
  return translations.contains(name) ? Action::kTranslate : Action::kNone;
}

bool is_header_match(std::string_view name) {
  return name == "tcp" || name == "udp" || name == "multiport";
}

Prefix apply_mask(const Address& address, const Address& mask) {
  const unsigned bit_count = get_bit_count(address.family);
  const Uint128 bits = mask.value << (128 - bit_count);
  int length = std::countl_one(static_cast<std::uint64_t>(bits >> 64));
  if (length == 64) length += std::countl_one(static_cast<std::uint64_t>(bits));
  const unsigned shift = bit_count - length;
  return make_prefix({address.family, length == 0 ? 0 : address.value >> shift << shift}, length);
}

std::uint32_t read_nftables_generation(NetlinkSocket& socket) {
  const NetlinkMessage reply =
      socket.read_entry(make_query(NFT_MSG_GETGEN, 0), "the nftables generation");
  return be32toh(reply.parse_payload<nfgenmsg>().second.get_value(NFTA_GEN_ID));
}

bool has_nat_chains(NetlinkSocket& socket) { return !list_base_chains(socket).empty(); }

std::vector<NatTable> list_nat_tables(NetlinkSocket& socket) {
  std::map<TableName, NatTable> tables_by_name = list_base_chains(socket);
  for (const NetlinkMessage& entry :
       socket.list_entries(make_query(NFT_MSG_GETTABLE, 0), "the nftables tables")) {
    const auto [header, attributes] = entry.parse_payload<nfgenmsg>();
    if ((be32toh(attributes.get_value(NFTA_TABLE_FLAGS)) & NFT_TABLE_F_DORMANT) != 0)
      tables_by_name.erase({header.nfgen_family, attributes.get_string(NFTA_TABLE_NAME)});
  }
  std::vector<NatTable> tables;
  for (auto& [name, table] : tables_by_name) {
    NetlinkMessage query = make_query(NFT_MSG_GETRULE, name.family);
    query.add_string(NFTA_RULE_TABLE, name.name);
    RuleParser parser(socket, name);
    std::uint64_t previous_handle = 0;
    for (const NetlinkMessage& entry : socket.list_entries_weakly(query, "the NAT rules")) {
      const NetlinkAttributes attributes = entry.parse_payload<nfgenmsg>().second;
      // The position is the handle of the preceding rule in the chain, and absent for the first.
      const auto position = attributes.get_value<std::uint64_t>(NFTA_RULE_POSITION);
      table.is_inconsistent |= position != 0 && position != previous_handle;
      previous_handle = attributes.get_value<std::uint64_t>(NFTA_RULE_HANDLE);
      for (NatRule& rule : parser.parse_rule(attributes))
        table.rules_by_chain[attributes.get_string(NFTA_RULE_CHAIN)].push_back(std::move(rule));
    }
    tables.push_back(std::move(table));
  }
  return tables;
}

}  // namespace zanmere::gateway
