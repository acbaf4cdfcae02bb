#include "path/sibling_reporting.h"

#include "path/fence.h"

namespace zanmere {
namespace {

/// A border that uses a detour gets one report per second, so this allows for the loss of one.
constexpr Duration kMinRttLifetimePerRouter = std::chrono::seconds(2);

/// Returns whether a detour from `receiver` through `sibling` to this router can be shorter.
bool is_detour_candidate(const Neighbor& sibling, const Neighbor& receiver, BootTime now) {
  return sibling.quality.get_round_trip() && receiver.quality.get_round_trip() &&
         receiver.quality.is_farther_than(sibling.quality.get_min_rtt(), /*was_farther=*/true) &&
         sibling.get_health() == Health::kReady && sibling.quality.get_weight(now) == kFullWeight;
}

}  // namespace

SiblingReport make_sibling_report(const BatchContext& context, Channel& channel) noexcept {
  const Neighbor& receiver = channel.neighbor;
  const Route& route = *receiver.route;
  for (std::size_t count = 0; count < route.routers.size(); ++count) {
    channel.report_index = (channel.report_index + 1) % route.routers.size();
    Neighbor& sibling = *route.routers[channel.report_index];
    if (&sibling == &receiver) continue;
    if (route.is_member) {
      if (try_extend_fence(context, sibling, receiver))
        return {sibling.peer->get_key_prefix(), SiblingReport::kFenced};
    } else if (is_detour_candidate(sibling, receiver, context.now.boot)) {
      const std::uint16_t min_rtt =
          std::clamp<std::int64_t>(sibling.quality.get_min_rtt() / SiblingReport::kMinRttUnit, 1,
                                   SiblingReport::kFenced - 1);
      return {sibling.peer->get_key_prefix(), min_rtt};
    }
  }
  return {};
}

bool record_sibling_report(const NeighborTable& neighbors, Channel& channel,
                           const SiblingReport& report, WallTime timestamp, BootTime now) {
  const auto is_named = [&](const Neighbor* sibling) {
    return sibling->peer->get_key_prefix() == report.key_prefix;
  };
  if (report.min_rtt == 0 || std::ranges::none_of(neighbors.get_siblings(), is_named)) return false;
  channel.sibling_reports.record_report(report, timestamp, now);
  return true;
}

std::optional<Duration> find_reported_min_rtt(const Route& route, const Neighbor& sibling,
                                              BootTime now) noexcept {
  const BootTime min_time =
      now - kMinRttLifetimePerRouter * std::ssize(sibling.peer->location.participant->routers);
  std::optional<Duration> shortest;
  for (const Neighbor* router : route.routers) {
    if (router->get_health() != Health::kReady) continue;
    for (const auto& channel : router->get_channels()) {
      const std::optional min_rtt =
          channel->sibling_reports.find_min_rtt(sibling.peer->get_key_prefix(), min_time);
      if (min_rtt) shortest = std::min(*min_rtt, shortest.value_or(*min_rtt));
    }
  }
  return shortest;
}

}  // namespace zanmere
