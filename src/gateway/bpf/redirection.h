#pragma once

#include "gateway/bpf/decisions.h"
#include "rules/drop_reason.h"

// Drops packets or passes them to the router, and returns its output to the host's stack.

namespace zanmere::bpf {

struct FlowKey {
  AddressKey source;
  AddressKey destination;
  __u16 source_port;
  __u16 destination_port;
  __u16 protocol;
  /// A forged packet that is inspected for its features must not divert the plain ones of a flow.
  __u16 features;
};

/// Where the packets of a flow have left the kernel for an inspection. A TUN device carries no
/// metadata, and a second pass would apply the host's routing, NAT and firewall twice.
struct ResumePoint {
  __u64 expiry_time_ns;
  LinkEntry link;
  /// At the egress of an Ethernet link: both MAC addresses.
  __u8 mac_addresses[2 * ETH_ALEN];
  __u32 is_egress;
};

/// What one CPU may still send to the router in the current interval.
struct Budget {
  __u64 end_time_ns;
  __u64 used_count;
};
enum BudgetKind : __u32 { kSampleBudget, kInspectionBudget, kBudgetKindCount };

}  // namespace zanmere::bpf

// libbpf makes a map of this section, which the programs address without a lookup.
BPF_SECTION(".data.host") zanmere::bpf::HostState host_state;
BPF_MAP(resume_points, BPF_MAP_TYPE_LRU_HASH, 32'768, zanmere::bpf::FlowKey,
        zanmere::bpf::ResumePoint, 0)
BPF_MAP(budgets, BPF_MAP_TYPE_PERCPU_ARRAY, zanmere::bpf::kBudgetKindCount, __u32,
        zanmere::bpf::Budget, 0)

