#pragma once

#include "base/bytes.h"
#include "net/address.h"

namespace zanmere {

/// The headers of an IP packet, for decisions that few packets need.
struct PacketFields {
  /// The ports are 0 unless the protocol is TCP or UDP and its header is complete.
  Endpoint source;
  Endpoint destination;
  /// `IPPROTO_FRAGMENT` for a fragment of either family. Extension headers are not skipped.
  std::uint8_t protocol = 0;
  /// What follows the IP header.
  ByteView payload;
};

/// Requires that `measure_packet` has accepted `packet`.
[[nodiscard]] PacketFields parse_packet_fields(ByteView packet) noexcept;

/// Returns an IP header without payload or checksum. The addresses must be of one family.
[[nodiscard]] Bytes make_empty_packet(const Address& source, const Address& destination);

}  // namespace zanmere
