#pragma once

#include <optional>

#include "base/time.h"
#include "gateway/nat_rules.h"

namespace zanmere::gateway {

/// Finds out whether the host has NAT rules. The gateway's rules for translated packets would turn
/// connection tracking on, so no other host gets them.
class NatDetector {
 public:
  /// `generation` is that of nftables. Throws `std::system_error`.
  [[nodiscard]] bool has_nat_rules(std::uint32_t generation);
  /// Throws `std::system_error`. The result is valid until the next call.
  [[nodiscard]] const std::vector<NatTable>& list_tables();

 private:
  NetlinkSocket socket_{NETLINK_NETFILTER};
  /// The generation to which `has_nat_chains_` applies.
  std::optional<std::uint32_t> chains_generation_;
  bool has_nat_chains_ = false;
  /// The generation to which the first `nftables_count_` of `tables_` apply. The others are legacy.
  std::optional<std::uint32_t> tables_generation_;
  std::vector<NatTable> tables_;
  std::size_t nftables_count_ = 0;
  BootTime next_legacy_read_time_;
};

}  // namespace zanmere::gateway
