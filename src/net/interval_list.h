#pragma once

#include <functional>
#include <span>
#include <vector>

#include "net/interval_map.h"
#include "net/range_set.h"

namespace zanmere {

/// Returns the label of an address from the ascending indexes of the sets that contain it.
using LabelSelector = std::function<RangeLabel(std::span<const std::uint32_t> set_indexes)>;

/// Returns the addresses of one family in `scope` as sorted ranges with their labels. Adjacent
/// ranges have different labels. `Value` is `std::uint32_t` or `Uint128`.
template <typename Value>
[[nodiscard]] std::vector<LabelledRange<Value>> list_labelled_ranges(
    std::span<const RangeSet> sets, const RangeSet& scope, const LabelSelector& select_label);

}  // namespace zanmere
