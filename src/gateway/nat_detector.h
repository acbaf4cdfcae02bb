#pragma once

#include <optional>

#include "gateway/nat_rules.h"

namespace zanmere::gateway {

/// Finds out whether the host has NAT rules. The gateway's rules for translated packets would turn
/// connection tracking on, so no other host gets them.
class NatDetector {
 public:
  /// `generation` is that of nftables. Throws `std::system_error`.
  [[nodiscard]] bool has_nat_rules(std::uint32_t generation);
  /// Likewise. The result is valid until the next call of a method.
  [[nodiscard]] const std::vector<NatTable>& list_tables(std::uint32_t generation);

 private:
  NetlinkSocket socket_{NETLINK_NETFILTER};
  /// The generation to which `tables_` applies.
  std::optional<std::uint32_t> generation_;
  std::vector<NatTable> tables_;
};

}  // namespace zanmere::gateway
