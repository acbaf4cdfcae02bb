#pragma once

#include <string>
#include <vector>

#include "control/router_agent.h"
#include "platform/metrics.h"
#include "router/data_plane.h"

namespace zanmere {

constexpr std::string_view kPeerMetric = "zanmere_peers";
constexpr std::string_view kForwardedMetric = "zanmere_forwarded_packets_total";
constexpr std::string_view kDroppedMetric = "zanmere_dropped_packets_total";
constexpr std::string_view kWouldDropMetric = "zanmere_would_drop_packets_total";
constexpr std::string_view kStageMetric = "zanmere_member_stage";

[[nodiscard]] constexpr const char* get_side_name(Side side) noexcept {
  return side == Side::kLower ? "lower" : "upper";
}

/// Everything that a router reports about itself, at one moment.
struct RouterStatus {
  BootTime time;
  PublicKey signing_key{};
  DataPlaneStatus data_plane;
  std::vector<AllianceAgentStatus> alliances;
  bool has_cache_write_failed = false;
  /// The sum over the router's TUN devices.
  std::uint64_t device_drop_count = 0;
};

/// Anyone who reaches /metrics can read these, so they name no peer, participant or prefix.
void add_router_metrics(Metrics& metrics, const RouterStatus& status);

/// Returns the JSON document of `zanmere router status`.
[[nodiscard]] std::string format_status_json(const RouterStatus& status);

/// Returns the registered prefixes of the router's participant on its upper side, one per line, or
/// `std::nullopt` if no state lists the router there.
[[nodiscard]] std::optional<std::string> format_own_prefixes(const RouterStatus& status);

}  // namespace zanmere
