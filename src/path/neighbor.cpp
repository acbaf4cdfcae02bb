#include "path/neighbor.h"

#include <algorithm>

#include "path/selection/route.h"

namespace zanmere {
namespace {

/// A shorter silence, such as a stall, does not show in readiness and status.
constexpr Duration kUnreachableTime = std::chrono::seconds(1);
constexpr Duration kAnswerTimeResolution = std::chrono::milliseconds(100);
constexpr Duration kStarvationMargin = std::chrono::milliseconds(30);

}  // namespace

Health Neighbor::get_health() const noexcept {
  const auto is_down = [](const auto& channel) { return channel->outgoing.is_down(); };
  if (worker_count_ == 0 || std::ranges::any_of(get_channels(), is_down)) return Health::kDown;
  if (!is_ready_) return Health::kUnready;
  return peer_->is_in_service ? Health::kReady : Health::kDrained;
}

bool Neighbor::is_in_ring() const noexcept {
  // A sibling that has sent something since its failure is alive, and its link may only be lossy.
  const unsigned round_count = !failure_time_ || last_reception_time_ > *failure_time_ ? 2 : 1;
  const auto is_confirmed_down = [=](const auto& channel) {
    return channel->outgoing.is_confirmed_down(round_count);
  };
  if (worker_count_ == 0) return is_unprobed();
  return is_ready_ && std::ranges::none_of(get_channels(), is_confirmed_down);
}

Duration Neighbor::get_failure_timeout() const noexcept {
  const Duration resend_timeout = quality.get_timeout();
  const Duration timeout = std::max(resend_timeout, silence_timeout_.get_duration());
  if (timeout == resend_timeout || route_->get_routers().size() <= 1) return timeout;
  // The other routers could take its packets, so it gets at most twice their margin.
  Duration other_timeout = resend_timeout;
  for (const Neighbor* other : route_->get_routers()) {
    if (other != this)
      other_timeout = std::max(other_timeout, other->silence_timeout_.get_duration());
  }
  return std::min(timeout, 2 * other_timeout - quality.get_round_trip().value_or(other_timeout));
}

void Neighbor::record_acknowledgement(const AcknowledgementHeader& header,
                                      bool is_current) noexcept {
  is_ready_ = header.is_ready != 0;
  if (!is_current) return;
  retention_time_ = header.retention_time;
  failure_time_.reset();
  unanswered_poll_.reset();
}

void Neighbor::record_acknowledgement_delay(BootTime send_time, BootTime now) noexcept {
  silence_timeout_.record_acknowledgement(send_time, quality.get_min_rtt(), now);
  is_late_ = silence_timeout_.get_duration() > quality.get_timeout() + kStarvationMargin;
}

void Neighbor::record_silence(BootTime now) noexcept {
  if (!failure_time_) failure_time_ = now;
  if (!unanswered_poll_) return;
  // In an overload, one worker's poll can take over a second while other answers keep arriving.
  const BootTime last_answer_time = peer_->state->last_answer_time.load(std::memory_order_relaxed);
  // A starved peer that still sends gets the longest round trip that tags allow.
  const bool is_sending = now < last_reception_time_ + kUnreachableTime;
  const Duration timeout = is_sending && is_starved() ? 2 * kTimestampTolerance : kUnreachableTime;
  if (now >= std::max(unanswered_poll_->send_time, last_answer_time) + timeout)
    publish_reachability(Reachability::kUnreachable);
}

void Neighbor::publish_answer(const AcknowledgementHeader& header, BootTime now) const noexcept {
  PeerState& state = *peer_->state;
  if (now >= state.last_answer_time.load(std::memory_order_relaxed) + kAnswerTimeResolution)
    state.last_answer_time.store(now, std::memory_order_relaxed);
  // The other workers of a peer with a hung worker keep it reachable, and report that fault.
  if (header.is_ready == 0 && state.reachability == Reachability::kReady)
    publish_reachability(Reachability::kUnready);
}

void Neighbor::record_poll(BootTime now) noexcept {
  if (!unanswered_poll_) unanswered_poll_ = {now, acknowledgement_position_};
}

void Neighbor::record_poll_answer(const AcknowledgementHeader& header) noexcept {
  const std::optional<StreamPosition> highest =
      find_highest_position(header, acknowledgement_stream_number_, acknowledgement_position_);
  if (!unanswered_poll_ || highest < unanswered_poll_->position) return;
  unanswered_poll_.reset();
  publish_reachability(header.is_ready != 0 ? Reachability::kReady : Reachability::kUnready);
}

void Neighbor::publish_reachability(Reachability reachability) const noexcept {
  // All workers share the variable, so a needless store would invalidate their cache lines.
  std::atomic<Reachability>& published = peer_->state->reachability;
  if (published.load(std::memory_order_relaxed) != reachability) published = reachability;
}

}  // namespace zanmere
