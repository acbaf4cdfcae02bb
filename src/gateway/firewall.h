#pragma once

#include "gateway/links.h"

namespace zanmere::gateway {

/// Returns the nftables table "zanmere" of `family`. Requires both devices in `links`.
[[nodiscard]] std::string format_firewall_table(Family family, const Settings& settings,
                                                const Links& links, const HostAddresses& addresses);

/// The kernel's nftables tables named "zanmere".
class Firewall {
 public:
  Firewall();

  /// Replaces them with `tables` in one transaction, unless this object has loaded the same text
  /// and nobody has changed them since. Throws `std::runtime_error`.
  void load_tables(const std::string& tables, Changes& changes);
  void delete_tables();

 private:
  /// Returns a counter of the transactions of all programs.
  std::uint32_t read_generation();

  NetlinkSocket socket_;
  std::string loaded_tables_;
  /// How the kernel lists `loaded_tables_`, and the last generation in which it did so.
  std::string listing_;
  std::uint32_t verified_generation_ = 0;
};

}  // namespace zanmere::gateway
