#pragma once

#include <net/ethernet.h>

#include <array>
#include <boost/endian/conversion.hpp>
#include <cstring>

#include "net/ip_packet.h"

namespace zanmere {

using MacAddress = std::array<std::uint8_t, ETH_ALEN>;

constexpr MacAddress kBroadcastMacAddress{0xff, 0xff, 0xff, 0xff, 0xff, 0xff};
constexpr std::size_t kVlanTagSize = 4;
constexpr std::size_t kMaxVlanTagCount = 2;
constexpr std::size_t kMaxEthernetHeaderSize = ETH_HLEN + kMaxVlanTagCount * kVlanTagSize;

/// Parses six hexadecimal bytes that colons or hyphens separate. Throws `InputError`.
[[nodiscard]] MacAddress parse_mac_address(std::string_view text);
[[nodiscard]] std::string format_mac_address(const MacAddress& address);

[[nodiscard]] inline MacAddress load_mac_address(const std::uint8_t* bytes) noexcept {
  MacAddress address;
  std::memcpy(address.data(), bytes, ETH_ALEN);
  return address;
}

[[nodiscard]] inline bool is_multicast_frame(ByteView frame) noexcept {
  return (frame[0] & 1) != 0;
}

[[nodiscard]] constexpr std::uint16_t get_ether_type(Family family) noexcept {
  return family == Family::kIpv4 ? ETH_P_IP : ETH_P_IPV6;
}

[[nodiscard]] inline std::uint16_t get_ether_type(ByteView packet) noexcept {
  return ETH_P_IP + (ETH_P_IPV6 - ETH_P_IP) * get_ipv6_bit(packet);
}

/// The header of a frame that the router originates.
struct EthernetHeader {
  MacAddress destination{};
  MacAddress source{};
  /// 0 for a frame without an IEEE 802.1Q tag.
  std::uint16_t vlan = 0;

  [[nodiscard]] std::size_t get_size() const noexcept {
    return vlan == 0 ? ETH_HLEN : ETH_HLEN + kVlanTagSize;
  }

  /// Writes the header so that it ends at `payload`, and returns its start.
  std::uint8_t* prepend_to(std::uint8_t* payload, std::uint16_t ether_type) const noexcept {
    boost::endian::store_big_u16(payload - sizeof ether_type, ether_type);
    std::uint8_t* frame = payload - ETH_HLEN;
    if (vlan != 0) [[unlikely]] {
      frame -= kVlanTagSize;
      boost::endian::store_big_u32(frame + 2 * ETH_ALEN, std::uint32_t{ETH_P_8021Q} << 16 | vlan);
    }
    static_assert(offsetof(EthernetHeader, source) == ETH_ALEN);
    std::memcpy(frame, this, 2 * ETH_ALEN);
    return frame;
  }
};

}  // namespace zanmere
