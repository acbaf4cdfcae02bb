#pragma once

#include "gateway/links.h"

namespace zanmere::gateway {

/// Returns the nftables table "zanmere" of `family`. Requires both devices in `links`. With
/// `marks_router_output`, every packet from the devices gets `kAdmitMark`.
[[nodiscard]] std::string format_firewall_table(Family family, const Settings& settings,
                                                const Links& links, const HostAddresses& addresses,
                                                bool marks_router_output);

/// Blocks the host's routing sessions on exactly `links`, until the next call or until the tables
/// are replaced. It makes no routing netlink request, so it does not wait for the kernel's RTNL
/// lock. It does nothing if the tables are absent. Thread-safe.
void block_routing_sessions(const std::set<std::string>& links);

/// The kernel's nftables tables named "zanmere".
class Firewall {
 public:
  explicit Firewall(Changes& changes) : changes_(changes) {}

  /// Replaces them with `tables` in one transaction, unless this object has loaded the same text
  /// and nobody has changed them since. Throws `std::runtime_error`.
  void load_tables(const std::string& tables);
  void delete_tables();

  /// Returns whether other programs' chains have dropped several forwarded packets, and passed
  /// none, since the last change of any table. Requires that `load_tables` has just succeeded.
  [[nodiscard]] bool is_traffic_blocked();

 private:
  /// The count of passed packets, and the generation.
  using Progress = std::pair<std::uint64_t, std::uint32_t>;

  std::uint64_t read_counter(const std::string& name);
  /// Returns a counter of the transactions of all programs.
  std::uint32_t read_generation();

  Changes& changes_;
  NetlinkSocket socket_{NETLINK_NETFILTER};
  std::string loaded_tables_;
  /// How the kernel lists `loaded_tables_`, and the last generation in which it did so.
  std::string listing_;
  std::uint32_t verified_generation_ = 0;
  Progress progress_;
  std::uint64_t entered_count_at_progress_ = 0;
};

}  // namespace zanmere::gateway
