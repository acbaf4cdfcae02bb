#pragma once

#include "gateway/bpf/packet.h"

// Reads the table that the router publishes.

BPF_MAP(shared_table, BPF_MAP_TYPE_ARRAY, 1, __u32, zanmere::bpf::SharedTable, BPF_F_MMAPABLE)

namespace zanmere::bpf {

BPF_INLINE SharedTable* get_shared_table() { return find_map_value<SharedTable>(&shared_table); }

BPF_INLINE __u64 load_generation(const SharedTable& table) {
  order_loads();
  const __u64 generation = *static_cast<const volatile __u64*>(&table.generation);
  order_loads();
  return generation;
}

BPF_GLOBAL int find_class(__u64 generation, const AddressKey* address, int is_ipv6) {
  const SharedTable* table = get_shared_table();
  if (table == nullptr || address == nullptr) return 0;
  const auto load_bits = [&](int index) __attribute__((always_inline)) {
    return __u64{__builtin_bswap32(address->words[index])} << 32 |
           __builtin_bswap32(address->words[index + 1]);
  };
  __u16 label = is_ipv6 != 0
                    ? table->ipv6.find_label(generation, load_bits(0))
                    : table->ipv4.find_label(generation, __builtin_bswap32(address->words[3]));
  if (label == kDividedLabel)
    label = table->divided.find_label(generation, {load_bits(0), load_bits(2)});
  return table->banks[generation & 1].classes_by_label[label];
}

/// Fills `*output`. Returns false, and leaves every decision to the router, if no router has
/// published a table. With `stops_at_own_source`, it only sets `source_flags` for such a source.
BPF_GLOBAL int find_decisions(const Packet* packet, int stops_at_own_source,
                              PairDecisions* output) {
  const SharedTable* table = get_shared_table();
  if (table == nullptr || packet == nullptr || output == nullptr) return false;
#pragma unroll
  for (int attempt = 0; attempt < 2; ++attempt) {
    const __u64 generation = load_generation(*table);
    *output = {};
    if (generation == 0) return false;
    const Bank& bank = table->banks[generation & 1];
    const __u64 source =
        hide_value(find_class(generation, &packet->source, packet->is_ipv6)) % kMaxClassCount;
    output->source_flags = bank.flags_by_class[source];
    if (stops_at_own_source == 0 || (output->source_flags & kOwnSource) == 0) {
      const __u64 destination =
          hide_value(find_class(generation, &packet->destination, packet->is_ipv6)) %
          kMaxClassCount;
      const __u64 now_ns = read_boot_clock_ns();
      const LeaseState state = now_ns < table->lease_deadline_ns     ? kLeased
                               : now_ns < table->process_deadline_ns ? kUnleased
                                                                     : kAbandoned;
      *output = bank.decisions[state][source][destination];
    }
    if (load_generation(*table) == generation) return true;
  }
  *output = {.source_flags = kUnknownClassFlags, .destination_flags = kUnknownClassFlags};
  return true;
}

/// Returns whether `decision` passes `packet` without the router.
BPF_INLINE bool is_passed(Decision decision, const Packet& packet) {
  return decision.action == Action::kPass && (decision.inspected_features & packet.features) == 0;
}

}  // namespace zanmere::bpf
