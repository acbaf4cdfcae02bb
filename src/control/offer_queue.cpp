#include "control/offer_queue.h"

#include <algorithm>
#include <utility>

#include "control/messages.h"

namespace zanmere {

/// The next offer is accepted too after this time without input from the current source.
constexpr std::chrono::seconds kTransferStallTimeout{1};
/// The same for a source that makes progress, so that a faulty one cannot end the node's lease.
constexpr std::chrono::seconds kTransferTimeout{7};

BootTime OfferQueue::Transfer::get_deadline() const {
  return std::min(progress_time + kTransferStallTimeout, start_time + kTransferTimeout);
}

void OfferQueue::insert_offer(const StateSource& source, Version version) {
  std::erase_if(offers_, [&](const Offer& offer) {
    return offer.source.key == source.key && offer.source.kind == source.kind;
  });
  offers_.push_back({source, version});
}

void OfferQueue::remove_source(ConnectionId connection) {
  std::erase_if(offers_, [&](const Offer& offer) { return offer.source.connection == connection; });
  if (transfer_ && transfer_->offer.source.connection == connection) transfer_.reset();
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

  const auto next =
      std::ranges::min_element(offers_, {}, [](const Offer& offer) { return offer.source.kind; });
  if (transfer_ && !is_obsolete(transfer_->offer) &&
      transfer_->offer.source.kind <= next->source.kind) {
    const std::size_t size = transport_.get_pending_input_size(transfer_->offer.source.connection);
    if (std::exchange(transfer_->received_size, size) != size) transfer_->progress_time = now;
    if (now < transfer_->get_deadline()) return transfer_->get_deadline();
  }
  transport_.send(next->source.connection, encode_message(StateRequest{.version = current.version,
                                                                       .digest = current.digest}));
  transfer_ = {*next, now, now};
  offers_.erase(next);
  return transfer_->get_deadline();
}

}  // namespace zanmere
