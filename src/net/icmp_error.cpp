#include "net/icmp_error.h"

#include <netinet/icmp6.h>
#include <netinet/ip_icmp.h>

#include "net/checksum.h"
#include "net/ip_packet.h"

namespace zanmere {

bool is_icmp_error(const PacketFields& fields) noexcept {
  if (fields.payload.empty()) return false;
  const std::uint8_t type = fields.payload[0];
  if (fields.source.address.family == Family::kIpv6)
    return fields.protocol == IPPROTO_ICMPV6 && type >= ICMP6_DST_UNREACH &&
           type <= ICMP6_PARAM_PROB;
  return fields.protocol == IPPROTO_ICMP &&
         (type == ICMP_UNREACH || type == ICMP_TIMXCEED || type == ICMP_PARAMPROB);
}

bool is_error_about_own_packet(const PacketFields& fields) noexcept {
  const Family family = fields.source.address.family;
  const bool is_ipv4 = family == Family::kIpv4;
  return is_icmp_error(fields) &&
         fields.payload.size() >= ICMP_MINLEN + (is_ipv4 ? kIpv4HeaderSize : kIpv6HeaderSize) &&
         load_address(family, &fields.payload[ICMP_MINLEN + (is_ipv4 ? 12 : 8)]) ==
             fields.destination.address;
}

void replace_icmp_source(std::span<std::uint8_t> packet) noexcept {
  const bool is_ipv4 = packet[0] >> 4 == 4;
  const std::span<std::uint8_t> source = is_ipv4 ? packet.subspan(12, 4) : packet.subspan(8, 16);
  // The source enters the header checksum of IPv4, and the ICMP checksum of IPv6.
  std::uint8_t* checksum = &packet[is_ipv4 ? 10 : kIpv6HeaderSize + 2];
  const std::uint64_t remainder =
      (boost::endian::load_big_u16(checksum) ^ 0xffff) + (sum_words(source) ^ 0xffff);
  store_address(get_dummy_address(is_ipv4 ? Family::kIpv4 : Family::kIpv6), source.data());
  boost::endian::store_big_u16(checksum, ~fold_sum(remainder + sum_words(source)));
}

}  // namespace zanmere
