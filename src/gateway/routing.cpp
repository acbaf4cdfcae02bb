#include "gateway/routing.h"

#include <fmt/core.h>
#include <linux/fib_rules.h>
#include <linux/rtnetlink.h>

#include "gateway/constants.h"

namespace zanmere::gateway {
namespace {

constexpr std::uint32_t kDefaultRulePriority = 7301;
constexpr std::uint32_t kMainRulePriority = 32766;
/// systemd-networkd deletes the rules and routes of every other protocol when it starts.
constexpr std::uint8_t kProtocol = RTPROT_KERNEL;
constexpr const char* kRulesSubject = "the routing rules";

struct Rule {
  std::uint32_t priority = 0;
  std::uint32_t table = 0;
  std::string input_link;
  std::string output_link;
  std::uint32_t mark = 0;
  std::uint32_t mark_mask = 0;
  std::uint8_t action = FR_ACT_TO_TBL;
  std::uint8_t protocol = kProtocol;

  [[nodiscard]] bool is_own() const { return table == kInsideTable || table == kUpstreamTable; }
  /// Returns whether `make_marked_copy` has made it.
  [[nodiscard]] bool is_marked_copy() const {
    return protocol == kProtocol && (mark & kAdmitMark) != 0;
  }
  /// Returns whether a packet that matches it could be forwarded without reaching later rules.
  /// The rule of the VRFs has no table, and matches no listed link.
  [[nodiscard]] bool can_bypass_devices() const {
    return action == FR_ACT_GOTO || (action == FR_ACT_TO_TBL && !is_own() &&
                                     table != RT_TABLE_LOCAL && table != RT_TABLE_UNSPEC);
  }
  auto operator<=>(const Rule&) const = default;
};

Rule parse_rule(const NetlinkMessage& entry) {
  const auto [header, attributes] = entry.parse_payload<fib_rule_hdr>();
  return {.priority = attributes.get_value(FRA_PRIORITY),
          .table = attributes.get_value(FRA_TABLE),
          .input_link = attributes.get_string(FRA_IIFNAME),
          .output_link = attributes.get_string(FRA_OIFNAME),
          .mark = attributes.get_value(FRA_FWMARK),
          .mark_mask = attributes.get_value(FRA_FWMASK),
          .action = header.action,
          .protocol = attributes.get_value<std::uint8_t>(FRA_PROTOCOL)};
}

/// A rule with the selectors that the gateway's own rules never have.
struct HostRule : Rule {
  Prefix source;
  Prefix destination;
  std::uint8_t tos = 0;
  bool is_inverted = false;
  /// The types and payloads of all other attributes that restrict the rule.
  std::set<std::pair<int, std::string>> selectors;

