#pragma once

#include <map>

#include "base/time.h"
#include "net/packet_fields.h"
#include "rules/exemptions.h"
#include "rules/rule_options.h"

namespace zanmere {

/// Returns the addresses whose packets `participant` receives, or will after their quarantine.
[[nodiscard]] RangeSet collect_destinations(const Participant& participant);

/// The result's `is_tagged_datagram` is false.
[[nodiscard]] TransportFields get_transport_fields(const PacketFields& fields) noexcept;
/// A tagged datagram is recognized by its type, and by a timestamp near `now`.
[[nodiscard]] TransportFields get_transport_fields(const PacketFields& fields,
                                                   WallTime now) noexcept;

/// The nodes and routing peers that a member router knows, with their roles in `kExemptions`.
class NodeTrafficFilter {
 public:
  /// The entry with port 0 has the roles that all ports of its address have.
  using RoleMap = std::map<Endpoint, Roles>;

  NodeTrafficFilter() = default;
  /// `state` is null if the router has none. `own` is its participant, or null.
  NodeTrafficFilter(const AllianceState* state, const Participant* own, const RuleOptions& options,
                    const RangeSet& customers);

  /// Returns the addresses that the inner end of an exempt packet can have.
  [[nodiscard]] const RangeSet& get_inner_addresses() const noexcept { return inner_addresses_; }
  [[nodiscard]] const RoleMap& get_roles() const noexcept { return roles_; }
  /// Returns whether `address` has any of `roles`.
  [[nodiscard]] bool has_role(const Address& address, Roles roles) const noexcept {
    return (find_roles({address}) & roles) != 0;
  }

  /// Applies `is_exempt` to a packet whose ends have `inner_roles` and `outer_roles` besides the
  /// known ones.
  [[nodiscard]] bool matches_packet(const PacketFields& fields, Direction direction,
                                    Roles inner_roles, Roles outer_roles,
                                    WallTime now) const noexcept;
  /// Returns whether the packet belongs to a session between two of the `routing_peers`.
  [[nodiscard]] bool is_routing_session(const PacketFields& fields) const noexcept;

 private:
  void add_state(const AllianceState& state, const Participant* own, const RuleOptions& options,
                 const RangeSet& customers);
  /// `roles` has `kServerEndpoint`, `kRouterEndpoint` or both.
  void add_node(const Endpoint& endpoint, Roles roles);
  [[nodiscard]] Roles find_roles(const Endpoint& endpoint) const noexcept;

  RoleMap roles_;
  RangeSet inner_addresses_;
};

}  // namespace zanmere
