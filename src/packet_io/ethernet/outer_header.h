#pragma once

#include <array>
#include <cstring>

#include "net/checksum.h"
#include "net/ip_packet.h"
#include "net/port.h"
#include "packet_io/ethernet/frame.h"
#include "tag/header.h"
#include "tag/stamp.h"

namespace zanmere {

/// The UDP source port of `source_port_index` 0, and the first dynamic port (RFC 6335).
constexpr std::uint16_t kFirstOuterSourcePort = 49'152;

/// The most bytes that a router writes in front of a packet to tag it in its frame.
constexpr std::size_t kMaxEncapsulationSize =
    ETH_HLEN + kVlanTagSize + kIpv6HeaderSize + kUdpHeaderSize + kTagHeaderSize + kStampSize;

/// Writes the IP and UDP headers of tagged datagrams. Inline, because it runs once per datagram.
class OuterHeaderWriter {
 public:
  explicit OuterHeaderWriter(const Address& source) noexcept : source_(source) {}

  [[nodiscard]] Family get_family() const noexcept { return source_.family; }
  [[nodiscard]] std::size_t get_size() const noexcept {
    return (source_.family == Family::kIpv4 ? kIpv4HeaderSize : kIpv6HeaderSize) + kUdpHeaderSize;
  }

  /// Both methods write the IP and the UDP header so that they end at `datagram.data`, and return
  /// their start. They require that the source has their family.
  ///
  /// Over IPv4 the datagram has no UDP checksum, because the tag covers the same bytes.
  std::uint8_t* prepend_ipv4_headers(const OutgoingDatagram& datagram) const noexcept {
    // The identification of a packet with Don't Fragment has no meaning (RFC 6864).
    constexpr std::uint64_t kDontFragment = 0x4000;
    constexpr std::uint64_t kThirdWord = kHopLimit << 24 | IPPROTO_UDP << 16;
    const std::uint64_t first_word = (0x45U << 24) + (datagram.traffic_class << 16) +
                                     kIpv4HeaderSize + kUdpHeaderSize + datagram.size;
    const auto source = static_cast<std::uint32_t>(source_.value);
    const auto destination = static_cast<std::uint32_t>(datagram.destination->address.value);
    const std::uint64_t checksum =
        0xffff - fold_sum(first_word + destination + (kDontFragment + kThirdWord + source));
    std::uint8_t* header = prepend_udp_header(datagram) - kIpv4HeaderSize;
    boost::endian::store_big_u64(header, first_word << 32 | kDontFragment);
    boost::endian::store_big_u32(header + 8, kThirdWord | checksum);
    boost::endian::store_big_u32(header + 12, source);
    boost::endian::store_big_u32(header + 16, destination);
    return header;
  }
  /// `is_checksum_offloaded` leaves the UDP checksum 0, for the driver and the device to compute.
  std::uint8_t* prepend_ipv6_headers(const OutgoingDatagram& datagram,
                                     bool is_checksum_offloaded) const noexcept {
    std::uint8_t* header = prepend_udp_header(datagram) - kIpv6HeaderSize;
    write_ipv6_header(header, datagram);
    if (!is_checksum_offloaded) write_ipv6_udp_checksum(header, kUdpHeaderSize + datagram.size);
    return header;
  }

 private:
  static constexpr std::uint32_t kHopLimit = 64;

  static std::uint8_t* prepend_udp_header(const OutgoingDatagram& datagram) noexcept {
    const std::uint64_t source_port = kFirstOuterSourcePort + datagram.source_port_index;
    std::uint8_t* header = datagram.data - kUdpHeaderSize;
    boost::endian::store_big_u64(header, source_port << 48 |
                                             std::uint64_t{datagram.destination->port} << 32 |
                                             (kUdpHeaderSize + datagram.size) << 16);
    return header;
  }

  void write_ipv6_header(std::uint8_t* header, const OutgoingDatagram& datagram) const noexcept {
    using boost::endian::store_big_u32, boost::endian::store_big_u64;
    constexpr std::uint32_t kMaxFlowLabel = 0xf'ffff;
    const Uint128 destination = datagram.destination->address.value;
    const std::uint32_t flow_label =
        1 + mix_bits(mix_bits(source_.value ^ destination) + datagram.source_port_index) %
                kMaxFlowLabel;
    store_big_u32(header, 6U << 28 | datagram.traffic_class << 20 | flow_label);
    store_big_u32(header + 4,
                  (kUdpHeaderSize + datagram.size) << 16 | IPPROTO_UDP << 8 | kHopLimit);
    store_big_u64(header + 8, source_.value >> 64);
    store_big_u64(header + 16, source_.value);
    store_big_u64(header + 24, destination >> 64);
    store_big_u64(header + 32, destination);
  }

  static void write_ipv6_udp_checksum(std::uint8_t* header, std::size_t udp_size) noexcept {
    // The addresses of the pseudo-header directly precede the UDP header.
    constexpr std::size_t kAddressOffset = 8;
    const ByteView covered(header + kAddressOffset, header + kIpv6HeaderSize + udp_size);
    const std::uint16_t sum = fold_sum(sum_words(covered) + udp_size + IPPROTO_UDP);
    // A computed checksum of 0 is sent as 0xffff (RFC 768).
    boost::endian::store_big_u16(header + kIpv6HeaderSize + 6, sum == 0xffff ? sum : ~sum);
  }

  Address source_;
};

/// Recognizes the most common frame with a few comparisons: a UDP datagram for an IPv4 endpoint,
/// without a VLAN tag, IP options or padding. `FrameParser` gives the same result for it.
class OuterHeaderMatcher {
 public:
  static constexpr std::size_t kPayloadOffset = ETH_HLEN + kIpv4HeaderSize + kUdpHeaderSize;
  static constexpr std::size_t kTrafficClassOffset = ETH_HLEN + 1;

  /// No frame matches an IPv6 endpoint.
  explicit OuterHeaderMatcher(const Endpoint& endpoint) noexcept
      : destination_(endpoint.address.family == Family::kIpv4
                         ? static_cast<std::uint64_t>(endpoint.address.value) << 32 | endpoint.port
                         : UINT64_MAX) {}

  [[nodiscard]] bool matches_frame(ByteView frame) const noexcept {
    using boost::endian::load_big_u16, boost::endian::load_big_u32, boost::endian::load_big_u64;
    if (frame.size() < kPayloadOffset) return false;
    const ByteView packet = frame.subspan(ETH_HLEN);
    // The first three comparisons cover the destination address and port, the EtherType and the
    // first byte, and the fragment fields and the protocol.
    return (load_big_u64(&packet[16]) & 0xffff'ffff'0000'ffff) == destination_ &&
           load_big_u32(packet.data() - 2) >> 8 == (ETH_P_IP << 8 | 0x45) &&
           (load_big_u32(&packet[6]) & 0x3fff'00ff) == IPPROTO_UDP &&
           load_big_u16(&packet[2]) == packet.size() &&
           load_big_u16(&packet[kIpv4HeaderSize + 4]) == packet.size() - kIpv4HeaderSize;
  }

 private:
  std::uint64_t destination_;
};

}  // namespace zanmere
