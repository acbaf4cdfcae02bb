#include "net/packet_fields.h"

#include <netinet/ip.h>
#include <netinet/tcp.h>

#include "net/ip_packet.h"

namespace zanmere {

PacketFields parse_packet_fields(ByteView packet) noexcept {
  using boost::endian::load_big_u16;
  PacketFields fields;
  if (packet[0] >> 4 == 4) {
    fields = {{load_address(Family::kIpv4, &packet[12])},
              {load_address(Family::kIpv4, &packet[16])},
              packet[9],
              packet.subspan((packet[0] & 0x0f) * 4)};
    if ((load_big_u16(&packet[6]) & (IP_MF | IP_OFFMASK)) != 0) fields.protocol = IPPROTO_FRAGMENT;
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

Bytes make_empty_packet(const Address& source, const Address& destination) {
  const bool is_ipv4 = source.family == Family::kIpv4;
  Bytes packet(is_ipv4 ? kIpv4HeaderSize : kIpv6HeaderSize);
  packet[0] = is_ipv4 ? 0x45 : 0x60;
  if (is_ipv4) packet[3] = kIpv4HeaderSize;
  store_address(source, &packet[is_ipv4 ? 12 : 8]);
  store_address(destination, &packet[is_ipv4 ? 16 : 24]);
  return packet;
}

}  // namespace zanmere
