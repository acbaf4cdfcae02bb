#include "path/path_monitor.h"

#include "path/sibling_reporting.h"

namespace zanmere {
namespace {

using namespace std::chrono_literals;

/// A shorter silence, such as a stall, does not show in readiness and status.
constexpr Duration kUnreachableTime = 1s;
/// A worker that runs this late was stalled, perhaps with its whole host. It first waits as long
/// again for acknowledgements.
constexpr Duration kStallDuration = 25ms;
/// Shorter than the time from the last datagram of a failed peer to the first timeout.
constexpr Duration kRecentReceptionTime = 60ms;
/// Two routers that are this near may share a host or a site, and fail together.
constexpr Duration kSameSiteMinRtt = 8ms;

template <typename Value>
void store_if_changed(std::atomic<Value>& variable, Value value) {
  if (variable.load(std::memory_order_relaxed) != value) variable = value;
}

void handle_poll_answer(Neighbor& neighbor, const AcknowledgementHeader& header) {
  const std::optional<StreamPosition> highest = find_highest_position(
      header, neighbor.acknowledgement_stream_number, neighbor.acknowledgement_position);
  if (!neighbor.unanswered_poll || highest < neighbor.unanswered_poll->position) return;
  neighbor.unanswered_poll.reset();
  store_if_changed(neighbor.peer->state->reachability,
                   header.is_ready != 0 ? Reachability::kReady : Reachability::kUnready);
}

}  // namespace

void PathMonitor::announce_readiness(BootTime now) {
  for (const Neighbor* neighbor : neighbors_.get_neighbors()) {
    for (const auto& channel : neighbor->channels) {
      if (channel) set_acknowledgement_deadline(*channel, now);
    }
  }
}

void PathMonitor::handle_acknowledgement(const BatchContext& context, Neighbor& neighbor,
                                         WallTime timestamp,
                                         const StreamAcknowledgement& acknowledgement) {
  const Instant now = context.now;
  const AcknowledgementHeader& header = acknowledgement.header;
  neighbor.last_reception_time = now.boot;
  const Health previous_health = neighbor.get_health();
  // After the peer's worker count has changed, another of its workers answers for the channel.
  std::optional<OutgoingStream::Progress> progress;
  Channel* channel = nullptr;
  for (const auto& candidate : neighbor.channels) {
    channel = candidate.get();
    if (channel == nullptr) continue;
    OutgoingStream& stream = channel->outgoing;
    progress = stream.apply_acknowledgement(acknowledgement, now.boot, neighbors_.retention_pool);
    if (!progress) continue;
    // The channel's deadline has changed, and the MTU search may continue.
    neighbors_.activate_channel(*channel, now.boot);
    break;
  }
  if (!progress) return handle_poll_answer(neighbor, header);
  counters_.forwarded_count.add(progress->packet_count);
  neighbor.route->budget.remove_unacknowledged_packets(progress->packet_count);
  neighbor.quality.record_deliveries(progress->datagram_count, now.boot);
  if (progress->was_timeout_spurious) neighbor.quality.record_spurious_timeout(now.boot);
  neighbors_.congestion_detector.record_deliveries(progress->datagram_count, now.boot);
  if (header.is_congested != 0 && neighbor.quality.clear_weight(now.boot))
    neighbor.route->next_check_time = {};
  neighbor.is_ready = header.is_ready != 0;
  if (progress->is_current) {
    // The pending packets were divided by the previous count.
    if (header.worker_count != neighbor.worker_count) encoder_.send_batch(context);
    neighbors_.set_worker_count(neighbor, header.worker_count);
    const WallTime echo{Duration(header.echo_ns)};
    if (echo <= now.wall && echo >= now.wall - 2 * kTimestampTolerance) {
      neighbor.quality.record_round_trip(now.wall - echo, now.boot);
    }
    neighbor.retention_time = header.retention_time;
    update_retention_times(context, neighbor);
    if (channel->peer_worker_index < header.worker_count &&
        record_sibling_report(neighbors_, *channel, header.sibling_report, timestamp, now.boot) &&
        !context.table.is_border()) {
      neighbor.route->last_fence_report_time = now.boot;
      next_poll_time_ = std::min(next_poll_time_, now.boot + kFencePollInterval);
    }
    neighbor.failure_time.reset();
    neighbor.unanswered_poll.reset();
    get_poll_group(neighbor).is_silent = false;
  }
  const Health health = neighbor.get_health();
  if (health != previous_health) neighbor.route->next_check_time = {};
  if (health == Health::kDown) return;
  PeerState& state = *neighbor.peer->state;
  store_if_changed(state.reachability,
                   neighbor.is_ready ? Reachability::kReady : Reachability::kUnready);
  state.clock_offset.store(timestamp - now.wall + header.clock_step_ms.value() * 1ms,
                           std::memory_order_relaxed);
  state.round_trip.store(neighbor.quality.get_round_trip().value_or(0s), std::memory_order_relaxed);
}

// This router can take a packet with it until it has resent it. Packets never return to the group
// that they came from, so no value depends on itself.
void PathMonitor::update_retention_times(const BatchContext& context, const Neighbor& neighbor) {
  if (!context.table.is_border() || !neighbor.quality.get_round_trip()) return;
  const Duration min_rtt = neighbor.quality.get_min_rtt();
  std::int64_t units = neighbor.quality.get_timeout() / kRetentionTimeUnit + 1;
  if (min_rtt < kSameSiteMinRtt && !neighbor.peer->is_sibling() && !neighbor.failure_time)
    units = std::max<std::int64_t>(units, neighbor.retention_time);
  const std::uint8_t retention_time = std::min<std::int64_t>(units, kMaxRetentionTimeUnits);
  for (std::size_t index = 0; index < kPeerGroupCount; ++index) {
    if (index != neighbor.peer->get_group_index())
      neighbors_.retention_times[index] =
          std::max(neighbors_.retention_times[index], retention_time);
  }
}

void PathMonitor::poll_channels(const BatchContext& context) {
  BootTime next_deadline = BootTime::max();
  neighbors_.next_channel_deadline = next_deadline;
  // The encoder can append to the list meanwhile.
  std::vector<Channel*>& channels = neighbors_.get_active_channels();
  for (std::size_t index = 0; index < channels.size();) {
    const BootTime deadline = poll_channel(context, *channels[index]);
    next_deadline = std::min(next_deadline, deadline);
    if (deadline != BootTime::max()) {
      ++index;
      continue;
    }
    std::exchange(channels[index], channels.back())->is_active = false;
    channels.pop_back();
  }
  neighbors_.next_channel_deadline = std::min(neighbors_.next_channel_deadline, next_deadline);
}

BootTime PathMonitor::poll_channel(const BatchContext& context, Channel& channel) {
  const BootTime now = context.now.boot;
  if (now >= channel.acknowledgement_deadline) {
    // Without new datagrams, an acknowledgement only announces the readiness.
    const bool is_announcement = std::exchange(channel.unacknowledged_count, 0) == 0;
    channel.acknowledgement_deadline = BootTime::max();
    Neighbor& neighbor = channel.neighbor;
    // The peer may be asking for a fence, which needs the health of its siblings.
    if (neighbor.has_member_siblings) check_route(context, *neighbor.route);
    // Only acknowledgements report fences, and this router may have no data for the peer.
    if (neighbors_.has_own_member_siblings &&
        now >= neighbor.last_probe_time + kDistantProbeInterval)
      probe_neighbor(context, neighbor);
    for (IncomingStream& stream : channel.incoming.get_streams()) {
      const bool is_due = is_announcement ? stream.get_arrival_time() != BootTime::min()
                                          : stream.get_unacknowledged_count() > 0;
      if (is_due && neighbor.peer->link.sending_seed_index) {
        encoder_.add_acknowledgement(context, channel, stream);
      }
    }
  }
  OutgoingStream& stream = channel.outgoing;
  if (MtuSearch& search = stream.get_mtu_search();
      search.is_round_due() && !stream.is_down() &&
      !neighbors_.congestion_detector.is_congested(context.now.boot)) {
    // The empty probe tells a narrow path from a silent peer.
    const unsigned path_count = channel.neighbor.get_path_count();
    encoder_.add_probe(context, channel, stream.select_path(0, path_count));
    const MtuSearch::Round round = search.start_round(stream.get_usable_paths(path_count));
    probe_paths(context, channel, round.paths, round.size);
  }
  const BootTime expiry_time = expire_datagrams(channel, now);
  return std::min(
      {expiry_time, check_lateness(context, channel), channel.acknowledgement_deadline});
}

BootTime PathMonitor::check_lateness(const BatchContext& context, Channel& channel) {
  Neighbor& neighbor = channel.neighbor;
  const std::uint64_t worker_bit = std::uint64_t{1} << channel.peer_worker_index;
  const bool was_late = (neighbor.late_workers & worker_bit) != 0;
  neighbor.late_workers &= ~worker_bit;
  if (!neighbor.has_member_siblings || channel.outgoing.is_down()) return BootTime::max();
  const std::optional silence_start = channel.outgoing.find_silence_start();
  if (!silence_start) return BootTime::max();
  const BootTime deadline = *silence_start + neighbor.quality.get_late_threshold();
  if (context.now.boot < deadline) return deadline;
  neighbor.late_workers |= worker_bit;
  // No more data follows, so only a probe can distinguish one lost datagram from a failure.
  if (!was_late)
    probe_paths(context, channel, channel.outgoing.get_usable_paths(neighbor.get_path_count()));
  return BootTime::max();
}

BootTime PathMonitor::expire_datagrams(Channel& channel, BootTime now) {
  Neighbor& neighbor = channel.neighbor;
  OutgoingStream& stream = channel.outgoing;
  while (const std::optional<BootTime> send_time = stream.get_oldest_send_time()) {
    const BootTime deadline = *send_time + neighbor.quality.get_timeout();
    if (now > deadline + kStallDuration && deadline > grace_end_time_)
      grace_end_time_ = now + kStallDuration;
    if (now < std::max(deadline, grace_end_time_)) return std::max(deadline, grace_end_time_);

    const bool was_usable = neighbor.get_health() != Health::kDown;
    const auto [datagram, is_unexpected] = neighbors_.expire_datagram(channel, now);
    const unsigned weight = neighbor.quality.get_weight(now);
    if (datagram.packet_count > 0) neighbor.quality.record_loss(is_unexpected, now);
    // A silent peer has probably failed, which says nothing about the own link.
    if (now < neighbor.last_reception_time + kRecentReceptionTime)
      neighbors_.congestion_detector.record_loss(neighbor.peer->owner, now);
    if (neighbor.quality.get_weight(now) != weight) neighbor.route->next_check_time = {};
    if (is_unexpected && stream.is_down()) {
      counters_.failover_count.add(was_usable && neighbor.route->routers.size() > 1);
      neighbor.route->next_check_time = {};
      if (!neighbors_.congestion_detector.is_congested(now)) neighbor.last_probe_time = {};
      neighbor.route->has_new_failure = true;
      // Silence after loss is congestion, which more copies would add to.
      if (weight == kFullWeight) {
        for (const auto& other : neighbor.get_channels()) neighbors_.rewind_channel(*other, now);
      }
    }
    if (!stream.is_down()) {
      if (stream.get_mtu_search().is_round_due() &&
          !neighbors_.congestion_detector.is_congested(now))
        return now;
    } else if (!neighbor.failure_time) {
      neighbor.failure_time = now;
      next_poll_time_ = std::min(next_poll_time_, now + kFailurePollInterval);
    } else if (neighbor.unanswered_poll &&
               now >= neighbor.unanswered_poll->send_time + kUnreachableTime) {
      store_if_changed(neighbor.peer->state->reachability, Reachability::kUnreachable);
    }
  }
  return BootTime::max();
}

}  // namespace zanmere
