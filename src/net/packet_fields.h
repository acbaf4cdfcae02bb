#pragma once

#include <array>

#include "base/bytes.h"
#include "net/address.h"

namespace zanmere {

constexpr std::uint16_t kBgpPort = 179;
constexpr std::uint16_t kBfdEchoPort = 3785;
/// RIP, RIPng, and BFD for one hop, echoes, several hops and aggregated links (RFC 5881, RFC 5883,
/// RFC 7130).
constexpr std::array<std::uint16_t, 6> kRoutingUdpPorts{520, 521, 3784, kBfdEchoPort, 4784, 6784};

/// The headers of an IP packet, for decisions that few packets need.
struct PacketFields {
  /// The ports are 0 unless the protocol is TCP or UDP and its header is complete.
  Endpoint source;
  Endpoint destination;
  /// Extension headers are not skipped.
  std::uint8_t protocol = 0;
  /// What follows the IP header. It is empty for an IPv4 fragment.
  ByteView payload;
};

/// Requires that `measure_packet` has accepted `packet`.
[[nodiscard]] PacketFields parse_packet_fields(ByteView packet) noexcept;

/// Returns whether the destination of `packet` could forward it to another one, with the same
/// source: it has an IPv4 source route, an IPv6 routing header with segments left, or a truncated
/// header that could hide either. Requires that `measure_packet` has accepted `packet`.
[[nodiscard]] bool has_source_route(ByteView packet) noexcept;

/// Returns whether `fields` are those of BGP, BFD, OSPF, EIGRP, RIP or VRRP.
[[nodiscard]] bool is_routing_protocol(const PacketFields& fields) noexcept;

/// Returns an IP header without payload or checksum. The addresses must be of one family.
[[nodiscard]] Bytes make_empty_packet(const Address& source, const Address& destination);

}  // namespace zanmere
