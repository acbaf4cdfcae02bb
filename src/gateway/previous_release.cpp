#include "gateway/previous_release.h"

#include <fmt/core.h>
#include <linux/fib_rules.h>
#include <linux/rtnetlink.h>
#include <linux/xfrm.h>

#include <boost/algorithm/string.hpp>
#include <sstream>

#include "gateway/attachment.h"
#include "gateway/firewall.h"
#include "gateway/sysctls.h"

namespace zanmere::gateway {
namespace {

constexpr std::array<std::uint32_t, 2> kRoutingTables{7301, 7302};
constexpr std::uint32_t kAdmitMark = 0x2000'0000;
constexpr std::uint32_t kIngressMark = kAdmitMark | 0x7301;

std::vector<NetlinkMessage> list_previous_rules(NetlinkSocket& socket) {
  std::vector<NetlinkMessage> rules;
  for (const Family family : list_kernel_families()) {
    const NetlinkMessage query(RTM_GETRULE, fib_rule_hdr{.family = to_socket_family(family)});
    for (const NetlinkMessage& rule : socket.list_entries(query, "the routing rules")) {
      const NetlinkAttributes attributes = rule.parse_payload<fib_rule_hdr>().second;
      const bool is_marked_copy =
          attributes.get_value<std::uint8_t>(FRA_PROTOCOL) == RTPROT_KERNEL &&
          (attributes.get_value(FRA_FWMARK) & kAdmitMark) != 0;
      if (is_marked_copy || std::ranges::count(kRoutingTables, attributes.get_value(FRA_TABLE)) > 0)
        rules.push_back(rule);
    }
  }
  return rules;
}

bool is_previous_policy(const xfrm_userpolicy_info& header, const NetlinkAttributes& attributes) {
  const bool allows_device = header.sel.ifindex != 0 && header.dir == XFRM_POLICY_FWD &&
                             header.action == XFRM_POLICY_ALLOW && !attributes.contains(XFRMA_TMPL);
  const auto mark = attributes.get_value<xfrm_mark>(XFRMA_MARK);
  const bool tests_mark = mark.m == kAdmitMark || mark.v == kIngressMark;
  // A host that has not been booted since release 0.3.0 has the priority 7301.
  if (header.priority == UINT32_MAX || header.priority == 7301) return allows_device || tests_mark;
  return header.priority == 0 && tests_mark;
}

/// Returns the rules of iptables-legacy, if it is installed, in the layout of an nftables listing.
std::string list_legacy_rules() {
  constexpr const char* kCommand = R"(for name in iptables ip6tables; do
    $name-legacy-save 2> /dev/null | sed -E -e "s/^[*](.*)/table $name \1 {/; s/zm-[+]/zm-*/g" \
      -e 's/( -[io]) ([^ ]+)/\1 "\2"/g; s/^-A ([^ ]+)/chain \1 {\n/'; done)";
  // NOLINTNEXTLINE(bugprone-command-processor): the command is a constant.
  const std::unique_ptr<FILE, int (*)(FILE*)> output(popen(kCommand, "re"), pclose);
  return read_file(fmt::format("/proc/self/fd/{}",
                               check_system_call(output ? fileno(output.get()) : -1, "popen")));
}

}  // namespace

void set_forwarding_blocked(bool is_blocked, Changes& changes) {
  constexpr const char* kSubject = "the default XFRM policy, which needs Linux 6.1 or later";
  NetlinkSocket socket(NETLINK_XFRM, &changes);
  const std::uint8_t action = is_blocked ? XFRM_USERPOLICY_BLOCK : XFRM_USERPOLICY_ACCEPT;
  const NetlinkMessage reply =
      socket.read_entry({XFRM_MSG_GETDEFAULT, xfrm_userpolicy_default{}}, kSubject);
  if (reply.parse_payload<xfrm_userpolicy_default>().first.fwd != action)
    socket.apply_change({XFRM_MSG_SETDEFAULT, xfrm_userpolicy_default{.fwd = action}}, kSubject);
}

std::vector<std::string> list_device_rules(NetlinkSocket& socket, const Settings& settings) {
  if (settings.is_converted || list_previous_rules(socket).empty()) return {};
  std::vector<std::string> links;
  for (const std::string& link : list_transit_links(settings)) links.push_back('"' + link + '"');
  // By chain and by the rule without its links: the rules, and whether any of them names a link.
  std::map<std::string, std::pair<std::vector<std::string>, bool>> groups;
  std::istringstream lines(list_ruleset() + list_legacy_rules());
  std::string table;
  std::string chain;
  for (std::string line; std::getline(lines >> std::ws, line);) {
    if (line.ends_with(" {"))
      (line.starts_with("table ") ? table : chain) = line.substr(0, line.size() - 2);
    if (table.ends_with(" zanmere")) continue;
    const std::string location = fmt::format("{}, {}: ", table, chain);
    std::string pattern = line;
    for (const std::string& link : links) boost::replace_all(pattern, link, "");
    const bool names_link = pattern != line;
    for (const char* device : {kInsideDevice, kUpstreamDevice, "zm-*"})
      boost::replace_all(pattern, fmt::format("\"{}\"", device), "");
    if (pattern == line) continue;
    std::erase_if(pattern, boost::is_any_of("{, }"));
    auto& [rules, has_link] = groups[location + pattern];
    rules.push_back(location + line);
    has_link |= names_link;
  }
  std::vector<std::string> result;
  for (const auto& [pattern, group] : groups) {
    if (!group.second) result.insert(result.end(), group.first.begin(), group.first.end());
  }
  return result;
}

void remove_previous_routing(NetlinkSocket& socket, const Links& links, Changes& changes) {
  const std::vector<NetlinkMessage> rules = list_previous_rules(socket);
  if (rules.empty()) return;
  set_forwarding_blocked(true, changes);
  for (const NetlinkMessage& rule : rules)
    socket.delete_entry(rule, RTM_DELRULE, "the routing rules");
  for (const Family family : list_kernel_families()) {
    for (const std::uint32_t table : kRoutingTables) {
      const std::string name = fmt::format("routing table {}", table);
      NetlinkMessage query(RTM_GETROUTE, rtmsg{.rtm_family = to_socket_family(family)});
      query.add_value(RTA_TABLE, table);
      for (const auto& route : socket.list_entries(query, name))
        socket.delete_entry(route, RTM_DELROUTE, name);
    }
  }
  for (const int index : find_link_indices(links, {kInsideDevice, kUpstreamDevice}))
    delete_filters(socket, index);
}

void remove_previous_policies(Changes& changes) {
  constexpr const char* kSubject = "the XFRM policies";
  NetlinkSocket socket(NETLINK_XFRM, &changes);
  for (const auto& entry :
       socket.list_entries({XFRM_MSG_GETPOLICY, xfrm_userpolicy_id{}}, kSubject)) {
    const auto [header, attributes] = entry.parse_payload<xfrm_userpolicy_info>();
    if (!is_previous_policy(header, attributes)) continue;
    NetlinkMessage request(XFRM_MSG_DELPOLICY,
                           xfrm_userpolicy_id{.index = header.index, .dir = header.dir});
    request.add_value(XFRMA_MARK, attributes.get_value<xfrm_mark>(XFRMA_MARK));
    socket.apply_change(request, kSubject);
  }
}

}  // namespace zanmere::gateway
