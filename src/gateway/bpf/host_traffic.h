#pragma once

#include "gateway/bpf/redirection.h"

// The packets to and from the host's own addresses. The next lease can depend on some of them, so
// those pass while no router runs.

BPF_MAP(host_addresses, BPF_MAP_TYPE_HASH, 1 << 17, zanmere::bpf::AddressKey, __u32,
        BPF_F_NO_PREALLOC)
BPF_MAP(node_endpoints, BPF_MAP_TYPE_HASH, 1 << 14, zanmere::bpf::EndpointKey, __u32,
        BPF_F_NO_PREALLOC)

namespace zanmere::bpf {

/// Returns a set of `AddressFlag` bits, which is empty unless the host has `address`.
BPF_INLINE __u32 find_address_flags(const AddressKey& address) {
  const __u32* flags = find_map_value<const __u32>(&host_addresses, address);
  return flags == nullptr ? 0 : *flags;
}

/// Returns a set of `EndpointFlag` bits.
BPF_INLINE __u32 find_endpoint_flags(const AddressKey& address, __u16 port, __u8 protocol) {
  const __u32* flags =
      find_map_value<const __u32>(&node_endpoints, EndpointKey{address, port, protocol});
  return flags == nullptr ? 0 : *flags;
}

/// Returns whether the TCP segment belongs to a connection of the host. The kernel's own table of
/// sockets tells, so no packet creates state here.
BPF_INLINE bool has_connection(__sk_buff* buffer, const Packet& packet) {
  bpf_sock_tuple tuple{};
  const __u16 source_port = __builtin_bswap16(packet.transport.source_port);
  const __u16 destination_port = __builtin_bswap16(packet.transport.destination_port);
  const auto find_socket = [&](__u32 size) __attribute__((always_inline)) {
    return call_helper<BPF_FUNC_sk_lookup_tcp, bpf_sock*>(buffer, &tuple, size,
                                                          long{BPF_F_CURRENT_NETNS}, __u64{0});
  };
  bpf_sock* socket = nullptr;
  if (packet.is_ipv6) {
    __builtin_memcpy(tuple.ipv6.saddr, &packet.source, sizeof packet.source);
    __builtin_memcpy(tuple.ipv6.daddr, &packet.destination, sizeof packet.destination);
    tuple.ipv6.sport = source_port;
    tuple.ipv6.dport = destination_port;
    socket = find_socket(sizeof tuple.ipv6);
  } else {
    tuple.ipv4 = {packet.source.words[3], packet.destination.words[3], source_port,
                  destination_port};
    socket = find_socket(sizeof tuple.ipv4);
  }
  if (socket == nullptr) return false;
  const bool is_connected = socket->state != BPF_TCP_LISTEN;
  call_helper<BPF_FUNC_sk_release>(socket);
  return is_connected;
}

/// Returns whether a packet for an address with `address_flags` passes whatever its source. A
/// routing session does so only if `accepts_routing`, and a node other than the router only if
/// `accepts_nodes`. The router decides on the others, because it knows their peers.
BPF_GLOBAL int is_exempt_input(__sk_buff* buffer, const Packet* packet, int accepts_routing,
                               int accepts_nodes) {
  if (packet == nullptr || (packet->features & kOptions) != 0) return false;
  const TransportFields& fields = packet->transport;
  if (packet->is_neighbor_discovery) return true;
  if (is_exempt(fields, Direction::kInbound, kOwnHost)) {
    if ((packet->features & kRoutingProtocol) != 0 && accepts_routing != 0) return true;
    if (fields.protocol == kTcpProtocol && fields.destination_port >= kFirstNodePort &&
        has_connection(buffer, *packet))
      return true;
  }
  if (!fields.is_tagged_datagram && accepts_nodes == 0) return false;
  const __u32 flags =
      find_endpoint_flags(packet->destination, fields.destination_port, fields.protocol);
  return (flags & kOwnRouter) != 0 || (flags != 0 && accepts_nodes != 0);
}

/// Returns the decision for a packet that has arrived on a link of `role`, for an address of the
/// host with `address_flags`.
BPF_INLINE Decision decide_host_input(__sk_buff* buffer, const Packet& packet, LinkRole role,
                                      __u32 address_flags, const PairDecisions& decisions,
                                      bool has_table) {
  constexpr Decision kPass{Action::kPass};
  const Decision decision = decisions.by_rule[kHostInput];
  if (is_passed(decision, packet)) return kPass;
  const __u32 link_flag = is_upstream_role(role) ? kOnUpstreamLink
                          : is_inside_role(role) ? kOnInsideLink
                                                 : kOnUnlistedLink;
  const bool is_link_address = (address_flags & link_flag) != 0;
  // The operator logs in through a management link.
  if (is_link_address && role == LinkRole::kUnlisted) return kPass;
  const bool is_validated = has_table ? (decisions.destination_flags & kValidatedHost) != 0
                                      : (address_flags & kReportedOwn) != 0;
  // Without a lease, the operator also logs in at an address that the upstream has assigned. That
  // address may be enforced by now, so a source that is known to be enforced stays out.
  if (!is_validated && (address_flags & kOnUpstreamLink) != 0 &&
      (decisions.source_flags & kEnforced) == 0)
    return kPass;
  const bool accepts_routing = is_link_address || (has_table && !is_validated);
  return is_exempt_input(buffer, &packet, accepts_routing, !is_validated) != 0 ? kPass : decision;
}

/// Returns whether a packet of the host is a tagged datagram, which needs no lookup.
BPF_INLINE bool is_router_datagram(__sk_buff* buffer, const Packet& packet) {
  const TransportFields& fields = packet.transport;
  // A router sends from many ports, and other programs may have its user.
  return fields.is_tagged_datagram &&
         ((call_helper<BPF_FUNC_get_socket_uid, __u32>(buffer) ==
               host_state.settings.router_user_id &&
           find_endpoint_flags({}, fields.destination_port, kUdpProtocol) != 0) ||
          (find_endpoint_flags(packet.source, fields.source_port, kUdpProtocol) & kOwnRouter) != 0);
}

/// Returns whether a packet of the host leaves natively although its addresses need a tag.
BPF_INLINE bool is_exempt_output(const Packet& packet, LinkRole role) {
  if (packet.is_neighbor_discovery) return true;
  if (!is_exempt(packet.transport, Direction::kOutbound, kOwnHost)) return false;
  if ((packet.features & kRoutingProtocol) == 0) return !packet.is_syn_acknowledgement;
  return is_inside_role(role) || (find_address_flags(packet.source) & kOnUpstreamLink) != 0;
}

/// Gives an ICMP error of the host about a packet in transit the source `address`. Returns false,
/// and changes nothing, if the error is about a packet for the host itself.
BPF_GLOBAL int replace_error_source(__sk_buff* buffer, const Packet* packet,
                                    const AddressKey* address, __u32 link_header_size) {
  if (packet == nullptr || address == nullptr) return false;
  AddressKey quoted{{kIpv4Marker}};
  if (!(packet->is_ipv6 ? load_bytes(buffer, 40 + 8 + 24, &quoted, 16)
                        : load_bytes(buffer, 20 + 8 + 16, &quoted.words[3], 4)) ||
      find_address_flags(quoted) != 0)
    return false;
  const __u64 difference =
      call_helper<BPF_FUNC_csum_diff>(&packet->source, 16, address, 16, __u32{0});
  if (packet->is_ipv6) {
    call_helper<BPF_FUNC_l4_csum_replace>(buffer, link_header_size + 40 + 2, __u64{0}, difference,
                                          __u64{BPF_F_PSEUDO_HDR});
    call_helper<BPF_FUNC_skb_store_bytes>(buffer, link_header_size + 8, address, 16, __u64{0});
  } else {
    call_helper<BPF_FUNC_l3_csum_replace>(buffer, link_header_size + 10, __u64{0}, difference,
                                          __u64{0});
    call_helper<BPF_FUNC_skb_store_bytes>(buffer, link_header_size + 12, &address->words[3], 4,
                                          __u64{0});
  }
  return true;
}

/// Returns whether a withdrawal from routing blocks the packet. Without VRRP input, the host would
/// make itself the master.
BPF_INLINE bool is_blocked_session(const Packet& packet) {
  constexpr __u8 kVrrpProtocol = 112;
  return (host_state.is_withdrawn || host_state.has_router_failed) &&
         (packet.features & kRoutingProtocol) != 0 && packet.transport.protocol != kVrrpProtocol &&
         (packet.is_link_scope || find_address_flags(packet.destination) != 0);
}

}  // namespace zanmere::bpf
