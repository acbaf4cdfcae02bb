#include "path/liveness.h"

#include <algorithm>
#include <utility>

namespace zanmere {
namespace {

using namespace std::chrono_literals;

constexpr Duration kRequestLifetime = 3 * kHeartbeatRenewalInterval;
/// A router's failure costs about twice this many packets, at low rates.
constexpr std::int64_t kPacketsPerSiblingHeartbeat = 4;
/// The same for the failure of a path, which the siblings do not see.
constexpr std::int64_t kPacketsPerRequestedHeartbeat = 256;
constexpr Duration kMaxActiveProbeInterval = 1s;
/// The interval between reports about one sibling doubles from this value until it is heard again.
constexpr Duration kMinReportInterval = 10ms;

/// One lost heartbeat is tolerated.
Duration compute_timeout(Duration interval) { return 2 * interval; }

}  // namespace

void LivenessSession::handle_message(const ProbeMessage& message, BootTime now) {
  if (message.request_id != 0) {
    unanswered_request_id_ = message.request_id;
    peer_request_time_ = now;
    heartbeat_time_ = {};
    requested_interval_ms_ = message.requested_interval_ms;
  }
  if (request_id_ != 0 && message.answered_request_id == request_id_) {
    round_trip_time_ = now - request_time_;
  }
  detector_.handle_probe(message.readiness != Readiness::kUnready, now);
  // Late siblings can make a router announce its own lateness, which must not feed back.
  if (role_ != SessionRole::kSibling)
    detector_.set_late_hint(message.readiness == Readiness::kLate, now);
  if (message.promised_interval_ms != 0) {
    detector_.expect_probe(now + compute_timeout(message.promised_interval_ms * 1ms));
  }
  report_interval_ = kMinReportInterval;
  has_been_heard_ = true;
}

void LivenessSession::sample_traffic(std::uint64_t total_packet_count, BootTime now) {
  recovery_interval_ = kMinRecoveryProbeInterval;
  const Duration elapsed =
      std::min<Duration>(now - std::exchange(sample_time_, now), kMemberSampleInterval);
  const std::int64_t packet_count =
      total_packet_count - std::exchange(sampled_packet_count_, total_packet_count);
  const std::int64_t packets_per_heartbeat =
      role_ == SessionRole::kSibling ? kPacketsPerSiblingHeartbeat : kPacketsPerRequestedHeartbeat;
  const Duration min_interval =
      role_ == SessionRole::kPoller ? kMaxActiveProbeInterval : kMinHeartbeatInterval;
  interval_ = packet_count == 0
                  ? kIdleProbeInterval
                  : std::clamp<Duration>(elapsed * packets_per_heartbeat / packet_count,
                                         min_interval, kMaxActiveProbeInterval);
}

Readiness LivenessSession::get_report() const {
  if (role_ != SessionRole::kSibling || !detector_.has_been_ready()) return Readiness::kReady;
  if (detector_.get_health() == Health::kSuspect) return Readiness::kUnready;
  return detector_.is_late() ? Readiness::kLate : Readiness::kReady;
}

BootTime LivenessSession::get_next_report_time() const {
  const Readiness report = get_report();
  if (last_report_ == Readiness::kLate && report != last_report_) return report_time_;
  return report == Readiness::kReady ? BootTime::max() : report_time_ + report_interval_;
}

Readiness LivenessSession::take_report(BootTime now) {
  const Readiness report = get_report();
  if (report != Readiness::kReady) report_time_ = now;
  if (report == std::exchange(last_report_, report)) report_interval_ *= 2;
  return report;
}

BootTime LivenessSession::get_next_request_time() const {
  if (role_ == SessionRole::kResponder) return BootTime::max();
  if (interval_ < kHeartbeatRenewalInterval) return request_time_ + kHeartbeatRenewalInterval;
  if (detector_.get_health() != Health::kLive) return request_time_ + recovery_interval_;
  if (role_ == SessionRole::kSibling) {
    return request_time_ + std::min(interval_, kMaxActiveProbeInterval);
  }
  if (role_ == SessionRole::kMonitor && interval_ < kIdleProbeInterval) {
    return request_time_ + interval_;
  }
  // Without flows to move, it is enough that one end polls.
  return std::max(request_time_ + interval_, peer_request_time_ + interval_ * 3 / 2);
}

BootTime LivenessSession::get_next_poll_time() const {
  return std::min({detector_.get_next_poll_time(), heartbeat_time_, get_next_request_time(),
                   latest_request_time_});
}

std::optional<ProbeMessage> LivenessSession::poll(Readiness readiness, BootTime now) {
  const bool is_overdue = detector_.poll(now);
  const bool is_request_due =
      is_overdue || now >= std::min(get_next_request_time(), latest_request_time_);
  const bool has_readiness_changed = has_been_heard_ && announced_readiness_ != readiness;
  if (!is_request_due && !has_readiness_changed && now < heartbeat_time_) return std::nullopt;
  announced_readiness_ = readiness;
  ProbeMessage message{.readiness = readiness};
  if (is_request_due) add_request(message, now);
  add_heartbeat(message, now);
  return message;
}

void LivenessSession::add_request(ProbeMessage& message, BootTime now) {
  request_id_ = request_id_ % UINT8_MAX + 1;
  request_time_ = now;
  latest_request_time_ = BootTime::max();
  message.request_id = request_id_;
  if (interval_ < kHeartbeatRenewalInterval) message.requested_interval_ms = interval_ / 1ms;
  const Health health = detector_.get_health();
  recovery_interval_ = health == Health::kLive
                           ? kMinRecoveryProbeInterval
                           : std::min<Duration>(recovery_interval_ * 5 / 4, kIdleProbeInterval);
  if (health == Health::kDead) return;
  const Duration timeout = health > Health::kSuspect
                               ? std::min<Duration>(compute_timeout(interval_), kSuspicionDuration)
                               : kSuspicionDuration;
  detector_.expect_probe(now + 2 * round_trip_time_ + timeout);
}

void LivenessSession::add_heartbeat(ProbeMessage& message, BootTime now) {
  message.answered_request_id = std::exchange(unanswered_request_id_, 0);
  heartbeat_time_ = BootTime::max();
  std::chrono::milliseconds interval = kHeartbeatRenewalInterval;
  if (role_ == SessionRole::kSibling) interval = floor<std::chrono::milliseconds>(interval_);
  if (requested_interval_ms_ != 0 && now < peer_request_time_ + kRequestLifetime) {
    interval = std::min(interval, requested_interval_ms_ * 1ms);
  }
  if (interval >= kHeartbeatRenewalInterval) return;
  message.promised_interval_ms = interval.count();
  // Aligned times let one wake-up serve many peers.
  heartbeat_time_ = now - now.time_since_epoch() % interval + interval;
}

std::optional<bool> LivenessSession::is_reachable() const {
  if (detector_.get_health() == Health::kDead) return false;
  return has_been_heard_ ? std::optional(true) : std::nullopt;
}

}  // namespace zanmere
