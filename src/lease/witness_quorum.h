#pragma once

#include <algorithm>
#include <functional>
#include <optional>
#include <span>

#include "alliance/state.h"
#include "base/search.h"

// Which groups of witnesses can renew a lease. A revision is confirmed when those that lack it are
// no such group, so this one rule decides both. tests/unit/lease/lease_model.h checks it.

namespace zanmere {

using WitnessPredicate = std::function<bool(const Witness&)>;

/// Returns whether the `witnesses` for which `is_included` holds are a quorum: all primary ones, or
/// at least one of them with more than half of the votes. Exactly half suffices if at most one vote
/// is a member's, unless it is the vote of one of two voters.
///
/// Each border of the edge has one vote, and so has every other participant. Primary witnesses
/// share their participant's vote equally. Auxiliary ones cast it if at least half are included.
/// Requires that the witnesses of one participant are adjacent.
[[nodiscard]] bool is_quorum(std::span<const Witness> witnesses,
                             const WitnessPredicate& is_included);

/// Orders `witnesses` by `get_value` and `precedes`, and returns the value at which they first form
/// a quorum. Returns `std::nullopt` if there is no witness.
template <typename GetValue, typename Compare = std::less<>>
[[nodiscard]] auto find_quorum_value(std::span<const Witness> witnesses, const GetValue& get_value,
                                     Compare precedes = {}) {
  auto values = transform_elements(witnesses, get_value);
  std::ranges::sort(values, precedes);
  const auto match = std::ranges::partition_point(values, [&](const auto& limit) {
    return !is_quorum(witnesses,
                      [&](const Witness& witness) { return !precedes(limit, get_value(witness)); });
  });
  return match == values.end() ? std::nullopt : std::optional(*match);
}

}  // namespace zanmere
