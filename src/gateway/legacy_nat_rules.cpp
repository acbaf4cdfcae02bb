#include "gateway/legacy_nat_rules.h"

#include <fmt/core.h>
#include <net/if.h>
#include <netinet/in.h>
// These must follow the headers of the C library.
#include <linux/netfilter_ipv4/ip_tables.h>
#include <linux/netfilter_ipv6/ip6_tables.h>

#include <algorithm>
#include <fstream>
#include <iterator>

#include "platform/file_descriptor.h"

namespace zanmere::gateway {
namespace {

using Action = NatRule::Action;

// The two families differ only in their entries.
static_assert(sizeof(ipt_getinfo) == sizeof(ip6t_getinfo) &&
              sizeof(ipt_get_entries) == sizeof(ip6t_get_entries) &&
              IPT_SO_GET_INFO == IP6T_SO_GET_INFO && IPT_SO_GET_ENTRIES == IP6T_SO_GET_ENTRIES &&
              IPT_INV_VIA_IN == IP6T_INV_VIA_IN && IPT_INV_VIA_OUT == IP6T_INV_VIA_OUT &&
              IPT_INV_SRCIP == IP6T_INV_SRCIP && IPT_INV_DSTIP == IP6T_INV_DSTIP);

const ipt_ip& get_selector(const ipt_entry& entry) { return entry.ip; }
const ip6t_ip6& get_selector(const ip6t_entry& entry) { return entry.ipv6; }

template <typename Value>
Value load_value(std::string_view bytes, std::size_t offset) {
  Value value{};
  bytes.copy(reinterpret_cast<char*>(&value), sizeof value, offset);
  return value;
}

/// Returns the entries of the table, and fills `info`.
std::string read_entries(Family family, ipt_getinfo& info) {
  constexpr const char* kContext = "cannot read the NAT rules of iptables-legacy";
  const FileDescriptor descriptor(
      check_system_call(socket(to_socket_family(family), SOCK_DGRAM | SOCK_CLOEXEC, 0), kContext));
  const auto read_option = [&](int option, void* value, socklen_t size) {
    return getsockopt(descriptor.get(), family == Family::kIpv4 ? SOL_IP : SOL_IPV6, option, value,
                      &size);
  };
  for (;;) {
    info = {.name = "nat"};
    check_system_call(read_option(IPT_SO_GET_INFO, &info, sizeof info), kContext);
    std::string buffer(sizeof(ipt_get_entries) + info.size, '\0');
    std::memcpy(buffer.data(), info.name, sizeof info.name);
    std::memcpy(&buffer[offsetof(ipt_get_entries, size)], &info.size, sizeof info.size);
    const int result = read_option(IPT_SO_GET_ENTRIES, buffer.data(), buffer.size());
    // Another program has replaced the table meanwhile.
    if (result < 0 && errno == EAGAIN) continue;
    check_system_call(result, kContext);
    return buffer.substr(sizeof(ipt_get_entries));
  }
}

void parse_selector(Family family, const auto& selector, NatRule& rule) {
  const auto add_link_match = [&](bool is_input, const char* name, const auto& mask) {
    const int flag = is_input ? IPT_INV_VIA_IN : IPT_INV_VIA_OUT;
    const std::string pattern(name, std::ranges::count(mask, UINT8_MAX));
    rule.link_matches.push_back({is_input, (selector.invflags & flag) != 0, {pattern}});
  };
  add_link_match(true, selector.iniface, selector.iniface_mask);
  add_link_match(false, selector.outiface, selector.outiface_mask);
  const auto parse_field = [&](const auto& field) {
    return load_address(family, reinterpret_cast<const std::uint8_t*>(&field));
  };
  const Address source_mask = parse_field(selector.smsk);
  const Address destination_mask = parse_field(selector.dmsk);
  const auto add_condition = [&](const char* field, const auto& value, const auto& mask, int flag) {
    const auto get_bits = [](const auto& bytes) {
      return make_interval({reinterpret_cast<const char*>(&bytes), sizeof bytes}).first;
    };
    if (get_bits(mask) == 0) return;
    const bool is_inverted = (selector.invflags & flag) != 0;
    const Uint128 host_bits = ~get_bits(mask);
    const bool is_interval = !is_inverted && (host_bits & (host_bits + 1)) == 0;
    rule.conditions.push_back(
        {fmt::format("{} {} {} {}", field, get_bits(value), host_bits, is_inverted),
         is_interval ? field : "",
         {{get_bits(value), get_bits(value) | host_bits}}});
  };
  add_condition("source", selector.src, selector.smsk, IPT_INV_SRCIP);
  add_condition("destination", selector.dst, selector.dmsk, IPT_INV_DSTIP);
  if (selector.proto != 0)
    add_condition("protocol", std::uint8_t(selector.proto), std::uint8_t{UINT8_MAX}, XT_INV_PROTO);
  if ((selector.invflags & IPT_INV_SRCIP) != 0) {
    rule.has_opaque_condition = true;
  } else if (source_mask.value != 0) {
    rule.sources = std::vector{apply_mask(parse_field(selector.src), source_mask)};
  }
  if (destination_mask.value != 0 && (selector.invflags & IPT_INV_DSTIP) == 0)
    rule.destinations = std::vector{apply_mask(parse_field(selector.dst), destination_mask)};
}

void parse_matches(std::string_view matches, NatRule& rule) {
  while (!matches.empty()) {
    const auto header = load_value<xt_entry_match>(matches, 0).u.user;
    if (std::string_view(header.name) != "comment") {
      rule.conditions.push_back({std::string(matches.substr(0, header.match_size))});
      rule.has_opaque_condition |= !is_header_match(header.name);
    }
    matches = matches.substr(header.match_size);
  }
}

/// A chain has the offset of its first entry as its name, because a jump has no other.
template <typename Entry>
NatTable read_table(Family family, const char* program, int goto_flag) {
  ipt_getinfo info{};
  const std::string entries = read_entries(family, info);
  NatTable table;
  std::map<std::size_t, std::string> names_by_offset;
  for (const auto& [hook, name] : {std::pair(NF_INET_PRE_ROUTING, "PREROUTING"),
                                   {NF_INET_LOCAL_IN, "INPUT"},
                                   {NF_INET_LOCAL_OUT, "OUTPUT"},
                                   {NF_INET_POST_ROUTING, "POSTROUTING"}}) {
    names_by_offset[info.hook_entry[hook]] = name;
    table.base_chains.emplace(hook, std::to_string(info.hook_entry[hook]));
  }
  for (std::size_t offset = 0, chain_offset = 0; offset < entries.size();) {
    if (names_by_offset.contains(offset)) chain_offset = offset;
    const auto entry = load_value<Entry>(entries, offset);
    const std::string_view bytes = std::string_view(entries).substr(offset, entry.next_offset);
    offset += entry.next_offset;
    const std::string target = load_value<xt_entry_target>(bytes, entry.target_offset).u.user.name;
    const std::size_t data_offset = entry.target_offset + sizeof(xt_entry_target);
    if (target == XT_ERROR_TARGET) {
      names_by_offset[offset] = &bytes[data_offset];
      continue;
    }
    std::vector<NatRule>& rules = table.rules_by_chain[std::to_string(chain_offset)];
    NatRule rule{fmt::format("the NAT rule with number {} in chain {} of {}", rules.size() + 1,
                             names_by_offset[chain_offset], program)};
    parse_selector(family, get_selector(entry), rule);
    parse_matches(bytes.substr(sizeof entry, entry.target_offset - sizeof entry), rule);
    rule.action = parse_nat_action(target);
    // The standard target has no name.
    if (target.empty()) {
      const int verdict = load_value<int>(bytes, data_offset);
      rule.target_chain = std::to_string(verdict);
      if (verdict < 0) {
        rule.action = Action::kReturn;
      } else if (std::cmp_not_equal(verdict, offset)) {
        rule.action = (get_selector(entry).flags & goto_flag) != 0 ? Action::kGoto : Action::kJump;
      }
    }
    rules.push_back(std::move(rule));
  }
  return table;
}

}  // namespace

bool has_legacy_nat_table(Family family) {
  std::ifstream file(family == Family::kIpv4 ? "/proc/net/ip_tables_names"
                                             : "/proc/net/ip6_tables_names");
  const std::istream_iterator<std::string> end;
  return std::find({file}, end, "nat") != end;
}

NatTable read_legacy_nat_table(Family family) {
  return family == Family::kIpv4 ? read_table<ipt_entry>(family, "iptables-legacy", IPT_F_GOTO)
                                 : read_table<ip6t_entry>(family, "ip6tables-legacy", IP6T_F_GOTO);
}

}  // namespace zanmere::gateway
