#include "net/ip_packet.h"

#include <optional>

namespace zanmere {
namespace {

using boost::endian::load_big_u16, boost::endian::load_big_u32, boost::endian::load_little_u32;

constexpr std::size_t kL2tpProtocol = 115;

std::optional<std::uint64_t> load_word(ByteView bytes, std::size_t offset) {
  if (bytes.size() < offset + sizeof(std::uint32_t)) return std::nullopt;
  return load_little_u32(&bytes[offset]);
}

/// Reads the header of RFC 2890, or that of PPTP (RFC 2637).
std::optional<std::uint64_t> load_gre_key(ByteView header) {
  constexpr std::uint16_t kChecksumFlag = 0x8000;
  constexpr std::uint16_t kKeyFlag = 0x2000;
  constexpr std::uint16_t kVersionMask = 7;
  if (header.size() < 8) return std::nullopt;
  const std::uint16_t flags = load_big_u16(header.data());
  if ((flags & kKeyFlag) == 0) return std::nullopt;
  // PPTP has the payload length in the first half of the key.
  if ((flags & kVersionMask) != 0) return load_big_u16(&header[6]);
  return load_word(header, (flags & kChecksumFlag) != 0 ? 8 : 4);
}

/// Returns the identifier of a GTP-U tunnel or the security parameter index of RFC 3948, or 0.
/// Any application may use one of their ports by chance. Its payload must not count, because that
/// would reorder its packets.
std::uint64_t load_udp_tunnel_identifier(ByteView header) {
  constexpr std::size_t kGtpHeaderSize = 8;
  constexpr std::uint8_t kGtpVersionAndType = 3;
  if (header.size() < kUdpHeaderSize + kGtpHeaderSize) return 0;
  const ByteView payload = header.subspan(kUdpHeaderSize);
  const std::uint16_t port = load_big_u16(&header[2]);
  if (port == kIpsecTraversalPort && load_big_u16(header.data()) == port)
    return load_little_u32(payload.data());
  const bool is_gtp = port == kGtpUserPort && payload[0] >> 4 == kGtpVersionAndType &&
                      load_big_u16(&payload[2]) == payload.size() - kGtpHeaderSize;
  return is_gtp ? load_little_u32(&payload[4]) : 0;
}

std::optional<std::uint64_t> load_transport_identifier(ByteView header, std::size_t protocol) {
  switch (protocol) {
    case IPPROTO_UDP:
      return load_word(header, 0).value_or(0) | load_udp_tunnel_identifier(header) << 32;
    case IPPROTO_TCP:
    case IPPROTO_SCTP:
    case IPPROTO_ESP:
    case kL2tpProtocol:
      return load_word(header, 0);
    case IPPROTO_AH:
      return load_word(header, 4);
    case IPPROTO_GRE:
      return load_gre_key(header);
    default:
      return std::nullopt;
  }
}

}  // namespace

std::uint64_t load_flow_identifier(ByteView packet, std::size_t protocol) noexcept {
  constexpr std::uint32_t kFlowLabelMask = 0xf'ffff;
  return load_transport_identifier(packet.subspan(kIpHeaderSizes[packet[0]]), protocol)
      .value_or(get_ipv6_bit(packet) * (load_big_u32(packet.data()) & kFlowLabelMask));
}

}  // namespace zanmere
