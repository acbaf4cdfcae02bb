#pragma once

#include <net/ethernet.h>

#include <array>
#include <boost/endian/conversion.hpp>
#include <cstring>

#include "base/bytes.h"
#include "net/address.h"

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
  return packet[0] >> 4 == 4 ? ETH_P_IP : ETH_P_IPV6;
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
    std::uint8_t* frame = payload - get_size();
    static_assert(offsetof(EthernetHeader, source) == ETH_ALEN);
    std::memcpy(frame, this, 2 * ETH_ALEN);
    if (vlan != 0) {
      boost::endian::store_big_u32(frame + 2 * ETH_ALEN, std::uint32_t{ETH_P_8021Q} << 16 | vlan);
    }
    boost::endian::store_big_u16(payload - sizeof ether_type, ether_type);
    return frame;
  }
};

/// An `EthernetHeader` with its EtherType, which is faster to write repeatedly.
class EthernetTemplate {
 public:
  EthernetTemplate(const EthernetHeader& header, std::uint16_t ether_type) noexcept
      : size_(header.get_size()) {
    header.prepend_to(std::to_address(bytes_.end()), ether_type);
  }

  /// Like `EthernetHeader::prepend_to`, but it overwrites as many bytes as a header with a VLAN
  /// tag.
  std::uint8_t* prepend_to(std::uint8_t* payload) const noexcept {
    std::memcpy(payload - bytes_.size(), bytes_.data(), bytes_.size());
    return payload - size_;
  }

 private:
  std::array<std::uint8_t, ETH_HLEN + kVlanTagSize> bytes_{};
  std::size_t size_;
};

}  // namespace zanmere
