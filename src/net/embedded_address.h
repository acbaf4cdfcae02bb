#pragma once

#include <boost/container/static_vector.hpp>

#include "net/range_set.h"

namespace zanmere {

/// Returns the IPv6 addresses that stand for an IPv4 address: NAT64 (RFC 6052, RFC 8215), 6to4
/// (RFC 3056), Teredo (RFC 4380), IPv4-compatible (RFC 4291) and IPv4-translated (RFC 2765).
[[nodiscard]] const RangeSet& get_embedding_addresses();

/// Returns those that have no stage of their own, even if they are in `protected_ranges`. Many
/// networks use the prefix of a relay or translator. A 6to4 site's prefix is its own, unless a
/// relay has registered all of them.
[[nodiscard]] const RangeSet& get_stageless_addresses(const RangeSet& protected_ranges);

using EmbeddedAddresses = boost::container::static_vector<Address, 4>;

/// Returns every IPv4 address that a translator, relay or server could read from one of those.
[[nodiscard]] EmbeddedAddresses extract_ipv4_addresses(const Address& address) noexcept;

}  // namespace zanmere
