#pragma once

#include "rules/forwarding_snapshot.h"
#include "signaling/signal_queues.h"

namespace zanmere {

class SignalRouter;

/// The conditions of one call of a handler. The references are valid during that call only.
struct SignalContext {
  /// Has the states (`table->get_states()`), the peers and the leases (`authorization`).
  const ForwardingSnapshot& snapshot;
  Instant now;
  SignalRouter& router;
};

/// The logic of some kinds of signal, at member routers and at borders. All methods run on the
/// control thread. `sender` is the previous hop, whose tag was valid. It has the participant
/// (`location.participant`) and the side. A method may throw `InputError` for an invalid body.
class SignalHandler {
 public:
  virtual ~SignalHandler() = default;

  /// Takes a signal that is not routed, or a routed one that has reached its destination's router.
  virtual void handle_signal(const SignalContext& context, const Peer& sender,
                             const Signal& signal) = 0;
  /// Returns whether a border forwards a routed signal that the rules have accepted. It may change
  /// the body.
  [[nodiscard]] virtual bool accept_transit(const SignalContext& /*context*/,
                                            const Peer& /*sender*/, Signal& /*signal*/) {
    return false;
  }
  /// Takes a routed signal that the rules have refused.
  virtual void handle_drop(const SignalContext& /*context*/, const Peer& /*sender*/,
                           const Signal& /*signal*/, DropReason /*reason*/) {}
  /// Follows each run of signals and each change of the states. Returns when it is due again.
  [[nodiscard]] virtual BootTime poll(const SignalContext& /*context*/) { return BootTime::max(); }
};

/// The control thread's end of a router's signals. It reads no clock, and does no I/O.
///
/// A routed signal passes a hop only if a tagged packet with its addresses would, and if the
/// previous participant may send from its source. Unlike for a packet, that also holds on trial.
class SignalRouter {
 public:
  /// `queues` must outlive the router.
  SignalRouter(SignalQueues& queues, const PublicKey& signing_key);

  /// `handler` must outlive the router.
  void add_handler(SignalHandler& handler, std::initializer_list<SignalKind> kinds);

  /// Handles received signals, and polls the handlers. Returns when to call it again at the latest.
  [[nodiscard]] BootTime poll(const ForwardingSnapshot& snapshot, Instant now);

  /// Returns the verdict on a packet from the inside with the addresses of `signal`.
  [[nodiscard]] static Verdict classify_own_signal(const SignalContext& context,
                                                   const Signal& signal);
  /// Starts a routed signal at a member router, if that verdict is `Action::kTag`, and returns it.
  Verdict send_routed_signal(const SignalContext& context, const Signal& signal);
  /// Sends any signal to one router. Nothing is sent before `kSignalVersion` is active.
  void send_to_peer(const SignalContext& context, const Peer& peer, const Signal& signal);

  /// Returns what `Peer::get_key_prefix` returns for this router.
  [[nodiscard]] std::uint32_t get_key_prefix() const noexcept {
    return boost::endian::load_big_u32(signing_key_.data());
  }
  [[nodiscard]] const PublicKey& get_signing_key() const noexcept { return signing_key_; }
  [[nodiscard]] SignalQueues& get_queues() const noexcept { return queues_; }

 private:
  void handle_record(const SignalContext& context, const QueuedSignal& record);
  void route_signal(const SignalContext& context, const Peer& sender, Signal& signal,
                    SignalHandler& handler);
  void send_to_participant(const SignalContext& context, OwnerIndex owner, const Signal& signal,
                           bool may_be_relayed);
  void enqueue_signal(const SignalContext& context, const SignalEnvelope& envelope,
                      const Signal& signal);

  SignalQueues& queues_;
  PublicKey signing_key_;
  /// By `SignalKind`.
  std::array<SignalHandler*, kSignalTraits.size()> handlers_by_kind_{};
  std::vector<SignalHandler*> handlers_;
};

}  // namespace zanmere
