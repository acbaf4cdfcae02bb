#include "rules/node_traffic.h"

#include <netinet/tcp.h>

#include "base/search.h"
#include "net/ip_packet.h"
#include "tag/header.h"

namespace zanmere {
namespace {

/// It only tells tagged datagrams from other UDP traffic. Their receiver checks the timestamp.
constexpr std::chrono::hours kMaxTimestampError{1};

/// A router addresses a BFD echo to itself, and its neighbour returns it. No other packet of a
/// session has equal addresses.
bool has_two_routing_ends(const PacketFields& fields) {
  return fields.source.address != fields.destination.address ||
         (fields.protocol == IPPROTO_UDP && fields.destination.port == kBfdEchoPort);
}

/// A member chooses its `outside` freely, and must not exempt another member's host by that.
/// `customer_prefixes` can be an aggregate, so it gives another member's address to a
/// router only by a host entry or, for a customer's router, by a subnet of a registered prefix.
bool has_owners_consent(const AllianceState& state, const RuleOptions& options,
                        const RangeSet& customers, const RouterLocation& location) {
  const Address& address = location.router->descriptor.outside.address;
  const RangeSet held = collect_destinations(*location.participant);
  if (!state.protected_ranges.contains(address) || held.contains(address)) return true;
  unsigned listed_length = 0;
  for (const Prefix& prefix : options.customer_prefixes) {
    if (prefix.contains(address)) listed_length = std::max<unsigned>(listed_length, prefix.length);
  }
  if (listed_length == get_bit_count(address.family)) return true;
  if (!location.router->is_approved(location.router->descriptor.outside) ||
      !customers.overlaps(held))
    return false;
  const auto owner = std::ranges::find_if(state.participants, [&](const Participant& participant) {
    return participant.owned.contains(address) || participant.pending.contains(address);
  });
  // The state does not have the registered prefixes of another alliance's members.
  if (owner == state.participants.end())
    return state.delegation && !state.delegation->ranges.contains(address);
  return std::ranges::none_of(owner->prefixes, [&](const Prefix& prefix) {
    return prefix.contains(address) && prefix.length >= listed_length;
  });
}

}  // namespace

RangeSet collect_destinations(const Participant& participant) {
  return participant.owned | participant.pending | participant.receivable;
}

TransportFields get_transport_fields(const PacketFields& fields) noexcept {
  constexpr std::size_t kFlagsOffset = 13;
  return {.protocol = fields.protocol,
          .source_port = fields.source.port,
          .destination_port = fields.destination.port,
          .is_connection_request = fields.protocol == IPPROTO_TCP &&
                                   fields.payload.size() > kFlagsOffset &&
                                   (fields.payload[kFlagsOffset] & (TH_SYN | TH_ACK)) == TH_SYN};
}

TransportFields get_transport_fields(const PacketFields& fields, WallTime now) noexcept {
  TransportFields result = get_transport_fields(fields);
  if (fields.protocol != IPPROTO_UDP || fields.payload.size() < kUdpHeaderSize) return result;
  const ByteView datagram = fields.payload.subspan(kUdpHeaderSize);
  if (!is_tagged_datagram(datagram)) return result;
  const WallTime timestamp = load_tag_header(datagram).get_timestamp();
  result.is_tagged_datagram =
      timestamp > now - kMaxTimestampError && timestamp < now + kMaxTimestampError;
  return result;
}

NodeTrafficFilter::NodeTrafficFilter(const AllianceState* state, const Participant* own,
                                     const RuleOptions& options, const RangeSet& customers) {
  for (const Address& address : options.routing_peers) roles_[{address}] |= kRoutingPeer;
  for (const Endpoint& endpoint : options.hosted_nodes) {
    add_node(endpoint, kServerEndpoint | kRouterEndpoint);
    roles_[{endpoint.address}] |= kHostedNode;
  }
  if (options.alliance && (state == nullptr || options.alliance->version > state->version)) {
    for (const ServerAddress& replica : options.alliance->replicas)
      add_node(replica.endpoint, kServerEndpoint);
  }
  if (state != nullptr) add_state(*state, own, options, customers);

  std::vector<Prefix> hosts;
  for (const auto& [endpoint, roles] : roles_) {
    if ((roles & (kNodeHost | kRoutingPeer)) != 0)
      hosts.push_back(make_prefix(endpoint.address, get_bit_count(endpoint.address.family)));
  }
  inner_addresses_ = RangeSet(hosts);
}

void NodeTrafficFilter::add_state(const AllianceState& state, const Participant* own,
                                  const RuleOptions& options, const RangeSet& customers) {
  for (const ServerAddress& replica : state.replicas) add_node(replica.endpoint, kServerEndpoint);
  if (state.delegation) {
    for (const Endpoint& endpoint : state.delegation->node_endpoints)
      add_node(endpoint, kServerEndpoint | kRouterEndpoint);
  }
  for (const Participant& participant : state.participants) {
    for (const Router& router : participant.routers) {
      const RouterDescriptor& descriptor = router.descriptor;
      roles_[{descriptor.outside.address}] |= kKnownNode;
      if (descriptor.control && router.is_approved(*descriptor.control))
        add_node(*descriptor.control, kServerEndpoint);
      if ((descriptor.control && router.is_approved(descriptor.outside)) || &participant == own ||
          (customers.contains(descriptor.outside.address) &&
           has_owners_consent(state, options, customers, {&participant, &router}))) {
        add_node(descriptor.outside, kRouterEndpoint);
      }
    }
  }
}

void NodeTrafficFilter::add_node(const Endpoint& endpoint, Roles roles) {
  if (endpoint.port != 0) roles_[endpoint] |= roles;
  roles_[{endpoint.address}] |=
      kKnownNode | kNodeHost | ((roles & kRouterEndpoint) != 0 ? kRouterHost : kAnyEnd);
}

Roles NodeTrafficFilter::find_roles(const Endpoint& endpoint) const noexcept {
  return get_or_default(roles_, Endpoint{endpoint.address}) | get_or_default(roles_, endpoint);
}

bool NodeTrafficFilter::matches_packet(const PacketFields& fields, Direction direction,
                                       Roles inner_roles, Roles outer_roles,
                                       WallTime now) const noexcept {
  const bool is_inbound = direction == Direction::kInbound;
  inner_roles |= find_roles(is_inbound ? fields.destination : fields.source);
  outer_roles |= find_roles(is_inbound ? fields.source : fields.destination);
  if (!has_two_routing_ends(fields)) outer_roles &= ~kRoutingPeer;
  return is_exempt(get_transport_fields(fields, now), direction, inner_roles, outer_roles);
}

bool NodeTrafficFilter::is_routing_session(const PacketFields& fields) const noexcept {
  const TrafficKinds kinds = classify_traffic(get_transport_fields(fields), Direction::kInbound);
  return (kinds & kRoutingTraffic) != 0 && has_two_routing_ends(fields) &&
         has_role(fields.source.address, kRoutingPeer) &&
         has_role(fields.destination.address, kRoutingPeer);
}

}  // namespace zanmere
