#include "net/packet_fields.h"

#include <netinet/ip.h>
#include <netinet/tcp.h>

#include <algorithm>

#include "net/ip_packet.h"

namespace zanmere {
namespace {

bool has_source_route_option(ByteView options) {
  while (!options.empty() && options[0] != IPOPT_EOL) {
    std::size_t size = 1;
    if (options[0] != IPOPT_NOP) {
      if (options[0] == IPOPT_LSRR || options[0] == IPOPT_SSRR || options.size() < 2) return true;
      size = options[1];
      if (size < 2 || size > options.size()) return true;
    }
    options = options.subspan(size);
  }
  return false;
}

/// `headers` follows the fixed IPv6 header, whose next header is `type`.
bool has_routing_header(std::uint8_t type, ByteView headers) {
  constexpr std::size_t kMinSize = 8;
  while (type == IPPROTO_HOPOPTS || type == IPPROTO_ROUTING || type == IPPROTO_FRAGMENT ||
         type == IPPROTO_AH || type == IPPROTO_DSTOPTS) {
    if (headers.size() < kMinSize || (type == IPPROTO_ROUTING && headers[3] != 0)) return true;
    const bool is_fragment = type == IPPROTO_FRAGMENT;
    // The first fragment has all headers (RFC 7112), and no other is of use without it.
    if (is_fragment && boost::endian::load_big_u16(&headers[2]) >> 3 != 0) return false;
    const std::size_t unit_size = is_fragment ? 0 : type == IPPROTO_AH ? 4 : 8;
    type = headers[0];
    headers = headers.subspan(std::min(kMinSize + headers[1] * unit_size, headers.size()));
  }
  return false;
}

}  // namespace

PacketFields parse_packet_fields(ByteView packet) noexcept {
  using boost::endian::load_big_u16;
  PacketFields fields;
  if (packet[0] >> 4 == 4) {
    fields = {{load_address(Family::kIpv4, &packet[12])},
              {load_address(Family::kIpv4, &packet[16])},
              packet[9],
              packet.subspan((packet[0] & 0x0f) * 4)};
    if ((load_big_u16(&packet[6]) & (IP_MF | IP_OFFMASK)) != 0) fields.payload = {};
  } else {
    fields = {{load_address(Family::kIpv6, &packet[8])},
              {load_address(Family::kIpv6, &packet[24])},
              packet[6],
              packet.subspan(kIpv6HeaderSize)};
  }
  if ((fields.protocol == IPPROTO_TCP && fields.payload.size() >= sizeof(tcphdr)) ||
      (fields.protocol == IPPROTO_UDP && fields.payload.size() >= kUdpHeaderSize)) {
    fields.source.port = load_big_u16(fields.payload.data());
    fields.destination.port = load_big_u16(&fields.payload[2]);
  }
  return fields;
}

bool has_source_route(ByteView packet) noexcept {
  if (packet[0] >> 4 == 6) return has_routing_header(packet[6], packet.subspan(kIpv6HeaderSize));
  return has_source_route_option(packet.first((packet[0] & 0x0f) * 4).subspan(kIpv4HeaderSize));
}

Bytes make_empty_packet(const Address& source, const Address& destination) {
  const bool is_ipv4 = source.family == Family::kIpv4;
  Bytes packet(is_ipv4 ? kIpv4HeaderSize : kIpv6HeaderSize);
  packet[0] = is_ipv4 ? 0x45 : 0x60;
  packet[is_ipv4 ? 8 : 7] = 1;  // The hop limit
  if (is_ipv4) {
    packet[3] = kIpv4HeaderSize;
  } else {
    packet[6] = IPPROTO_NONE;
  }
  store_address(source, &packet[is_ipv4 ? 12 : 8]);
  store_address(destination, &packet[is_ipv4 ? 16 : 24]);
  return packet;
}

}  // namespace zanmere
