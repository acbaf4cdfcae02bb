#include "rules/node_traffic.h"

#include <netinet/tcp.h>

#include "alliance/node_ports.h"
#include "net/ip_packet.h"
#include "tag/header.h"

namespace zanmere {
namespace {

constexpr std::array<std::uint16_t, 2> kDhcpPorts{67, 68};
constexpr std::uint16_t kFirstEphemeralPort = 32'768;
/// It only tells tagged datagrams from other UDP traffic. Their receiver checks the timestamp.
constexpr std::chrono::hours kMaxTimestampError{1};

bool contains_tagged_datagram(const PacketFields& fields, WallTime now) {
  if (fields.protocol != IPPROTO_UDP || fields.payload.size() < kUdpHeaderSize + kTagHeaderSize) {
    return false;
  }
  const TagHeader header = load_tag_header(fields.payload.subspan(kUdpHeaderSize));
  return is_tagged_datagram(fields.payload.subspan(kUdpHeaderSize)) &&
         header.get_timestamp() > now - kMaxTimestampError &&
         header.get_timestamp() < now + kMaxTimestampError;
}

bool is_dhcp_message(const PacketFields& fields) {
  return fields.protocol == IPPROTO_UDP &&
         std::ranges::count(kDhcpPorts, fields.destination.port) > 0;
}

/// Requires a complete TCP header.
bool is_connection_request(const PacketFields& fields) {
  constexpr std::size_t kFlagsOffset = 13;
  return (fields.payload[kFlagsOffset] & (TH_SYN | TH_ACK)) == TH_SYN;
}

/// The source port alone must not open a connection to another service.
bool is_routing_message(const PacketFields& fields) {
  return is_routing_protocol(fields) &&
         (fields.protocol != IPPROTO_TCP || fields.destination.port == kBgpPort ||
          !is_connection_request(fields));
}

bool contains_address(const std::vector<Endpoint>& endpoints, const Address& address) {
  return std::ranges::binary_search(endpoints, address, {}, &Endpoint::address);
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

NodeTrafficFilter::NodeTrafficFilter(const AllianceState* state, const Participant* own,
                                     const RuleOptions& options, const RangeSet& customers)
    : servers_(options.hosted_nodes),
      routers_(options.hosted_nodes),
      routing_peers_(options.routing_peers),
      hosted_nodes_(options.hosted_nodes) {
  if (options.alliance && (state == nullptr || options.alliance->version > state->version)) {
    for (const ServerAddress& replica : options.alliance->replicas)
      servers_.push_back(replica.endpoint);
  }
  if (state != nullptr) add_state(*state, own, options, customers);

  std::vector<Prefix> hosts;
  const auto add_host = [&](const Address& address) {
    hosts.push_back(make_prefix(address, get_bit_count(address.family)));
  };
  for (std::vector<Endpoint>* endpoints : {&servers_, &routers_, &hosted_nodes_}) {
    std::ranges::sort(*endpoints);
    for (const Endpoint& endpoint : *endpoints) {
      node_addresses_.push_back(endpoint.address);
      add_host(endpoint.address);
    }
  }
  std::ranges::for_each(routing_peers_, add_host);
  std::ranges::sort(node_addresses_);
  std::ranges::sort(routing_peers_);
  inner_addresses_ = RangeSet(hosts);
}

void NodeTrafficFilter::add_state(const AllianceState& state, const Participant* own,
                                  const RuleOptions& options, const RangeSet& customers) {
  for (const ServerAddress& replica : state.replicas) servers_.push_back(replica.endpoint);
  if (state.delegation) {
    for (std::vector<Endpoint>* endpoints : {&servers_, &routers_}) {
      std::ranges::copy(state.delegation->node_endpoints, std::back_inserter(*endpoints));
    }
  }
  for (const Participant& participant : state.participants) {
    for (const Router& router : participant.routers) {
      const RouterDescriptor& descriptor = router.descriptor;
      node_addresses_.push_back(descriptor.outside.address);
      if (descriptor.control && router.is_approved(*descriptor.control))
        servers_.push_back(*descriptor.control);
      if ((descriptor.control && router.is_approved(descriptor.outside)) || &participant == own ||
          (customers.contains(descriptor.outside.address) &&
           has_owners_consent(state, options, customers, {&participant, &router}))) {
        routers_.push_back(descriptor.outside);
      }
    }
  }
}

bool NodeTrafficFilter::matches_packet(const PacketFields& fields, Direction direction,
                                       bool are_addresses_native, WallTime now) const noexcept {
  if (is_routing_session(fields) || (is_dhcp_message(fields) && is_between_routing_peers(fields)))
    return true;
  if (fields.source.port == 0 || fields.destination.port == 0) return false;
  const bool is_inbound = direction == Direction::kInbound;
  const Endpoint& inner = is_inbound ? fields.destination : fields.source;
  const Endpoint& outer = is_inbound ? fields.source : fields.destination;
  if (fields.protocol == IPPROTO_UDP) {
    // A router sends from many ports.
    return contains_tagged_datagram(fields, now) &&
           (is_inbound ? std::ranges::binary_search(routers_, inner)
                       : contains_address(routers_, inner.address));
  }
  // Commands that run on a node's host use ordinary ports.
  if (std::ranges::binary_search(servers_, inner)) {
    return are_addresses_native || outer.port >= kFirstNodePort ||
           (outer.port >= kFirstEphemeralPort && is_node_address(outer.address));
  }
  if (!contains_address(servers_, inner.address) && !contains_address(routers_, inner.address))
    return false;
  if (is_inbound && is_connection_request(fields)) return false;
  return inner.port >= kFirstNodePort ||
         (inner.port >= kFirstEphemeralPort && std::ranges::binary_search(servers_, outer));
}

bool NodeTrafficFilter::is_configured(const Address& address) const noexcept {
  return is_hosted(address) || std::ranges::binary_search(routing_peers_, address);
}

bool NodeTrafficFilter::is_hosted(const Address& address) const noexcept {
  return contains_address(hosted_nodes_, address);
}

bool NodeTrafficFilter::is_node_address(const Address& address) const noexcept {
  return std::ranges::binary_search(node_addresses_, address);
}

bool NodeTrafficFilter::is_routing_session(const PacketFields& fields) const noexcept {
  if (!is_routing_message(fields)) return false;
  // A router addresses a BFD echo to itself, and its neighbour returns it.
  if (fields.source.address == fields.destination.address &&
      (fields.protocol != IPPROTO_UDP || fields.destination.port != kBfdEchoPort))
    return false;
  return is_between_routing_peers(fields);
}

bool NodeTrafficFilter::is_between_routing_peers(const PacketFields& fields) const noexcept {
  return std::ranges::binary_search(routing_peers_, fields.source.address) &&
         std::ranges::binary_search(routing_peers_, fields.destination.address);
}

bool may_be_node_traffic(const PacketFields& fields, WallTime now) noexcept {
  return is_routing_protocol(fields) || contains_tagged_datagram(fields, now) ||
         (fields.protocol == IPPROTO_TCP &&
          std::max(fields.source.port, fields.destination.port) >= kFirstNodePort);
}

bool is_host_session(const PacketFields& fields, Direction direction) noexcept {
  if (is_routing_message(fields)) return true;
  const bool is_inbound = direction == Direction::kInbound;
  return fields.protocol == IPPROTO_TCP &&
         (is_inbound ? fields.destination : fields.source).port >= kFirstNodePort &&
         !(is_inbound && is_connection_request(fields));
}

}  // namespace zanmere
