#pragma once

#include <cstdint>

// The names and numbers that a gateway occupies in its network namespace.

namespace zanmere::gateway {

constexpr const char* kInsideDevice = "zm-inside";
constexpr const char* kUpstreamDevice = "zm-upstream";

/// Routing tables whose only route leads into the device.
constexpr std::uint32_t kInsideTable = 7301;
constexpr std::uint32_t kUpstreamTable = 7302;

/// Packet mark bit that routes a packet of the host or of an interior link into the inside device.
constexpr std::uint32_t kRedirectMark = 0x1000'0000;
/// Packet mark bit without which no packet reaches a guarded address of the host.
constexpr std::uint32_t kAdmitMark = 0x2000'0000;

}  // namespace zanmere::gateway
