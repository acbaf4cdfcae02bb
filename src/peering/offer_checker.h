#pragma once

#include <functional>

#include "lease/offer_deadlines.h"
#include "peering/offer.h"
#include "signaling/signal_router.h"

namespace zanmere {

/// Returns the addresses that `member` owns outside any transfer, and that embed no IPv4 address.
/// The right to send from a shared address does not count, because an offer also attracts the
/// packets to it.
[[nodiscard]] RangeSet get_offerable_addresses(const Participant& member);

/// A border's part in direct peering. It forwards an offer only if the previous participant may
/// make it, and stores nothing about a peering.
class OfferChecker final : public SignalHandler {
 public:
  using DeadlinesBySide = std::function<OfferDeadlines&(Side)>;

  explicit OfferChecker(DeadlinesBySide get_deadlines) : get_deadlines_(std::move(get_deadlines)) {}

  /// No offer is for a border.
  void handle_signal(const SignalContext&, const Peer&, const Signal&) override {}
  [[nodiscard]] bool accept_transit(const SignalContext& context, const Peer& sender,
                                    Signal& signal) override;

 private:
  DeadlinesBySide get_deadlines_;
};

}  // namespace zanmere
