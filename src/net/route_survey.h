#pragma once

#include <array>
#include <cstdint>

namespace zanmere {

/// Where the kernel or the edge router behind a member router would send packets for sample
/// addresses of the member. The remaining samples have a route that discards packets.
struct RouteCounts {
  std::uint32_t sample_count = 0;
  /// Those whose route leads into the member's network.
  std::uint32_t inside_count = 0;
  /// Those that have no route, or one that leads elsewhere.
  std::uint32_t unrouted_count = 0;
};

/// By `Family`.
using RouteSurvey = std::array<RouteCounts, 2>;

}  // namespace zanmere
