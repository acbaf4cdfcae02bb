#pragma once

#include <vector>

#include "net/address.h"

namespace zanmere {

/// The settings of a router that affect its forwarding rules. A reload can change them.
struct RuleOptions {
  std::vector<Prefix> customer_prefixes;
  /// Keeps delivering bare traffic by the last known protected set while there is no lease.
  bool deliver_bare_without_lease = false;

  bool operator==(const RuleOptions&) const = default;
};

}  // namespace zanmere
