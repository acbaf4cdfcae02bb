#pragma once

#include <string_view>

// The names of the TUN devices that `zanmere-gateway` creates.

namespace zanmere::gateway {

constexpr const char* kInsideDevice = "zm-inside";
constexpr const char* kUpstreamDevice = "zm-upstream";

[[nodiscard]] constexpr bool is_device_name(std::string_view name) {
  return name == kInsideDevice || name == kUpstreamDevice;
}

}  // namespace zanmere::gateway
