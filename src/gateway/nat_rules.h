#pragma once

#include <optional>

#include "gateway/netlink.h"

// Reads the host's nftables rules for NAT, including those of iptables-nft.

namespace zanmere::gateway {

struct LinkMatch {
  bool is_input = false;
  bool is_inverted = false;
  /// Each is a name with a terminating null character, or the prefix of a wildcard.
  std::vector<std::string> patterns;

  [[nodiscard]] bool matches_link(const std::string& name) const;
};

struct NatRule {
  enum class Action : std::uint8_t { kNone, kTranslate, kMasquerade, kJump, kGoto, kReturn, kEnd };

  /// Identifies the rule for the operator.
  std::string description;
  std::vector<LinkMatch> link_matches;
  /// All other conditions, in a form that is only good for comparisons.
  std::string conditions;
  /// Whether a condition depends on more than the packet's headers, for example on its mark.
  bool has_stateful_condition = false;
  /// The first address of the one prefix that the source must be in.
  std::optional<Address> source;
  /// The one destination that the rule requires.
  std::optional<Address> destination;
  Action action = Action::kNone;
  /// For `kJump` and `kGoto`.
  std::string target_chain;
};

/// A table that has a chain of type "nat" with rules.
struct NatTable {
  /// The names of those chains, by their hook, such as `NF_INET_PRE_ROUTING`.
  std::multimap<std::uint32_t, std::string> base_chains;
  std::map<std::string, std::vector<NatRule>> rules_by_chain;
};

/// `name` is that of an nftables expression or an iptables target. Returns `kNone` for most.
[[nodiscard]] NatRule::Action parse_nat_action(const std::string& name);

/// Throws `std::system_error`.
[[nodiscard]] std::vector<NatTable> list_nat_tables(NetlinkSocket& socket);

}  // namespace zanmere::gateway
