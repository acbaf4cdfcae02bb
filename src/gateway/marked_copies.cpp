#include "gateway/marked_copies.h"

#include <fmt/core.h>

#include <optional>

#include "gateway/routing_rule.h"

namespace zanmere::gateway {
namespace {

constexpr std::uint32_t kOwnMarks = kAdmitMark | kRedirectMark;
/// The local table and the gateway's rules need a priority each before that of a copy.
constexpr std::uint32_t kMinCopyPriority = 2;

/// The rules of each priority, in the kernel's order.
using RuleGroups = std::map<std::uint32_t, std::vector<NetlinkMessage>>;

struct CopyPlan {
  RuleGroups copies;
  std::string conflict;
};

bool can_links_match_output(const Rule& rule) {
  return (rule.input_link.empty() || is_device_name(rule.input_link)) && rule.output_link.empty();
}

bool needs_copy(const NetlinkMessage& entry) {
  const Rule rule = parse_rule(entry);
  return (rule.mark_mask & kOwnMarks) != 0 && (rule.mark & kOwnMarks) == 0 &&
         can_links_match_output(rule);
}

/// The copy has the action of `entry`, or jumps to `goto_priority` if that is present.
NetlinkMessage make_copy(const NetlinkMessage& entry, std::uint32_t priority,
                         std::optional<std::uint32_t> goto_priority) {
  /// Exceeds `FRA_MAX`, because a newer kernel has more selectors.
  constexpr int kMaxAttributeType = 63;
  const Rule rule = parse_rule(entry);
  auto [header, attributes] = entry.parse_payload<fib_rule_hdr>();
  header.flags = 0;
  std::map<int, std::uint32_t> values{{FRA_PRIORITY, priority},
                                      {FRA_FWMARK, rule.mark | kAdmitMark},
                                      {FRA_FWMASK, (rule.mark_mask & ~kOwnMarks) | kAdmitMark}};
  if (goto_priority) {
    header.action = FR_ACT_GOTO;
    values.insert({{FRA_GOTO, *goto_priority}, {FRA_TABLE, 0}});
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

// The kernel adds a rule after all others of its priority. A copy therefore either follows the
// group of its rule, or is early: it has the preceding priority. The copy of a rule with `not` is
// early, and jumps to the next group.
CopyPlan plan_copies(const std::vector<NetlinkMessage>& entries) {
  RuleGroups groups;
  std::set<std::uint32_t> goto_priorities;
  for (const NetlinkMessage& entry : entries) {
    const HostRule rule = parse_host_rule(entry);
    if (rule.is_own() || rule.is_marked_copy()) continue;
    std::vector<NetlinkMessage>& group = groups[rule.priority];
    if (!rule.is_inverted && !can_links_match_output(rule)) continue;
    group.push_back(entry);
    goto_priorities.insert(entry.parse_payload<fib_rule_hdr>().second.get_value(FRA_GOTO));
  }

  CopyPlan plan;
  // Where the following group starts, including its early copies.
  std::optional<std::uint32_t> next_priority;
  for (auto group = groups.rbegin(); group != groups.rend(); ++group) {
    const auto& [priority, rules] = *group;
    std::uint32_t start_priority = priority;
    for (auto entry = rules.end(); entry != rules.begin();) {
      if (!needs_copy(*--entry)) continue;
      const HostRule rule = parse_host_rule(*entry);
      const bool is_early = rule.is_inverted || !std::all_of(entry, rules.end(), needs_copy);
      const bool can_be_early = priority > kMinCopyPriority &&
                                !goto_priorities.contains(priority) &&
                                (rule.is_inverted ? rules.size() == 1 && next_priority > priority
                                                  : std::all_of(rules.begin(), entry, needs_copy));
      if (is_early && !can_be_early) {
        plan.conflict = fmt::format(
            "the routing rule with priority {} and fwmark {:#x} misses the packets that return "
            "from the router; change it to fwmark {:#x}/{:#x}",
            priority, rule.mark, rule.mark, rule.mark_mask & ~kOwnMarks);
        continue;
      }
      if (is_early) start_priority = priority - 1;
      const std::uint32_t copy_priority = is_early ? start_priority : priority;
      std::vector<NetlinkMessage>& copies = plan.copies[copy_priority];
      copies.insert(copies.begin(), make_copy(*entry, copy_priority,
                                              rule.is_inverted ? next_priority : std::nullopt));
    }
    next_priority = start_priority;
  }
  return plan;
}

/// Replaces all copies of a priority unless they equal `expected` and follow the host's rules.
void set_copies(NetlinkSocket& socket, const std::vector<NetlinkMessage>& entries,
                RuleGroups expected) {
  RuleGroups existing;
  std::set<std::uint32_t> misordered_priorities;
  for (const NetlinkMessage& entry : entries) {
    const Rule rule = parse_rule(entry);
    if (rule.is_marked_copy()) {
      existing[rule.priority].push_back(entry);
    } else if (!rule.is_own() && existing.contains(rule.priority)) {
      misordered_priorities.insert(rule.priority);
    }
  }
  std::vector<NetlinkMessage> obsolete_copies;
  for (const auto& [priority, copies] : existing) {
    if (!misordered_priorities.contains(priority) &&
        std::ranges::equal(copies, expected[priority], {}, parse_host_rule, parse_host_rule)) {
      expected.erase(priority);
    } else {
      obsolete_copies.insert(obsolete_copies.end(), copies.begin(), copies.end());
    }
  }
  for (const auto& [priority, copies] : expected) {
    for (const NetlinkMessage& copy : copies)
      socket.apply_change(copy, kRulesSubject, NLM_F_CREATE);
  }
  // A deletion removes the first rule that matches, which is the obsolete one.
  for (const auto& entry : obsolete_copies) socket.delete_entry(entry, RTM_DELRULE, kRulesSubject);
}

}  // namespace

std::string find_mark_conflict(const std::vector<NetlinkMessage>& entries) {
  return plan_copies(entries).conflict;
}

std::string configure_marked_copies(NetlinkSocket& socket, Family family) {
  const std::vector<NetlinkMessage> entries = list_rules(socket, family);
  CopyPlan plan = plan_copies(entries);
  set_copies(socket, entries, std::move(plan.copies));
  return plan.conflict;
}

void remove_marked_copies(NetlinkSocket& socket, Family family) {
  set_copies(socket, list_rules(socket, family), {});
}

}  // namespace zanmere::gateway
