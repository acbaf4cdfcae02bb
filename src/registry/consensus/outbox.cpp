#include "registry/consensus/outbox.h"

#include <algorithm>

namespace zanmere::consensus {
namespace {

const AppendReply* find_acknowledgement(const PeerMessage& message) {
  const auto* reply = std::get_if<AppendReply>(&message.body);
  return reply != nullptr && reply->rejected_index == 0 ? reply : nullptr;
}

}  // namespace

void Outbox::send_immediately(std::size_t slot, PeerMessage message) {
  if (std::holds_alternative<AppendRequest>(message.body))
    replicated_position_ = log_.get_last_position();
  if (std::holds_alternative<AppendReply>(message.body)) last_reply_time_ = timing_.get_time();
  message.delays = timing_.make_report();
  message.record_count = log_.get_archive().get_available_count();
  host_.send_to_replica(slot, encode_peer_message(message));
}

bool Outbox::is_independent_of_writes(const PeerMessage& message) const {
  if (!log_.is_vote_durable() || message.term != log_.get_vote().term) return false;
  if (const AppendReply* reply = find_acknowledgement(message))
    return reply->last_index <= log_.get_durable_index();
  // A leader writes in parallel with its followers, and counts itself only once it has finished.
  return std::holds_alternative<AppendRequest>(message.body);
}

void Outbox::send_when_durable(std::size_t slot, PeerMessage message) {
  if (log_.get_required_write() == log_.get_completed_write() || is_independent_of_writes(message))
    return send_immediately(slot, std::move(message));
  // The leader needs replies from a follower that is in a long write.
  const AppendReply* reply = find_acknowledgement(message);
  if (reply != nullptr && timing_.get_time() >= last_reply_time_ + kHeartbeatInterval / 2) {
    const PeerMessage partial_reply{
        message.term,
        AppendReply{.last_index = std::min(reply->last_index, log_.get_durable_index())}};
    if (is_independent_of_writes(partial_reply)) send_immediately(slot, partial_reply);
  }
  deferred_messages_.push_back({log_.get_required_write(), slot, std::move(message)});
}

void Outbox::release_messages() {
  while (!deferred_messages_.empty() &&
         deferred_messages_.front().required_write <= log_.get_completed_write()) {
    send_immediately(deferred_messages_.front().slot,
                     std::move(deferred_messages_.front().message));
    deferred_messages_.pop_front();
  }
}

LogPosition Outbox::get_disclosed_position() const {
  return std::max(log_.get_durable_position(),
                  std::min(replicated_position_, log_.get_last_position()));
}

}  // namespace zanmere::consensus
