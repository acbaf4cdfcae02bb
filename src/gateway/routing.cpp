#include "gateway/routing.h"

#include <fmt/core.h>

#include "gateway/marked_copies.h"
#include "gateway/routing_rule.h"
#include "gateway/sysctls.h"

namespace zanmere::gateway {
namespace {

constexpr std::uint32_t kDefaultRulePriority = 7301;
constexpr std::uint32_t kMainRulePriority = 32766;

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

  std::string fault = configure_marked_copies(socket, family);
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
  if (!settings.interior_links.empty())
    rules.insert({.priority = priority, .table = kInsideTable, .output_link = kInsideDevice});
  // The firewall marks ARP requests, so that the host's own routes apply. The reverse path filter
  // looks a request up with the link of its target as the input link.
  const std::uint32_t arp_mask =
      family == Family::kIpv4 && !list_proxy_arp_links(settings).empty() ? kAdmitMark : 0;
  for (const auto& link : settings.inside_links)
    rules.insert(Rule{priority, kInsideTable, link, "", 0, arp_mask});
  for (const auto& link : settings.upstream_links) {
    const std::uint32_t mask = settings.interior_links.contains(link) ? kRedirectMark : 0;
    rules.insert(Rule{priority, kUpstreamTable, link, "", 0, mask | arp_mask});
    if (mask != 0) rules.insert(Rule{priority, kInsideTable, link, "", mask, mask});
  }

  if (fault.empty()) fault = describe_input_link_rule(entries, settings);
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

bool has_mark_rules(NetlinkSocket& socket) {
  return std::ranges::any_of(list_rules(socket, Family::kIpv4), [](const NetlinkMessage& entry) {
    const Rule rule = parse_rule(entry);
    return rule.mark_mask != 0 && !rule.is_own() && !rule.is_marked_copy();
  });
}

std::string find_rule_conflict(NetlinkSocket& socket, Family family, const Settings& settings) {
  const std::vector<NetlinkMessage> entries = list_rules(socket, family);
  const std::string conflict = find_mark_conflict(entries);
  return conflict.empty() ? describe_input_link_rule(entries, settings) : conflict;
}

void remove_routing(NetlinkSocket& socket, Family family) {
  set_rules(socket, family, list_rules(socket, family), {});
  remove_marked_copies(socket, family);
  for (const std::uint32_t table : {kInsideTable, kUpstreamTable}) {
    set_table(socket, family, table, /*device_index=*/0);
  }
}

}  // namespace zanmere::gateway
