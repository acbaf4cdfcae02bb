#pragma once

#include <vector>

#include "net/ip_packet.h"
#include "packet_io/ethernet/frame.h"

namespace zanmere {

enum class FrameKind : std::uint8_t {
  kPacket,     ///< An IP packet for the forwarding rules. Its size is 0 if it is malformed.
  kDatagram,   ///< A UDP datagram for the router's `outside` endpoint.
  kHost,       ///< Any other IP packet for the address of `outside`.
  kNeighbor,   ///< ARP or IPv6 neighbour discovery.
  kLinkScope,  ///< Another frame that no router forwards, such as LLDP, IS-IS or VRRP.
  /// Anything else. It could hide an IP packet from the rules, as MPLS and PPPoE do.
  kUnsupported,
};

struct ParsedFrame {
  FrameKind kind = FrameKind::kUnsupported;
  /// The DSCP and ECN bits of a datagram's outer header.
  std::uint8_t traffic_class = 0;
  /// The UDP payload of a datagram, or else the Ethernet payload. For IP it excludes padding.
  std::uint16_t offset = 0;
  std::uint32_t size = 0;

  bool operator==(const ParsedFrame&) const = default;
};

/// Decides what the router does with each frame of one link. It accepts any bytes.
class FrameParser {
 public:
  /// A packet with a global source bypasses the rules only if that is in `link_prefixes`.
  FrameParser(const Endpoint& outside, std::vector<Prefix> link_prefixes)
      : outside_(outside), link_prefixes_(std::move(link_prefixes)) {}

  /// Recognizes the most common bare packets without a branch on the family, and returns their
  /// size. `parse_frame` gives `kPacket` for them. For any other frame, it returns 0.
  [[nodiscard]] std::size_t measure_unicast_packet(ByteView frame) const noexcept {
    using boost::endian::load_big_u16, boost::endian::load_big_u32;
    const ByteView packet = frame.subspan(std::min<std::size_t>(frame.size(), ETH_HLEN));
    const std::size_t size = measure_packet(packet);
    if (size == 0) return 0;
    const std::size_t is_ipv6 = get_ipv6_bit(packet);
    // In both families, each multicast or link-local destination starts with 169, or 224 and more.
    const std::uint8_t first_byte = packet[16 + 8 * is_ipv6];
    return load_big_u16(&frame[ETH_HLEN - 2]) == get_ether_type(packet) && first_byte < 224 &&
                   first_byte != 169 && packet[6] != IPPROTO_ICMPV6 &&
                   load_big_u32(&packet[16 + 20 * is_ipv6]) !=
                       static_cast<std::uint32_t>(outside_.address.value)
               ? size
               : 0;
  }

  /// Inline with its common cases, because it runs for each frame on a VLAN.
  [[nodiscard]] ParsedFrame parse_frame(ByteView frame) const noexcept {
    for (std::uint16_t offset = ETH_HLEN; offset <= std::min(frame.size(), kMaxEthernetHeaderSize);
         offset += kVlanTagSize) {
      const std::uint16_t ether_type = boost::endian::load_big_u16(&frame[offset - 2]);
      if (ether_type == ETH_P_8021Q || ether_type == ETH_P_8021AD) continue;
      ParsedFrame parsed = parse_payload(ether_type, frame.subspan(offset));
      parsed.offset += offset;
      return parsed;
    }
    return {};
  }

  /// For a packet that is addressed to the router's host, by its IP or MAC address. Returns
  /// `kPacket` instead of `kHost` if the kernel could forward the packet past the rules.
  [[nodiscard]] FrameKind classify_host_packet(ByteView packet) const noexcept;
  /// Returns whether the router's host can have `address` on this link.
  [[nodiscard]] bool is_host_address(const Address& address) const noexcept;

 private:
  [[nodiscard]] static ParsedFrame make_result(FrameKind kind, ByteView payload) noexcept {
    return {.kind = kind, .size = static_cast<std::uint32_t>(payload.size())};
  }

