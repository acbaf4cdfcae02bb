#include "path/selection/failure_detector.h"

#include "path/selection/route.h"

namespace zanmere {
namespace {

/// Returns how much later than the round trip the answer to a probe may arrive.
Duration compute_margin(const Neighbor& neighbor, BootTime now) {
  return std::max(2 * neighbor.quality.get_reordering_time(),
                  neighbor.stall_allowance.get_duration(now));
}

/// Returns when the next acknowledgement of `channel` is overdue, or `BootTime::max()`.
BootTime compute_probe_time(const Channel& channel) {
  const PathQuality& quality = channel.neighbor.quality;
  const std::optional<BootTime> send_time = channel.outgoing.find_unanswered_send_time(0);
  const std::optional<Duration> round_trip = quality.get_round_trip();
  if (!send_time || !round_trip) return BootTime::max();
  const BootTime busy_time =
      channel.outgoing.find_unanswered_send_time(kBusyDatagramCount - 1).value_or(BootTime::max());
  const BootTime acknowledgement_time = std::clamp<BootTime>(
      busy_time, *send_time + kBusyAcknowledgementDelay, *send_time + kMaxAcknowledgementDelay);
  return acknowledgement_time + *round_trip + quality.get_reordering_time();
}

/// If all routers of a participant are silent, the cause is probably the own host or link.
bool has_answering_alternative(const Neighbor& neighbor, BootTime now) {
  const auto is_overdue = [&](const std::unique_ptr<Channel>& channel) {
    return now >= compute_probe_time(*channel);
  };
  return std::ranges::any_of(neighbor.get_route().get_routers(), [&](const Neighbor* other) {
    return other->get_health() == Health::kReady &&
           std::ranges::none_of(other->get_channels(), is_overdue);
  });
}

}  // namespace

BootTime poll_silence_probe(const BatchContext& context, Channel& channel,
                            DatagramEncoder& encoder) {
  const BootTime now = context.now.boot;
  const Neighbor& neighbor = channel.neighbor;
  const OutgoingStream& stream = channel.outgoing;
  SilenceProbe& probe = channel.silence_probe;
  if (stream.is_down() || probe.failure_time || neighbor.get_route().is_member() ||
      neighbor.get_route().get_routers().size() < 2) {
    return BootTime::max();
  }
  if (const BootTime probe_time = compute_probe_time(channel); now < probe_time) return probe_time;

  const Duration timeout = *neighbor.quality.get_round_trip() + compute_margin(neighbor, now);
  const BootTime deadline = probe.send_time ? *probe.send_time + timeout : now;
  if (now < deadline) return deadline;
  const bool has_alternative = has_answering_alternative(neighbor, now);
  // A timer that is late shows a stall, which may have affected the peer too.
  if (probe.had_alternative && has_alternative &&
      now <= deadline + neighbor.quality.get_reordering_time()) {
    probe.failure_time = now;
    probe.failure_timeout = now - *stream.find_unanswered_send_time(0);
    return BootTime::max();
  }
  probe.send_time = now;
  probe.had_alternative = has_alternative;
  encoder.add_probe(context, channel, stream.select_path(0, neighbor.get_path_count()));
  return now + timeout;
}

void end_silence_probe(Channel& channel, BootTime now) noexcept {
  const std::optional<BootTime> send_time = std::exchange(channel.silence_probe, {}).send_time;
  Neighbor& neighbor = channel.neighbor;
  if (!send_time) return;
  const Duration lateness =
      now - *send_time - neighbor.quality.get_round_trip().value_or(Duration());
  neighbor.stall_allowance.record_answer(lateness, compute_margin(neighbor, now), now);
}

}  // namespace zanmere
