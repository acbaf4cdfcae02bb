#pragma once

#include <netinet/in.h>

#include "net/packet_fields.h"

namespace zanmere {

[[nodiscard]] bool is_icmp_error(const PacketFields& fields) noexcept;

/// Requires that `measure_packet` has accepted `packet`.
[[nodiscard]] inline bool is_icmp_packet(ByteView packet) noexcept {
  const bool is_ipv4 = packet[0] >> 4 == 4;
  return packet[is_ipv4 ? 9 : 6] == (is_ipv4 ? int{IPPROTO_ICMP} : int{IPPROTO_ICMPV6});
}

/// Returns whether `fields` are those of an ICMP or ICMPv6 error about a packet that the error's
/// destination has sent. A redirect does not count as an error.
[[nodiscard]] bool is_error_about_own_packet(const PacketFields& fields) noexcept;

/// Returns the source address for an ICMP error whose real one cannot be used: 192.0.0.8 (RFC 7600)
/// or 100:0:0:1::1 (RFC 9780).
[[nodiscard]] constexpr Address get_dummy_address(Family family) noexcept {
  return {family, family == Family::kIpv4 ? 0xc000'0008 : Uint128{0x0100'0000'0000'0001} << 64 | 1};
}

/// Makes the dummy address the source of an ICMP or ICMPv6 `packet` without extension headers. It
/// adjusts the checksum, so a wrong one stays wrong.
void replace_icmp_source(std::span<std::uint8_t> packet) noexcept;

}  // namespace zanmere
