#pragma once

#include "base/bytes.h"
#include "net/address.h"

namespace zanmere {

/// Returns an IP packet that by default only one router forwards. `message` is a TCP segment, a UDP
/// datagram or an ICMP or ICMPv6 message, as `protocol` says, with the checksum 0. The result has
/// valid checksums.
[[nodiscard]] Bytes make_probe_packet(const Address& source, const Address& destination,
                                      std::uint8_t protocol, ByteView message,
                                      std::uint8_t hop_limit = 2);

/// Returns `own_address` if it is of `family`, and else the dummy address of `family`.
[[nodiscard]] Address select_probe_source(Family family, const Address& own_address) noexcept;

}  // namespace zanmere
