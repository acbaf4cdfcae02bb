#include "control/offer_queue.h"

#include <algorithm>
#include <utility>

#include "control/messages.h"

namespace zanmere {

/// A transfer without input for this time no longer delays another.
constexpr std::chrono::seconds kTransferStallTimeout{1};
/// A second transfer starts after this time, so that one slow source cannot end the node's lease.
constexpr std::chrono::seconds kTransferTimeout{7};

BootTime OfferQueue::get_request_time(StateSource::Kind kind) const {
  if (std::ranges::all_of(
          transfers_, [&](const Transfer& transfer) { return kind < transfer.offer.source.kind; }))
    return BootTime::min();
  BootTime time =
      transfers_.size() == 1 ? transfers_[0].start_time + kTransferTimeout : BootTime::max();
  for (const Transfer& transfer : transfers_)
    time = std::min(time, transfer.progress_time + kTransferStallTimeout);
  return time;
}

void OfferQueue::insert_offer(const StateSource& source, Version version) {
  std::erase_if(offers_, [&](const Offer& offer) {
    return offer.source.key == source.key && offer.source.kind == source.kind;
  });
  offers_.push_back({source, version});
}

void OfferQueue::remove_source(ConnectionId connection) {
  std::erase_if(offers_, [&](const Offer& offer) { return offer.source.connection == connection; });
  std::erase_if(transfers_, [&](const Transfer& transfer) {
    return transfer.offer.source.connection == connection;
  });
}

BootTime OfferQueue::poll(const StateCertificate& current, BootTime now) {
  const auto is_obsolete = [&](const Offer& offer) { return offer.version <= current.version; };
  for (const Offer& offer : offers_) {
    if (!is_obsolete(offer)) continue;
    transport_.send(offer.source.connection,
                    encode_message(Acknowledgement{current.version, 0, current.digest}));
  }
  std::erase_if(offers_, is_obsolete);
  if (offers_.empty()) return BootTime::max();

  for (Transfer& transfer : transfers_) {
    const std::size_t size = transport_.get_pending_input_size(transfer.offer.source.connection);
    if (std::exchange(transfer.received_size, size) != size) transfer.progress_time = now;
  }
  std::erase_if(transfers_, [&](const Transfer& transfer) {
    return is_obsolete(transfer.offer) || transfer.progress_time + kTransferStallTimeout <= now;
  });
  const auto next =
      std::ranges::min_element(offers_, {}, [](const Offer& offer) { return offer.source.kind; });
  if (const BootTime time = get_request_time(next->source.kind); now < time) return time;
  transport_.send(next->source.connection, encode_message(StateRequest{.version = current.version,
                                                                       .digest = current.digest}));
  transfers_.push_back({*next, now, now});
  offers_.erase(next);
  return now + kTransferStallTimeout;
}

}  // namespace zanmere
