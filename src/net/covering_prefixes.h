#pragma once

#include "net/range_set.h"

namespace zanmere {

/// Returns at most `max_count` prefixes that cover `addresses`, exactly if that many suffice.
/// Requires `max_count >= 2`. Log entries depend on the exact result.
[[nodiscard]] std::vector<Prefix> compute_covering_prefixes(const RangeSet& addresses,
                                                            std::size_t max_count);

}  // namespace zanmere
