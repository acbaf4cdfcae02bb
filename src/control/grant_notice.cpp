#include "control/grant_notice.h"

#include <algorithm>
#include <utility>

namespace zanmere {
namespace {

RangeSet get_enforced_ranges(const AllianceState& state) {
  return state.protected_ranges - state.stages.unenforced;
}

}  // namespace

GrantNotice derive_grant_notice(const AllianceState& lower, const AllianceState& upper,
                                const PublicKey& border_key, const GrantNotice& upper_notice) {
  const std::optional<RouterLocation> own = upper.find_router(border_key);
  if (!lower.delegation || !own ||
      (own->participant->admission_revision == 0 && !upper_notice.awaits_admission))
    return {};
  // The outdated grant can have addresses that are another participant's by now.
  const RangeSet kept =
      lower.delegation->ranges & (own->participant->owned | own->participant->pending);
  RangeSet missed = ((get_enforced_ranges(upper) - kept) | upper_notice.missed_ranges) -
                    get_enforced_ranges(lower);
  if (missed.get_range_count() > kMaxMissedRangeCount)
    missed = RangeSet(std::array{Prefix{{Family::kIpv4, 0}, 0}, Prefix{{Family::kIpv6, 0}, 0}});
  return {.awaits_admission = true, .missed_ranges = std::move(missed)};
}

GrantNotice find_majority_notice(std::span<const GrantNotice> notices) {
  const std::size_t majority = notices.size() / 2 + 1;
  if (std::cmp_less(std::ranges::count(notices, true, &GrantNotice::awaits_admission), majority))
    return {};
  // Element `index` has the addresses that more than `index` notices list.
  std::vector<RangeSet> listed(majority);
  for (const GrantNotice& notice : notices) {
    for (std::size_t index = majority - 1; index > 0; --index)
      listed[index] = listed[index] | (listed[index - 1] & notice.missed_ranges);
    listed.front() = listed.front() | notice.missed_ranges;
  }
  return {.awaits_admission = true, .missed_ranges = listed.back()};
}

}  // namespace zanmere
