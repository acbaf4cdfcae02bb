#pragma once

#include <array>
#include <cstring>

#include "net/checksum.h"
#include "net/ip_packet.h"
#include "net/port.h"

namespace zanmere {

/// The UDP source port of `source_port_index` 0, and the first dynamic port (RFC 6335).
constexpr std::uint16_t kFirstOuterSourcePort = 49'152;

/// Writes the IP and UDP headers of tagged datagrams. Inline, because it runs once per datagram.
class OuterHeaderWriter {
 public:
  explicit OuterHeaderWriter(const Address& source) noexcept : source_(source) {}

  [[nodiscard]] Family get_family() const noexcept { return source_.family; }
  [[nodiscard]] std::size_t get_size() const noexcept {
    return (source_.family == Family::kIpv4 ? kIpv4HeaderSize : kIpv6HeaderSize) + kUdpHeaderSize;
  }

  /// Writes both headers so that they end at `datagram.data`, and returns their start.
  ///
  /// Over IPv4 the datagram has no UDP checksum, because the tag covers the same bytes. Over IPv6,
  /// `is_checksum_offloaded` leaves the checksum 0, for the driver and the device to compute.
  std::uint8_t* prepend_to(const OutgoingDatagram& datagram,
                           bool is_checksum_offloaded) const noexcept {
    std::uint8_t* header = datagram.data - get_size();
    const std::uint64_t source_port = kFirstOuterSourcePort + datagram.source_port_index;
    const std::uint64_t udp_size = kUdpHeaderSize + datagram.size;
    boost::endian::store_big_u64(
        datagram.data - kUdpHeaderSize,
        source_port << 48 | std::uint64_t{datagram.destination->port} << 32 | udp_size << 16);
    if (source_.family == Family::kIpv4) {
      write_ipv4_header(header, datagram);
    } else {
      write_ipv6_header(header, datagram);
      if (!is_checksum_offloaded) write_ipv6_udp_checksum(header, udp_size);
    }
    return header;
  }

 private:
  static constexpr std::uint32_t kHopLimit = 64;

  void write_ipv4_header(std::uint8_t* header, const OutgoingDatagram& datagram) const noexcept {
    // The identification of a packet with Don't Fragment has no meaning (RFC 6864).
    constexpr std::uint32_t kDontFragment = 0x4000;
    const std::uint32_t total_size = get_size() + datagram.size;
    std::array<std::uint32_t, 5> words{
        0x45U << 24 | datagram.traffic_class << 16 | total_size, kDontFragment,
        kHopLimit << 24 | IPPROTO_UDP << 16, static_cast<std::uint32_t>(source_.value),
        static_cast<std::uint32_t>(datagram.destination->address.value)};
    words[2] |=
        0xffff - fold_sum(std::uint64_t{words[0]} + words[1] + words[2] + words[3] + words[4]);
#pragma GCC unroll 5
    for (std::size_t index = 0; index < words.size(); ++index) {
      boost::endian::store_big_u32(header + 4 * index, words[index]);
    }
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

}  // namespace zanmere
