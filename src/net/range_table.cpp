#include "net/range_table.h"

#include <algorithm>
#include <functional>

namespace zanmere {
namespace {

template <typename Value>
using Intervals = RangeTable::Intervals<Value>;

/// Applies `label` from `start` upwards. Requires `start >= intervals.starts.back()`.
template <typename Value>
void append_interval(Intervals<Value>& intervals, Value start, RangeLabel label) {
  if (start == intervals.starts.back()) {
    intervals.labels.back() = label;
  } else if (label != intervals.labels.back()) {
    intervals.starts.push_back(start);
    intervals.labels.push_back(label);
  }
}

template <typename Value>
Intervals<Value> overlay_intervals(const Intervals<Value>& lower, const Intervals<Value>& upper) {
  Intervals<Value> result;
  std::size_t lower_index = 0;
  std::size_t upper_index = 0;
  while (true) {
    const bool has_lower = lower_index < lower.starts.size();
    const bool has_upper = upper_index < upper.starts.size();
    if (!has_lower && !has_upper) return result;
    const Value start = std::min(has_lower ? lower.starts[lower_index] : ~Value{0},
                                 has_upper ? upper.starts[upper_index] : ~Value{0});
    lower_index += has_lower && lower.starts[lower_index] == start;
    upper_index += has_upper && upper.starts[upper_index] == start;
    const RangeLabel label = upper.labels[upper_index - 1];
    append_interval(result, start, label != kNoLabel ? label : lower.labels[lower_index - 1]);
  }
}

template <typename Value, typename RangeGetter>
Intervals<Value> flatten_layers(std::span<const RangeLayer> layers, RangeGetter get_ranges) {
  if (layers.size() > 1) {
    const std::size_t middle = layers.size() / 2;
    return overlay_intervals(flatten_layers<Value>(layers.first(middle), get_ranges),
                             flatten_layers<Value>(layers.subspan(middle), get_ranges));
  }
  Intervals<Value> result;
  for (const RangeLayer& layer : layers) {
    for (const Range<Value>& range : std::invoke(get_ranges, layer.addresses)) {
      append_interval(result, range.first, layer.label);
      if (range.last != ~Value{0}) append_interval(result, range.last + 1, kNoLabel);
    }
  }
  return result;
}

template <typename Value>
RangeLabel search_intervals(const Intervals<Value>& intervals, Value value) {
  const auto next = std::ranges::upper_bound(intervals.starts, value);
  return intervals.labels[next - intervals.starts.begin() - 1];
}

}  // namespace

RangeTable::RangeTable(std::span<const RangeLayer> layers)
    : ipv4_(flatten_layers<std::uint32_t>(layers, &RangeSet::get_ipv4_ranges)),
      ipv6_(flatten_layers<Uint128>(layers, &RangeSet::get_ipv6_ranges)) {}

RangeLabel RangeTable::find_label(const Address& address) const noexcept {
  return address.family == Family::kIpv4
             ? search_intervals(ipv4_, static_cast<std::uint32_t>(address.value))
             : search_intervals(ipv6_, address.value);
}

void RangeTable::find_labels(std::span<const Address> addresses,
                             std::span<RangeLabel> labels) const noexcept {
  std::ranges::transform(addresses, labels.begin(), std::bind_front(&RangeTable::find_label, this));
}

std::size_t RangeTable::get_memory_size() const noexcept {
  return ipv4_.starts.capacity() * (sizeof(std::uint32_t) + sizeof(RangeLabel)) +
         ipv6_.starts.capacity() * (sizeof(Uint128) + sizeof(RangeLabel));
}

}  // namespace zanmere
