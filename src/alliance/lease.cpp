#include "alliance/lease.h"

#include <algorithm>

namespace zanmere {

std::optional<Duration> find_majority_offset(std::vector<Duration> offsets, Duration own_offset) {
  if (offsets.empty()) return std::nullopt;
  std::ranges::sort(offsets);
  const auto get_distance = [&](Duration offset) { return std::chrono::abs(offset - own_offset); };
  const Duration median = std::ranges::min(offsets[(offsets.size() - 1) / 2],
                                           offsets[offsets.size() / 2], {}, get_distance);
  offsets.push_back(own_offset);
  const std::size_t vote_count = std::ranges::count_if(
      offsets, [&](Duration offset) { return are_clocks_close(offset, median); });
  return 2 * vote_count > offsets.size() ? std::optional(median) : std::nullopt;
}

}  // namespace zanmere
