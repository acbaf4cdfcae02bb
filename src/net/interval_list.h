#pragma once

#include <cstdint>
#include <span>
#include <vector>

#include "net/range_set.h"

namespace zanmere {

using RangeLabel = std::uint16_t;

/// The label of an address that no layer contains.
constexpr RangeLabel kNoLabel = 0;

/// Addresses with a common label, which must not be `kNoLabel`. Layers may share a label.
struct RangeLayer {
  const RangeSet* addresses;
  RangeLabel label;
};

/// A partition of one family's addresses: `labels[i]` applies from `starts[i]` up to the next
/// start. `starts` ascends strictly from 0. `Value` is `std::uint32_t` or `Uint128`.
template <typename Value>
struct IntervalList {
  std::vector<Value> starts{0};
  std::vector<RangeLabel> labels{kNoLabel};
};

/// Gives each address the label of the last layer that contains it.
template <typename Value>
[[nodiscard]] IntervalList<Value> flatten_layers(std::span<const RangeLayer> layers);

}  // namespace zanmere
