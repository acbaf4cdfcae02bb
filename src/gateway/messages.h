#pragma once

#include <nlohmann/json.hpp>
#include <set>
#include <string>

#include "net/address.h"
#include "net/route_survey.h"

// What a router and the watcher of its host tell each other, and its JSON form.

namespace zanmere {

inline void to_json(nlohmann::json& json, const Address& address) { json = to_string(address); }
inline void from_json(const nlohmann::json& json, Address& address) {
  address = parse_address(json.get<std::string>());
}
inline void to_json(nlohmann::json& json, const Prefix& prefix) { json = to_string(prefix); }
inline void from_json(const nlohmann::json& json, Prefix& prefix) {
  prefix = parse_prefix(json.get<std::string>());
}
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE(Endpoint, address, port)
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE(RouteCounts, sample_count, inside_count, unrouted_count)

}  // namespace zanmere

namespace zanmere::gateway {

struct RouterReport {
  std::uint32_t user_id = 0;
  /// Where the router receives from other nodes. Empty until a router has reported.
  std::set<Endpoint> udp_endpoints;
  /// Those of `HostStatus::addresses` whose packets need no validation.
  std::set<Address> unprotected_addresses;
  /// The same for `HostStatus::local_routes`.
  std::vector<Prefix> unprotected_routes;
  /// If false, the router cannot tell which addresses those are. Release 0.3.0 does not report it.
  bool has_state = true;
  /// The `BootTime`, in nanoseconds, after which any of those may be protected. A router of release
  /// 0.3.0 reports none.
  std::int64_t expiry_time_ns = INT64_MAX;
  /// Those of `HostStatus::upstream_addresses` that are protected addresses of the member.
  std::set<Address> own_upstream_addresses;
  /// The sources whose packets from an interior link enter the inside device.
  std::vector<Prefix> interior_prefixes;
  /// A few prefixes that cover the member's enforced addresses.
  std::vector<Prefix> own_prefixes;
  /// Whether another router can take over the member's traffic if this one stops.
  bool has_siblings = false;
  /// The hosts that the router must still reach while it is withdrawn from routing.
  std::set<Address> replica_addresses;
  std::set<Address> peer_addresses;
  /// Where the replicas of the router's alliances listen.
  std::set<Endpoint> replica_endpoints;
  /// The UDP ports to which the router sends tagged datagrams.
  std::set<std::uint16_t> peer_ports;
  /// Addresses that are spread over the member's prefixes.
  std::vector<Address> sample_addresses;
  /// The destinations of recent tagged packets. They change often, so the watcher does not store
  /// them.
  std::vector<Address> destinations;

  bool operator==(const RouterReport&) const = default;
};
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE_WITH_DEFAULT(RouterReport, user_id, udp_endpoints,
                                                unprotected_addresses, own_upstream_addresses,
                                                interior_prefixes, own_prefixes, has_siblings,
                                                replica_addresses, peer_addresses, peer_ports,
                                                sample_addresses, destinations, expiry_time_ns,
                                                replica_endpoints, has_state, unprotected_routes)

/// What a router's heartbeat asks of its host. A silent router counts as failed.
enum class RoutingRequest : std::uint8_t { kAnnounce, kWithdrawPlanned, kWithdrawFailed };

constexpr const char* kNoWatcherFault =
    "the watcher of the gateway does not answer; run zanmere-gateway";

struct HostStatus {
  /// Why the host cannot carry traffic; empty if it can.
  std::string fault;
  /// The host's addresses, except those of its upstream links.
  std::set<Address> addresses;
  /// Whether the host still waits for the BGP sessions that a withdrawal has ended.
  bool is_awaiting_sessions = false;
  /// For `RouterReport::sample_addresses`.
  RouteSurvey routes;
  /// For `RouterReport::destinations`.
  DestinationRoutes destination_routes;
  std::set<Address> upstream_addresses;
  /// The prefixes that the host receives by a `local` route.
  std::vector<Prefix> local_routes;
};
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE_WITH_DEFAULT(HostStatus, fault, addresses, is_awaiting_sessions,
                                                routes, destination_routes, upstream_addresses,
                                                local_routes)

}  // namespace zanmere::gateway
