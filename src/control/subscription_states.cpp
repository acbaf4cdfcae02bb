// How a subscription exchanges states with its peers (see subscription.h).

#include "alliance/ancestry.h"
#include "alliance/state_encoding.h"
#include "base/error.h"
#include "control/subscription.h"

namespace zanmere {

void Subscription::handle_offer(const StateSource& peer, const StateOffer& offer, BootTime now) {
  const StateCertificate& current = publisher_.get_certificate();
  if (offer.certificate.version > current.version) {
    if (offer.manifest) {
      std::ignore = verify_chain({offer.manifest->successions, offer.certificate}, descriptor_);
    } else if (!is_certified(offer.certificate, descriptor_)) {
      // Only the update can prove a change of the replicas, and a false offer must delay no other.
      return transport_.send(
          peer.connection,
          encode_message(StateRequest{.version = current.version, .digest = current.digest}));
    }
  }
  offers_.insert_offer(peer, offer, now);
}

void Subscription::adopt_update(const StateUpdate& update) {
  const StateCertificate& current = publisher_.get_certificate();
  if (update.certificate.version > current.version &&
      update.base_digest.value_or(current.digest) == current.digest)
    adopt_state(apply_update(update, get_state().get(), descriptor_));
}

BootTime Subscription::poll_transfers(BootTime now) {
  if (offers_.is_idle()) return BootTime::max();
  while (const auto download = offers_.take_complete_download()) {
    try {
      adopt_update(download->chunks.assemble_update());
    } catch (const InputError& error) {
      if (Server* server = find_server(download->connection))
        fail_session(*server, error.what(), now);
    }
    offers_.acknowledge_offers(download->chunks.get_update_id(), publisher_.get_certificate());
  }
  std::vector<StateSource> sources;
  for (const Server& server : servers_) {
    if (server.session) sources.push_back(server.get_source());
  }
  return offers_.poll(publisher_.get_certificate(), sources, now);
}

void Subscription::exchange_state(const StateSource& peer, StateFeed& feed, const Message& message,
                                  BootTime now) {
  const ConnectionId connection = peer.connection;
  if (const auto* watch = std::get_if<Watch>(&message)) {
    feed.record_watch(*watch);
  } else if (const auto* offer = std::get_if<StateOffer>(&message)) {
    feed.record_position(offer->certificate.version, offer->certificate.digest);
    handle_offer(peer, *offer, now);
  } else if (const auto* chunk_request = std::get_if<ChunkRequest>(&message)) {
    publisher_.handle_chunk_request(connection, peer.key, feed, *chunk_request, now);
  } else if (const auto* chunk = std::get_if<ChunkReply>(&message)) {
    offers_.handle_chunk(connection, *chunk, now);
  } else if (const auto* request = std::get_if<StateRequest>(&message)) {
    feed.record_request(request->version, request->digest);
  } else if (const auto* acknowledgement = std::get_if<Acknowledgement>(&message)) {
    feed.record_acknowledgement(acknowledgement->version, acknowledgement->digest);
  } else if (const auto* update = std::get_if<StateUpdate>(&message)) {
    offers_.finish_offer(connection);
    // Another peer may have been faster. The acknowledgement then tells this one the actual base.
    adopt_update(*update);
    feed.record_position(update->certificate.version, update->certificate.digest);
    send_acknowledgement(connection, 0);
  } else {
    throw InputError("unexpected message type {}", message.index());
  }
}

void Subscription::follow_succession(const StateCertificate& certificate) {
  if (!follow_successions(descriptor_, {certificate}).empty()) are_servers_current_ = false;
}

void Subscription::send_watch(ConnectionId connection, bool has_fresh_lease) {
  const StateCertificate current = publisher_.get_certificate();
  transport_.send(connection, encode_message(Watch{.alliance = descriptor_.id,
                                                   .version = current.version,
                                                   .digest = current.digest,
                                                   .has_fresh_lease = has_fresh_lease,
                                                   .release = get_own_release(),
                                                   .certificate = current,
                                                   .accepts_offers = true}));
}

void Subscription::send_acknowledgement(ConnectionId connection, Revision confirmed_revision,
                                        bool is_delayed) {
  const StateCertificate current = publisher_.get_certificate();
  transport_.send(connection,
                  encode_message(Acknowledgement{
                      current.version, confirmed_revision, current.digest, {}, is_delayed}));
}

void Subscription::acknowledge_confirmation(Session& session, bool is_delayed) {
  const Revision revision = std::min(session.confirmed_revision, max_settled_revision_);
  if (is_delayed && revision <= session.acknowledged_confirmation) return;
  session.acknowledged_confirmation = revision;
  send_acknowledgement(session.connection, revision, is_delayed);
}

}  // namespace zanmere
