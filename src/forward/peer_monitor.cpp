#include "forward/peer_monitor.h"

namespace zanmere {
namespace {

/// Leaves time for an answer to the requests that check this router's reception.
constexpr std::chrono::milliseconds kReceptionTimeout{15};

SessionRole select_role(const ForwardingTable& table, const Peer& peer) {
  if (peer.is_sibling()) return SessionRole::kSibling;
  if (table.has_alternative(peer)) return SessionRole::kMonitor;
  // A border's readiness depends on its next hops.
  return table.is_border() ? SessionRole::kPoller : SessionRole::kResponder;
}

}  // namespace

std::optional<DropReason> PeerMonitor::accept_probe(const ForwardingSnapshot& snapshot,
                                                    ByteView datagram, Instant now) {
  now = snapshot.authorization.correct_clock(now);
  ProbeMessage message;
  if (datagram.size() < kTagHeaderSize + sizeof message) return DropReason::kMalformed;
  const TagHeader header = load_tag_header(datagram);
  if (header.type != DatagramType::kProbe) return DropReason::kWrongQueue;
  const auto [sender, drop_reason] = HeaderChecker(snapshot, now).check_header(header);
  // Every start rejects some probes, which must not look like lost traffic.
  if (drop_reason == DropReason::kBeforeRestart) return std::nullopt;
  if (sender == nullptr) return drop_reason;
  Channel& channel = sender->state->threads[thread_index_].channel;
  if (const auto reason = channel.verify_datagram(sender->link, datagram, now.wall)) return reason;

  reception_ = Reception::kWorking;
  last_probe_time_ = now.boot;
  std::memcpy(&message, &datagram[kTagHeaderSize], sizeof message);
  sender->state->clock_offset = header.get_timestamp() - now.wall;
  if (message.sibling_id == 0) {
    sender->state->session.handle_message(message, now.boot);
    return std::nullopt;
  }
  const Peer* sibling =
      snapshot.table->find_peer(sender->side, RouterId{message.sibling_id.value()});
  if (sibling != nullptr && sibling->owner == sender->owner) {
    FailureDetector& detector = sibling->state->session.get_detector();
    detector.set_late_hint(message.readiness == Readiness::kLate, now.boot);
    if (message.readiness == Readiness::kUnready) detector.handle_failure_hint();
  }
  return std::nullopt;
}

void PeerMonitor::sample_traffic(const ForwardingTable& table, std::uint64_t forwarded_count,
                                 BootTime now) {
  for (const Peer& peer : table.get_peers()) {
    if (peer.is_sibling()) {
      peer.state->session.sample_traffic(forwarded_count, now);
    } else {
      std::uint64_t sent_count = 0;
      for (const auto& thread : peer.state->threads) {
        sent_count += thread.sent_packet_count.get_value();
      }
      peer.state->session.sample_traffic(sent_count, now);
    }
  }
}

BootTime PeerMonitor::poll_sessions(const ForwardingSnapshot& snapshot, bool is_ready, Instant now,
                                    DatagramWriter& writer) {
  const ForwardingTable& table = *snapshot.table;
  now = snapshot.authorization.correct_clock(now);
  const bool was_stalled = now.boot - kMinHeartbeatInterval > next_poll_time_;
  next_poll_time_ = BootTime::max();
  const Readiness readiness = !is_ready || reception_ == Reception::kFailed ? Readiness::kUnready
                              : reception_ == Reception::kUnconfirmed       ? Readiness::kLate
                                                                            : Readiness::kReady;
  bool has_live_sibling = false;
  for (const Peer& peer : table.get_peers()) {
    LivenessSession& session = peer.state->session;
    session.set_role(select_role(table, peer));
    if (was_stalled) session.get_detector().handle_stall(now.boot);
    if (const auto message = session.poll(readiness, now.boot)) {
      write_probe(peer, *message, now.wall, writer);
    }
    publish_health(table, peer, now.boot);
    has_live_sibling |= peer.is_sibling() && peer.state->health > Health::kSuspect;
    if (peer.is_sibling() && peer.state->is_late) check_reception(table, now.boot);
    next_poll_time_ = std::min(next_poll_time_, session.get_next_poll_time());
    if (!is_ready || reception_ != Reception::kWorking) continue;
    if (now.boot >= session.get_next_report_time()) report_sibling(table, peer, now, writer);
    next_poll_time_ = std::min(next_poll_time_, session.get_next_report_time());
  }
  if (reception_ == Reception::kUnconfirmed && !has_live_sibling) {
    const BootTime deadline = last_probe_time_ + kReceptionTimeout;
    if (now.boot >= deadline) reception_ = Reception::kFailed;
    next_poll_time_ = std::min(next_poll_time_, std::max(deadline, now.boot));
  }
  return next_poll_time_;
}

void PeerMonitor::report_sibling(const ForwardingTable& table, const Peer& sibling, Instant now,
                                 DatagramWriter& writer) const {
  ProbeMessage report{.readiness = sibling.state->session.take_report(now.boot)};
  for (const auto& [side, state] : table.get_states()) {
    const auto location = state->state.find_router(sibling.location.router->descriptor.signing_key);
    if (!location) continue;
    report.sibling_id = static_cast<std::uint32_t>(location->router->id);
    for (const Peer& peer : table.get_peers()) {
      if (peer.side == side && !peer.is_sibling()) write_probe(peer, report, now.wall, writer);
    }
  }
}

void PeerMonitor::write_probe(const Peer& peer, ProbeMessage message, WallTime now,
                              DatagramWriter& writer) const {
  if (!peer.link.sending_seed_index) return;
  message.cookie = peer.link.seeds[*peer.link.sending_seed_index].probe_cookie;
  const std::span datagram =
      writer.append_datagram(peer.link.endpoint, kTagHeaderSize + sizeof message);
  std::memcpy(&datagram[kTagHeaderSize], &message, sizeof message);
  peer.state->threads[thread_index_].channel.seal_datagram(peer.link, DatagramType::kProbe, 0, now,
                                                           datagram);
}

void PeerMonitor::publish_health(const ForwardingTable& table, const Peer& peer, BootTime now) {
  PeerState& state = *peer.state;
  state.is_reachable.store(state.session.is_reachable(), std::memory_order_relaxed);
  const Health health = state.session.get_detector().get_health();
  const bool is_late =
      state.session.get_detector().is_late() && (peer.is_sibling() || table.has_alternative(peer));
  // Workers read this cache line for every packet, so only changes are stored.
  if (state.health == health && state.is_late == is_late) return;
  // In this order, a worker that releases its held packets sees the failure.
  const bool has_failed =
      state.health.exchange(health) > Health::kSuspect && health == Health::kSuspect;
  state.is_late = is_late;
  if (has_failed && table.has_alternative(peer)) failover_count_.add(1);
  if (has_failed && peer.is_sibling()) check_reception(table, now);
  // The fault may be this router's own link, which idle sessions would be slow to notice.
  if (health == Health::kDead) expedite_requests(table, kHeartbeatRenewalInterval, now);
}

void PeerMonitor::check_reception(const ForwardingTable& table, BootTime now) {
  if (reception_ != Reception::kWorking) return;
  if (const BootTime deadline = last_probe_time_ + kMinJitterAllowance; now < deadline) {
    next_poll_time_ = std::min(next_poll_time_, deadline);
    return;
  }
  reception_ = Reception::kUnconfirmed;
  expedite_requests(table, {}, now);
}

void PeerMonitor::expedite_requests(const ForwardingTable& table, Duration delay, BootTime now) {
  for (const Peer& peer : table.get_peers()) {
    if (select_role(table, peer) != SessionRole::kResponder)
      peer.state->session.expedite_request(delay);
  }
  next_poll_time_ = std::min(next_poll_time_, now);
}

}  // namespace zanmere
