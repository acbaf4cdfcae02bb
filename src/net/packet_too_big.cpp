#include "net/packet_too_big.h"

#include <netinet/icmp6.h>
#include <netinet/ip.h>
#include <netinet/ip_icmp.h>

#include <algorithm>

#include "net/checksum.h"
#include "net/icmp_error.h"
#include "net/ip_packet.h"

namespace zanmere {
namespace {

using boost::endian::load_big_u16, boost::endian::store_big_u16, boost::endian::store_big_u32;

constexpr std::size_t kIcmpHeaderSize = 8;
constexpr std::size_t kMaxIpv4MessageSize = 576;
constexpr std::size_t kMinIpv6Mtu = 1280;

/// Copies the address pair at `offset`, swapped.
void swap_addresses(ByteView packet, std::size_t offset, std::size_t size,
                    std::span<std::uint8_t> message) {
  std::copy_n(&packet[offset + size], size, &message[offset]);
  std::copy_n(&packet[offset], size, &message[offset + size]);
}

void write_icmp(std::uint8_t type, std::uint8_t code, std::size_t mtu,
                std::uint64_t pseudo_header_sum, ByteView packet, std::span<std::uint8_t> icmp) {
  icmp[0] = type;
  icmp[1] = code;
  store_big_u32(&icmp[4], mtu);
  std::copy_n(packet.begin(), icmp.size() - kIcmpHeaderSize, &icmp[kIcmpHeaderSize]);
  store_big_u16(&icmp[2], ~fold_sum(pseudo_header_sum + sum_words(icmp)));
}

}  // namespace

std::size_t measure_packet_too_big(ByteView packet) noexcept {
  // No error answers an error (RFC 4443, section 2.4).
  if (is_icmp_error(parse_packet_fields(packet))) return 0;
  if (packet[0] >> 4 == 6) return packet.size() > kMinIpv6Mtu ? kMinIpv6Mtu : 0;
  if ((load_big_u16(&packet[6]) & (IP_DF | IP_OFFMASK)) != IP_DF) return 0;
  return std::min(kIpv4HeaderSize + kIcmpHeaderSize + packet.size(), kMaxIpv4MessageSize);
}

void write_packet_too_big(ByteView packet, std::size_t mtu,
                          std::span<std::uint8_t> message) noexcept {
  std::ranges::fill(message, 0);
  if (packet[0] >> 4 == 4) {
    message[0] = 0x45;
    store_big_u16(&message[2], message.size());
    message[8] = IPDEFTTL;
    message[9] = IPPROTO_ICMP;
    swap_addresses(packet, 12, sizeof(in_addr), message);
    store_big_u16(&message[10], ~sum_words(message.first(kIpv4HeaderSize)));
    write_icmp(ICMP_DEST_UNREACH, ICMP_FRAG_NEEDED, mtu, 0, packet,
               message.subspan(kIpv4HeaderSize));
    return;
  }
  const std::span icmp = message.subspan(kIpv6HeaderSize);
  message[0] = 0x60;
  store_big_u16(&message[4], icmp.size());
  message[6] = IPPROTO_ICMPV6;
  message[7] = IPDEFTTL;
  swap_addresses(packet, 8, sizeof(in6_addr), message);
  write_icmp(ICMP6_PACKET_TOO_BIG, 0, std::max(mtu, kMinIpv6Mtu),
             sum_words(message.subspan(8, 2 * sizeof(in6_addr))) + icmp.size() + IPPROTO_ICMPV6,
             packet, icmp);
}

}  // namespace zanmere
