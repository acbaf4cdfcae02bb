#pragma once

#include <netinet/ip.h>
#include <netinet/tcp.h>

#include "tag/header.h"
#include "unit/forward/state_fixture.h"

namespace zanmere {

inline Bytes make_datagram(std::string_view source, std::string_view destination) {
  const Endpoint from = parse_endpoint(source);
  const Endpoint to = parse_endpoint(destination);
  Bytes packet = make_packet(to_string(from.address), to_string(to.address), from.port, 128);
  boost::endian::store_big_u16(&packet[kIpv4HeaderSize + 2], to.port);
  return packet;
}

inline Bytes make_segment(std::string_view source, std::string_view destination,
                          std::uint8_t flags = TH_ACK) {
  Bytes packet = make_datagram(source, destination);
  packet[9] = IPPROTO_TCP;
  packet[kIpv4HeaderSize + 13] = flags;
  return packet;
}

inline Bytes make_tagged_datagram(std::string_view source, std::string_view destination) {
  Bytes packet = make_datagram(source, destination);
  const TagHeader header{.type = DatagramType::kData,
                         .timestamp_ns = make_instant(0s).wall.time_since_epoch().count()};
  std::memcpy(&packet[kIpv4HeaderSize + kUdpHeaderSize], &header, sizeof header);
  return packet;
}

/// Returns a Packet Too Big, or its IPv4 form, that quotes the header of `original`.
inline Bytes make_icmp_error(std::string_view source, std::string_view destination,
                             const Bytes& original) {
  Bytes packet = make_packet(source, destination, 0, 128);
  const bool is_ipv4 = packet[0] >> 4 == 4;
  const std::size_t offset = is_ipv4 ? kIpv4HeaderSize : kIpv6HeaderSize;
  packet[is_ipv4 ? 9 : 6] = is_ipv4 ? 1 : 58;
  packet[offset] = is_ipv4 ? 3 : 2;
  std::ranges::copy(original, &packet[offset + 8]);
  return packet;
}

/// Returns the IPv4 `packet` with a loose source route to 10.1.1.1.
inline Bytes add_source_route(Bytes packet) {
  packet.insert(packet.begin() + kIpv4HeaderSize, {IPOPT_NOP, IPOPT_LSRR, 7, 4, 10, 1, 1, 1});
  packet[0] += 2;
  boost::endian::store_big_u16(&packet[2], packet.size());
  return packet;
}

}  // namespace zanmere
