#pragma once

#include "gateway/nat_rules.h"

// Reads the table "nat" of iptables-legacy.

namespace zanmere::gateway {

/// The table also exists if somebody has only listed it.
[[nodiscard]] bool has_legacy_nat_table(Family family);

/// Requires `has_legacy_nat_table`, because it would create the table. Throws `std::system_error`.
[[nodiscard]] NatTable read_legacy_nat_table(Family family);

}  // namespace zanmere::gateway