namespace zanmere::bpf {

constexpr __u64 kSecondNs = 1'000'000'000;

/// The `tc_index` of a packet between the two links. Another tc filter can reset it, so a packet
/// without one of these values is checked again.
enum PacketIndex : __u16 {
  kUncheckedIndex = 0x7300,
  kInsideIndex,
  kCustomerIndex,
  /// From an upstream link, and no NAT can make it a packet that needs a tag.
  kUpstreamIndex,
  /// A router has accepted it for a destination that is not enforced, which NAT may still change.
  kUnenforcedIndex,
  /// The router has returned it.
  kValidatedIndex,
  /// Added to these if a bridge's port has decided. Alone, it marks a frame for another station.
  kFromPortIndex = 8,
};

BPF_INLINE FlowKey make_flow_key(const Packet& packet) {
  const TransportFields& fields = packet.transport;
  return {packet.source,           packet.destination, fields.source_port,
          fields.destination_port, fields.protocol,    packet.features};
}

/// Returns whether the table is sure that the destination is enforced.
BPF_INLINE bool has_enforced_destination(const PairDecisions& decisions) {
  return (decisions.destination_flags & (kProtected | kEnforced | kUnknownClass)) ==
         (kProtected | kEnforced);
}

BPF_INLINE bool take_budget(BudgetKind kind) {
  Budget* budget = find_map_value<Budget>(&budgets, kind);
  if (budget == nullptr) return false;
  const __u64 now_ns = call_helper<BPF_FUNC_ktime_get_coarse_ns, __u64>();
  if (now_ns >= budget->end_time_ns) *budget = {now_ns + kSecondNs, 0};
  return ++budget->used_count <= (kind == kSampleBudget ? kMaxSampleRate : kMaxInspectionRate);
}

/// Counts and samples a packet, and returns the tc action. `size` is `Packet::size` or, without an
/// IP header, that of the frame.
BPF_GLOBAL int drop_packet(__sk_buff* buffer, __u32 size, DropReason reason) {
  SharedTable* table = get_shared_table();
  if (table == nullptr) return TC_ACT_SHOT;
  const __u64 cpu = hide_value(call_helper<BPF_FUNC_get_smp_processor_id, __u32>()) % kMaxCpuCount;
  DropCounts& counts = table->drop_counts[cpu][hide_value(__u8(reason)) % kMaxDropReasonCount];
  __sync_fetch_and_add(&counts.packet_count, 1);
  __sync_fetch_and_add(&counts.byte_count, size);
  const __u32 interval = table->sampling_interval;
  if (interval == 0 || call_helper<BPF_FUNC_get_prandom_u32, __u32>() % interval != 0)
    return TC_ACT_SHOT;
  const __u64 index = __sync_fetch_and_add(&table->drop_sample_count, 1);
  KernelSample& sample = table->drop_samples[hide_value(index) % kDropSampleCount];
  __sync_lock_test_and_set(&sample.sequence_number, 0);
  // Linux 6.1 must see that the size is positive, and learns that from no comparison with 0.
  const __u64 last = hide_value((size < sizeof sample.header ? size : sizeof sample.header) - 1);
  const bool fits = last < sizeof sample.header && load_bytes(buffer, 0, sample.header, last + 1);
  sample.header_size = fits ? last + 1 : 0;
  sample.size = size;
  sample.link_index = buffer->ingress_ifindex;
  sample.reason = static_cast<__u8>(reason);
  __sync_lock_test_and_set(&sample.sequence_number, index + 1);
  return TC_ACT_SHOT;
}

/// A decision that does not pass a packet, and where it was made.
struct Diversion {
  LinkEntry link;
  Decision decision;
  bool is_egress;
  bool is_from_inside;
};

BPF_INLINE void store_resume_point(__sk_buff* buffer, const Packet& packet,
                                   const Diversion& diversion) {
  const FlowKey key = make_flow_key(packet);
  ResumePoint point{read_boot_clock_ns() + 3 * kSecondNs, diversion.link, {}, diversion.is_egress};
  if (diversion.is_egress && diversion.link.is_ethernet)
    call_helper<BPF_FUNC_skb_load_bytes>(buffer, 0, point.mac_addresses, 2 * ETH_ALEN);
  call_helper<BPF_FUNC_map_update_elem>(&resume_points, &key, &point, __u64{BPF_ANY});
}

/// Returns the tc action for a packet that `is_passed` has refused.
BPF_GLOBAL int divert_packet(__sk_buff* buffer, const Packet* packet, const Diversion* diversion) {
  if (packet == nullptr || diversion == nullptr) return TC_ACT_SHOT;
  const Decision& decision = diversion->decision;
  bool is_inspected =
      decision.action == Action::kInspect || (decision.inspected_features & packet->features) != 0;
  // Anyone can give a flood the features. The traffic of nodes must not share their budget.
  if (is_inspected && decision.action != Action::kInspect && !diversion->is_from_inside &&
      (decision.inspected_features & packet->features & (kRoutingProtocol | kNodeProtocol)) == 0 &&
      !take_budget(kInspectionBudget)) {
    if (decision.action != Action::kDrop)
      return drop_packet(buffer, packet->size, DropReason::kOverload);
    is_inspected = false;
  }
  if (is_inspected) {
    store_resume_point(buffer, *packet, *diversion);
  } else if (decision.action == Action::kDrop && !take_budget(kSampleBudget)) {
    return drop_packet(buffer, packet->size, static_cast<DropReason>(decision.drop_reason));
  }
  // The device would insert a priority tag into the IP header.
  if (buffer->vlan_present != 0) call_helper<BPF_FUNC_skb_vlan_pop>(buffer);
  // The router drops a sample for the same reason, and records it for its reports.
  const HostSettings& settings = host_state.settings;
  return call_helper<BPF_FUNC_redirect>(
      diversion->is_from_inside ? settings.inside_device_index : settings.upstream_device_index,
      __u64{0});
}

BPF_INLINE bool add_ethernet_header(__sk_buff* buffer, const __u8 (&mac_addresses)[2 * ETH_ALEN]) {
  __u8 header[ETH_HLEN];
  __builtin_memcpy(header, mac_addresses, sizeof mac_addresses);
  const __u16 ether_type = buffer->protocol;
  __builtin_memcpy(header + sizeof mac_addresses, &ether_type, sizeof ether_type);
  return call_helper<BPF_FUNC_skb_change_head>(buffer, ETH_HLEN, __u64{0}) == 0 &&
         call_helper<BPF_FUNC_skb_store_bytes>(buffer, 0, header, ETH_HLEN, __u64{0}) == 0;
}

/// Lets the router's output enter the stack. `mark` is a value within `kMarkMask`.
BPF_INLINE int accept_router_output(__sk_buff* buffer, __u32 mark) {
  buffer->mark = mark;
  call_helper<BPF_FUNC_skb_change_type>(buffer, PACKET_HOST);
  // This action copies the class to `tc_index`, and skips the filters that could change it.
  buffer->tc_classid = buffer->tc_index;
  return TC_ACT_OK;
}

/// The program of both TUN devices.
BPF_INLINE int resume_packet(__sk_buff* buffer) {
  const HostSettings& settings = host_state.settings;
  Packet packet{};
  if (parse_packet(buffer, &packet) != kIpPacket) return TC_ACT_SHOT;
  __u32 first_word = 0;
  if (buffer->len <= ETH_HLEN + kResetPacketSize &&
      load_bytes(buffer, 0, &first_word, sizeof first_word) &&
      first_word == __builtin_bswap32(kResetPacketStart)) {
    if (SharedTable* table = get_shared_table())
      table->generation = table->lease_deadline_ns = table->process_deadline_ns = 0;
    return TC_ACT_SHOT;
  }
  ResumePoint point{.mac_addresses = {2, 0, 0, 0, 0, 0, 2, 0, 0, 0, 0, 1}};
  // The inside device takes only packets that had a tag, so no missing entry can fake a tag.
  const bool is_tagged = buffer->ifindex == settings.inside_device_index;
  const ResumePoint* stored = nullptr;
  PairDecisions decisions{};
  if (!is_tagged) {
    stored = find_map_value<const ResumePoint>(&resume_points, make_flow_key(packet));
    find_decisions(&packet, false, &decisions);
  }
  buffer->tc_index =
      is_tagged || has_enforced_destination(decisions) ? kValidatedIndex : kUnenforcedIndex;
  __u32 mark = kCheckedMark;
  if (stored != nullptr && read_boot_clock_ns() < stored->expiry_time_ns) {
    point = *stored;
    if (point.link.role == LinkRole::kCustomer) mark = kRouteLookupMark;
  } else if (packet.is_probe && !is_tagged) {
    point.link = settings.probe_link;
  } else if ((decisions.source_flags & (kOwnSource | kCustomer)) == 0 ||
             (decisions.destination_flags & kOwnDestination) != 0) {
    point.link = settings.delivery_links[hide_value(packet.is_ipv6) & 1];
    mark = kTaggedMark;
    if (point.link.index == 0) return accept_router_output(buffer, mark);
  } else {
    // The router has sent a packet natively although the table has said `kTag`.
    buffer->mark = settings.router_mark;
    if (!add_ethernet_header(buffer, point.mac_addresses)) return TC_ACT_SHOT;
    return call_helper<BPF_FUNC_redirect_neigh>(
        settings.delivery_links[hide_value(packet.is_ipv6) & 1].index, nullptr, 0, __u64{0});
  }
  buffer->mark = settings.router_mark | mark;
  if (point.is_egress == 0) __builtin_memcpy(point.mac_addresses, point.link.mac_address, ETH_ALEN);
  if (point.link.is_ethernet && !add_ethernet_header(buffer, point.mac_addresses))
    return TC_ACT_SHOT;
  return call_helper<BPF_FUNC_redirect>(point.link.index,
                                        __u64{point.is_egress != 0 ? 0U : BPF_F_INGRESS});
}

}  // namespace zanmere::bpf
