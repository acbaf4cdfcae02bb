#include "path/selection/detour.h"

#include "path/selection/route.h"

namespace zanmere {
namespace {

/// A border that uses a detour gets one report per second, so this allows for the loss of one.
constexpr Duration kReportLifetimePerRouter = std::chrono::seconds(2);
/// A report omits older samples. The receiver's own min_rtt takes longer than this to rise, so an
/// equal rise of all round trips makes no sibling look nearer.
constexpr Duration kMaxSampleAge = std::chrono::milliseconds(1500);

}  // namespace

bool is_detour_candidate(const Neighbor& sibling, const Neighbor& receiver, BootTime now) noexcept {
  return &sibling != &receiver && !receiver.get_route().is_member() &&
         sibling.quality.get_round_trip() && receiver.quality.get_round_trip() &&
         receiver.quality.is_farther_than(sibling.quality.get_min_rtt(), /*was_farther=*/true) &&
         sibling.get_health() == Health::kReady && sibling.quality.get_weight(now) == kFullWeight;
}

void SiblingReports::record_report(const SiblingReport& report, std::span<Neighbor* const> siblings,
                                   Duration own_min_rtt, BootTime now) {
  const auto is_named = [&](const Neighbor* sibling) {
    return sibling->get_peer().get_key_prefix() == report.key_prefix;
  };
  if (report.min_rtt == 0 || std::ranges::none_of(siblings, is_named)) return;
  std::erase_if(entries_,
                [&](const Entry& entry) { return entry.key_prefix == report.key_prefix; });
  entries_.push_back(
      {report.key_prefix, report.min_rtt.value() * SiblingReport::kMinRttUnit, own_min_rtt, now});
}

std::optional<Duration> SiblingReports::find_min_rtt(const Neighbor& sibling, Duration own_min_rtt,
                                                     BootTime now) const noexcept {
  const Peer& peer = sibling.get_peer();
  const auto entry = std::ranges::find(entries_, peer.get_key_prefix(), &Entry::key_prefix);
  const Duration lifetime =
      kReportLifetimePerRouter * std::ssize(peer.location.participant->routers);
  if (entry == entries_.end() || now >= entry->report_time + lifetime) return std::nullopt;
  return entry->min_rtt + std::max(own_min_rtt - entry->own_min_rtt, Duration());
}

SiblingReport make_sibling_report(const Neighbor& receiver, unsigned acknowledgement_count,
                                  BootTime now) noexcept {
  const std::span routers = receiver.get_route().get_routers();
  for (std::size_t offset = 0; offset < routers.size(); ++offset) {
    const Neighbor& sibling = *routers[(acknowledgement_count + offset) % routers.size()];
    const std::optional round_trip = sibling.quality.find_recent_round_trip(now - kMaxSampleAge);
    if (!round_trip || !is_detour_candidate(sibling, receiver, now)) continue;
    const std::uint16_t min_rtt =
        std::clamp<std::int64_t>(*round_trip / SiblingReport::kMinRttUnit, 1, UINT16_MAX);
    return {sibling.get_peer().get_key_prefix(), min_rtt};
  }
  return {};
}

std::optional<Duration> find_reported_min_rtt(const Route& route, const Neighbor& sibling,
                                              BootTime now) noexcept {
  std::optional<Duration> shortest;
  for (const Neighbor* router : route.get_routers()) {
    if (router->get_health() != Health::kReady || !router->quality.get_round_trip()) continue;
    const std::optional min_rtt =
        router->sibling_reports.find_min_rtt(sibling, router->quality.get_min_rtt(), now);
    if (min_rtt) shortest = std::min(*min_rtt, shortest.value_or(*min_rtt));
  }
  return shortest;
}

const Neighbor* select_detour(const Route& route, std::span<Neighbor* const> siblings,
                              BootTime now) noexcept {
  const Neighbor* detour = nullptr;
  Duration shortest_min_rtt = Duration::max();
  for (const Neighbor* sibling : siblings) {
    const std::optional onward_min_rtt = find_reported_min_rtt(route, *sibling, now);
    if (!onward_min_rtt || !sibling->quality.is_min_rtt_known() ||
        sibling->get_health() != Health::kReady) {
      continue;
    }
    const bool is_current = sibling == route.get_detour();
    Duration min_rtt = sibling->quality.get_min_rtt() + *onward_min_rtt;
    const bool is_shorter = std::ranges::all_of(route.get_routers(), [&](const Neighbor* router) {
      return router->get_health() != Health::kReady ||
             (router->quality.is_min_rtt_known() &&
              router->quality.is_farther_than(min_rtt, is_current));
    });
    // Flows stay with their sibling until another is 5% nearer.
    if (is_current) min_rtt -= min_rtt / 20;
    if (!is_shorter || min_rtt >= shortest_min_rtt) continue;
    shortest_min_rtt = min_rtt;
    detour = sibling;
  }
  return detour;
}

}  // namespace zanmere
