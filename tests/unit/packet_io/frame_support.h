#pragma once

#include <fmt/core.h>

#include "packet_io/ethernet/neighbor_agent.h"

// Builds frames from hexadecimal text, independently of the code under test.

namespace zanmere {

constexpr MacAddress kOwnMacAddress{2, 0, 0, 0, 0, 1};
constexpr MacAddress kNeighborMacAddress{2, 0, 0, 0, 0, 2};

/// Ignores spaces.
inline Bytes decode_hex(std::string text) {
  std::erase(text, ' ');
  Bytes bytes(text.size() / 2);
  parse_hex(text, bytes);
  return bytes;
}

inline std::string encode_address(std::string_view text) {
  const Address address = parse_address(text);
  Bytes bytes(get_bit_count(address.family) / 8);
  store_address(address, bytes.data());
  return format_hex(bytes);
}

/// Returns a frame from the neighbour. `contents` starts with the first EtherType.
inline Bytes make_frame(const std::string& contents) {
  return decode_hex(format_hex(kOwnMacAddress) + format_hex(kNeighborMacAddress) + contents);
}

/// Returns the EtherType and a packet from 192.0.2.2 or 2001:db8::2, with traffic class 0xb9.
inline std::string encode_packet(std::string_view destination, int protocol,
                                 const std::string& payload, int hop_limit = 64) {
  const std::size_t size = decode_hex(payload).size();
  const std::string header =
      parse_address(destination).family == Family::kIpv4
          ? fmt::format("0800 45b9{:04x} 00004000 {:02x}{:02x}0000 {}", size + kIpv4HeaderSize,
                        hop_limit, protocol, encode_address("192.0.2.2"))
          : fmt::format("86dd 6b900000 {:04x}{:02x}{:02x} {}", size, protocol, hop_limit,
                        encode_address("2001:db8::2"));
  return header + encode_address(destination) + payload;
}

/// The router is 192.0.2.1 or 2001:db8::1, with port 7400.
inline Endpoint get_outside_endpoint(Family family) {
  return {parse_address(family == Family::kIpv4 ? "192.0.2.1" : "2001:db8::1"), 7400};
}

inline FrameParser make_frame_parser(Family family) {
  return {get_outside_endpoint(family),
          {parse_prefix("192.0.2.0/24"), parse_prefix("2001:db8::/64")}};
}

/// Returns the configurations of the router and of its neighbour, each the other's next hop.
inline std::array<NeighborConfig, 2> make_neighbor_configs(Family family) {
  const Address own = get_outside_endpoint(family).address;
  const Address neighbor{family, own.value + 1};
  return {{{.own_mac_address = kOwnMacAddress,
            .own_address = own,
            .is_own_address_on_link = true,
            .next_hop = neighbor},
           {.own_mac_address = kNeighborMacAddress,
            .own_address = neighbor,
            .is_own_address_on_link = true,
            .next_hop = own}}};
}

}  // namespace zanmere
