#pragma once

#include "alliance/state.h"

namespace zanmere {

/// Limits on one router's direct peers, and on their routers together.
constexpr std::size_t kMaxDirectPeerCount = 64;
constexpr std::size_t kMaxDirectRouterCount = 128;

/// A member with which the router exchanges packets directly, once that member lists it too.
struct PeerConfig {
  /// A local label.
  std::string name;
  /// Any address that the member owns. Offers and their requests are routed to it.
  Address address;
  /// Only the name, the signing key and `outside` are used.
  std::vector<RouterDescriptor> routers;

  bool operator==(const PeerConfig&) const = default;
};

/// Throws `InputError` if `peers` exceed a limit, if one has no router, or if a name or a router
/// occurs twice.
void validate_peers(std::span<const PeerConfig> peers);

}  // namespace zanmere
