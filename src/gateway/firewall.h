#pragma once

#include "gateway/netlink.h"
#include "gateway/settings.h"

namespace zanmere::gateway {

/// Returns whether nftables can name the link. It has no escapes in strings.
[[nodiscard]] bool is_supported_link_name(const std::string& name);

/// Returns the nftables tables "zanmere". They drop the packets that no program has checked, and
/// clamp the MSS of those that had a tag to fit `link_mtu`.
[[nodiscard]] std::string format_tables(const Settings& settings, std::uint32_t link_mtu);

/// Returns tables for a host without the programs. They admit packets only to the host itself: from
/// the inside, and to the unprotected addresses of the link of arrival.
[[nodiscard]] std::string format_closed_tables(const Settings& settings);

/// Returns the rules of all programs, without counters and the elements of sets.
[[nodiscard]] std::string list_ruleset();

/// The kernel's nftables tables named "zanmere".
class Firewall {
 public:
  explicit Firewall(Changes& changes) : changes_(changes) {}

  /// Replaces them with `tables` in one transaction, unless this object has loaded the same text
  /// and nobody has changed them since. Throws `std::runtime_error`.
  void load_tables(const std::string& tables);
  void delete_tables();

  /// Returns the packets of a counter, and resets it. "probes" has the watcher's probes that have
  /// passed the chains of all other programs. "unchecked" and "unrouted" have the packets that were
  /// dropped without a mark, and for their source. Requires that `load_tables` has just succeeded.
  std::uint64_t take_count(const std::string& counter_name);

 private:
  /// Returns a counter of the transactions of all programs.
  std::uint32_t read_generation();

  Changes& changes_;
  NetlinkSocket socket_{NETLINK_NETFILTER};
  std::string loaded_tables_;
  /// How the kernel lists `loaded_tables_`, and the last generation in which it did so.
  std::string listing_;
  std::uint32_t verified_generation_ = 0;
};

}  // namespace zanmere::gateway
