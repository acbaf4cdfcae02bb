#pragma once

#include <cstdint>
#include <span>

#include "net/ip_packet.h"

// The DSCP and ECN bits of packets that `measure_packet` has accepted.

namespace zanmere {

[[nodiscard]] inline std::uint8_t get_traffic_class(ByteView packet) noexcept {
  return boost::endian::load_big_u16(packet.data()) >> 4 * get_ipv6_bit(packet);
}

/// Returns whether the ECN field of `outer_class` is CE or ECT(1). Only these change a packet.
[[nodiscard]] constexpr bool has_ecn_signal(std::uint8_t outer_class) noexcept {
  return (outer_class & 1) != 0;
}

/// Passes the signal in `outer_class` to `packet`, as a tunnel egress does (RFC 6040, section 4.2).
/// Returns false if the packet must be dropped instead. Requires `has_ecn_signal(outer_class)`.
[[nodiscard]] bool apply_ecn_signal(std::uint8_t outer_class,
                                    std::span<std::uint8_t> packet) noexcept;

}  // namespace zanmere
