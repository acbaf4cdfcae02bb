#include "control/transfer/state_publisher.h"

#include "alliance/state_encoding.h"
#include "base/error.h"
#include "base/search.h"

namespace zanmere {

constexpr std::size_t kMaxUnrequestedUpdateSize = std::size_t{32} << 10;
/// An update is kept for this time after the last request for its chunks.
constexpr std::chrono::seconds kUpdateRetentionTime{30};
constexpr std::size_t kMaxRetainedUpdateCount = 8;
/// Limits the updates that a server encodes only because another server has offered them.
constexpr RateLimit kUnofferedUpdateRate{.burst_count = 4, .interval = std::chrono::seconds(1)};

void StateFeed::record_watch(const Watch& watch) {
  record_position(watch.version, watch.digest);
  accepts_offers = watch.accepts_offers;
  accepts_chunks = accepts_offers && watch.release.supported_version >= kChunkedTransferVersion;
}

void StateFeed::record_position(Version peer_version, const Digest& peer_digest) {
  if (version > peer_version) return;
  version = peer_version;
  digest = peer_digest;
}

void StateFeed::record_acknowledgement(Version peer_version, const Digest& peer_digest) {
  record_position(peer_version, peer_digest);
  is_awaiting_acknowledgement = false;
  if (offered_update) record_update(offered_update->base_version, offered_update->target);
  offered_update.reset();
}

void StateFeed::record_request(Version peer_version, const Digest& peer_digest) {
  offered_update.reset();
  record_acknowledgement(peer_version, peer_digest);
  is_requested = true;
}

void StateFeed::record_update(Version base_version, SignedStatePointer target) {
  if (base_version != Version{}) {
    used_base_version = base_version;
  } else {
    whole_state_version = target->certificate.version;
  }
  base = std::move(target);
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

SignedStatePointer StatePublisher::find_state(const Digest& digest) const {
  const auto match = std::ranges::find(
      history_, digest, [](const SignedStatePointer& state) { return state->certificate.digest; });
  return match != history_.end() ? *match : nullptr;
}

const StatePublisher::PreparedUpdate& StatePublisher::prepare_update(const SignedState* base,
                                                                     bool accepts_chunks) {
  const auto base_digest = base != nullptr ? std::optional(base->certificate.digest) : std::nullopt;
  PreparedUpdate& prepared = updates_[{base_digest, accepts_chunks}];
  if (!prepared.message.empty()) return prepared;
  StateUpdate update =
      make_update(*state_, base, accepts_chunks ? NodeFormat::kColumns : NodeFormat::kFrames);
  prepared.message = encode_message(update);
  if (accepts_chunks && prepared.message.size() > kMaxUnrequestedUpdateSize) {
    prepared.chunks = std::make_shared<const ChunkedUpdate>(std::move(update), base, state_);
    prepared.message = encode_message(
        StateOffer{.certificate = get_certificate(), .manifest = prepared.chunks->manifest});
  }
  return prepared;
}

void StatePublisher::send_update(ConnectionId connection, StateFeed& feed) {
  if (!state_ || !feed.version || feed.is_awaiting_acknowledgement) return;
  if (std::max(*feed.version, feed.whole_state_version) >= state_->certificate.version) {
    feed.base = state_;
    return;
  }
  const SignedState* base = find_base(feed);
  const PreparedUpdate& update = prepare_update(base, feed.accepts_chunks);
  const bool is_requested = std::exchange(feed.is_requested, false);
  feed.is_awaiting_acknowledgement = true;
  feed.offered_update = update.chunks;
  if (update.chunks) return transport_.send(connection, update.message);
  if (!is_requested && feed.accepts_offers && update.message.size() > kMaxUnrequestedUpdateSize)
    return transport_.send(connection,
                           encode_message(StateOffer{.certificate = get_certificate()}));
  transport_.send(connection, update.message);
  feed.record_update(get_state_or_empty(base).certificate.version, state_);
}

ChunkedUpdatePointer StatePublisher::find_update(const StateFeed& feed, const ChunkRequest& request,
                                                 BootTime now) {
  const auto is_match = [&](const ChunkedUpdatePointer& update) {
    return update && update->manifest.base_digest == request.base_digest &&
           update->target->certificate.digest == request.target_digest;
  };
  if (is_match(feed.offered_update)) return feed.offered_update;
  const auto retained = requested_updates_.find({request.base_digest, request.target_digest});
  if (retained != requested_updates_.end()) return retained->second.update;
  const auto prepared = updates_.find({request.base_digest, true});
  if (prepared != updates_.end() && is_match(prepared->second.chunks))
    return prepared->second.chunks;

  const SignedStatePointer target = find_state(request.target_digest);
  const SignedStatePointer base = request.base_digest ? find_state(*request.base_digest) : nullptr;
  if (!target || (request.base_digest && !base) ||
      !kUnofferedUpdateRate.take_token(unoffered_refill_time_, now))
    return nullptr;
  return std::make_shared<const ChunkedUpdate>(
      make_update(*target, base.get(), NodeFormat::kColumns), base.get(), target);
}

void StatePublisher::handle_chunk_request(ConnectionId connection, const PublicKey& client_key,
                                          StateFeed& feed, const ChunkRequest& request,
                                          BootTime now) {
  if (request.indices.empty()) return chunk_sender_.cancel_chunks(connection, request.update_id);
  const auto send_refusal = [&] {
    chunk_sender_.cancel_chunks(connection, request.update_id);
    transport_.send(connection, encode_message(ChunkReply{.update_id = request.update_id}));
  };
  const ChunkedUpdatePointer update = find_update(feed, request, now);
  if (!update) return send_refusal();
  requested_updates_[{request.base_digest, request.target_digest}] = {update, now};
  if (requested_updates_.size() > kMaxRetainedUpdateCount) {
    requested_updates_.erase(std::ranges::min_element(
        requested_updates_, {}, [](const auto& entry) { return entry.second.request_time; }));
  }
  const std::pair versions(update->target->certificate.version, update->base_version);
  if (update->id != request.update_id || versions < feed.chunked_versions) return send_refusal();
  if (std::exchange(feed.chunked_versions, versions) != versions) feed.requested_chunk_count = 0;

  const std::size_t chunk_count = update->manifest.get_chunk_count();
  if (std::ranges::max(request.indices) >= chunk_count)
    throw InputError("a requested chunk is not among the {} of the update", chunk_count);
  feed.requested_chunk_count += request.indices.size();
  if (feed.requested_chunk_count > chunk_count) return send_refusal();
  const auto location = update->target->state.find_router(client_key);
  const bool is_member = location && location->participant->kind == ParticipantKind::kMember;
  chunk_sender_.enqueue_chunks({connection, client_key, /*has_priority=*/!is_member}, update,
                               request.indices, now);
}

BootTime StatePublisher::poll(BootTime now) {
  std::erase_if(requested_updates_, [&](const auto& entry) {
    return entry.second.request_time + kUpdateRetentionTime <= now;
  });
  return chunk_sender_.poll(now);
}

}  // namespace zanmere
