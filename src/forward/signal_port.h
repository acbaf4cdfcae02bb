#pragma once

#include "path/path_manager.h"
#include "signaling/signal_queues.h"

namespace zanmere {

/// A worker's end of the router's signals. Without queues, it ignores them.
///
/// The rate limits apply before the queue. A participant that exceeds its limit therefore takes
/// neither the control thread's time nor the space of other participants' signals.
class SignalPort {
 public:
  /// `paths` must outlive the port, like `queues`.
  explicit SignalPort(PathManager& paths) : paths_(paths) {}
  void set_queues(SignalQueues& queues) noexcept { queues_ = &queues; }

  /// Queues the signal among the `records` of a verified datagram, if there is one.
  void accept_records(const BatchContext& context, const Neighbor& sender, ByteView records);

  [[nodiscard]] bool has_outgoing_signals() const noexcept {
    return queues_ != nullptr && queues_->outgoing.is_woken();
  }
  /// Adds some of the control thread's signals to the batch.
  void send_signals(const BatchContext& context);

 private:
  /// The state of each kind's `RateLimit`.
  using RefillTimes = std::array<BootTime, kSignalTraits.size()>;

  /// Returns null if the receiver has left, or has no router.
  [[nodiscard]] Neighbor* select_receiver(const BatchContext& context,
                                          const SignalEnvelope& envelope);
  [[nodiscard]] Neighbor* select_relay(const BatchContext& context, const Route& route,
                                       const SignalEnvelope& envelope);

  PathManager& paths_;
  SignalQueues* queues_ = nullptr;
  /// A sibling may be cut off too, so repetitions of a signal take the siblings in turn.
  std::size_t relay_count_ = 0;
  /// By the sender's `OwnerIndex` plus 1, and the siblings first. A change of the participants can
  /// shift the buckets, which at most refills them once.
  std::vector<RefillTimes> refill_times_;
};

}  // namespace zanmere
