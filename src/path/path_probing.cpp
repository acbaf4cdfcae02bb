// The part of `PathMonitor` that decides which peers and paths to test.

#include <boost/container/small_vector.hpp>

#include "path/path_monitor.h"
#include "path/sibling_reporting.h"

namespace zanmere {
namespace {

using namespace std::chrono_literals;

/// While a route has traffic, its failed and avoided paths are tested at this interval.
constexpr Duration kTestInterval = 100ms;
/// Members are many, and one wake-up per second would be most of their idle cost.
constexpr Duration kMemberPollInterval = 6s;
constexpr Duration kBorderPollInterval = 2s;
constexpr Duration kMaxIdleTestInterval = 8s;

/// Returns whether the neighbor has just failed, and no other router of its participant answers.
bool may_have_waiting_packets(const Neighbor& neighbor, BootTime now) {
  const auto is_down = [](const Neighbor* router) { return router->get_health() == Health::kDown; };
  return neighbor.failure_time && now < *neighbor.failure_time + WaitQueue::kMaxWaitTime &&
         std::ranges::all_of(neighbor.route->routers, is_down);
}

}  // namespace

void PathMonitor::update_route(const BatchContext& context, Route& route) {
  const BootTime now = context.now.boot;
  route.next_check_time = now + kTestInterval;
  boost::container::small_vector<NextHopSelector::Candidate, kMaxRoutersPerParticipant> candidates;
  for (const Neighbor* router : route.routers) {
    candidates.push_back({router->peer->rendezvous_key, router->get_health(), &router->quality});
  }
  route.selector.update_candidates({candidates.data(), candidates.size()}, now);
  if (context.table.is_border() && !route.is_sibling) update_detour(context, route);

  // The cause may affect all routers, and finding that out one by one would take a timeout each.
  const bool tests_all = std::exchange(route.has_new_failure, false) &&
                         !neighbors_.congestion_detector.is_congested(now);
  if (tests_all && !route.is_sibling && context.table.is_border()) {
    for (Neighbor* sibling : neighbors_.get_siblings()) {
      if (now >= sibling->last_test_time + kMaxAcknowledgementDelay)
        test_neighbor(context, *sibling);
    }
  }
  for (std::size_t index = 0; index < route.routers.size(); ++index) {
    Neighbor& router = *route.routers[index];
    const Duration idle_time = now - router.last_test_time;
    const Health health = candidates[index].health;
    const bool is_compared = route.routers.size() > 1;
    const bool may_be_unused =
        route.selector.is_distant(index) || route.detour != nullptr || router.has_member_siblings;
    if (idle_time < kTestInterval && !tests_all) continue;
    if (tests_all || health == Health::kDown ||
        (is_compared && (health == Health::kUnready || !router.quality.is_distance_known())) ||
        (may_be_unused && idle_time >= kDistantTestInterval)) {
      test_neighbor(context, router);
    }
    for (const auto& channel : router.get_channels()) {
      const PathMask failed_paths = channel->outgoing.get_failed_paths();
      if (failed_paths == 0 || channel->outgoing.is_down()) continue;
      // Tests on all failed paths at once would sustain the congestion that made them fail.
      while ((failed_paths >> ++channel->test_count % kMaxPathCount & 1) == 0) {
      }
      encoder_.add_test(context, *channel, channel->test_count % kMaxPathCount);
    }
  }
}

void PathMonitor::update_detour(const BatchContext& context, Route& route) {
  const BootTime now = context.now.boot;
  const Neighbor* previous = std::exchange(route.detour, nullptr);
  Duration shortest_distance = Duration::max();
  for (Neighbor* sibling : neighbors_.get_siblings()) {
    const std::optional onward_distance = find_reported_distance(route, *sibling, now);
    if (!onward_distance) continue;
    const bool is_known = sibling->quality.is_distance_known();
    if (now >= sibling->last_test_time + (is_known ? kDistantTestInterval : kTestInterval))
      test_neighbor(context, *sibling);
    if (!is_known || sibling->get_health() != Health::kReady) continue;
    Duration distance = sibling->quality.get_distance() + *onward_distance;
    const bool is_shorter = std::ranges::all_of(route.routers, [&](const Neighbor* router) {
      return router->get_health() != Health::kReady ||
             (router->quality.is_distance_known() &&
              router->quality.is_farther_than(distance, sibling == previous));
    });
    // Flows stay with their sibling until another is 5% nearer.
    if (sibling == previous) distance -= distance / 20;
    if (!is_shorter || distance >= shortest_distance) continue;
    shortest_distance = distance;
    route.detour = sibling;
  }
}

void PathMonitor::test_neighbor(const BatchContext& context, Neighbor& neighbor,
                                bool tests_all_workers) {
  if (!neighbor.peer->link.sending_seed_index) return;
  neighbor.last_test_time = context.now.boot;
  const bool is_any_down = neighbor.worker_count > 0 && neighbor.get_health() == Health::kDown;
  const std::size_t count =
      is_any_down || tests_all_workers ? std::max<std::size_t>(neighbor.worker_count, 1) : 1;
  for (std::size_t index = 0; index < count; ++index) {
    Channel& channel = neighbors_.get_channel(neighbor, index);
    if (is_any_down && !tests_all_workers && !channel.outgoing.is_down()) continue;
    // An idle router keeps to one source port for as long as that works.
    channel.test_count += channel.outgoing.is_down();
    const unsigned path_index = channel.outgoing.is_down()
                                    ? channel.test_count % kMaxPathCount
                                    : channel.outgoing.select_path(0, neighbor.get_path_count());
    // The poll tells an overloaded peer from an unreachable one. On the path of a test, receive
    // offload could join the two.
    const unsigned poll_path_index = (path_index + 1) % kMaxPathCount;
    const bool tests_all_paths = is_any_down && channel.outgoing.is_down() &&
                                 may_have_waiting_packets(neighbor, context.now.boot);
    test_paths(context, channel, tests_all_paths ? ~(1U << poll_path_index) : 1U << path_index);
    if (neighbor.failure_time && neighbor.peer->state->reachability != Reachability::kUnreachable) {
      if (!neighbor.unanswered_poll)
        neighbor.unanswered_poll = {context.now.boot, neighbor.acknowledgement_position};
      encoder_.add_poll(context, channel, poll_path_index);
    }
  }
}

void PathMonitor::test_paths(const BatchContext& context, Channel& channel, PathMask paths,
                             std::optional<std::uint16_t> size) {
  for (unsigned index = 0; index < kMaxPathCount; ++index) {
    if ((paths >> index & 1) != 0) encoder_.add_test(context, channel, index, size);
  }
}

void PathMonitor::poll_peers(const BatchContext& context) {
  const BootTime now = context.now.boot;
  if (now < next_poll_time_) return;
  next_poll_time_ = now + (context.table.is_border() ? kBorderPollInterval : kMemberPollInterval);
  neighbors_.flight_times = {};
  for (Neighbor* neighbor : neighbors_.get_neighbors()) {
    update_flight_times(context, *neighbor);
    // A fence counts only if the workers that send no data report it too.
    if (now < neighbor->route->last_fence_report_time + kFenceDuration) {
      next_poll_time_ = std::min(next_poll_time_, now + kFencePollInterval);
      test_neighbor(context, *neighbor, /*tests_all_workers=*/true);
    }
    const bool is_unready = neighbor->worker_count > 0 &&
                            (!neighbor->is_ready || neighbor->get_health() == Health::kDown);
    if (!neighbor->failure_time && !is_unready) continue;
    const Duration outage = now - neighbor->failure_time.value_or(now);
    if (neighbor->failure_time && neighbor->peer->state->reachability != Reachability::kUnreachable)
      next_poll_time_ = std::min(next_poll_time_, now + kFailurePollInterval);
    if (now >=
        neighbor->last_test_time + std::clamp(outage / 4, kTestInterval, kMaxIdleTestInterval)) {
      test_neighbor(context, *neighbor);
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
    if (neighbor.last_test_time != context.now.boot) test_neighbor(context, neighbor);
    if (!was_silent) break;
  }
  group.is_silent = has_peers;
  if (was_silent && has_peers)
    next_poll_time_ = std::min(next_poll_time_, context.now.boot + kFailurePollInterval);
}

}  // namespace zanmere
