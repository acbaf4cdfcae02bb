#pragma once

// The names of the TUN devices that `zanmere-gateway` creates.

namespace zanmere::gateway {

constexpr const char* kInsideDevice = "zm-inside";
constexpr const char* kUpstreamDevice = "zm-upstream";

}  // namespace zanmere::gateway
