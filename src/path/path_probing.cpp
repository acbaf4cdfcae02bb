// The part of `PathMonitor` that decides which peers and paths to probe.

#include <boost/container/small_vector.hpp>

#include "path/path_monitor.h"
#include "path/sibling_reporting.h"

namespace zanmere {
namespace {

using namespace std::chrono_literals;

/// While a route has traffic, its failed and avoided paths are probed at this interval.
constexpr Duration kProbeInterval = 100ms;
/// Members are many, and one wake-up per second would be most of their idle cost.
constexpr Duration kMemberPollInterval = 6s;
constexpr Duration kBorderPollInterval = 2s;
constexpr Duration kMaxIdleProbeInterval = 8s;

/// Returns whether the neighbor has just failed, and no other router of its participant answers.
bool may_have_waiting_packets(const Neighbor& neighbor, BootTime now) {
  const auto is_down = [](const Neighbor* router) { return router->get_health() == Health::kDown; };
  return neighbor.failure_time && now < *neighbor.failure_time + WaitQueue::kMaxWaitTime &&
         std::ranges::all_of(neighbor.route->routers, is_down);
}

}  // namespace

void PathMonitor::update_route(const BatchContext& context, Route& route) {
  const BootTime now = context.now.boot;
  route.next_check_time = now + kProbeInterval;
  boost::container::small_vector<NextHopSelector::Candidate, kMaxRoutersPerParticipant> candidates;
  for (const Neighbor* router : route.routers) {
    candidates.push_back({router->peer->rendezvous_key, router->get_health(), &router->quality});
  }
  route.selector.update_candidates({candidates.data(), candidates.size()}, now);
  if (context.table.is_border() && !route.is_sibling) update_detour(context, route);

  // The cause may affect all routers, and finding that out one by one would take a timeout each.
  const bool probes_all = std::exchange(route.has_new_failure, false) &&
                          !neighbors_.congestion_detector.is_congested(now);
  if (probes_all && !route.is_sibling && context.table.is_border()) {
    for (Neighbor* sibling : neighbors_.get_siblings()) {
      if (now >= sibling->last_probe_time + kMaxAcknowledgementDelay)
        probe_neighbor(context, *sibling);
    }
  }
  for (std::size_t index = 0; index < route.routers.size(); ++index) {
    Neighbor& router = *route.routers[index];
    const Duration idle_time = now - router.last_probe_time;
    const Health health = candidates[index].health;
    const bool is_compared = route.routers.size() > 1;
    const bool may_be_unused =
        route.selector.is_distant(index) || route.detour != nullptr || router.has_member_siblings;
    if (idle_time < kProbeInterval && !probes_all) continue;
    if (probes_all || health == Health::kDown ||
        (is_compared && (health == Health::kUnready || !router.quality.is_min_rtt_known())) ||
        (may_be_unused && idle_time >= kDistantProbeInterval)) {
      probe_neighbor(context, router);
    }
    for (const auto& channel : router.get_channels()) {
      const PathMask failed_paths = channel->outgoing.get_failed_paths();
      if (failed_paths == 0 || channel->outgoing.is_down()) continue;
      // Probes on all failed paths at once would sustain the congestion that made them fail.
      while ((failed_paths >> ++channel->probe_count % kMaxPathCount & 1) == 0) {
      }
      encoder_.add_probe(context, *channel, channel->probe_count % kMaxPathCount);
    }
  }
}

void PathMonitor::update_detour(const BatchContext& context, Route& route) {
  const BootTime now = context.now.boot;
  const Neighbor* previous = std::exchange(route.detour, nullptr);
  Duration shortest_min_rtt = Duration::max();
  for (Neighbor* sibling : neighbors_.get_siblings()) {
    const std::optional onward_min_rtt = find_reported_min_rtt(route, *sibling, now);
    if (!onward_min_rtt) continue;
    const bool is_known = sibling->quality.is_min_rtt_known();
    if (now >= sibling->last_probe_time + (is_known ? kDistantProbeInterval : kProbeInterval))
      probe_neighbor(context, *sibling);
    if (!is_known || sibling->get_health() != Health::kReady) continue;
    Duration min_rtt = sibling->quality.get_min_rtt() + *onward_min_rtt;
    const bool is_shorter = std::ranges::all_of(route.routers, [&](const Neighbor* router) {
      return router->get_health() != Health::kReady ||
             (router->quality.is_min_rtt_known() &&
              router->quality.is_farther_than(min_rtt, sibling == previous));
    });
    // Flows stay with their sibling until another is 5% nearer.
    if (sibling == previous) min_rtt -= min_rtt / 20;
    if (!is_shorter || min_rtt >= shortest_min_rtt) continue;
    shortest_min_rtt = min_rtt;
    route.detour = sibling;
  }
}

void PathMonitor::probe_neighbor(const BatchContext& context, Neighbor& neighbor,
                                 bool probes_all_workers) {
  if (!neighbor.peer->link.sending_seed_index) return;
  neighbor.last_probe_time = context.now.boot;
  const bool is_any_down = neighbor.worker_count > 0 && neighbor.get_health() == Health::kDown;
  const std::size_t count =
      is_any_down || probes_all_workers ? std::max<std::size_t>(neighbor.worker_count, 1) : 1;
  for (std::size_t index = 0; index < count; ++index) {
    Channel& channel = neighbors_.get_channel(neighbor, index);
    if (is_any_down && !probes_all_workers && !channel.outgoing.is_down()) continue;
    // An idle router keeps to one source port for as long as that works.
    channel.probe_count += channel.outgoing.is_down();
    const unsigned path_index = channel.outgoing.is_down()
                                    ? channel.probe_count % kMaxPathCount
                                    : channel.outgoing.select_path(0, neighbor.get_path_count());
    // The poll tells an overloaded peer from an unreachable one. On the path of a probe, receive
    // offload could join the two.
    const unsigned poll_path_index = (path_index + 1) % kMaxPathCount;
    const bool probes_all_paths = is_any_down && channel.outgoing.is_down() &&
                                  may_have_waiting_packets(neighbor, context.now.boot);
    probe_paths(context, channel, probes_all_paths ? ~(1U << poll_path_index) : 1U << path_index);
    if (neighbor.failure_time && neighbor.peer->state->reachability != Reachability::kUnreachable) {
      if (!neighbor.unanswered_poll)
        neighbor.unanswered_poll = {context.now.boot, neighbor.acknowledgement_position};
      encoder_.add_poll(context, channel, poll_path_index);
    }
  }
}

void PathMonitor::probe_paths(const BatchContext& context, Channel& channel, PathMask paths,
                              std::optional<std::uint16_t> size) {
  for (unsigned index = 0; index < kMaxPathCount; ++index) {
    if ((paths >> index & 1) != 0) encoder_.add_probe(context, channel, index, size);
  }
}

void PathMonitor::poll_peers(const BatchContext& context) {
  const BootTime now = context.now.boot;
  if (now < next_poll_time_) return;
  next_poll_time_ = now + (context.table.is_border() ? kBorderPollInterval : kMemberPollInterval);
  neighbors_.retention_times = {};
  for (Neighbor* neighbor : neighbors_.get_neighbors()) {
    update_retention_times(context, *neighbor);
    // A fence counts only if the workers that send no data report it too.
    if (now < neighbor->route->last_fence_report_time + kFenceDuration) {
      next_poll_time_ = std::min(next_poll_time_, now + kFencePollInterval);
      probe_neighbor(context, *neighbor, /*probes_all_workers=*/true);
    }
    const bool is_unready = neighbor->worker_count > 0 &&
                            (!neighbor->is_ready || neighbor->get_health() == Health::kDown);
    if (!neighbor->failure_time && !is_unready) continue;
    const Duration outage = now - neighbor->failure_time.value_or(now);
    if (neighbor->failure_time && neighbor->peer->state->reachability != Reachability::kUnreachable)
      next_poll_time_ = std::min(next_poll_time_, now + kFailurePollInterval);
    if (now >=
        neighbor->last_probe_time + std::clamp(outage / 4, kProbeInterval, kMaxIdleProbeInterval)) {
      probe_neighbor(context, *neighbor);
    }
  }
  if (config_.worker_index != 0) return;
  for (PollGroup& group : poll_groups_) poll_group(context, group);
}

// One peer, chosen round-robin, is enough while peers answer. Otherwise all are asked.
void PathMonitor::poll_group(const BatchContext& context, PollGroup& group) {
  const std::span neighbors = neighbors_.get_neighbors();
  const bool was_silent = std::exchange(group.is_silent, false);
  // A member keeps no state for idle members, unless it has no borders to ask.
  const bool skips_members = !was_silent && !context.table.is_border() &&
                             std::ranges::any_of(neighbors, [&](const Neighbor* neighbor) {
                               return &get_poll_group(*neighbor) == &group &&
                                      !neighbor->route->is_member && !neighbor->failure_time;
                             });
  bool has_peers = false;
  for (std::size_t count = 0; count < neighbors.size(); ++count) {
    Neighbor& neighbor = *neighbors[group.next_peer_index++ % neighbors.size()];
    if (&get_poll_group(neighbor) != &group) continue;
    has_peers = true;
    if (!was_silent && (neighbor.failure_time || (skips_members && neighbor.route->is_member)))
      continue;
    if (neighbor.last_probe_time != context.now.boot) probe_neighbor(context, neighbor);
    if (!was_silent) break;
  }
  group.is_silent = has_peers;
  if (was_silent && has_peers)
    next_poll_time_ = std::min(next_poll_time_, context.now.boot + kFailurePollInterval);
}

}  // namespace zanmere
