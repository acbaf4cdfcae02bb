#pragma once

#include <cstdint>
#include <string_view>

#include "packet_io/tun/gateway_devices.h"

// The names and numbers that a gateway occupies in its network namespace.

namespace zanmere::gateway {

/// Routing tables whose only route leads into the device.
constexpr std::uint32_t kInsideTable = 7301;
constexpr std::uint32_t kUpstreamTable = 7302;

/// Packet mark bit that routes a packet of the host or of an interior link into the inside device.
constexpr std::uint32_t kRedirectMark = 0x1000'0000;
/// Packet mark bit that exempts a packet from the gateway's XFRM blocks.
constexpr std::uint32_t kAdmitMark = 0x2000'0000;

[[nodiscard]] constexpr bool is_device_name(std::string_view name) {
  return name == kInsideDevice || name == kUpstreamDevice;
}

}  // namespace zanmere::gateway
