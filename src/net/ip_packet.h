#pragma once

#include <netinet/in.h>

#include <boost/endian/conversion.hpp>

#include "base/bytes.h"
#include "net/address.h"

// Inline, because each function runs once per packet.

namespace zanmere {

constexpr std::size_t kIpv4HeaderSize = 20;
constexpr std::size_t kIpv6HeaderSize = 40;
constexpr std::size_t kUdpHeaderSize = 8;

/// A fast hash for spreading load. It is not cryptographic.
[[nodiscard]] inline std::uint64_t mix_bits(std::uint64_t value) noexcept {
  const Uint128 product = Uint128{value ^ 0xa076'1d64'78bd'642f} * (value ^ 0xe703'7ed1'a0b4'28db);
  return static_cast<std::uint64_t>(product ^ product >> 64);
}

/// Returns the size of the IP packet at the start of `bytes`, or 0 if there is no complete one.
[[nodiscard]] inline std::size_t measure_packet(ByteView bytes) noexcept {
  if (bytes.size() < kIpv4HeaderSize) return 0;
  std::size_t size = 0;
  if (bytes[0] >> 4 == 4) {
    const std::size_t header_size = (bytes[0] & 0x0f) * 4;
    size = boost::endian::load_big_u16(&bytes[2]);
    if (header_size < kIpv4HeaderSize || size < header_size) return 0;
  } else if (bytes[0] >> 4 == 6) {
    size = kIpv6HeaderSize + boost::endian::load_big_u16(&bytes[4]);
  }
  return size <= bytes.size() ? size : 0;
}

/// Reads the addresses of `packet`, which `measure_packet` has accepted, and returns the hash of
/// its 5-tuple. The fragments of a packet have equal hashes, because they leave the ports out.
[[nodiscard]] inline std::uint32_t parse_flow(ByteView packet, Address& source,
                                              Address& destination) noexcept {
  using boost::endian::load_big_u32, boost::endian::load_big_u64;
  constexpr std::uint16_t kFragmentMask = 0x3fff;
  std::uint64_t protocol = 0;
  std::size_t header_size = kIpv6HeaderSize;
  if (packet[0] >> 4 == 4) {
    source = {Family::kIpv4, load_big_u32(&packet[12])};
    destination = {Family::kIpv4, load_big_u32(&packet[16])};
    if ((boost::endian::load_big_u16(&packet[6]) & kFragmentMask) == 0) protocol = packet[9];
    header_size = (packet[0] & 0x0f) * 4;
  } else {
    source = {Family::kIpv6, Uint128{load_big_u64(&packet[8])} << 64 | load_big_u64(&packet[16])};
    destination = {Family::kIpv6,
                   Uint128{load_big_u64(&packet[24])} << 64 | load_big_u64(&packet[32])};
    protocol = packet[6];
  }
  const bool has_ports =
      (protocol == IPPROTO_TCP || protocol == IPPROTO_UDP) && packet.size() >= header_size + 4;
  const std::uint64_t ports = has_ports ? load_big_u32(&packet[header_size]) : 0;
  const Uint128 addresses = source.value * 0x9e37'79b9'7f4a'7c15 + destination.value;
  return mix_bits(mix_bits(addresses ^ addresses >> 64) + (protocol << 32 | ports));
}

/// Returns the result of `parse_flow`.
[[nodiscard]] inline std::uint32_t hash_flow(ByteView packet) noexcept {
  Address source;
  Address destination;
  return parse_flow(packet, source, destination);
}

}  // namespace zanmere
