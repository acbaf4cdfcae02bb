#pragma once

#include "base/time.h"
#include "net/packet_fields.h"
#include "rules/rule_options.h"

// Leases depend on the control connections of routers and replicas and on routing sessions, and
// tagged datagrams must not be tagged again. All of them authenticate their peers by themselves, so
// a member router passes them natively, without a lease.

namespace zanmere {

enum class Direction : std::uint8_t { kInbound, kOutbound };

/// Returns the addresses whose packets `participant` receives, or will after their quarantine.
[[nodiscard]] RangeSet collect_destinations(const Participant& participant);

/// Recognises the traffic of the nodes and routing sessions that a member router knows.
class NodeTrafficFilter {
 public:
  NodeTrafficFilter() = default;
  /// `state` is null if the router has none. `own` is its participant, or null.
  NodeTrafficFilter(const AllianceState* state, const Participant* own, const RuleOptions& options,
                    const RangeSet& customers);

  /// Returns the addresses that the inner end of a matching packet can have.
  [[nodiscard]] const RangeSet& get_inner_addresses() const noexcept { return inner_addresses_; }

  /// `are_addresses_native` says that no packet between the two addresses is tagged. Then any
  /// client of a server matches, so that administrators reach a replica behind a router without a
  /// lease.
  [[nodiscard]] bool matches_packet(const PacketFields& fields, Direction direction,
                                    bool are_addresses_native, WallTime now) const noexcept;
  /// Returns whether `hosted_nodes` or `routing_peers` names `address`.
  [[nodiscard]] bool is_configured(const Address& address) const noexcept;
  /// Returns whether `hosted_nodes` names `address`.
  [[nodiscard]] bool is_hosted(const Address& address) const noexcept;
  /// Returns whether a replica or router has `address`, wherever it runs.
  [[nodiscard]] bool is_node_address(const Address& address) const noexcept;
  /// Returns whether the packet belongs to a session between two of the `routing_peers`.
  [[nodiscard]] bool is_routing_session(const PacketFields& fields) const noexcept;

 private:
  void add_state(const AllianceState& state, const Participant* own, const RuleOptions& options,
                 const RangeSet& customers);
  [[nodiscard]] bool is_between_routing_peers(const PacketFields& fields) const noexcept;

  // The lists are sorted.
  /// TCP endpoints of replicas and witnesses.
  std::vector<Endpoint> servers_;
  /// UDP endpoints of the routers that may be behind this one.
  std::vector<Endpoint> routers_;
  /// The addresses of all nodes, wherever they are.
  std::vector<Address> node_addresses_;
  std::vector<Address> routing_peers_;
  std::vector<Endpoint> hosted_nodes_;
  RangeSet inner_addresses_;
};

/// Returns whether some member router could recognise the packet. A provider leaves such packets to
/// the router of its customer, whose nodes it need not know.
[[nodiscard]] bool may_be_node_traffic(const PacketFields& fields, WallTime now) noexcept;

/// Returns whether a packet of a DPDK router's host belongs to a routing session, or to a
/// connection from one of its node ports. The next lease can depend on both, at any of its
/// addresses.
[[nodiscard]] bool is_host_session(const PacketFields& fields, Direction direction) noexcept;

}  // namespace zanmere
