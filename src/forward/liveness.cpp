#include "forward/liveness.h"

#include <algorithm>
#include <utility>

namespace zanmere {
namespace {

using namespace std::chrono_literals;

/// Added to every deadline, for the peer's scheduling delay.
constexpr Duration kDeadlineSlack = 3ms;
/// A suspect peer is dead after this much more silence.
constexpr Duration kSuspicionDuration = 300ms;
constexpr Duration kRecoveryProbeInterval = 200ms;
constexpr Duration kRequestLifetime = 3 * kRenewalInterval;

}  // namespace

void LivenessSession::handle_message(const ProbeMessage& message, BootTime now) {
  if (message.request_id != 0) {
    unanswered_request_id_ = message.request_id;
    heartbeat_interval_ = message.requested_interval_ms * 1ms;
    heartbeat_time_ = {};
    last_heartbeat_time_ = now + kRequestLifetime;
  }
  if (request_id_ != 0 && message.answered_request_id == request_id_) {
    round_trip_time_ = now - request_time_;
  }
  // One lost heartbeat is tolerated.
  deadline_ = message.promised_interval_ms == 0
                  ? BootTime::max()
                  : now + 2 * message.promised_interval_ms * 1ms + kDeadlineSlack;
  has_been_heard_ = true;

  if (message.is_ready == 0) {
    health_ = Health::kUnready;
    return;
  }
  if (health_ < Health::kRecovering) {
    failback_time_ = std::exchange(has_been_ready_, true) ? now + kFailbackDelay : now;
  }
  health_ = now >= failback_time_ ? Health::kLive : Health::kRecovering;
}

void LivenessSession::sample_traffic(std::uint64_t sent_packet_count, BootTime now) {
  const Duration elapsed = now - std::exchange(sample_time_, now);
  const std::int64_t packet_count =
      sent_packet_count - std::exchange(sampled_packet_count_, sent_packet_count);
  // Two heartbeats per packet, so that a failure costs a slow sender about one packet. The
  // interval shrinks at once and grows gradually.
  const Duration target = packet_count == 0
                              ? kIdleProbeInterval
                              : std::min<Duration>(elapsed, kRenewalInterval) / (2 * packet_count);
  interval_ = std::max<Duration>(std::min(target, 4 * interval_), kMinHeartbeatInterval);
}

void LivenessSession::handle_hint(BootTime now) {
  if (health_ > Health::kSuspect) deadline_ = now;
}

BootTime LivenessSession::get_next_request_time() const {
  if (!is_monitoring_) return BootTime::max();
  const Duration limit = health_ == Health::kLive ? kIdleProbeInterval : kRecoveryProbeInterval;
  return request_time_ + std::clamp<Duration>(interval_, kRenewalInterval, limit);
}

BootTime LivenessSession::get_next_poll_time() const {
  return std::min({deadline_, heartbeat_time_, get_next_request_time()});
}

std::optional<ProbeMessage> LivenessSession::poll(bool is_ready, BootTime now) {
  const bool is_overdue = now >= deadline_;
  if (is_overdue) {
    health_ = health_ > Health::kSuspect ? Health::kSuspect : Health::kDead;
    deadline_ = health_ == Health::kSuspect ? now + kSuspicionDuration : BootTime::max();
  }
  const bool is_request_due = is_overdue || now >= get_next_request_time();
  const bool has_news = has_been_heard_ && has_announced_readiness_ != is_ready;
  if (!is_request_due && !has_news && now < heartbeat_time_) return std::nullopt;
  has_announced_readiness_ = is_ready;
  ProbeMessage message{.is_ready = is_ready};
  if (is_request_due) add_request(message, now);
  add_heartbeat(message, now);
  return message;
}

void LivenessSession::add_request(ProbeMessage& message, BootTime now) {
  request_id_ = request_id_ % UINT8_MAX + 1;
  request_time_ = now;
  message.request_id = request_id_;
  message.requested_interval_ms = interval_ < kRenewalInterval ? interval_ / 1ms : 0;
  if (health_ == Health::kDead) return;
  const Duration slack = health_ > Health::kSuspect ? kDeadlineSlack : kSuspicionDuration;
  deadline_ = std::min(deadline_, now + 2 * round_trip_time_ + slack);
}

void LivenessSession::add_heartbeat(ProbeMessage& message, BootTime now) {
  message.answered_request_id = std::exchange(unanswered_request_id_, 0);
  heartbeat_time_ = BootTime::max();
  if (heartbeat_interval_ == 0ms || now >= last_heartbeat_time_) return;
  message.promised_interval_ms = heartbeat_interval_.count();
  // Aligned times let one wake-up serve many peers.
  heartbeat_time_ = now - now.time_since_epoch() % heartbeat_interval_ + heartbeat_interval_;
}

std::optional<bool> LivenessSession::is_reachable() const {
  if (health_ == Health::kDead) return false;
  return has_been_heard_ ? std::optional(true) : std::nullopt;
}

}  // namespace zanmere
