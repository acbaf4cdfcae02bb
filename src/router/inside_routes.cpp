#include "router/inside_routes.h"

namespace zanmere {
namespace {

constexpr std::size_t kSampleCountPerFamily = 8;
/// The subnet of an inside link keeps its route, and may contain a sample.
constexpr std::uint32_t kMaxConnectedCount = 1;
/// Lets a sibling that has lost the same routes earlier see that this router is unready too.
constexpr std::chrono::seconds kMinUnreadyDuration{2};

/// Returns whether `count` has fallen as it does when a discard route for the whole prefix takes
/// the place of lost routes. Updates `max_count`.
bool has_count_collapsed(std::uint32_t count, std::uint32_t& max_count) {
  max_count = std::max(max_count, count);
  return count <= kMaxConnectedCount && max_count > 2 * kMaxConnectedCount;
}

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
  std::set answered_samples = std::move(answered_samples_);
  std::erase_if(answered_samples,
                [&](const Address& sample) { return std::ranges::count(samples, sample) == 0; });
  *this = {};
  answered_samples_ = std::move(answered_samples);
  samples_ = std::move(samples);
}

bool InsideRouteTracker::have_answers_stopped(Family family, std::uint32_t expired_count) {
  std::vector samples = samples_;
  std::erase_if(samples, [&](const Address& sample) { return sample.family != family; });
  if (expired_count > 2 * kMaxConnectedCount)
    answered_samples_.insert(samples.begin(), samples.end());
  return expired_count <= kMaxConnectedCount && !samples.empty() &&
         std::ranges::all_of(
             samples, [&](const Address& sample) { return answered_samples_.contains(sample); });
}

InsideRoutes InsideRouteTracker::evaluate_survey(const RouteSurvey& survey, bool has_ready_sibling,
                                                 BootTime now) {
  InsideRoutes routes;
  bool has_routes = false;
  for (std::size_t index = 0; index < survey.size(); ++index) {
    const RouteCounts& counts = survey[index];
    if (counts.sample_count == 0) continue;
    const bool is_discarded = has_count_collapsed(counts.inside_count, max_inside_counts_[index]);
    routes.is_missing[index] =
        is_discarded || counts.unrouted_count + kMaxConnectedCount >= counts.sample_count;
    has_routes |= !routes.is_missing[index];
    // Anybody can exhaust an edge router's rate of ICMP errors, so this does not affect readiness.
    routes.is_missing[index] |=
        have_answers_stopped(static_cast<Family>(index), counts.expired_count);
  }
  if (has_routes) last_routed_time_ = now;
  has_lacked_ready_sibling_ = !has_routes && (has_lacked_ready_sibling_ || !has_ready_sibling);
  if (has_lacked_ready_sibling_ && last_routed_time_ <= now - kMinUnreadyDuration)
    last_routed_time_.reset();
  routes.are_all_lost = last_routed_time_ && !has_routes && routes.is_any_missing();
  return routes;
}

}  // namespace zanmere
