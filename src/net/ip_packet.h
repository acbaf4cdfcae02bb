#pragma once

#include <netinet/in.h>

#include <algorithm>
#include <array>
#include <bit>
#include <boost/endian/conversion.hpp>

#include "base/bytes.h"
#include "net/address.h"

// Each function runs once per packet, so it is inline. None branches on the address family, which
// the processor cannot predict.

namespace zanmere {

constexpr std::size_t kIpv4HeaderSize = 20;
constexpr std::size_t kIpv6HeaderSize = 40;
constexpr std::size_t kUdpHeaderSize = 8;

/// A fast hash for spreading load. It is not cryptographic.
[[nodiscard]] inline std::uint64_t mix_bits(std::uint64_t value) noexcept {
  const Uint128 product = Uint128{value ^ 0xa076'1d64'78bd'642f} * (value ^ 0xe703'7ed1'a0b4'28db);
  return static_cast<std::uint64_t>(product ^ product >> 64);
}

/// Returns 1 for IPv6 and 0 for IPv4. Requires that `measure_packet` has accepted `packet`, like
/// the hash functions.
[[nodiscard]] inline std::size_t get_ipv6_bit(ByteView packet) noexcept {
  return packet[0] >> 5 & 1;
}

/// By the first byte of a packet: the size of its header, or more than any packet's if the byte is
/// invalid. IPv4 has a header length from 5 to 15 words there.
inline constexpr auto kIpHeaderSizes = [] {
  std::array<std::uint32_t, 256> sizes{};
  sizes.fill(UINT32_MAX);
  for (std::size_t word_count = 5; word_count < 16; ++word_count)
    sizes[0x40 + word_count] = 4 * word_count;
  std::fill_n(&sizes[0x60], 16, kIpv6HeaderSize);
  return sizes;
}();

/// Returns the size that the header states. Requires `bytes.size() >= kIpv4HeaderSize`.
[[nodiscard]] inline std::size_t load_packet_size(ByteView bytes) noexcept {
  const std::size_t is_ipv6 = get_ipv6_bit(bytes);
  return boost::endian::load_big_u16(&bytes[2 + 2 * is_ipv6]) + kIpv6HeaderSize * is_ipv6;
}

/// Returns the size of the IP packet at the start of `bytes`, or 0 if there is no complete one.
[[nodiscard]] inline std::size_t measure_packet(ByteView bytes) noexcept {
  if (bytes.size() < kIpv4HeaderSize) return 0;
  const std::size_t size = load_packet_size(bytes);
  return size >= kIpHeaderSizes[bytes[0]] && size <= bytes.size() ? size : 0;
}

/// Returns whether `bytes` is exactly one IP packet.
[[nodiscard]] inline bool is_whole_packet(ByteView bytes) noexcept {
  return !bytes.empty() && bytes.size() >= kIpHeaderSizes[bytes[0]] &&
         load_packet_size(bytes) == bytes.size();
}

/// The UDP ports of the tunnels whose flows share one pair of ports.
constexpr std::uint16_t kGtpUserPort = 2152;
constexpr std::uint16_t kIpsecTraversalPort = 4500;

/// Returns the fields that identify the flow of `packet` beside its addresses: its ports, a GRE
/// key, a security parameter index, an L2TP session or a GTP-U tunnel identifier. Without those, it
/// returns the IPv6 flow label (RFC 6438) or 0. `protocol` is above 255 for an IPv4 fragment.
[[nodiscard]] std::uint64_t load_flow_identifier(ByteView packet, std::size_t protocol) noexcept;

/// Returns the hash of the packet's addresses and its `load_flow_identifier`. The fragments of a
/// packet have equal hashes, because only their IP headers count.
[[nodiscard]] inline std::uint32_t hash_flow(ByteView packet) noexcept {
  using boost::endian::load_big_u16, boost::endian::load_little_u32, boost::endian::load_little_u64;
  constexpr std::uint16_t kFragmentMask = 0x3fff;
  constexpr std::size_t kIpv4SourceOffset = 12;
  const std::size_t ipv6_mask = -get_ipv6_bit(packet);
  const auto select_value = [&](std::size_t for_ipv4, std::size_t for_ipv6) {
    return for_ipv4 + ((for_ipv6 - for_ipv4) & ipv6_mask);
  };
  // One word holds both addresses of IPv4.
  const auto load_word = [&](std::size_t ipv6_offset) {
    return load_little_u64(&packet[select_value(kIpv4SourceOffset, ipv6_offset)]);
  };
  const std::uint64_t addresses =
      (load_word(8) + std::rotl(load_word(16), 21)) * 0x9e37'79b9'7f4a'7c15 +
      (std::rotl(load_word(24), 7) ^ std::rotl(load_word(32), 42));
  // The fragment fields of IPv4 make this value differ from every protocol.
  const std::size_t protocol =
      select_value(packet[9] | (load_big_u16(&packet[6]) & kFragmentMask) << 8, packet[6]);
  const std::size_t header_size = kIpHeaderSizes[packet[0]];
  const bool has_ports =
      ((protocol == IPPROTO_TCP) | (protocol == IPPROTO_UDP)) & (packet.size() >= header_size + 4);
  if (has_ports) [[likely]] {
    const std::uint16_t port = load_big_u16(&packet[header_size + 2]);
    if (port != kGtpUserPort && port != kIpsecTraversalPort) [[likely]]
      return mix_bits(mix_bits(addresses) + load_little_u32(&packet[header_size]));
  }
  return mix_bits(mix_bits(addresses) + load_flow_identifier(packet, protocol));
}

/// Returns the hash that selects the router and the path of a stamped packet. The `lane` stands for
/// its ports, so a border need not parse them. The addresses add bits, because 256 lanes would
/// divide unevenly.
[[nodiscard]] inline std::uint32_t hash_lane(ByteView packet, std::uint8_t lane) noexcept {
  using boost::endian::load_little_u64;
  // Each word has both addresses of IPv4, or the middle of one address of IPv6.
  const std::uint8_t* words = &packet[12];
  return mix_bits(load_little_u64(words) * 0x9e37'79b9'7f4a'7c15 +
                  load_little_u64(words + 16 * get_ipv6_bit(packet)) + lane);
}

}  // namespace zanmere
