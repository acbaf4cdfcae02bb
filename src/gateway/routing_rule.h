#pragma once

#include <linux/fib_rules.h>
#include <linux/rtnetlink.h>

#include <algorithm>

#include "gateway/constants.h"
#include "gateway/netlink.h"

// Reads the kernel's routing rules.

namespace zanmere::gateway {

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
  /// Returns whether `configure_marked_copies` has added it.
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

[[nodiscard]] Rule parse_rule(const NetlinkMessage& entry);
[[nodiscard]] HostRule parse_host_rule(const NetlinkMessage& entry);

/// Returns the rules in the order in which the kernel tries them.
[[nodiscard]] std::vector<NetlinkMessage> list_rules(NetlinkSocket& socket, Family family);

}  // namespace zanmere::gateway
