#include "net/range_table.h"

#include <boost/endian/conversion.hpp>
#include <cstring>

namespace zanmere {
namespace {

constexpr std::size_t kGroupSize = IntervalMap<std::uint32_t>::kMaxGroupSize / 2;
constexpr Uint128 kLowHalfMask = ~std::uint64_t{0};
/// The label of a /64 whose addresses differ in their labels.
constexpr RangeLabel kDividedLabel = kMaxLabel + 1;

/// Returns `set` with the whole /64 of each of its IPv6 addresses.
RangeSet align_ipv6_ranges(const RangeSet& set) {
  std::vector<Ipv6Range> ranges;
  for (const auto& [first, last] : set.get_ipv6_ranges()) {
    ranges.push_back({first & ~kLowHalfMask, last | kLowHalfMask});
  }
  return set | RangeSet(std::vector<Ipv4Range>(), std::move(ranges));
}

/// IPv6 ranges as the two maps of a table store them.
struct SplitRanges {
  std::vector<LabelledRange<std::uint64_t>> networks;
  std::vector<LabelledRange<Uint128>> divided;

  /// The ranges must ascend, and together cover whole /64 networks.
  void append_range(const LabelledRange<Uint128>& range) {
    for (Uint128 first = range.first;;) {
      const bool is_whole = (first & kLowHalfMask) == 0 && (first | kLowHalfMask) <= range.last;
      const Uint128 last = is_whole ? ((range.last + 1) & ~kLowHalfMask) - 1
                                    : std::min(range.last, first | kLowHalfMask);
      if ((first & kLowHalfMask) == 0) {
        networks.push_back({static_cast<std::uint64_t>(first >> 64),
                            static_cast<std::uint64_t>(last >> 64),
                            is_whole ? range.label : kDividedLabel});
      }
      // This frees the intervals of a network that is no longer divided.
      const RangeLabel label = is_whole ? kNoLabel : range.label;
      if (divided.empty() || divided.back().last + 1 != first || divided.back().label != label) {
        divided.push_back({first, last, label});
      }
      divided.back().last = last;
      if (last == range.last) return;
      first = last + 1;
    }
  }
};

template <typename Value>
RangeLabel find_value_label(const IntervalMap<Value>& map, Value value, VectorExtension extension) {
  RangeLabel label = kNoLabel;
  map.find_labels({&value, 1}, {&label, 1}, extension);
  return label;
}

}  // namespace

const RangeSet& get_all_addresses() {
  static const RangeSet addresses(std::array{Prefix{{Family::kIpv4}}, Prefix{{Family::kIpv6}}});
  return addresses;
}

RangeTable::RangeTable(std::span<const RangeLayer> layers) {
  std::vector<const RangeSet*> sets(layers.size());
  std::ranges::transform(layers, sets.begin(), &RangeLayer::addresses);
  update_labels(sets, get_all_addresses(), [&](std::span<const std::uint32_t> indexes) {
    return indexes.empty() ? kNoLabel : layers[indexes.back()].label;
  });
}

void RangeTable::update_labels(std::span<const RangeSet* const> sets, const RangeSet& scope,
                               const LabelSelector& select_label) {
  const RangeSet aligned_scope = align_ipv6_ranges(scope);
  std::vector<RangeSet> parts;
  parts.reserve(sets.size());
  for (const RangeSet* set : sets) parts.push_back(*set & aligned_scope);

  ipv4_labels_.assign_labels(
      list_labelled_ranges<std::uint32_t>(parts, aligned_scope, select_label));
  SplitRanges ipv6;
  for (const auto& range : list_labelled_ranges<Uint128>(parts, aligned_scope, select_label)) {
    ipv6.append_range(range);
  }
  ipv6_labels_.assign_labels(ipv6.networks);
  divided_labels_.assign_labels(ipv6.divided);
}

RangeLabel RangeTable::find_label(const Address& address) const noexcept {
  if (address.family == Family::kIpv4) {
    return find_value_label<std::uint32_t>(ipv4_labels_, address.value, extension_);
  }
  const auto label = find_value_label<std::uint64_t>(ipv6_labels_, address.value >> 64, extension_);
  return label == kDividedLabel ? find_value_label(divided_labels_, address.value, extension_)
                                : label;
}

void RangeTable::find_labels(std::span<const ByteView> packets,
                             std::span<PacketLabels> labels) const noexcept {
  find_packet_labels(packets, labels);
}

void RangeTable::find_destination_labels(std::span<const ByteView> packets,
                                         std::span<RangeLabel> labels) const noexcept {
  find_packet_labels(packets, labels);
}

template <typename Labels>
void RangeTable::find_packet_labels(std::span<const ByteView> packets,
                                    std::span<Labels> labels) const noexcept {
  for (std::size_t offset = 0; offset < packets.size(); offset += kGroupSize) {
    const std::size_t count = std::min(kGroupSize, packets.size() - offset);
    std::array<std::uint32_t, kGroupSize> ipv4_indexes;
    std::array<std::uint32_t, kGroupSize> ipv6_indexes;
    std::size_t ipv4_count = 0;
    // The family is unpredictable, so each packet is written to both lists and counted in one.
    for (std::size_t index = 0; index < count; ++index) {
      ipv4_indexes[ipv4_count] = ipv6_indexes[index - ipv4_count] = offset + index;
      ipv4_count += packets[offset + index][0] >> 4 == 4;
    }
    find_family_labels(ipv4_labels_, packets.data(), {ipv4_indexes.data(), ipv4_count},
                       labels.data());
    find_family_labels(ipv6_labels_, packets.data(), {ipv6_indexes.data(), count - ipv4_count},
                       labels.data());
  }
}

template <typename Value, typename Labels>
void RangeTable::find_family_labels(const IntervalMap<Value>& map, const ByteView* packets,
                                    std::span<const std::uint32_t> indexes,
                                    Labels* labels) const noexcept {
  constexpr bool kIsIpv4 = sizeof(Value) == 4;
  constexpr std::size_t kAddressCount = std::is_same_v<Labels, PacketLabels> ? 2 : 1;
  constexpr std::size_t kAddressSize = kIsIpv4 ? 4 : 16;
  // The source and the destination end the fixed header.
  constexpr std::size_t kOffset = (kIsIpv4 ? 20 : 40) - kAddressCount * kAddressSize;
  if (indexes.empty()) return;
  const auto locate_address = [&](std::size_t index, std::size_t field) {
    return &packets[indexes[index]][kOffset + field * kAddressSize];
  };
  std::array<Value, kAddressCount * kGroupSize> values;
  for (std::size_t index = 0; index < indexes.size(); ++index) {
#pragma GCC unroll 2
    for (std::size_t field = 0; field < kAddressCount; ++field) {
      values[kAddressCount * index + field] =
          boost::endian::endian_load<Value, sizeof(Value), boost::endian::order::big>(
              locate_address(index, field));
    }
  }
  std::array<RangeLabel, kAddressCount * kGroupSize> found;
  map.find_labels({values.data(), kAddressCount * indexes.size()}, found, extension_);
  for (std::size_t index = 0; index < indexes.size(); ++index) {
    RangeLabel* fields = &found[kAddressCount * index];
    for (std::size_t field = 0; field < kAddressCount; ++field) {
      if (!kIsIpv4 && fields[field] == kDividedLabel) [[unlikely]] {
        fields[field] = find_value_label(
            divided_labels_, load_address(Family::kIpv6, locate_address(index, field)).value,
            extension_);
      }
    }
    std::memcpy(&labels[indexes[index]], fields, sizeof(Labels));
  }
}

std::size_t RangeTable::get_memory_size() const noexcept {
  return ipv4_labels_.get_memory_size() + ipv6_labels_.get_memory_size() +
         divided_labels_.get_memory_size();
}

}  // namespace zanmere
