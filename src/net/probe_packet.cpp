#include "net/probe_packet.h"

#include <netinet/in.h>

#include <boost/endian/conversion.hpp>

#include "net/checksum.h"
#include "net/icmp_error.h"
#include "net/packet_fields.h"

namespace zanmere {

Bytes make_probe_packet(const Address& source, const Address& destination, std::uint8_t protocol,
                        ByteView message, std::uint8_t hop_limit) {
  using boost::endian::store_big_u16;
  const bool is_ipv4 = source.family == Family::kIpv4;
  Bytes packet = make_empty_packet(source, destination);
  const std::size_t header_size = packet.size();
  store_big_u16(&packet[is_ipv4 ? 2 : 4], (is_ipv4 ? header_size : 0) + message.size());
  packet[is_ipv4 ? 8 : 7] = hop_limit;
  packet[is_ipv4 ? 9 : 6] = protocol;
  if (is_ipv4) store_big_u16(&packet[10], ~sum_words(packet));
  std::uint64_t sum = sum_words(message);
  if (protocol != IPPROTO_ICMP)
    sum += sum_words(ByteView(packet).subspan(is_ipv4 ? 12 : 8)) + protocol + message.size();
  packet.insert(packet.end(), message.begin(), message.end());
  const std::uint16_t checksum = ~fold_sum(sum);
  const std::size_t offset = protocol == IPPROTO_TCP ? 16 : protocol == IPPROTO_UDP ? 6 : 2;
  store_big_u16(&packet[header_size + offset], checksum == 0 ? UINT16_MAX : checksum);
  return packet;
}

Address select_probe_source(Family family, const Address& own_address) noexcept {
  return own_address.family == family ? own_address : get_dummy_address(family);
}

}  // namespace zanmere
