#include "filter/filter_table.h"

#include <set>

namespace zanmere {

FilterTable::FilterTable(std::vector<std::shared_ptr<InstalledRule>> rules,
                         std::shared_ptr<MatchQueues> match_queues)
    : rules_(std::move(rules)), match_queues_(std::move(match_queues)) {
  for (const Family family : {Family::kIpv4, Family::kIpv6}) add_intervals(family);
}

void FilterTable::add_intervals(Family family) {
  // Each rule enters `active` at its first address, and leaves it after its last.
  std::vector<std::pair<Uint128, std::size_t>> boundaries;
  for (std::size_t index = 0; index < rules_.size(); ++index) {
    const FilterRule& rule = rules_[index]->rule;
    if (rule.first_destination.family != family) continue;
    boundaries.emplace_back(rule.first_destination.value, index);
    if (const Uint128 end = rule.last_destination.value + 1; end != 0)
      boundaries.emplace_back(end, index);
  }
  std::ranges::sort(boundaries);
  Intervals& intervals = intervals_[static_cast<std::size_t>(family)];
  std::set<std::size_t> active;
  auto boundary = boundaries.begin();
  for (Uint128 start = 0;; start = boundary->first) {
    for (; boundary != boundaries.end() && boundary->first == start; ++boundary) {
      if (active.erase(boundary->second) == 0) active.insert(boundary->second);
    }
    intervals.starts.push_back(start);
    intervals.offsets.push_back(candidates_.size());
    for (const std::size_t index : active) {
      if (candidates_.size() == intervals.offsets.back() + kMaxFiltersPerMember) break;
      candidates_.push_back(rules_[index].get());
    }
    if (boundary == boundaries.end()) break;
  }
  intervals.offsets.push_back(candidates_.size());
}

std::span<InstalledRule* const> FilterTable::find_candidates(
    const Address& destination) const noexcept {
  const auto& [starts, offsets] = intervals_[static_cast<std::size_t>(destination.family)];
  // The search has no branch on the address, which the processor could not predict.
  std::size_t index = 0;
  for (std::size_t count = starts.size(); count > 1; count -= count / 2)
    index += count / 2 * static_cast<std::size_t>(starts[index + count / 2] <= destination.value);
  return {candidates_.data() + offsets[index], offsets[index + 1] - offsets[index]};
}

InstalledRule* FilterTable::find_match(std::span<InstalledRule* const> candidates,
                                       const FlowFields& flow, BootTime now) noexcept {
  const auto match = std::ranges::find_if(candidates, [&](const InstalledRule* candidate) {
    return candidate->rule.conditions.matches_flow(flow) &&
           now < candidate->deadline.load(std::memory_order_relaxed);
  });
  return match != candidates.end() ? *match : nullptr;
}

}  // namespace zanmere
