#pragma once

#include <stdint.h>

#include "alliance/node_ports.h"

// The one table of the bare packets that pass without a tag, whatever their stage.
//
// Leases depend on routing sessions and on the control connections of routers and replicas, and a
// tagged datagram must not be tagged again. All of this traffic authenticates its peers by itself.
//
// The gateway's kernel programs include this header, so it needs no C++ library.

namespace zanmere {

/// `<netinet/in.h>` conflicts with the kernel's headers.
constexpr uint8_t kTcpProtocol = 6;
constexpr uint8_t kUdpProtocol = 17;
constexpr uint16_t kBgpPort = 179;
constexpr uint16_t kBfdEchoPort = 3785;
/// RIP, RIPng, and BFD for one hop, echoes, several hops and aggregated links (RFC 5881, RFC 5883,
/// RFC 7130).
constexpr uint16_t kRoutingUdpPorts[]{520, 521, 3784, kBfdEchoPort, 4784, 6784};
/// EIGRP, OSPF and VRRP.
constexpr uint8_t kRoutingProtocols[]{88, 89, 112};
constexpr uint16_t kDhcpPorts[]{67, 68};
/// Commands that run on a node's host connect from this port or a higher one.
constexpr uint16_t kFirstEphemeralPort = 32'768;

/// The transport header of a packet.
struct TransportFields {
  uint8_t protocol = 0;
  /// The ports are 0 unless the packet is no fragment and has a complete TCP or UDP header.
  uint16_t source_port = 0;
  uint16_t destination_port = 0;
  /// It is TCP, with SYN and without ACK.
  bool is_connection_request = false;
  /// It is UDP, and its payload starts with a tag header.
  bool is_tagged_datagram = false;
};

/// What a router knows about one end of a packet, as a set of the following bits.
using Roles = uint16_t;
/// Every end has this empty set.
constexpr Roles kAnyEnd = 0;
/// The address is one of the router's own host.
constexpr Roles kOwnHost = 1 << 0;
/// `routing_peers` has the address.
constexpr Roles kRoutingPeer = 1 << 1;
/// A replica or a router has the address, wherever it runs.
constexpr Roles kKnownNode = 1 << 2;
/// The address is that of a `kServerEndpoint` or a `kRouterEndpoint`.
constexpr Roles kNodeHost = 1 << 3;
/// The address is that of a `kRouterEndpoint`.
constexpr Roles kRouterHost = 1 << 4;
/// A replica or a witness listens at the address and port.
constexpr Roles kServerEndpoint = 1 << 5;
/// The address and port are the `outside` of a router that may be behind this one.
constexpr Roles kRouterEndpoint = 1 << 6;
/// No packet between this end and the other one is tagged.
constexpr Roles kNativePeer = 1 << 7;
/// The address may be that of a node behind a customer's router, which applies this table too.
constexpr Roles kCustomerHost = 1 << 8;
/// `hosted_nodes` has the address.
constexpr Roles kHostedNode = 1 << 9;

/// The kinds of traffic that a packet belongs to, as a set of the following bits.
using TrafficKinds = uint8_t;
/// A routing protocol. A source port of 179 opens no connection to another service.
constexpr TrafficKinds kRoutingTraffic = 1 << 0;
constexpr TrafficKinds kDhcpTraffic = 1 << 1;
constexpr TrafficKinds kInboundDatagrams = 1 << 2;
constexpr TrafficKinds kOutboundDatagrams = 1 << 3;
constexpr TrafficKinds kAllConnections = 1 << 4;
/// The segments of TCP connections that the inner end can have opened.
constexpr TrafficKinds kOutboundConnections = 1 << 5;

enum class Direction : uint8_t { kInbound, kOutbound };

/// An end matches if it has all of `roles`, and at least `min_port`.
struct EndCondition {
  Roles roles = kAnyEnd;
  uint16_t min_port = 0;
};

/// A packet matches if it belongs to any of `kinds`, and both of its ends match. The inner end is
/// the destination of an inbound packet, and the source of an outbound one.
struct Exemption {
  TrafficKinds kinds = 0;
  EndCondition inner;
  EndCondition outer;
};

constexpr Exemption kExemptions[]{
    {kRoutingTraffic | kDhcpTraffic, {kRoutingPeer}, {kRoutingPeer}},
    // A router sends from many ports.
    {kInboundDatagrams, {kRouterEndpoint}},
    {kOutboundDatagrams, {kRouterHost}},
    // The clients of a server: administrators without a tag, nodes, and commands on a node's host.
    {kAllConnections, {kServerEndpoint}, {kNativePeer}},
    {kAllConnections, {kServerEndpoint}, {kAnyEnd, kFirstNodePort}},
    {kAllConnections, {kServerEndpoint}, {kKnownNode, kFirstEphemeralPort}},
    // The other end of the last two.
    {kOutboundConnections, {kNodeHost, kFirstNodePort}},
    {kOutboundConnections, {kNodeHost, kFirstEphemeralPort}, {kServerEndpoint}},
    // The host selects the addresses of its sessions, so the router cannot list them.
    {kRoutingTraffic, {kOwnHost}},
    {kOutboundConnections, {kOwnHost, kFirstNodePort}},
    // A provider need not know the nodes of its customer.
    {kRoutingTraffic | kInboundDatagrams, {kCustomerHost}},
    {kAllConnections, {kCustomerHost, kFirstNodePort}},
    {kAllConnections, {kCustomerHost}, {kAnyEnd, kFirstNodePort}},
};

template <typename Value, int kCount>
[[nodiscard]] constexpr bool contains_value(const Value (&values)[kCount], Value value) {
  bool result = false;
  for (const Value other : values) result |= other == value;
  return result;
}

/// Returns whether the packet is one of BGP, BFD, OSPF, EIGRP, RIP or VRRP.
[[nodiscard]] constexpr bool is_routing_protocol(const TransportFields& fields) {
  if (fields.protocol == kUdpProtocol)
    return contains_value(kRoutingUdpPorts, fields.destination_port);
  return fields.source_port == kBgpPort || fields.destination_port == kBgpPort ||
         contains_value(kRoutingProtocols, fields.protocol);
}

[[nodiscard]] constexpr TrafficKinds classify_traffic(const TransportFields& fields,
                                                      Direction direction) {
  const bool is_inbound = direction == Direction::kInbound;
  TrafficKinds kinds = 0;
  if (is_routing_protocol(fields) &&
      (!fields.is_connection_request || fields.destination_port == kBgpPort))
    kinds |= kRoutingTraffic;
  if (fields.protocol == kUdpProtocol && contains_value(kDhcpPorts, fields.destination_port))
    kinds |= kDhcpTraffic;
  if (fields.source_port == 0 || fields.destination_port == 0) return kinds;
  if (fields.is_tagged_datagram) kinds |= is_inbound ? kInboundDatagrams : kOutboundDatagrams;
  if (fields.protocol != kTcpProtocol) return kinds;
  if (!is_inbound || !fields.is_connection_request) kinds |= kOutboundConnections;
  return kinds | kAllConnections;
}

/// Returns whether a packet matches one of `kExemptions`. The caller must not exempt a packet with
/// a source route, because its destination could forward it to another address.
[[nodiscard]] constexpr bool is_exempt(const TransportFields& fields, Direction direction,
                                       Roles inner_roles, Roles outer_roles = kAnyEnd) {
  const bool is_inbound = direction == Direction::kInbound;
  const uint16_t inner_port = is_inbound ? fields.destination_port : fields.source_port;
  const uint16_t outer_port = is_inbound ? fields.source_port : fields.destination_port;
  const auto matches_end = [](EndCondition condition, Roles roles, uint16_t port) {
    return (roles & condition.roles) == condition.roles && port >= condition.min_port;
  };
  const TrafficKinds kinds = classify_traffic(fields, direction);
#ifdef __bpf__
#pragma unroll  // The rows then become constants, and those without `inner_roles` vanish.
#endif
  for (const Exemption& row : kExemptions) {
    if ((kinds & row.kinds) != 0 && matches_end(row.inner, inner_roles, inner_port) &&
        matches_end(row.outer, outer_roles, outer_port))
      return true;
  }
  return false;
}

}  // namespace zanmere