  /// Returns whether this rule matches every packet that `other` does, apart from the input link.
  [[nodiscard]] bool covers_rule(const HostRule& other) const {
    return is_inverted == other.is_inverted && source.contains(other.source) &&
           destination.contains(other.destination) && (tos == 0 || tos == other.tos) &&
           std::ranges::includes(other.selectors, selectors);
  }
  bool operator==(const HostRule&) const = default;
};

HostRule parse_host_rule(const NetlinkMessage& entry) {
  const auto [header, attributes] = entry.parse_payload<fib_rule_hdr>();
  const Family family = from_socket_family(header.family);
  HostRule rule{parse_rule(entry),
                {attributes.get_address(FRA_SRC, family), header.src_len},
                {attributes.get_address(FRA_DST, family), header.dst_len},
                header.tos,
                (header.flags & FIB_RULE_INVERT) != 0};
  for (const int type : {FRA_FWMARK, FRA_FWMASK, FRA_OIFNAME, FRA_TUN_ID, FRA_UID_RANGE,
                         FRA_IP_PROTO, FRA_SPORT_RANGE, FRA_DPORT_RANGE, FRA_GOTO}) {
    if (attributes.contains(type)) rule.selectors.emplace(type, attributes.get_payload(type));
  }
  return rule;
}

/// Returns the rules in the order in which the kernel tries them.
std::vector<NetlinkMessage> list_rules(NetlinkSocket& socket, Family family) {
  return socket.list_entries({RTM_GETRULE, fib_rule_hdr{.family = to_socket_family(family)}},
                             kRulesSubject);
}

void add_rule(NetlinkSocket& socket, Family family, const Rule& rule) {
  NetlinkMessage request(RTM_NEWRULE,
                         fib_rule_hdr{.family = to_socket_family(family), .action = rule.action});
  request.add_value(FRA_PRIORITY, rule.priority);
  request.add_value(FRA_TABLE, rule.table);
  request.add_value(FRA_PROTOCOL, rule.protocol);
  request.add_value(FRA_FWMARK, rule.mark);
  request.add_value(FRA_FWMASK, rule.mark_mask);
  if (!rule.input_link.empty()) request.add_string(FRA_IIFNAME, rule.input_link);
  if (!rule.output_link.empty()) request.add_string(FRA_OIFNAME, rule.output_link);
  socket.apply_change(request, kRulesSubject, NLM_F_CREATE);
}

/// Returns a priority after local delivery and, if possible, before the host's other tables. Those
/// then apply to a packet when it returns from the router.
std::uint32_t choose_priority(const std::vector<NetlinkMessage>& entries) {
  std::uint32_t priority = kDefaultRulePriority;
  std::optional<std::uint32_t> local_priority;
  for (const NetlinkMessage& entry : entries) {
    const Rule rule = parse_rule(entry);
    if (rule.table == RT_TABLE_LOCAL && !local_priority) local_priority = rule.priority;
    if (rule.can_bypass_devices()) priority = std::min(priority, std::max(rule.priority, 1U) - 1);
  }
  return std::max(priority, local_priority.value_or(0));
}

/// A packet returns from the router on a device, where a rule for its input link no longer matches.
std::string describe_input_link_rule(const std::vector<NetlinkMessage>& entries,
                                     const Settings& settings) {
  std::vector<HostRule> rules;
  std::ranges::transform(entries, std::back_inserter(rules), parse_host_rule);
  const std::uint32_t priority = choose_priority(entries);
  // A packet reaches the main table anyway, unless a rule for another table intervenes.
  const auto is_main = [](const Rule& rule) { return rule.table == RT_TABLE_MAIN; };
  std::erase_if(rules, [](const Rule& rule) {
    return rule.is_own() || rule.is_marked_copy() ||
           (rule.priority > kMainRulePriority && rule.input_link.empty());
  });
  if (!rules.empty() && rules.back().priority == kMainRulePriority) {
    while (!rules.empty() && is_main(rules.back()) && !is_device_name(rules.back().input_link))
      rules.pop_back();
  }
  for (const HostRule& rule : rules) {
    const bool is_upstream = settings.upstream_links.contains(rule.input_link);
    if (rule.table == RT_TABLE_LOCAL || rule.priority < priority ||
        (!is_upstream && !settings.inside_links.contains(rule.input_link)))
      continue;
    const char* device = is_upstream ? kInsideDevice : kUpstreamDevice;
    const auto is_counterpart = [&](const HostRule& other) {
      return other.input_link == device && other.action == rule.action &&
             other.table == rule.table && other.covers_rule(rule);
    };
    if (std::ranges::none_of(rules, is_counterpart)) {
      return fmt::format(
          "the routing rule with priority {} and iif {} misses the packets that return from the "
          "router; add the same rule with iif {}",
          rule.priority, rule.input_link, device);
    }
  }
  return {};
}

/// Adds before it deletes, so that moving the rules loses no packet.
void set_rules(NetlinkSocket& socket, Family family, const std::vector<NetlinkMessage>& entries,
               std::set<Rule> expected) {
  std::vector<NetlinkMessage> obsolete_entries;
  for (const NetlinkMessage& entry : entries) {
    const Rule rule = parse_rule(entry);
    if (rule.is_own() && expected.erase(rule) == 0) obsolete_entries.push_back(entry);
  }
  for (const Rule& rule : expected) add_rule(socket, family, rule);
  for (const auto& entry : obsolete_entries) socket.delete_entry(entry, RTM_DELRULE, kRulesSubject);
}

/// The router's output has the gateway's mark bits while it is routed. If the `fwmark` mask of
/// `entry` includes them, this returns a rule that gives the output the result of `entry`.
std::optional<NetlinkMessage> make_marked_copy(const NetlinkMessage& entry,
                                               const std::multiset<std::uint32_t>& priorities,
                                               bool is_first_of_priority) {
  constexpr std::uint32_t kOwnMarks = kAdmitMark | kRedirectMark;
  /// Exceeds `FRA_MAX`, because a newer kernel has more selectors.
  constexpr int kMaxAttributeType = 63;
  const HostRule rule = parse_host_rule(entry);
  if (rule.is_own() || (rule.mark_mask & kOwnMarks) == 0 || (rule.mark & kOwnMarks) != 0 ||
      (!rule.input_link.empty() && !is_device_name(rule.input_link)))
    return std::nullopt;
  auto [header, attributes] = entry.parse_payload<fib_rule_hdr>();
  header.flags = 0;
  std::map<int, std::uint32_t> values{{FRA_FWMARK, rule.mark | kAdmitMark},
                                      {FRA_FWMASK, (rule.mark_mask & ~kOwnMarks) | kAdmitMark}};
  if (rule.is_inverted) {
    // The copy precedes the rule, and skips it.
    const auto next_priority = priorities.upper_bound(rule.priority);
    if (rule.priority <= 2 || next_priority == priorities.end()) return std::nullopt;
    header.action = FR_ACT_GOTO;
    values.insert({{FRA_PRIORITY, rule.priority - 1}, {FRA_GOTO, *next_priority}, {FRA_TABLE, 0}});
  } else if (is_first_of_priority && priorities.count(rule.priority) > 1 && rule.priority > 2) {
    // The kernel would add the copy after all other rules of the same priority.
    values[FRA_PRIORITY] = rule.priority - 1;
  }
  NetlinkMessage copy(RTM_NEWRULE, header);
  for (int type = 1; type <= kMaxAttributeType; ++type) {
    if (type == FRA_PROTOCOL) {
      copy.add_value(type, kProtocol);
    } else if (values.contains(type)) {
      copy.add_value(type, values.at(type));
    } else if (attributes.contains(type)) {
      copy.add_payload(type, attributes.get_payload(type));
    }
  }
  return copy;
}

/// Leaves exactly the marked copies that the host's rules need, or none unless `are_needed`.
void set_marked_copies(NetlinkSocket& socket, Family family, bool are_needed) {
  std::vector<NetlinkMessage> entries = list_rules(socket, family);
  std::multiset<std::uint32_t> priorities;
  std::vector<NetlinkMessage> obsolete_copies;
  for (const NetlinkMessage& entry : entries) {
    const Rule rule = parse_rule(entry);
    // A copy can be the target of a goto, but does not count as a further rule of its priority.
    if (!rule.is_marked_copy() || !priorities.contains(rule.priority))
      priorities.insert(rule.priority);
    if (rule.is_marked_copy()) obsolete_copies.push_back(entry);
  }
  if (!are_needed) entries.clear();
  std::optional<std::uint32_t> previous_priority;
  for (const NetlinkMessage& entry : entries) {
    const Rule rule = parse_rule(entry);
    if (rule.is_own() || rule.is_marked_copy()) continue;
    const std::optional<NetlinkMessage> copy = make_marked_copy(
        entry, priorities, std::exchange(previous_priority, rule.priority) != rule.priority);
    if (!copy) continue;
    const auto existing =
        std::ranges::find(obsolete_copies, parse_host_rule(*copy), parse_host_rule);
    if (existing != obsolete_copies.end()) {
      obsolete_copies.erase(existing);
    } else {
      socket.apply_change(*copy, kRulesSubject, NLM_F_CREATE);
    }
  }
  for (const auto& entry : obsolete_copies) socket.delete_entry(entry, RTM_DELRULE, kRulesSubject);
}

/// Leaves only a default route through the device with `device_index`, or nothing if that is 0.
void set_table(NetlinkSocket& socket, Family family, std::uint32_t table,
               std::uint32_t device_index) {
  const std::string name = fmt::format("routing table {}", table);
  NetlinkMessage query(RTM_GETROUTE, rtmsg{.rtm_family = to_socket_family(family)});
  query.add_value(RTA_TABLE, table);
  bool is_complete = device_index == 0;
  for (const auto& entry : socket.list_entries(query, name)) {
    const auto [header, attributes] = entry.parse_payload<rtmsg>();
    if (!is_complete && header.rtm_dst_len == 0 && header.rtm_src_len == 0 &&
        header.rtm_type == RTN_UNICAST && header.rtm_protocol == kProtocol &&
        attributes.get_value(RTA_OIF) == device_index) {
      is_complete = true;
      continue;
    }
    socket.delete_entry(entry, RTM_DELROUTE, name);
  }
  if (is_complete) return;
  NetlinkMessage request(RTM_NEWROUTE, rtmsg{.rtm_family = to_socket_family(family),
                                             .rtm_protocol = kProtocol,
                                             .rtm_type = RTN_UNICAST});
  request.add_value(RTA_TABLE, table);
  request.add_value(RTA_OIF, device_index);
  socket.apply_change(request, name, NLM_F_CREATE | NLM_F_REPLACE);
}

}  // namespace

std::string configure_routing(NetlinkSocket& socket, Family family, const Settings& settings,
                              const Links& links) {
  set_table(socket, family, kInsideTable, links.at(kInsideDevice).index);
  set_table(socket, family, kUpstreamTable, links.at(kUpstreamDevice).index);

  set_marked_copies(socket, family, /*are_needed=*/true);
  const std::vector<NetlinkMessage> entries = list_rules(socket, family);
  const std::uint32_t priority = choose_priority(entries);
  // The first two rules serve the host's own traffic, which the firewall selects.
  std::set<Rule> rules{
      {.priority = priority,
       .table = kInsideTable,
       .input_link = "lo",
       .mark = kRedirectMark,
       .mark_mask = kRedirectMark},
      {.priority = priority, .table = kUpstreamTable, .output_link = kUpstreamDevice}};
  for (const auto& link : settings.inside_links) rules.insert(Rule{priority, kInsideTable, link});
  for (const auto& link : settings.upstream_links) {
    const std::uint32_t mask = settings.interior_links.contains(link) ? kRedirectMark : 0;
    rules.insert(Rule{priority, kUpstreamTable, link, "", 0, mask});
    if (mask != 0) rules.insert(Rule{priority, kInsideTable, link, "", mask, mask});
  }

  std::string fault = describe_input_link_rule(entries, settings);
  bool has_local_rule = false;
  bool has_forwarding_rule = false;
  for (const NetlinkMessage& entry : entries) {
    const Rule rule = parse_rule(entry);
    has_local_rule |= rule.table == RT_TABLE_LOCAL;
    has_forwarding_rule |= rule.can_bypass_devices() && rule.table != RT_TABLE_DEFAULT;
    if (rule.can_bypass_devices() && rule.priority <= priority) {
      fault = fmt::format(
          "the routing rule with priority {} precedes the gateway's; give it a priority above {}",
          rule.priority, priority);
    }
  }
  // `ip rule flush` also deletes the kernel's own rules, without which the host routes nothing.
  if (!has_local_rule) rules.insert(Rule{0, RT_TABLE_LOCAL});
  if (!has_forwarding_rule) rules.insert(Rule{kMainRulePriority, RT_TABLE_MAIN});
  set_rules(socket, family, entries, std::move(rules));
  return fault;
}

std::string find_rule_conflict(NetlinkSocket& socket, Family family, const Settings& settings) {
  return describe_input_link_rule(list_rules(socket, family), settings);
}

void remove_routing(NetlinkSocket& socket, Family family) {
  set_rules(socket, family, list_rules(socket, family), {});
  set_marked_copies(socket, family, /*are_needed=*/false);
  for (const std::uint32_t table : {kInsideTable, kUpstreamTable}) {
    set_table(socket, family, table, /*device_index=*/0);
  }
}

}  // namespace zanmere::gateway
