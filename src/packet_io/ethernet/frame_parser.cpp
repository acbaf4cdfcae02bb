#include "packet_io/ethernet/frame_parser.h"

#include <netinet/icmp6.h>

#include <algorithm>

#include "net/packet_fields.h"
#include "rules/exemptions.h"

namespace zanmere {
namespace {

using namespace std::string_view_literals;

constexpr std::array kLinkLocalPrefixes{Prefix{{Family::kIpv4, 0xa9fe'0000}, 16},
                                        Prefix{{Family::kIpv6, Uint128{0xfe80} << 112}, 10}};
constexpr std::array kLinkMulticastPrefixes{Prefix{{Family::kIpv4, INADDR_UNSPEC_GROUP}, 24},
                                            Prefix{{Family::kIpv4, INADDR_BROADCAST}, 32},
                                            Prefix{{Family::kIpv6, Uint128{0xff02} << 112}, 16}};

/// Replaces the length of an IEEE 802.2 frame above 1,500 bytes, such as a padded IS-IS hello.
constexpr std::uint16_t kJumboLlcType = 0x8870;

constexpr std::string_view kIsIsHeader = "\xfe\xfe\x03\x83";
/// The starts of the IEEE 802.2 payloads that pass. Others can carry IP.
constexpr std::array kLlcHeaders{
    kIsIsHeader,
    "\x42\x42\x03"sv,                      // Spanning tree
    "\xaa\xaa\x03\x00\x00\x0c\x01\x0b"sv,  // Per-VLAN spanning tree
    "\xaa\xaa\x03\x00\x00\x0c\x01\x04"sv,  // PAgP
    "\xaa\xaa\x03\x00\x00\x0c\x01\x11"sv,  // UDLD
    "\xaa\xaa\x03\x00\x00\x0c\x20\x00"sv,  // CDP
    "\xaa\xaa\x03\x00\x00\x0c\x20\x03"sv,  // VTP
    "\xaa\xaa\x03\x00\x00\x0c\x20\x04"sv,  // DTP
};

bool is_in_prefixes(const Address& address, std::span<const Prefix> prefixes) {
  return std::ranges::any_of(prefixes,
                             [&](const Prefix& prefix) { return prefix.contains(address); });
}

bool is_neighbor_discovery(ByteView packet) {
  return packet[0] >> 4 == 6 && packet[6] == IPPROTO_ICMPV6 && packet[7] == UINT8_MAX &&
         packet.size() > kIpv6HeaderSize && packet[kIpv6HeaderSize] >= ND_ROUTER_SOLICIT &&
         packet[kIpv6HeaderSize] <= ND_REDIRECT;
}

}  // namespace

bool is_on_link(const Address& address, std::span<const Prefix> link_prefixes) noexcept {
  return is_in_prefixes(address, kLinkLocalPrefixes) || is_in_prefixes(address, link_prefixes);
}

FrameKind FrameParser::classify_host_packet(ByteView packet) const noexcept {
  if (packet.empty() || has_source_route(packet)) return FrameKind::kPacket;
  const Address destination = parse_packet_fields(packet).destination.address;
  return is_host_address(destination) ? FrameKind::kHost : FrameKind::kPacket;
}

bool FrameParser::is_host_address(const Address& address) const noexcept {
  return address == outside_.address || is_on_link(address, link_prefixes_);
}

bool is_routing_frame(ByteView frame, const ParsedFrame& parsed) noexcept {
  const ByteView payload = frame.subspan(parsed.offset, parsed.size);
  const std::uint16_t ether_type = boost::endian::load_big_u16(&frame[parsed.offset - 2]);
  if (ether_type != ETH_P_IP && ether_type != ETH_P_IPV6)
    return as_text(payload).starts_with(kIsIsHeader);
  const PacketFields fields = parse_packet_fields(payload);
  return is_routing_protocol({fields.protocol, fields.source.port, fields.destination.port});
}

bool is_redirect_frame(ByteView frame, const ParsedFrame& parsed) noexcept {
  return parsed.kind == FrameKind::kNeighbor &&
         boost::endian::load_big_u16(&frame[parsed.offset - 2]) == ETH_P_IPV6 &&
         frame[parsed.offset + kIpv6HeaderSize] == ND_REDIRECT;
}

FrameKind FrameParser::classify_link_protocol(std::uint16_t ether_type, ByteView payload) noexcept {
  switch (ether_type) {
    case ETH_P_ARP:
      return FrameKind::kNeighbor;
    case ETH_P_SLOW:
    case ETH_P_LLDP:
    case ETH_P_PAE:
    case ETH_P_CFM:
    case ETH_P_1588:
      return FrameKind::kLinkScope;
    default:
      const auto starts_payload = [&](std::string_view header) {
        return as_text(payload).starts_with(header);
      };
      const bool is_known = (ether_type <= ETH_DATA_LEN || ether_type == kJumboLlcType) &&
                            std::ranges::any_of(kLlcHeaders, starts_payload);
      return is_known ? FrameKind::kLinkScope : FrameKind::kUnsupported;
  }
}

FrameKind FrameParser::classify_scope(ByteView packet) const noexcept {
  const PacketFields fields = parse_packet_fields(packet);
  const Address& source = fields.source.address;
  const Address& destination = fields.destination.address;
  // A station sends from the unspecified address until it has one of its own.
  if ((source.value != 0 && !is_on_link(source, link_prefixes_)) || has_source_route(packet)) {
    return FrameKind::kPacket;
  }
  // Some routers forward IPv4 packets from a global source to a link-local destination.
  const bool is_link_local =
      is_on_link(destination, {}) && (source.family == Family::kIpv6 || is_on_link(source, {}));
  const bool has_link_scope = is_link_local || is_in_prefixes(destination, kLinkMulticastPrefixes);
  if (is_neighbor_discovery(packet) && (has_link_scope || destination == outside_.address ||
                                        is_on_link(destination, link_prefixes_))) {
    return FrameKind::kNeighbor;
  }
  return has_link_scope ? FrameKind::kLinkScope : FrameKind::kPacket;
}

}  // namespace zanmere
