#include "control/state_publisher.h"

#include "alliance/state_encoding.h"
#include "base/search.h"
#include "control/messages.h"

namespace zanmere {

constexpr std::size_t kMaxUnrequestedUpdateSize = std::size_t{32} << 10;

void StateFeed::record_position(Version peer_version, const Digest& peer_digest) {
  if (version > peer_version) return;
  version = peer_version;
  digest = peer_digest;
}

void StateFeed::record_acknowledgement(Version peer_version, const Digest& peer_digest) {
  record_position(peer_version, peer_digest);
  is_awaiting_acknowledgement = false;
}

void StateFeed::record_request(Version peer_version, const Digest& peer_digest) {
  record_acknowledgement(peer_version, peer_digest);
  is_requested = true;
}

const StateCertificate& StatePublisher::get_certificate() const {
  return get_state_or_empty(state_.get()).certificate;
}

void StatePublisher::set_state(SignedStatePointer state, std::size_t history_length) {
  // The same version returns when it has gained a signature.
  if (!history_.empty() && history_.back()->state.version == state->state.version)
    history_.pop_back();
  if (history_length > 0) append_bounded(history_, state, history_length);
  state_ = std::move(state);
  updates_.clear();
}

const SignedState* StatePublisher::find_base(const StateFeed& feed) const {
  const auto is_base = [&](const SignedStatePointer& state) {
    return state && state->certificate.digest == feed.digest &&
           state->certificate.version > feed.used_base_version;
  };
  if (is_base(feed.base)) return feed.base.get();
  const auto match = std::ranges::find_if(history_, is_base);
  return match != history_.end() ? match->get() : nullptr;
}

void StatePublisher::send_update(ConnectionId connection, StateFeed& feed) {
  if (!state_ || !feed.version || feed.is_awaiting_acknowledgement) return;
  if (std::max(*feed.version, feed.whole_state_version) < state_->certificate.version) {
    const SignedState* base = find_base(feed);
    Bytes& update = updates_[base != nullptr ? std::optional(feed.digest) : std::nullopt];
    if (update.empty()) update = encode_message(make_update(*state_, base));
    feed.is_awaiting_acknowledgement = true;
    if (!std::exchange(feed.is_requested, false) && feed.accepts_offers &&
        update.size() > kMaxUnrequestedUpdateSize)
      return transport_.send(connection,
                             encode_message(StateOffer{.certificate = get_certificate()}));
    transport_.send(connection, update);
    if (base != nullptr) {
      feed.used_base_version = base->certificate.version;
    } else {
      feed.whole_state_version = state_->certificate.version;
    }
  }
  feed.base = state_;
}

}  // namespace zanmere
