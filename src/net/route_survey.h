#pragma once

#include <array>
#include <cstdint>
#include <vector>

#include "net/address.h"

namespace zanmere {

/// Where the kernel or the edge router behind a member router would send packets for sample
/// addresses of the member. The remaining samples have a route that discards packets.
struct RouteCounts {
  std::uint32_t sample_count = 0;
  /// Those whose route leads into the member's network.
  std::uint32_t inside_count = 0;
  /// Those that have no route, or one that leads elsewhere.
  std::uint32_t unrouted_count = 0;
  /// Those whose probe an edge router has answered with Time Exceeded. Not every model does so.
  std::uint32_t expired_count = 0;
};

/// By `Family`.
using RouteSurvey = std::array<RouteCounts, 2>;

/// Addresses of the member, and whether packets for each reach the member's network.
using DestinationRoutes = std::vector<std::pair<Address, bool>>;

}  // namespace zanmere
