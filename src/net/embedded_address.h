#pragma once

#include <array>

#include "net/range_set.h"

namespace zanmere {

/// Returns the IPv6 addresses that stand for an IPv4 address: NAT64 (RFC 6052, RFC 8215), 6to4
/// (RFC 3056), Teredo (RFC 4380), IPv4-compatible (RFC 4291) and IPv4-translated (RFC 2765).
[[nodiscard]] const RangeSet& get_embedding_addresses();

/// Returns the IPv4 addresses in one of those: for Teredo the client's and then the server's, and
/// otherwise the same address twice.
[[nodiscard]] std::array<Address, 2> extract_ipv4_addresses(const Address& address) noexcept;

}  // namespace zanmere
