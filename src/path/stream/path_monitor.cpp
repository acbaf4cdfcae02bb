#include "path/stream/path_monitor.h"

#include "path/selection/failure_detector.h"

namespace zanmere {
namespace {

using namespace std::chrono_literals;

/// Shorter than the time from the last datagram of a failed peer to the first timeout.
constexpr Duration kRecentReceptionTime = 60ms;
constexpr Duration kConfirmedFailureTime = 1s;
constexpr float kMaxWorkingLinkLossRatio = 0.1;
constexpr float kMinBusyUtilization = 0.75;

/// Longer than the interval of a busy peer's acknowledgements, and shorter than the time from the
/// last one of a failed peer to the first timeout.
constexpr Duration kMaxAnswerInterval = 2 * kMaxAcknowledgementDelay;

/// Returns whether the peer of a `channel` that is down still acknowledges. Its queue has then
/// caused the timeout, and it recovers the packets that it has acknowledged itself.
bool is_only_delayed(const Channel& channel, BootTime now) {
  const auto has_recent_answer = [&](const std::unique_ptr<Channel>& other) {
    return now < other->last_answer_time + kMaxAnswerInterval;
  };
  // One worker can hang while the others answer.
  return now < channel.last_answer_time + kConfirmedFailureTime &&
         std::ranges::any_of(channel.neighbor.get_channels(), has_recent_answer);
}

void publish_peer_state(const Neighbor& neighbor, Duration clock_offset) {
  neighbor.publish_reachability(neighbor.is_ready() ? Reachability::kReady
                                                    : Reachability::kUnready);
  PeerState& state = *neighbor.get_peer().state;
  state.clock_offset.store(clock_offset, std::memory_order_relaxed);
  state.round_trip.store(neighbor.quality.get_round_trip().value_or(0s), std::memory_order_relaxed);
}

bool is_valid_echo(WallTime echo, WallTime now) {
  return echo <= now && echo >= now - 2 * kTimestampTolerance;
}

bool is_becoming_unready(const Neighbor& neighbor, const AcknowledgementHeader& header) {
  return neighbor.is_ready() && header.is_ready == 0;
}

}  // namespace

void PathMonitor::announce_readiness(BootTime now) {
  for (const Neighbor* neighbor : neighbors_.get_neighbors()) {
    for (const auto& channel : neighbor->get_all_channels()) {
      if (!channel) continue;
      channel->acknowledgement_timer.request_announcement();
      neighbors_.activate_channel(*channel, now);
    }
  }
}

bool PathMonitor::handle_acknowledgement(const BatchContext& context, Neighbor& neighbor,
                                         WallTime timestamp,
                                         const StreamAcknowledgement& acknowledgement,
                                         double arrival_rate) {
  const Instant now = context.now;
  const AcknowledgementHeader& header = acknowledgement.header;
  neighbor.record_reception(now.boot);
  neighbor.publish_answer(header, now.boot);
  const Health previous_health = neighbor.get_health();
  const Duration round_trip =
      now.wall - std::clamp(WallTime(Duration(header.echo_ns)),
                            WallTime(now.wall - kTimestampTolerance), now.wall);
  // The answer may come from a new process, whose `retention_time` says nothing about the packets
  // that the previous one has acknowledged. They must remain for the rewind that follows.
  const Duration lateness = is_becoming_unready(neighbor, header)
                                ? Duration(kTimestampTolerance)
                                : round_trip - std::min(round_trip, neighbor.quality.get_min_rtt());
  // After the peer's worker count has changed, another of its workers answers for the channel.
  for (const auto& channel : neighbor.get_all_channels()) {
    if (!channel) continue;
    OutgoingStream& stream = channel->outgoing;
    const PathMask previous_failed_paths = stream.get_failed_paths();
    const std::optional progress = stream.apply_acknowledgement(
        acknowledgement, now.boot, neighbors_.get_retention_pool(), lateness);
    if (!progress) continue;
    channel->last_answer_time = now.boot;
    end_silence_probe(*channel, now.boot);
    // The channel's deadline has changed, and the MTU search may continue.
    neighbors_.activate_channel(*channel, now.boot);
    update_rate(*channel, header, timestamp, arrival_rate, *progress, now);
    apply_progress(context, neighbor, header, *progress);
    const Health health = neighbor.get_health();
    if (health != previous_health || stream.get_failed_paths() != previous_failed_paths)
      neighbor.get_route().request_check();
    if (health != Health::kDown)
      publish_peer_state(neighbor, timestamp - now.wall + header.clock_step_ms.value() * 1ms);
    return true;
  }
  neighbor.record_poll_answer(header);
  return false;
}

void PathMonitor::update_rate(Channel& channel, const AcknowledgementHeader& header,
                              WallTime timestamp, double arrival_rate,
                              const OutgoingStream::Progress& progress, Instant now) {
  channel.rate.record_deliveries(
      {progress.packet_count, compute_cost(progress.byte_count, progress.packet_count),
       progress.missing_count, compute_cost(progress.missing_size, progress.missing_count)});
  // An unready peer may refuse every packet, which says nothing about its capacity.
  if (header.is_ready == 0) return channel.rate.discard_round();
  const WallTime echo{Duration(header.echo_ns)};
  if (!progress.newest_send_time || !is_valid_echo(echo, now.wall)) return;
  const bool was_limited = channel.is_limited();
  channel.rate.record_sample({*progress.newest_send_time, timestamp, timestamp - echo,
                              now.wall - echo, stalls_.estimate_peer_stall(now.boot),
                              header.get_utilization() > kMinBusyUtilization, arrival_rate},
                             !channel.backlog.is_empty(), now.boot);
  if (channel.is_limited() && !was_limited) neighbors_.add_limited_channel(channel, now.boot);
}

void PathMonitor::apply_progress(const BatchContext& context, Neighbor& neighbor,
                                 const AcknowledgementHeader& header,
                                 const OutgoingStream::Progress& progress) {
  const Instant now = context.now;
  Route& route = neighbor.get_route();
  PeerState& state = *neighbor.get_peer().state;
  state.sent_packet_count.fetch_add(progress.packet_count, std::memory_order_relaxed);
  state.sent_byte_count.fetch_add(progress.byte_count, std::memory_order_relaxed);
  const auto rewound_count = std::min<std::uint64_t>(rewound_packet_count_, progress.packet_count);
  rewound_packet_count_ -= rewound_count;
  counters_.forwarded_count.add(progress.packet_count - rewound_count);
  // `byte_count` includes the stamps, and omits the packets that could not be retained.
  const std::uint64_t stamps_size = progress.packet_count * kStampSize;
  counters_.forwarded_byte_count.add(std::max(progress.byte_count, stamps_size) - stamps_size);
  route.unacknowledged_count -= progress.packet_count;
  neighbor.quality.record_deliveries(progress.datagram_count, now.boot);
  neighbor.quality.set_own_worker_starved(stalls_.is_starved(now.boot));
  if (progress.oldest_send_time)
    neighbor.record_acknowledgement_delay(*progress.oldest_send_time, now.boot);
  neighbor.record_delivered_bytes(progress.byte_count);
  congestion_detector_.record_deliveries(progress.datagram_count, now.boot);
  // A full link to the peer also causes reports, because it loses the peer's acknowledgements.
  if (header.is_congested != 0) {
    const bool is_credible = !neighbor.is_limited() &&
                             neighbor.quality.get_loss_ratio(now.boot) < kMaxWorkingLinkLossRatio;
    neighbor.quality.record_congestion_report(is_credible, now.boot);
  }
  const bool has_become_congested =
      header.is_congested != 0 && neighbor.quality.clear_weight(now.boot);
  if (has_become_congested) route.request_check();
  // A peer that has lost its lease, its clock or its link's capacity cannot resend any more.
  if (has_become_congested || is_becoming_unready(neighbor, header))
    neighbors_.rewind_neighbor(neighbor, now.boot);
  neighbor.record_acknowledgement(header, progress.is_current);
  if (!progress.has_round_trip) return;

  if (header.worker_count != neighbor.get_worker_count()) {
    // The pending packets were divided by the previous count.
    encoder_.send_batch(context);
    neighbors_.set_worker_count(neighbor, header.worker_count);
  }
  const WallTime echo{Duration(header.echo_ns)};
  if (is_valid_echo(echo, now.wall)) {
    // The limit hides an overload from the peer and from the round trip.
    const float utilization = neighbor.is_limited() ? 1 : header.get_utilization();
    neighbor.quality.record_round_trip(now.wall - echo, utilization, now.boot);
    // A long queue hides the loss that would have moved the flows to the other routers.
    if (neighbor.quality.has_growing_queue() && neighbor.quality.clear_weight(now.boot))
      route.request_check();
  }
  prober_.record_answer(neighbor);
  if (!context.table.is_border()) return;
  retention_times_.cover_next_hop(neighbor);
  neighbor.sibling_reports.record_report(header.sibling_report, neighbors_.get_siblings(),
                                         neighbor.quality.get_min_rtt(), now.boot);
}

void PathMonitor::recompute_retention_times() noexcept {
  retention_times_ = {};
  for (const Neighbor* neighbor : neighbors_.get_neighbors())
    retention_times_.cover_next_hop(*neighbor);
}

void PathMonitor::poll_channels(const BatchContext& context) {
  const BootTime now = context.now.boot;
  stalls_.set_scheduling_delay(counters_.scheduling_delay, now);
  stalls_.record_expiry(next_poll_time_, now);
  if (is_border_) {
    retention_times_.cover_own_timeout(stalls_.get_min_failure_timeout(now), now);
    if (neighbors_.is_full_poll_due(now))
      retention_times_.cover_unacknowledged_packets(now - neighbors_.find_oldest_send_time(now));
  }
  neighbors_.poll_active_channels(now, [&](Channel& channel) {
    if (now >= channel.acknowledgement_timer.get_deadline())
      send_acknowledgements(context, channel);
    const BootTime silence_time = has_usual_timeout(channel.neighbor, now)
                                      ? poll_silence_probe(context, channel, encoder_)
                                      : BootTime::max();
    const BootTime expiry_time = expire_datagrams(channel, now);
    return std::min({silence_time, expiry_time, prober_.probe_channel(context, channel),
                     channel.acknowledgement_timer.get_deadline()});
  });
  next_poll_time_ = std::max(neighbors_.get_deadline(), now);
}

void PathMonitor::send_acknowledgements(const BatchContext& context, Channel& channel) {
  const BootTime now = context.now.boot;
  const Neighbor& sender = channel.neighbor;
  AcknowledgementTimer& timer = channel.acknowledgement_timer;
  // Without new datagrams, an acknowledgement only announces the readiness.
  const bool is_announcement = !timer.has_new_datagrams();
  const bool is_congested = congestion_detector_.is_congested(now);
  const unsigned copy_count =
      is_congested && !sender.get_peer().is_sibling() ? 1 : timer.get_copy_count();
  timer.record_acknowledgement(now);
  PeerState& state = *sender.get_peer().state;
  for (IncomingStream& stream : channel.incoming.get_streams()) {
    const auto [packet_count, byte_count] = stream.take_counts();
    state.received_packet_count.fetch_add(packet_count, std::memory_order_relaxed);
    state.received_byte_count.fetch_add(byte_count, std::memory_order_relaxed);
    if (packet_count > 0) sender.get_route().last_packet_time = now;
  }
  if (!sender.get_peer().link.sending_seed_index) return;

  prober_.probe_detour_candidates(context, sender);
  const AcknowledgementHeader header{
      .retention_time = retention_times_.get_time(sender, now),
      .sibling_report = make_sibling_report(sender, timer.get_acknowledgement_count(), now),
      .is_congested = context.table.is_border() && is_congested};
  const ArrivalRateRecord arrival_rate = arrivals_.make_record(neighbors_.get_neighbors(), now);
  const bool states_arrivals =
      context.table.get_states().at(sender.get_peer().side)->state.active_version >=
      kArrivalRateVersion;
  for (IncomingStream& stream : channel.incoming.get_streams()) {
    const bool is_due = is_announcement ? stream.get_arrival_time() != BootTime::min()
                                        : stream.get_unacknowledged_count() > 0;
    const unsigned stream_copy_count =
        std::clamp(stream.get_unacknowledged_count(), 1U, copy_count);
    for (unsigned index = 0; is_due && index < stream_copy_count; ++index)
      encoder_.add_acknowledgement(context, channel, stream, header,
                                   timer.get_acknowledgement_count() + index,
                                   states_arrivals ? arrival_rate.get_bytes() : ByteView());
  }
  // A member's router that receives traffic may have to pass a packet to its siblings at any time,
  // so it keeps their health and their timeouts current.
  if (has_member_siblings_ && !sender.get_peer().is_sibling()) {
    for (const Neighbor* sibling : neighbors_.get_siblings())
      prober_.check_route(context, sibling->get_route());
  }
}

bool PathMonitor::has_usual_timeout(const Neighbor& peer, BootTime now) const noexcept {
  return now >= stalls_.get_grace_end_time() && stalls_.get_min_failure_timeout(now) == 0s &&
         !peer.is_starved() && !congestion_detector_.is_congested(now);
}

BootTime PathMonitor::expire_datagrams(Channel& channel, BootTime now) {
  while (const std::optional<BootTime> send_time = channel.outgoing.get_oldest_send_time()) {
    const Neighbor& peer = channel.neighbor;
    const bool is_silent = channel.outgoing.is_silent();
    const Duration timeout = std::min(
        channel.silence_probe.get_timeout(*send_time),
        is_silent ? std::max(peer.get_failure_timeout(), stalls_.get_min_failure_timeout(now))
                  : peer.quality.get_timeout());
    const BootTime deadline = std::clamp(stalls_.get_grace_end_time(), *send_time + timeout,
                                         BootTime(*send_time + kTimestampTolerance));
    if (now < deadline && !channel.outgoing.is_overtaken(peer.quality.get_reordering_time(), now))
      return deadline;
    // An acknowledgement can end a silence or shorten the round trip, and so move the deadline back
    // without any stall. The peer must not lengthen the timeouts of other peers that way.
    if (is_silent && stalls_.record_expiry(std::max(deadline, peer.get_last_reception_time()), now))
      continue;
    expire_datagram(channel, now);
  }
  return BootTime::max();
}

void PathMonitor::expire_datagram(Channel& channel, BootTime now) {
  Neighbor& neighbor = channel.neighbor;
  Route& route = neighbor.get_route();
  const OutgoingStream& stream = channel.outgoing;
  const bool was_usable = neighbor.get_health() != Health::kDown;
  const PathMask previous_failed_paths = stream.get_failed_paths();
  const unsigned previous_weight = neighbor.quality.get_weight(now);

  const auto [datagram, is_unexpected, is_reported] = neighbors_.expire_datagram(channel, now);
  if (datagram.packet_count > 0) neighbor.quality.record_loss(is_unexpected, now);
  if (datagram.packet_count > 0 && is_reported) neighbor.quality.record_reported_loss();
  if (is_reported && !channel.outgoing.get_mtu_search().is_large(datagram.size))
    neighbor.quality.record_small_loss(now);
  // A silent or unready peer has probably failed, which says nothing about the own link.
  if (neighbor.is_ready() && !channel.silence_probe.failure_time &&
      now < neighbor.get_last_reception_time() + kRecentReceptionTime)
    congestion_detector_.record_loss(neighbor.get_peer().owner, now);
  if (neighbor.quality.get_weight(now) != previous_weight ||
      stream.get_failed_paths() != previous_failed_paths) {
    route.request_check();
  }
  if (is_border_ && is_unexpected) retention_times_.cover_loss(neighbor, stream.is_down(), now);
  if (!stream.is_down()) return;

  if (!neighbor.get_failure_time()) prober_.advance_poll_time(now);
  neighbor.record_silence(now);
  // Copies would prolong a lack of CPU time or a congestion of the own link, and both cause false
  // timeouts. The rewind then waits until the peer has been silent for far longer.
  if (is_unexpected)
    channel.is_rewind_pending = !neighbor.is_starved() && !congestion_detector_.is_congested(now);
  if ((channel.is_rewind_pending && !is_only_delayed(channel, now)) ||
      now > neighbor.get_last_reception_time() + kConfirmedFailureTime) {
    channel.is_rewind_pending = false;
    neighbors_.rewind_neighbor(neighbor, now);
  }
  if (!is_unexpected) return;
  // This timeout has taken the channel down.
  channel.rate.discard_round();
  counters_.failover_count.add(was_usable && route.get_routers().size() > 1);
  route.record_failure(neighbor, now);
  if (route.is_waiting()) neighbors_.add_waiting_route(route, now);
}

}  // namespace zanmere
