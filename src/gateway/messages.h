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
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE(Endpoint, address, port)
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE(RouteCounts, sample_count, inside_count, unrouted_count)

}  // namespace zanmere

namespace zanmere::gateway {

struct RouterReport {
  std::uint32_t user_id = 0;
  /// Where the router receives from other nodes. Empty until a router has reported.
  std::set<Endpoint> udp_endpoints;
  /// Those of `HostStatus::upstream_addresses` that are protected addresses of the member.
  std::set<Address> own_upstream_addresses;
  /// Whether another router can take over the member's traffic if this one stops.
  bool has_siblings = false;
  /// Whether it has `customer_prefixes`, which a member behind an inside link needs.
  bool has_customers = false;
  /// The hosts that the router must still reach while it is withdrawn from routing.
  std::set<Address> replica_addresses;
  std::set<Address> peer_addresses;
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
                                                own_upstream_addresses, has_siblings, has_customers,
                                                replica_addresses, peer_addresses, peer_ports,
                                                sample_addresses, destinations)

/// What a router's heartbeat asks of its host. A silent router counts as failed.
enum class RoutingRequest : std::uint8_t { kAnnounce, kWithdrawPlanned, kWithdrawFailed };

constexpr const char* kNoWatcherFault =
    "the watcher of the gateway does not answer; run zanmere-gateway";

struct HostStatus {
  /// Why the host cannot carry traffic; empty if it can.
  std::string fault;
  /// Whether the host still waits for the BGP sessions that a withdrawal has ended.
  bool is_awaiting_sessions = false;
  /// For `RouterReport::sample_addresses`.
  RouteSurvey routes;
  /// For `RouterReport::destinations`.
  DestinationRoutes destination_routes;
  std::set<Address> upstream_addresses;
  /// Identifies the map `shared_table`, whose descriptor accompanies the message. It is 0 if the
  /// host has none.
  std::uint32_t table_id = 0;
  /// See `bpf::kLayoutVersion`.
  std::uint32_t layout_version = 0;
};
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE_WITH_DEFAULT(HostStatus, fault, is_awaiting_sessions, routes,
                                                destination_routes, upstream_addresses, table_id,
                                                layout_version)

}  // namespace zanmere::gateway