  [[nodiscard]] ParsedFrame parse_payload(std::uint16_t ether_type,
                                          ByteView payload) const noexcept {
    if (ether_type != ETH_P_IP && ether_type != ETH_P_IPV6) [[unlikely]] {
      return make_result(classify_link_protocol(ether_type, payload), payload);
    }
    const ByteView packet = payload.first(measure_packet(payload));
    const unsigned version = packet.empty() ? 0 : packet[0] >> 4;
    if (version == 4 && ether_type == ETH_P_IP) return parse_ipv4_packet(packet);
    if (version == 6 && ether_type == ETH_P_IPV6) return parse_ipv6_packet(packet);
    return {FrameKind::kPacket};
  }

  [[nodiscard]] ParsedFrame parse_ipv4_packet(ByteView packet) const noexcept {
    constexpr std::uint32_t kLinkLocalBlock = 0xa9fe;  // 169.254.0.0/16
    constexpr std::uint16_t kFragmentMask = 0x3fff;
    const std::uint32_t destination = boost::endian::load_big_u32(&packet[16]);
    if (outside_.address == Address{Family::kIpv4, destination}) {
      const bool is_fragment = (boost::endian::load_big_u16(&packet[6]) & kFragmentMask) != 0;
      if (is_fragment || packet[9] != IPPROTO_UDP)
        return make_result(classify_host_packet(packet), packet);
      return parse_local_udp(packet, (packet[0] & 0x0f) * 4, packet[1]);
    }
    if (destination >= INADDR_UNSPEC_GROUP || destination >> 16 == kLinkLocalBlock) [[unlikely]] {
      return make_result(classify_scope(packet), packet);
    }
    return make_result(FrameKind::kPacket, packet);
  }

  [[nodiscard]] ParsedFrame parse_ipv6_packet(ByteView packet) const noexcept {
    using boost::endian::load_big_u64;
    if (packet[6] == IPPROTO_ICMPV6 || packet[24] >= 0xfe) [[unlikely]] {
      const FrameKind kind = classify_scope(packet);
      if (kind != FrameKind::kPacket) return make_result(kind, packet);
    }
    const Uint128 destination =
        Uint128{load_big_u64(&packet[24])} << 64 | load_big_u64(&packet[32]);
    if (outside_.address != Address{Family::kIpv6, destination}) {
      return make_result(FrameKind::kPacket, packet);
    }
    if (packet[6] != IPPROTO_UDP) return make_result(classify_host_packet(packet), packet);
    return parse_local_udp(packet, kIpv6HeaderSize,
                           boost::endian::load_big_u16(packet.data()) >> 4);
  }

  /// Does not verify the UDP checksum, because the tag covers the same bytes.
  [[nodiscard]] ParsedFrame parse_local_udp(ByteView packet, std::size_t ip_header_size,
                                            std::uint8_t traffic_class) const noexcept {
    const ByteView udp = packet.subspan(ip_header_size);
    if (udp.size() < kUdpHeaderSize || boost::endian::load_big_u16(&udp[2]) != outside_.port ||
        boost::endian::load_big_u16(&udp[4]) != udp.size()) {
      return make_result(classify_host_packet(packet), packet);
    }
    return {.kind = FrameKind::kDatagram,
            .traffic_class = traffic_class,
            .offset = static_cast<std::uint16_t>(ip_header_size + kUdpHeaderSize),
            .size = static_cast<std::uint32_t>(udp.size() - kUdpHeaderSize)};
  }

  [[nodiscard]] static FrameKind classify_link_protocol(std::uint16_t ether_type,
                                                        ByteView payload) noexcept;
  /// Returns `kPacket` unless `packet` comes from a station on the link and cannot leave it.
  [[nodiscard]] FrameKind classify_scope(ByteView packet) const noexcept;

  Endpoint outside_;
  std::vector<Prefix> link_prefixes_;
};

/// Returns whether a frame of `FrameKind::kLinkScope` belongs to IS-IS or to an IP routing
/// protocol.
[[nodiscard]] bool is_routing_frame(ByteView frame, const ParsedFrame& parsed) noexcept;

/// Returns whether a frame is an ICMPv6 redirect.
[[nodiscard]] bool is_redirect_frame(ByteView frame, const ParsedFrame& parsed) noexcept;

/// Returns whether `address` is link-local or in one of `link_prefixes`.
[[nodiscard]] bool is_on_link(const Address& address,
                              std::span<const Prefix> link_prefixes) noexcept;

}  // namespace zanmere
