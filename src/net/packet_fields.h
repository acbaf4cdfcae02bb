#pragma once

#include "base/bytes.h"
#include "net/address.h"

namespace zanmere {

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

/// Returns an IP header without payload or checksum. The addresses must be of one family.
[[nodiscard]] Bytes make_empty_packet(const Address& source, const Address& destination);

}  // namespace zanmere
