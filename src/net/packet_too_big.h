#pragma once

#include <cstdint>
#include <span>

#include "base/bytes.h"

// ICMP Fragmentation Needed (RFC 1191) and ICMPv6 Packet Too Big (RFC 4443), about packets that
// `measure_packet` has accepted and that exceed `mtu`.

namespace zanmere {

/// Returns the size of the message about `packet`, or 0 if its source has no use for one.
[[nodiscard]] std::size_t measure_packet_too_big(ByteView packet) noexcept;

/// Fills `message`, which has that size. Its source address is the destination of `packet`, so it
/// passes the same checks as a reply would, and names no router.
void write_packet_too_big(ByteView packet, std::size_t mtu,
                          std::span<std::uint8_t> message) noexcept;

}  // namespace zanmere
