#pragma once

#include <optional>
#include <string>

#include "alliance/protocol_version.h"

// The control messages behind `alliance status`. Append new fields only (see codec.h).

namespace zanmere {

constexpr ProtocolVersion kRouterHealthVersion = 5;
/// The leader truncates a longer `RouterHealth::unready_reason`.
constexpr std::size_t kMaxUnreadyReasonSize = 512;

/// What a router says about itself. A border gives both of its alliances the same answer, so no
/// field names a peer.
struct RouterHealth {
  /// Empty if the router is ready. It is text from another network.
  std::string unready_reason;
  /// The busy time of the busiest worker, in thousandths.
  std::uint32_t utilization_permille = 0;
  /// Packets per second.
  std::uint64_t forwarded_rate = 0;
  std::uint64_t dropped_rate = 0;
  /// The peers that do not answer or are not ready.
  std::uint32_t down_peer_count = 0;

  bool operator==(const RouterHealth&) const = default;
};

/// Leader to router.
struct HealthRequest {
  Since<kRouterHealthVersion> since_version_5;
  std::uint64_t query_id = 0;
};

struct HealthReply {
  Since<kRouterHealthVersion> since_version_5;
  std::uint64_t query_id = 0;
  RouterHealth health;
};

/// The result of a query for one router.
struct HealthRecord {
  std::string router;
  /// Absent if the router has not answered.
  std::optional<RouterHealth> health;

  bool operator==(const HealthRecord&) const = default;
};

}  // namespace zanmere
