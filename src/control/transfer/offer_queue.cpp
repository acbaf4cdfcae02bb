#include "control/transfer/offer_queue.h"

#include <algorithm>
#include <utility>

#include "base/error.h"

namespace zanmere {

/// A transfer without input for this time no longer delays another.
constexpr std::chrono::seconds kTransferStallTimeout{1};
/// A second transfer starts after this time, so that one slow source cannot end the node's lease.
constexpr std::chrono::seconds kTransferTimeout{7};
constexpr std::chrono::seconds kSingleSourceTime{1};
/// An offer waits this long beside a download, because the servers that can resume that one may
/// still be connecting.
constexpr std::chrono::seconds kResumptionTime{2};

namespace {

/// Two replicas or two witness servers run on different hosts. One of them is therefore correct,
/// and sends the rest of a genuine update.
bool has_independent_sources(const ChunkDownload& download, std::span<const StateSource> servers) {
  const auto count_sources = [&](StateSource::Kind kind) {
    return std::ranges::count_if(servers, [&](const StateSource& server) {
      return server.kind == kind && download.has_delivered(server.connection);
    });
  };
  return count_sources(StateSource::Kind::kReplica) > 1 ||
         count_sources(StateSource::Kind::kWitnessServer) > 1;
}

}  // namespace

bool OfferQueue::Offer::is_applicable(const StateCertificate& current) const {
  return message.certificate.version > current.version &&
         (!update_id || message.manifest->base_digest.value_or(current.digest) == current.digest);
}

bool OfferQueue::Offer::outranks(const Offer& other) const {
  if (!update_id || !other.update_id ||
      std::max(source.kind, other.source.kind) == StateSource::Kind::kClient)
    return source.kind < other.source.kind;
  // Any server can send the chunks, but one with a short history offers a whole state.
  return message.manifest->base_digest && !other.message.manifest->base_digest;
}

OfferQueue::Transfer* OfferQueue::find_download(const Digest& update_id) {
  const auto match = std::ranges::find_if(
      transfers_, [&](const Transfer& transfer) { return transfer.offer.update_id == update_id; });
  return match != transfers_.end() ? &*match : nullptr;
}

void OfferQueue::insert_offer(const StateSource& source, const StateOffer& offer, BootTime now) {
  std::optional<Digest> update_id;
  if (offer.manifest) {
    ChunkDownload::validate_manifest(*offer.manifest);
    update_id = compute_update_id(*offer.manifest, offer.certificate.digest);
    // The source has refused because it did not have the state yet.
    Transfer* transfer = find_download(*update_id);
    if (transfer != nullptr && transfer->download->has_refused(source.connection))
      transfer->download->remove_source(source.connection);
  }
  std::erase_if(offers_, [&](const Offer& earlier) {
    return earlier.source.key == source.key && earlier.source.kind == source.kind;
  });
  offers_.push_back({source, offer, update_id, now});
}

void OfferQueue::handle_chunk(ConnectionId connection, const ChunkReply& reply, BootTime now) {
  Transfer* transfer = find_download(reply.update_id);
  if (transfer == nullptr) return;
  if (transfer->download->handle_reply(connection, reply, now)) transfer->progress_time = now;
  const auto is_refused = [&](const Offer& offer) {
    return offer.source.connection == connection && offer.update_id == reply.update_id;
  };
  if (reply.content.empty() && std::ranges::any_of(offers_, is_refused))
    throw InputError("the peer refuses the update that it has offered");
}

void OfferQueue::finish_offer(ConnectionId connection) {
  std::erase_if(offers_, [&](const Offer& offer) { return offer.source.connection == connection; });
  std::erase_if(transfers_, [&](const Transfer& transfer) {
    return !transfer.download && transfer.offer.source.connection == connection;
  });
}

void OfferQueue::remove_source(ConnectionId connection) {
  finish_offer(connection);
  for (Transfer& transfer : transfers_) {
    if (transfer.download) transfer.download->remove_source(connection);
  }
}

std::optional<OfferQueue::Download> OfferQueue::take_complete_download() {
  const auto transfer = std::ranges::find_if(transfers_, [](const Transfer& candidate) {
    return candidate.download && candidate.download->is_complete();
  });
  if (transfer == transfers_.end()) return std::nullopt;
  transfer->download->cancel_requests();
  Download download{transfer->offer.source.connection, std::move(*transfer->download)};
  transfers_.erase(transfer);
  return download;
}

void OfferQueue::acknowledge_offers(const Digest& update_id, const StateCertificate& current) {
  for (const Offer& offer : offers_) {
    if (offer.update_id == update_id) send_acknowledgement(offer, current);
  }
  std::erase_if(offers_, [&](const Offer& offer) { return offer.update_id == update_id; });
}

void OfferQueue::send_request(const Offer& offer, const StateCertificate& current) {
  transport_.send(offer.source.connection, encode_message(StateRequest{.version = current.version,
                                                                       .digest = current.digest}));
}

void OfferQueue::send_acknowledgement(const Offer& offer, const StateCertificate& current) {
  transport_.send(offer.source.connection,
                  encode_message(Acknowledgement{current.version, 0, current.digest}));
}

void OfferQueue::answer_inapplicable_offers(const StateCertificate& current) {
  for (const Offer& offer : offers_) {
    if (offer.message.certificate.version <= current.version) {
      send_acknowledgement(offer, current);
    } else if (!offer.is_applicable(current)) {
      send_request(offer, current);
    }
  }
  std::erase_if(offers_, [&](const Offer& offer) { return !offer.is_applicable(current); });
}

void OfferQueue::remove_ended_transfers(const StateCertificate& current, BootTime now) {
  for (Transfer& transfer : transfers_) {
    if (transfer.download) {
      if (!transfer.offer.is_applicable(current)) transfer.download->cancel_requests();
      continue;
    }
    const std::size_t size = transport_.get_pending_input_size(transfer.offer.source.connection);
    if (std::exchange(transfer.received_size, size) != size) transfer.progress_time = now;
  }
  // A stalled download stays, because any server can resume it.
  std::erase_if(transfers_, [&](const Transfer& transfer) {
    return !transfer.offer.is_applicable(current) ||
           (!transfer.download && transfer.progress_time + kTransferStallTimeout <= now);
  });
}

bool OfferQueue::needs_own_transfer(const Offer& offer) const {
  const auto is_independent = [&](const Transfer& transfer) {
    return transfer.offer.update_id != offer.update_id &&
           (!transfer.download || offer.outranks(transfer.offer) ||
            offer.source.kind == StateSource::Kind::kClient ||
            transfer.download->has_refused(offer.source.connection));
  };
  return !offer.update_id || std::ranges::all_of(transfers_, is_independent);
}

BootTime OfferQueue::get_request_time(const Offer& offer,
                                      std::span<const StateSource> servers) const {
  const auto is_outranked = [&](const Transfer& transfer) {
    return offer.outranks(transfer.offer);
  };
  if (std::ranges::all_of(transfers_, is_outranked)) return BootTime::min();
  BootTime time =
      transfers_.size() == 1 ? transfers_[0].start_time + kTransferTimeout : BootTime::max();
  for (const Transfer& transfer : transfers_)
    time = std::min(time, transfer.progress_time + kTransferStallTimeout);
  for (const Transfer& transfer : transfers_) {
    if (!transfer.download) continue;
    time = std::max(time, offer.arrival_time + kResumptionTime);
    if (has_independent_sources(*transfer.download, servers))
      time = std::max(time, transfer.progress_time + kTransferTimeout);
  }
  return time;
}

BootTime OfferQueue::start_transfer(const StateCertificate& current,
                                    std::span<const StateSource> servers, BootTime now) {
  auto next = offers_.end();
  for (auto offer = offers_.begin(); offer != offers_.end(); ++offer) {
    if (needs_own_transfer(*offer) && (next == offers_.end() || offer->outranks(*next)))
      next = offer;
  }
  if (next == offers_.end()) return BootTime::max();
  if (const BootTime time = get_request_time(*next, servers); now < time) return time;
  if (transfers_.size() > 1) {
    const auto slowest = std::ranges::min_element(transfers_, {}, &Transfer::progress_time);
    if (slowest->download) slowest->download->cancel_requests();
    transfers_.erase(slowest);
  }
  const ConnectionId connection = next->source.connection;
  for (Transfer& other : transfers_) {
    if (other.download && other.download->has_source(connection))
      other.download->remove_source(connection);
  }
  Transfer& transfer = transfers_.emplace_back(Transfer{*next, now, now});
  if (next->update_id) {
    transfer.download.emplace(transport_, next->message.certificate, *next->message.manifest);
    transfer.download->add_source(connection);
  } else {
    send_request(*next, current);
    offers_.erase(next);
  }
  return now + kTransferStallTimeout;
}

void OfferQueue::add_sources(Transfer& transfer, std::span<const StateSource> servers) {
  // A server sends the chunks of one update at a time.
  const auto add_source = [&](ConnectionId connection) {
    const auto has_source = [&](const Transfer& other) {
      return other.download && other.download->has_source(connection);
    };
    if (std::ranges::none_of(transfers_, has_source)) transfer.download->add_source(connection);
  };
  for (const Offer& offer : offers_) {
    if (offer.update_id == transfer.offer.update_id) add_source(offer.source.connection);
  }
  std::ranges::for_each(servers, add_source, &StateSource::connection);
}

BootTime OfferQueue::poll(const StateCertificate& current, std::span<const StateSource> servers,
                          BootTime now) {
  answer_inapplicable_offers(current);
  remove_ended_transfers(current, now);
  BootTime deadline = start_transfer(current, servers, now);
  for (Transfer& transfer : transfers_) {
    if (!transfer.download) continue;
    if (const BootTime time = transfer.start_time + kSingleSourceTime; now < time) {
      deadline = std::min(deadline, time);
    } else {
      add_sources(transfer, servers);
    }
    deadline = std::min(deadline, transfer.download->request_chunks(now));
  }
  return deadline;
}

}  // namespace zanmere
