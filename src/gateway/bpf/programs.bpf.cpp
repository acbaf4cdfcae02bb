// The tc programs of a gateway. Every link has `zanmere_ingress` and `zanmere_egress`, and each TUN
// device has `zanmere_resume`. A program passes a packet with TC_ACT_UNSPEC, so that the host's own
// filters still run.

#include "gateway/bpf/host_traffic.h"

BPF_MAP(links, BPF_MAP_TYPE_HASH, 1 << 16, __u32, zanmere::bpf::LinkEntry, BPF_F_NO_PREALLOC)

namespace zanmere::bpf {

/// That of the client's MAC address in a frame with DHCP.
constexpr __u32 kDhcpClientOffset = ETH_HLEN + 20 + 8 + 28;

/// The result has the index 0 if the link has taken its programs to another network namespace.
BPF_INLINE LinkEntry find_link(__u32 index) {
  const auto* entry = find_map_value<const LinkEntry>(&links, index);
  return entry == nullptr ? LinkEntry{} : *entry;
}

/// Returns whether the frame has the MAC address of `link` at `offset`.
BPF_INLINE bool has_mac_address(__sk_buff* buffer, __u32 offset, const LinkEntry& link) {
  __u8 address[ETH_ALEN]{};
  call_helper<BPF_FUNC_skb_load_bytes>(buffer, offset, address, sizeof address);
  __u8 difference = 0;
#pragma unroll
  for (int index = 0; index < ETH_ALEN; ++index)
    difference |= address[index] ^ link.mac_address[index];
  return link.is_ethernet && difference == 0;
}

BPF_INLINE int admit_packet(__sk_buff* buffer, __u32 mark, __u32 index = kUncheckedIndex) {
  buffer->mark |= mark;
  buffer->tc_index = index;
  return TC_ACT_UNSPEC;
}

/// Returns the rule for a bare packet from a link of `role`, and which device takes it.
BPF_INLINE Diversion select_bare_rule(const PairDecisions& decisions, LinkRole role) {
  const bool is_interior =
      role == LinkRole::kInterior && (decisions.source_flags & kInteriorSource) != 0;
  return {.decision = is_interior ? decisions.by_rule[kInterior] : decisions.by_rule[kBare],
          .is_from_inside = is_interior};
}

BPF_GLOBAL int filter_outside_arrival(__sk_buff* buffer, const Packet* packet,
                                      const LinkEntry* link) {
  if (packet == nullptr || link == nullptr) return TC_ACT_SHOT;
  PairDecisions decisions{};
  const bool has_table = find_decisions(packet, false, &decisions) != 0;
  const bool is_listed = link->role != LinkRole::kUnlisted;
  Diversion diversion = select_bare_rule(decisions, link->role);
  if (is_listed && is_passed(diversion.decision, *packet)) {
    const bool needs_second_check = (decisions.source_flags & kEnforced) != 0;
    return admit_packet(buffer, kCheckedMark,
                        needs_second_check ? kUncheckedIndex : kUpstreamIndex);
  }
  // The link on which the packet leaves shows whether the destination is a customer's.
  if (is_listed && is_passed(decisions.by_rule[kBareToCustomer], *packet))
    return admit_packet(buffer, kCheckedMark);
  // An address of the host would not change the decision on the packets of a plain flood.
  const bool is_plain = is_listed && packet->features == 0 && !packet->is_neighbor_discovery &&
                        (decisions.destination_flags & kValidatedHost) != 0 &&
                        decisions.by_rule[kHostInput].action == Action::kDrop;
  if (const __u32 flags = is_plain ? 0 : find_address_flags(packet->destination)) {
    const Decision decision =
        decide_host_input(buffer, *packet, link->role, flags, decisions, has_table);
    if (is_passed(decision, *packet)) return admit_packet(buffer, kCheckedMark);
    if (!diversion.is_from_inside) diversion.decision = decision;
  } else if (!is_listed && is_passed(decisions.by_rule[kHostInput], *packet)) {
    // The host may have the address, although the watcher has not entered it yet.
    return admit_packet(buffer, kRouteLookupMark);
  } else if (packet->transport.destination_port == kDhcpPorts[1] &&
             has_mac_address(buffer, kDhcpClientOffset, *link)) {
    // The next lease can depend on this offer. Only packet sockets take a frame of this type.
    call_helper<BPF_FUNC_skb_change_type>(buffer, PACKET_OTHERHOST);
    return TC_ACT_UNSPEC;
  }
  if (!is_listed) return drop_packet(buffer, packet->size, DropReason::kNoRoute);
  diversion.link = *link;
  return divert_packet(buffer, packet, &diversion);
}

BPF_GLOBAL int filter_inside_arrival(__sk_buff* buffer, const Packet* packet,
                                     const LinkEntry* link) {
  if (packet == nullptr || link == nullptr) return TC_ACT_SHOT;
  PairDecisions decisions{};
  const bool has_table = find_decisions(packet, true, &decisions) != 0;
  if (link->role == LinkRole::kSibling && (decisions.destination_flags & kOwnDestination) != 0) {
    // The other gateway has received the packet from the outside, and has validated it.
    const SharedTable* table = get_shared_table();
    if ((decisions.source_flags & kEnforced) != 0 && table != nullptr &&
        read_boot_clock_ns() < table->sibling_deadline_ns)
      return admit_packet(buffer, kCheckedMark,
                          has_enforced_destination(decisions) ? kUpstreamIndex : kUnenforcedIndex);
    return filter_outside_arrival(buffer, packet, link);
  }
  const bool is_listed_source = (decisions.source_flags & (kOwnSource | kCustomer)) != 0;
  const __u32 mark =
      is_listed_source && link->role != LinkRole::kCustomer ? kCheckedMark : kRouteLookupMark;
  const __u32 index = link->role == LinkRole::kCustomer ? kCustomerIndex : kInsideIndex;
  const Decision decision = decisions.by_rule[kInsideArrival];
  // The route to its source decides on a customer's packet in transit.
  const bool is_customer_transit =
      link->role == LinkRole::kCustomer && (decisions.destination_flags & kOwnDestination) == 0;
  if (!has_table || is_customer_transit || (decisions.source_flags & kOwnSource) != 0 ||
      is_passed(decision, *packet))
    return admit_packet(buffer, mark, index);
  const __u32 flags = find_address_flags(packet->destination);
  if (flags != 0 &&
      is_passed(decide_host_input(buffer, *packet, link->role, flags, decisions, true), *packet))
    return admit_packet(buffer, mark, index);
  const Diversion diversion{*link, decision, /*is_egress=*/false, /*is_from_inside=*/true};
  return divert_packet(buffer, packet, &diversion);
}

/// For a packet from an upstream link whose destination NAT may have changed, or whose destination
/// counts as a customer's only if the host routes it to the inside. It never gets a tag.
BPF_GLOBAL int filter_bare_departure(__sk_buff* buffer, const Packet* packet, const LinkEntry* link,
                                     int origin) {
  if (packet == nullptr || link == nullptr) return TC_ACT_SHOT;
  PairDecisions decisions{};
  if (find_decisions(packet, false, &decisions) != 0 &&
      (buffer->tc_index & ~kFromPortIndex) == kUnenforcedIndex &&
      (decisions.destination_flags & (kProtected | kEnforced)) != (kProtected | kEnforced))
    return TC_ACT_UNSPEC;
  Diversion diversion = select_bare_rule(decisions, static_cast<LinkRole>(origin));
  const bool is_routed_customer =
      link->role == LinkRole::kCustomer ||
      (is_inside_role(link->role) && (decisions.destination_flags & kProtected) == 0);
  if (is_passed(diversion.decision, *packet) ||
      (is_routed_customer && is_passed(decisions.by_rule[kBareToCustomer], *packet)))
    return TC_ACT_UNSPEC;
  diversion.link = *link;
  diversion.is_egress = true;
  return divert_packet(buffer, packet, &diversion);
}

/// `is_routed` says that the host routes the source to an inside link.
BPF_GLOBAL int filter_inside_departure(__sk_buff* buffer, const Packet* packet,
                                       const LinkEntry* link, int origin, int is_routed) {
  if (packet == nullptr || link == nullptr) return TC_ACT_SHOT;
  PairDecisions decisions{};
  find_decisions(packet, false, &decisions);
  // A packet on an unlisted link may be a mirrored copy, which must not reach the member.
  if (is_passed(decisions.by_rule[kInside], *packet) ||
      (link->role == LinkRole::kUnlisted && decisions.by_rule[kInside].action == Action::kTag))
    return TC_ACT_UNSPEC;
  // A masqueraded packet has an address of the host.
  if (is_passed(decisions.by_rule[kInsideFromCustomer], *packet) &&
      (static_cast<LinkRole>(origin) == LinkRole::kCustomer ||
       ((decisions.source_flags & kProtected) == 0 &&
        (is_routed != 0 || find_address_flags(packet->source) != 0))))
    return TC_ACT_UNSPEC;
  const Diversion diversion{*link, decisions.by_rule[kInside], /*is_egress=*/true,
                            /*is_from_inside=*/true};
  return divert_packet(buffer, packet, &diversion);
}

BPF_GLOBAL int filter_host_output(__sk_buff* buffer, Packet* packet, const LinkEntry* link) {
  if (packet == nullptr || link == nullptr) return TC_ACT_SHOT;
  PairDecisions decisions{};
  if (is_router_datagram(buffer, *packet) || find_decisions(packet, false, &decisions) == 0)
    return TC_ACT_UNSPEC;
  if (packet->features == kIcmpError && (decisions.source_flags & kOwnSource) == 0) {
    // An error about a member's packet needs a source that gets a tag.
    const AddressKey original = packet->source;
    const AddressKey replacement =
        host_state.settings.error_sources[hide_value(packet->is_ipv6) & 1];
    packet->source = replacement;
    find_decisions(packet, false, &decisions);
    packet->source = original;
    if (decisions.by_rule[kHostOutput].action == Action::kPass ||
        (decisions.source_flags & kOwnSource) == 0 ||
        replace_error_source(buffer, packet, &replacement, link->is_ethernet ? ETH_HLEN : 0) == 0)
      return TC_ACT_UNSPEC;
    packet->source = replacement;
  }
  const Diversion diversion{*link, decisions.by_rule[kHostOutput], /*is_egress=*/true,
                            /*is_from_inside=*/true};
  if (is_passed(diversion.decision, *packet) || is_exempt_output(*packet, link->role))
    return TC_ACT_UNSPEC;
  return divert_packet(buffer, packet, &diversion);
}

/// Tells the watcher that the host's firewall has forwarded a packet.
BPF_INLINE void record_forwarding(const Packet& packet, bool is_inbound) {
  if (!host_state.has_forwarded) host_state.has_forwarded = true;
  PassedFlow& flow = host_state.passed_flows[hide_value(packet.is_ipv6) & 1];
  const TransportFields& fields = packet.transport;
  if (flow.is_valid || (fields.protocol != kUdpProtocol && !fields.is_connection_request)) return;
  flow = {packet.source,   packet.destination, fields.destination_port,
          fields.protocol, is_inbound,         true};
}

BPF_INLINE bool has_router_mark(const __sk_buff* buffer) {
  return (buffer->mark & ~kMarkMask) == host_state.settings.router_mark;
}

extern "C" {

BPF_SECTION("tc") int zanmere_ingress(__sk_buff* buffer) {
  const bool is_from_router = has_router_mark(buffer);
  if (is_from_router && host_state.has_forwarded && !host_state.is_withdrawn &&
      !host_state.has_router_failed)
    return accept_router_output(buffer, buffer->mark & kMarkMask);
  const LinkEntry link = find_link(buffer->ifindex);
  if (link.index == 0) return TC_ACT_UNSPEC;
  if (!is_from_router) {
    // br_netfilter runs the host's prerouting chains between a port and its bridge.
    if (link.is_bridge && (buffer->tc_index & ~7U) == (kUncheckedIndex | kFromPortIndex))
      return TC_ACT_UNSPEC;
    // NAT has turned a frame for another station into one for this host.
    if (link.is_bridge && buffer->tc_index == kFromPortIndex && buffer->pkt_type == PACKET_HOST)
      return drop_packet(buffer, buffer->len, DropReason::kNoRoute);
    buffer->mark &= ~kMarkMask;
    buffer->tc_index = 0;
    if (link.is_port && buffer->pkt_type == PACKET_OTHERHOST && !has_mac_address(buffer, 0, link))
      return admit_packet(buffer, kCheckedMark, is_upstream_role(link.role) ? kFromPortIndex : 0);
    // Another device gets the frame, and has a role of its own.
    if (link.is_port ? link.role == LinkRole::kUnlisted : buffer->pkt_type == PACKET_OTHERHOST)
      return TC_ACT_UNSPEC;
    if (buffer->vlan_present != 0 && (buffer->vlan_tci & 0xfff) != 0) return TC_ACT_UNSPEC;
    // The kernel would remove further tags with the VLAN ID 0, and not run this program again.
    if (buffer->protocol == __builtin_bswap16(ETH_P_8021Q) ||
        buffer->protocol == __builtin_bswap16(ETH_P_8021AD))
      return drop_packet(buffer, buffer->len, DropReason::kUnsupportedFrame);
  }
  Packet packet{.has_ethernet_header = link.is_ethernet};
  const int result = parse_packet(buffer, &packet);
  if (result == kOtherProtocol) return TC_ACT_UNSPEC;
  if (result != kIpPacket) return drop_packet(buffer, buffer->len, DropReason::kMalformed);
  const bool is_listed = link.role != LinkRole::kUnlisted;
  if (is_listed && is_blocked_session(packet))
    return drop_packet(buffer, packet.size, DropReason::kWithdrawn);

  int action = TC_ACT_UNSPEC;
  if (is_from_router) {
    action = accept_router_output(buffer, buffer->mark & kMarkMask);
  } else if (packet.is_link_scope) {
    return admit_packet(buffer, kCheckedMark);
  } else {
    action = is_inside_role(link.role) ? filter_inside_arrival(buffer, &packet, &link)
                                       : filter_outside_arrival(buffer, &packet, &link);
    if (action != TC_ACT_UNSPEC) return action;
    if (link.is_port) buffer->tc_index |= kFromPortIndex;
  }
  if (is_listed && !host_state.has_forwarded && find_address_flags(packet.destination) == 0)
    __sync_fetch_and_add(&host_state.entered_count, 1);
  return action;
}

BPF_SECTION("tc") int zanmere_egress(__sk_buff* buffer) {
  if (has_router_mark(buffer)) {
    buffer->mark = 0;
    return TC_ACT_UNSPEC;
  }
  // The program of a VLAN device has decided.
  if (buffer->vlan_present != 0) return TC_ACT_UNSPEC;
  const __u32 index = buffer->tc_index & ~kFromPortIndex;
  const __u32 mark = buffer->mark & kMarkMask;
  const bool has_input_link = buffer->ingress_ifindex != 0;
  // The IPv6 fragments that the kernel makes of a reassembled packet have only its `tc_index`.
  const LinkRole origin = has_input_link            ? find_link(buffer->ingress_ifindex).role
                          : index == kInsideIndex   ? LinkRole::kInside
                          : index == kCustomerIndex ? LinkRole::kCustomer
                                                    : LinkRole::kUpstream;
  // Most inbound packets need no second look, and have nothing new for `record_forwarding`.
  if (has_input_link && is_upstream_role(origin) && mark == 0 && host_state.has_forwarded &&
      (index == kUpstreamIndex || index == kValidatedIndex) &&
      host_state.passed_flows[buffer->protocol == __builtin_bswap16(ETH_P_IPV6)].is_valid)
    return TC_ACT_UNSPEC;
  const LinkEntry link = find_link(buffer->ifindex);
  Packet packet{.has_ethernet_header = link.is_ethernet};
  // At a port, the program of the bridge has decided, or the frame only crosses it.
  if (link.index == 0 || origin == LinkRole::kIntermediate || link.is_port ||
      parse_packet(buffer, &packet) != kIpPacket || packet.is_link_scope)
    return TC_ACT_UNSPEC;
  buffer->mark &= ~kMarkMask;
  if (!has_input_link &&
      (!packet.is_fragment || index < kUncheckedIndex || index > kValidatedIndex))
    return link.role != LinkRole::kUnlisted ? filter_host_output(buffer, &packet, &link)
                                            : TC_ACT_UNSPEC;
  if (origin == LinkRole::kUnlisted) return drop_packet(buffer, packet.size, DropReason::kNoRoute);
  record_forwarding(packet, is_upstream_role(origin));
  // The nftables chain is absent, and has not looked the source up.
  if (origin == LinkRole::kCustomer && mark == kRouteLookupMark)
    return drop_packet(buffer, packet.size, DropReason::kSourceNotOwned);
  if (index == kValidatedIndex) return TC_ACT_UNSPEC;
  const bool is_from_outside =
      index == kUnenforcedIndex || is_upstream_role(origin) ||
      (origin == LinkRole::kSibling && (index == kUncheckedIndex || index == kUpstreamIndex));
  if (!is_from_outside)
    return filter_inside_departure(buffer, &packet, &link, static_cast<int>(origin),
                                   mark == kCheckedMark);
  if (index == kUpstreamIndex) return TC_ACT_UNSPEC;
  return filter_bare_departure(buffer, &packet, &link, static_cast<int>(origin));
}

BPF_SECTION("tc") int zanmere_resume(__sk_buff* buffer) { return resume_packet(buffer); }

BPF_SECTION("license") char program_license[] = "Apache-2.0";

}  // extern "C"
}  // namespace zanmere::bpf
