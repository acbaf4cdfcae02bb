#include "path/selection/prober.h"

#include "base/rate_limiter.h"
#include "path/selection/relay_ring.h"

namespace zanmere {
namespace {

using namespace std::chrono_literals;

/// While a route has traffic, its working routers that get none are probed at this interval.
constexpr Duration kUnusedProbeInterval = 1s;
constexpr Duration kDetourProbeInterval = 333ms;
/// This interval applies while a peer has just failed, or none answers.
constexpr Duration kFailurePollInterval = 600ms;
/// Members are many, and one wake-up per second would be most of their idle cost.
constexpr Duration kMemberPollInterval = 6s;
constexpr Duration kBorderPollInterval = 2s;
constexpr Duration kMaxIdleProbeInterval = 8s;
/// On overloaded hosts every answer is late. If each router then probed each member, the probes
/// would grow with the square of an alliance's size, and sustain the overload. These limit the
/// probes of members that no traffic requires, and the searches for any member that answers.
constexpr RateLimit kMemberIdleProbeRate{.burst_count = 16, .interval = 1s};
constexpr RateLimit kBorderIdleProbeRate{.burst_count = 64, .interval = 250ms};
constexpr RateLimit kSearchRate{.burst_count = 2, .interval = 30s};
/// A shorter delay would add a probe to most packets of a sparse channel. This one still recovers a
/// packet within 1 s at a round trip of 200 ms.
constexpr Duration kTailProbeDelay = 500ms;

bool is_down(const Neighbor* router) { return router->get_health() == Health::kDown; }

/// Returns whether the neighbor has just failed, and no other router of its participant answers.
bool may_have_waiting_packets(const Neighbor& neighbor, BootTime now) {
  const std::optional<BootTime> failure_time = neighbor.get_failure_time();
  return failure_time && now < *failure_time + WaitQueue::kMaxWaitTime &&
         std::ranges::all_of(neighbor.get_route().get_routers(), is_down);
}

/// Returns whether the neighbor has failed, but does not count as unreachable yet.
bool needs_poll(const Neighbor& neighbor) {
  return neighbor.get_failure_time() &&
         neighbor.get_peer().state->reachability != Reachability::kUnreachable;
}

}  // namespace

void Prober::update_route(const BatchContext& context, Route& route) {
  const BootTime now = context.now.boot;
  const bool can_use_siblings = context.table.is_border() && !route.is_sibling();
  const bool has_new_failure = route.update_selection(
      can_use_siblings ? select_detour(route, neighbors_.get_siblings(), now) : nullptr, now);
  if (can_use_siblings && context.may_miss_switch_time()) route.disable_bypass();
  // The cause may affect all routers, and finding that out one by one would take a timeout each.
  const bool probes_all = has_new_failure && !congestion_detector_.is_congested(now);
  if (can_use_siblings) probe_siblings(context, route, probes_all);

  const bool probes_failed_paths = route.try_start_probe_round(now);
  const std::span routers = route.get_routers();
  for (std::size_t index = 0; index < routers.size(); ++index) {
    Neighbor& router = *routers[index];
    const Duration idle_time = now - router.get_last_probe_time();
    if (idle_time < kRouteCheckInterval && !probes_all) continue;
    const Health health = router.get_health();
    const bool is_compared = routers.size() > 1;
    const bool may_be_unused = route.get_selector().is_distant(index) ||
                               route.get_detour() != nullptr || route.is_sibling();
    if (probes_all || health == Health::kDown ||
        (is_compared && (health != Health::kReady || !router.quality.is_min_rtt_known())) ||
        (may_be_unused && idle_time >= kUnusedProbeInterval)) {
      probe_neighbor(context, router);
    }
    for (const auto& channel : router.get_channels()) {
      // Probes on all failed paths at once would sustain the congestion that made them fail.
      const PathMask failed_paths = channel->outgoing.get_failed_paths();
      if (probes_failed_paths && failed_paths != 0 && !channel->outgoing.is_down())
        encoder_.add_probe(context, *channel, channel->select_probe_path(failed_paths));
    }
  }
}

void Prober::probe_siblings(const BatchContext& context, const Route& route, bool has_new_failure) {
  const BootTime now = context.now.boot;
  const std::span siblings = neighbors_.get_siblings();
  const std::bitset selection = select_relay_siblings(neighbors_);
  // The failure of a whole participant may be a cut between sites. Finding the siblings beyond that
  // cut one by one would take a timeout each.
  const bool needs_every_sibling =
      has_new_failure && std::ranges::all_of(route.get_routers(), is_down);
  for (std::size_t index = 0; index < siblings.size(); ++index) {
    Neighbor* sibling = siblings[index];
    const Duration idle_time = now - sibling->get_last_probe_time();
    const Duration detour_interval =
        sibling->quality.is_min_rtt_known() ? kUnusedProbeInterval : kRouteCheckInterval;
    const bool is_relay = selection[index] || needs_every_sibling;
    if ((is_relay && has_new_failure && idle_time >= kMaxAcknowledgementDelay) ||
        (idle_time >= detour_interval &&
         ((is_relay && sibling->is_unprobed()) || find_reported_min_rtt(route, *sibling, now)))) {
      probe_neighbor(context, *sibling);
    }
  }
}

void Prober::probe_detour_candidates(const BatchContext& context, const Neighbor& sender) {
  const BootTime now = context.now.boot;
  if (now > sender.get_route().last_packet_time + kUnusedProbeInterval) return;
  for (Neighbor* sibling : sender.get_route().get_routers()) {
    if (now >= sibling->get_last_probe_time() + kDetourProbeInterval &&
        is_detour_candidate(*sibling, sender, now))
      probe_neighbor(context, *sibling);
  }
}

BootTime Prober::probe_channel(const BatchContext& context, Channel& channel) {
  OutgoingStream& stream = channel.outgoing;
  // The own data shows which paths work, but a router that only receives must probe them.
  if (channel.take_path_check() && !channel.neighbor.is_starved() &&
      channel.neighbor.get_peer().link.sending_seed_index)
    probe_paths(context, channel, kAllPaths);
  if (stream.is_down()) return BootTime::max();
  const unsigned path_count = channel.neighbor.get_path_count();
  // A full queue drops the largest datagrams first, so a search would find a narrow path.
  if (MtuSearch& search = stream.get_mtu_search();
      search.is_round_due() && !channel.neighbor.quality.has_full_queue() &&
      !congestion_detector_.is_congested(context.now.boot)) {
    // The empty probe tells a narrow path from a silent peer.
    encoder_.add_probe(context, channel, stream.select_path(0, path_count));
    const MtuSearch::Round round = search.start_round(stream.get_usable_paths(path_count));
    probe_paths(context, channel, round.paths, round.size);
  }

  // The peer may fail before it has passed on the packets that it has acknowledged. Only a timeout
  // reveals that, so a channel that has no further datagram to send follows them with a probe.
  const std::optional<BootTime> acknowledgement_time = stream.get_newest_retention_start();
  if (!acknowledgement_time || stream.get_oldest_send_time()) return BootTime::max();
  const BootTime probe_time =
      std::max(*acknowledgement_time, channel.tail_probe_time) + kTailProbeDelay;
  if (context.now.boot < probe_time) return probe_time;
  channel.tail_probe_time = context.now.boot;
  encoder_.add_probe(context, channel, stream.select_path(0, path_count));
  return BootTime::max();
}

void Prober::probe_neighbor(const BatchContext& context, Neighbor& neighbor) {
  if (!neighbor.get_peer().link.sending_seed_index) return;
  neighbor.record_probe(context.now.boot);
  const bool is_any_down =
      neighbor.get_worker_count() > 0 && neighbor.get_health() == Health::kDown;
  const std::size_t channel_count = is_any_down ? neighbor.get_worker_count() : 1;
  for (std::size_t index = 0; index < channel_count; ++index) {
    Channel& channel = neighbors_.get_channel(neighbor, index);
    const bool is_channel_down = channel.outgoing.is_down();
    if (is_any_down && !is_channel_down) continue;
    // An idle router keeps to one source port for as long as that works.
    const unsigned path_index = is_channel_down
                                    ? channel.select_probe_path(kAllPaths)
                                    : channel.outgoing.select_path(0, neighbor.get_path_count());
    // The poll tells an overloaded peer from an unreachable one. On the path of a probe, receive
    // offload could join the two.
    const unsigned poll_path_index = (path_index + 1) % kMaxPathCount;
    const bool probes_all_paths =
        is_any_down && may_have_waiting_packets(neighbor, context.now.boot);
    probe_paths(context, channel, probes_all_paths ? ~(1U << poll_path_index) : 1U << path_index);
    if (needs_poll(neighbor)) {
      neighbor.record_poll(context.now.boot);
      encoder_.add_poll(context, channel, poll_path_index);
    }
  }
}

void Prober::probe_paths(const BatchContext& context, Channel& channel, PathMask paths,
                         std::optional<std::uint16_t> size) {
  for (unsigned index = 0; index < kMaxPathCount; ++index) {
    if ((paths >> index & 1) != 0) encoder_.add_probe(context, channel, index, size);
  }
}

void Prober::advance_poll_time(BootTime now) noexcept {
  next_poll_time_ = std::min(next_poll_time_, now + kFailurePollInterval);
}

void Prober::announce_nonce(const BatchContext& context) {
  const ReceiverNonce nonce = context.header_checker.get_nonce();
  const std::pair version(context.table.get_serial_number(), nonce);
  if (config_.worker_index != 0 || context.header_checker.get_tag_drop_reason() ||
      version == announced_version_)
    return;
  announced_version_ = version;
  for (Neighbor* neighbor : neighbors_.get_neighbors()) {
    const Peer& peer = neighbor->get_peer();
    if (!peer.uses_nonces || !peer.link.sending_seed_index || neighbor->announced_nonce == nonce)
      continue;
    neighbor->announced_nonce = nonce;
    encoder_.add_nonce(context, neighbors_.get_channel(*neighbor, 0));
  }
}

bool Prober::admit_idle_probe(const BatchContext& context, const Neighbor& neighbor) {
  if (!neighbor.get_route().is_member() || neighbor.get_peer().is_sibling() ||
      (get_poll_group(neighbor).is_searching &&
       neighbor.get_peer().state->reachability != Reachability::kUnreachable))
    return true;
  const RateLimit& limit = context.table.is_border() ? kBorderIdleProbeRate : kMemberIdleProbeRate;
  return limit.take_token(idle_probe_refill_time_, context.now.boot);
}

void Prober::poll_failed_peers(const BatchContext& context) {
  const BootTime now = context.now.boot;
  const std::span neighbors = neighbors_.get_neighbors();
  std::optional<std::size_t> first_refused_index;
  for (std::size_t count = 0; count < neighbors.size(); ++count) {
    const std::size_t index = (next_failed_peer_index_ + count) % neighbors.size();
    Neighbor& neighbor = *neighbors[index];
    const bool is_unready = neighbor.get_worker_count() > 0 &&
                            (!neighbor.is_ready() || neighbor.get_health() == Health::kDown);
    if (!neighbor.get_failure_time() && !is_unready) continue;
    const Duration outage = now - neighbor.get_failure_time().value_or(now);
    const Duration interval = std::clamp(outage / 4, kRouteCheckInterval, kMaxIdleProbeInterval);
    const bool is_due = now >= neighbor.get_last_probe_time() + interval;
    if (is_due && !admit_idle_probe(context, neighbor)) {
      first_refused_index = first_refused_index.value_or(index);
      continue;
    }
    if (needs_poll(neighbor)) advance_poll_time(now);
    if (is_due) probe_neighbor(context, neighbor);
  }
  next_failed_peer_index_ = first_refused_index.value_or(0);
}

void Prober::poll_peers(const BatchContext& context) {
  const BootTime now = context.now.boot;
  if (now < next_poll_time_) return;
  next_poll_time_ = now + (context.table.is_border() ? kBorderPollInterval : kMemberPollInterval);
  poll_failed_peers(context);
  if (config_.worker_index != 0) return;
  if (!context.table.is_border()) {
    // A member router may withdraw from routing only while it knows that a sibling is ready.
    for (Neighbor* sibling : neighbors_.get_siblings()) {
      next_poll_time_ = std::min(next_poll_time_, now + kUnusedProbeInterval);
      if (sibling->get_last_probe_time() != now) probe_neighbor(context, *sibling);
    }
  }
  for (PollGroup& group : poll_groups_) poll_group(context, group);
}

// One peer, chosen round-robin, is enough while peers answer. Otherwise all borders are asked, and
// then all members.
void Prober::poll_group(const BatchContext& context, PollGroup& group) {
  const std::span neighbors = neighbors_.get_neighbors();
  const bool was_silent = group.is_silent;
  // A member keeps no state for idle members, unless it has no borders to ask.
  const bool skips_members =
      !context.table.is_border() && std::ranges::any_of(neighbors, [&](const Neighbor* neighbor) {
        return &get_poll_group(*neighbor) == &group && !neighbor->get_route().is_member() &&
               !neighbor->get_failure_time();
      });
  // A search decides the readiness, so a router that is unready for another reason needs none.
  if (was_silent && !skips_members && !group.is_searching && context.is_ready)
    group.is_searching = kSearchRate.take_token(group.search_refill_time, context.now.boot);
  bool has_peers = false;
  std::optional<std::size_t> first_refused_index;
  for (std::size_t count = 0; count < neighbors.size(); ++count) {
    Neighbor& neighbor = *neighbors[group.next_peer_index++ % neighbors.size()];
    if (&get_poll_group(neighbor) != &group) continue;
    has_peers = true;
    if ((!was_silent && neighbor.get_failure_time()) ||
        (skips_members && neighbor.get_route().is_member() && !neighbor.get_peer().is_sibling()))
      continue;
    if (neighbor.get_last_probe_time() != context.now.boot) {
      if (was_silent && !admit_idle_probe(context, neighbor)) {
        first_refused_index = first_refused_index.value_or(group.next_peer_index - 1);
        continue;
      }
      probe_neighbor(context, neighbor);
    }
    if (!was_silent) break;
  }
  group.next_peer_index = first_refused_index.value_or(group.next_peer_index);
  group.is_silent = has_peers;
  if (was_silent && has_peers) advance_poll_time(context.now.boot);
}

}  // namespace zanmere
