#pragma once

#include "gateway/links.h"

namespace zanmere::gateway {

/// Returns whether nftables can name the link. It has no escapes in strings.
[[nodiscard]] bool is_supported_link_name(const std::string& name);

/// Returns the nftables table "zanmere" of `family`. Requires both devices in `links`. With
/// `marks_router_output`, every packet from the devices gets `kAdmitMark`.
[[nodiscard]] std::string format_firewall_table(Family family, const Settings& settings,
                                                const Links& links, const HostAddresses& addresses,
                                                bool marks_router_output);

/// The router's output before and after the chains of other programs. Its input never counts as
/// passed, and counts as entered only while those chains drop all of it.
struct ForwardCounts {
  std::uint64_t entered_count = 0;
  std::uint64_t passed_count = 0;
};

/// The kernel's nftables tables named "zanmere".
class Firewall {
 public:
  explicit Firewall(Changes& changes) : changes_(changes) {}

  /// Replaces them with `tables` in one transaction, unless this object has loaded the same text
  /// and nobody has changed them since. Throws `std::runtime_error`.
  void load_tables(const std::string& tables);
  void delete_tables();

  /// Returns the counts since the previous call. Requires that `load_tables` has just succeeded.
  [[nodiscard]] ForwardCounts take_new_counts();

 private:
  std::uint64_t read_counter(const std::string& name);
  /// Returns a counter of the transactions of all programs.
  std::uint32_t read_generation();

  Changes& changes_;
  NetlinkSocket socket_{NETLINK_NETFILTER};
  std::string loaded_tables_;
  /// How the kernel lists `loaded_tables_`, and the last generation in which it did so.
  std::string listing_;
  std::uint32_t verified_generation_ = 0;
  /// The values of the counters at the last `take_new_counts`.
  std::map<std::string, std::uint64_t> counts_;
};

}  // namespace zanmere::gateway
