#pragma once

#include <optional>

#include "gateway/nat_condition.h"
#include "gateway/netlink.h"

// Reads the host's nftables rules for NAT, including those of iptables-nft.

namespace zanmere::gateway {

struct LinkMatch {
  bool is_input = false;
  bool is_inverted = false;
  /// Each is a name with a terminating null character, or the prefix of a wildcard.
  std::vector<std::string> patterns;
  /// The names of a set with wildcards.
  std::vector<NatCondition::Interval> intervals;

  [[nodiscard]] bool matches_link(const std::string& name) const;
};

struct NatRule {
  enum class Action : std::uint8_t { kNone, kTranslate, kMasquerade, kJump, kGoto, kReturn, kEnd };

  /// Identifies the rule for the operator.
  std::string description;
  std::vector<LinkMatch> link_matches;
  /// All other conditions.
  std::vector<NatCondition> conditions;
  /// Whether a condition may exclude all transit packets in a way that is not examined, for example
  /// by their mark or their socket's owner.
  bool has_opaque_condition = false;
  /// The prefixes that the address must be in, or absent for any. Of a range or an element of a
  /// set, only the first address is included.
  std::optional<std::vector<Prefix>> sources;
  std::optional<std::vector<Prefix>> destinations;
  Action action = Action::kNone;
  /// For `kJump` and `kGoto`.
  std::string target_chain;
};

/// A table that has a chain of type "nat" with rules.
struct NatTable {
  /// The names of those chains, by their hook, such as `NF_INET_PRE_ROUTING`.
  std::multimap<std::uint32_t, std::string> base_chains;
  std::map<std::string, std::vector<NatRule>> rules_by_chain;
  /// A change during the listing has skipped or repeated a rule.
  bool is_inconsistent = false;
};

/// Returns the prefix of the addresses that equal `address` in the leading bits that `mask` has.
[[nodiscard]] Prefix apply_mask(const Address& address, const Address& mask);

/// `name` is that of an nftables expression or an iptables target. Returns `kNone` for most.
[[nodiscard]] NatRule::Action parse_nat_action(const std::string& name);

/// Returns whether the iptables match extension `name` tests only the transport header.
[[nodiscard]] bool is_header_match(std::string_view name);

// These throw `std::system_error`.

/// Returns a counter of the nftables transactions of all programs.
[[nodiscard]] std::uint32_t read_nftables_generation(NetlinkSocket& socket);
/// Reads no rules, so that its cost does not depend on their number.
[[nodiscard]] bool has_nat_chains(NetlinkSocket& socket);
/// Omits dormant tables.
[[nodiscard]] std::vector<NatTable> list_nat_tables(NetlinkSocket& socket);

}  // namespace zanmere::gateway
