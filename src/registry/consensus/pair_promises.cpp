#include "registry/consensus/pair_promises.h"

namespace zanmere::consensus {

void PairPromises::set_time(BootTime now) {
  now_ = now;
  if (!initial_absence_time_) initial_absence_time_ = now + kAbsenceTimeout;
}

void PairPromises::record_contact(std::size_t peer_slot) {
  contact_times_[peer_slot] = now_;
  // With the third replica, the group can commit the replacement of this one. A replaced replica
  // must hold no promise, because it could then open the gate of a restored disk.
  if (partner_slot_ && peer_slot != *partner_slot_) discard_promise();
}

BootTime PairPromises::poll(bool may_pair) {
  const std::optional<std::size_t> release_slot = find_release_slot();
  const std::optional<std::size_t> partner_slot =
      may_pair && !holds_promise_ ? find_partner_slot() : std::nullopt;
  if (!release_slot && !partner_slot) return BootTime::max();
  if (now_ < next_request_time_) return next_request_time_;
  if (release_slot)
    outbox_.send_immediately(*release_slot, {.body = ReleaseRequest{.token = release_token_}});
  if (partner_slot) {
    partner_slot_ = partner_slot;
    outbox_.send_immediately(*partner_slot, {.body = PromiseRequest{.token = request_token_}});
  }
  return next_request_time_ = now_ + kHeartbeatInterval;
}

void PairPromises::handle_promise(std::size_t sender_slot, const PairPromise& promise) {
  if (sender_slot == partner_slot_ && promise.token == request_token_) holds_promise_ = true;
}

void PairPromises::handle_release_request(std::size_t sender_slot, const ReleaseRequest& request) {
  if (sender_slot == partner_slot_) discard_promise();
  outbox_.send_immediately(sender_slot, {.body = ReleaseReply{.token = request.token}});
}

bool PairPromises::handle_gate_request(std::size_t sender_slot) {
  ++request_token_;
  return find_promising_slot() == sender_slot;
}

void PairPromises::discard_promise() {
  partner_slot_.reset();
  holds_promise_ = false;
  ++request_token_;
}

void PairPromises::handle_promise_request(std::size_t sender_slot, const PromiseRequest& request,
                                          std::uint64_t term, LogPosition position) {
  if (sender_slot != find_partner_slot() || is_ignored(sender_slot)) return;
  holder_slot_ = sender_slot;
  // A `ReleaseReply` that is still in transit precedes this promise.
  ++release_token_;
  outbox_.send_immediately(sender_slot,
                           {term, PairPromise{.token = request.token, .position = position}});
}

void PairPromises::handle_release_reply(std::size_t sender_slot, const ReleaseReply& reply) {
  if (sender_slot == holder_slot_ && reply.token == release_token_) holder_slot_.reset();
}

void PairPromises::inherit_promise(std::size_t holder_slot) {
  holder_slot_ = holder_slot;
  // The holder has already waited for the third replica, and can thus restart next without delay.
  initial_absence_time_ = now_;
}

std::optional<std::size_t> PairPromises::find_release_slot() const {
  for (const std::size_t peer_slot : get_peer_slots(slot_)) {
    if (is_ignored(peer_slot) && !is_absent(peer_slot)) return holder_slot_;
  }
  return std::nullopt;
}

bool PairPromises::is_absent(std::size_t peer_slot) const {
  const std::optional<BootTime>& contact_time = contact_times_[peer_slot];
  return now_ >= (contact_time ? *contact_time + kAbsenceTimeout : initial_absence_time_);
}

std::optional<std::size_t> PairPromises::find_partner_slot() const {
  const auto [first_slot, second_slot] = get_peer_slots(slot_);
  if (is_absent(first_slot) == is_absent(second_slot)) return std::nullopt;
  return is_absent(first_slot) ? second_slot : first_slot;
}

}  // namespace zanmere::consensus
