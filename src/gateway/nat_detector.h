#pragma once

#include <optional>

#include "gateway/netlink.h"

namespace zanmere::gateway {

/// Finds out whether the host has NAT rules. The gateway's rules for translated packets would turn
/// connection tracking on, so no other host gets them.
class NatDetector {
 public:
  /// `generation` is that of nftables. Throws `std::system_error`.
  [[nodiscard]] bool has_nat_rules(std::uint32_t generation);

 private:
  NetlinkSocket socket_{NETLINK_NETFILTER};
  /// The generation to which `has_nftables_rules_` applies.
  std::optional<std::uint32_t> generation_;
  bool has_nftables_rules_ = false;
};

}  // namespace zanmere::gateway
