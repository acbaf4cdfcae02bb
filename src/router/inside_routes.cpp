#include "router/inside_routes.h"

namespace zanmere {
namespace {

constexpr std::size_t kSampleCountPerFamily = 8;
/// The subnet of an inside link keeps its route, and may contain a sample.
constexpr std::uint32_t kMaxConnectedCount = 1;
/// Lets a sibling that has lost the same routes earlier see that this router is unready too.
constexpr std::chrono::seconds kMinUnreadyDuration{2};

}  // namespace

std::vector<Address> select_sample_addresses(const RangeSet& addresses) {
  std::vector<Address> samples;
  for (const Family family : {Family::kIpv4, Family::kIpv6}) {
    std::vector<Prefix> prefixes = addresses.to_prefixes();
    std::erase_if(prefixes, [&](const Prefix& prefix) { return prefix.address.family != family; });
    for (std::size_t index = 0; index < kSampleCountPerFamily && !prefixes.empty(); ++index) {
      const Prefix& prefix = prefixes[index * prefixes.size() / kSampleCountPerFamily];
      const Uint128 max_offset = prefix.get_last_address().value - prefix.address.value;
      samples.push_back({family, prefix.address.value +
                                     max_offset / (2 * kSampleCountPerFamily) * (2 * index + 1)});
    }
  }
  return samples;
}

void InsideRouteTracker::set_own_addresses(const RangeSet& addresses) {
  std::vector<Address> samples = select_sample_addresses(addresses);
  if (samples == samples_) return;
  *this = {};
  samples_ = std::move(samples);
}

InsideRoutes InsideRouteTracker::evaluate_survey(const RouteSurvey& survey, bool has_ready_sibling,
                                                 BootTime now) {
  InsideRoutes routes;
  bool has_routes = false;
  for (std::size_t index = 0; index < survey.size(); ++index) {
    const RouteCounts& counts = survey[index];
    if (counts.sample_count == 0) continue;
    max_inside_counts_[index] = std::max(max_inside_counts_[index], counts.inside_count);
    // A discard route for the whole prefix takes the place of the lost routes.
    const bool is_discarded = counts.inside_count <= kMaxConnectedCount &&
                              max_inside_counts_[index] > 2 * kMaxConnectedCount;
    routes.is_missing[index] =
        is_discarded || counts.unrouted_count + kMaxConnectedCount >= counts.sample_count;
    has_routes |= !routes.is_missing[index];
  }
  if (has_routes) last_routed_time_ = now;
  has_lacked_ready_sibling_ = !has_routes && (has_lacked_ready_sibling_ || !has_ready_sibling);
  if (has_lacked_ready_sibling_ && last_routed_time_ <= now - kMinUnreadyDuration)
    last_routed_time_.reset();
  routes.are_all_lost = last_routed_time_ && !has_routes && routes.is_any_missing();
  return routes;
}

}  // namespace zanmere
