#include "packet_io/ethernet/frame_parser.h"

#include <netinet/icmp6.h>

#include <algorithm>

namespace zanmere {
namespace {

constexpr std::array kLinkLocalPrefixes{Prefix{{Family::kIpv4, 0xa9fe'0000}, 16},
                                        Prefix{{Family::kIpv6, Uint128{0xfe80} << 112}, 10}};
constexpr Prefix kLinkMulticastPrefix{{Family::kIpv6, Uint128{0xff02} << 112}, 16};

/// The starts of IEEE 802.2 payloads. Other service access points, such as SNAP, can carry IP.
constexpr std::string_view kIsIsHeader = "\xfe\xfe\x03\x83";
constexpr std::string_view kSpanningTreeHeader = "\x42\x42\x03";

bool is_neighbor_discovery(ByteView packet) {
  return packet[6] == IPPROTO_ICMPV6 && packet[7] == UINT8_MAX && packet.size() > kIpv6HeaderSize &&
         packet[kIpv6HeaderSize] >= ND_ROUTER_SOLICIT && packet[kIpv6HeaderSize] <= ND_REDIRECT;
}

}  // namespace

bool is_on_link(const Address& address, std::span<const Prefix> link_prefixes) noexcept {
  const auto contains_address = [&](const Prefix& prefix) { return prefix.contains(address); };
  return std::ranges::any_of(kLinkLocalPrefixes, contains_address) ||
         std::ranges::any_of(link_prefixes, contains_address);
}

FrameKind FrameParser::classify_link_protocol(std::uint16_t ether_type, ByteView payload) noexcept {
  switch (ether_type) {
    case ETH_P_ARP:
      return FrameKind::kNeighbor;
    case ETH_P_SLOW:
    case ETH_P_LLDP:
    case ETH_P_CFM:
    case ETH_P_1588:
      return FrameKind::kLinkScope;
    default:
      const bool is_known =
          ether_type <= ETH_DATA_LEN && (as_text(payload).starts_with(kIsIsHeader) ||
                                         as_text(payload).starts_with(kSpanningTreeHeader));
      return is_known ? FrameKind::kLinkScope : FrameKind::kUnsupported;
  }
}

FrameKind FrameParser::classify_ipv6_scope(ByteView packet) const noexcept {
  const Address destination = load_address(Family::kIpv6, &packet[24]);
  const bool has_link_scope =
      kLinkMulticastPrefix.contains(destination) || is_on_link(destination, {});
  if (is_neighbor_discovery(packet) && (has_link_scope || destination == outside_.address ||
                                        is_on_link(destination, link_prefixes_))) {
    return FrameKind::kNeighbor;
  }
  return has_link_scope ? FrameKind::kLinkScope : FrameKind::kPacket;
}

}  // namespace zanmere
