#pragma once

#include "registry/consensus/group.h"
#include "registry/consensus/outbox.h"

namespace zanmere::consensus {

/// The promises between two replicas that both lack the third (journal/design/pair-promise.md).
///
/// A replica that has promised ignores the third one until its partner has released it. Each of its
/// votes and acknowledgements since then has thus gone to the partner, whose report alone can open
/// its restart gate. To Raft, a promise is only a partition.
///
/// Invariant: a replica holds a promise only while the slot that gave it ignores the third replica.
/// No timeout ends a promise, so that does not depend on any clock.
class PairPromises {
 public:
  /// A replica is absent after this long without a message.
  static constexpr std::chrono::seconds kAbsenceTimeout{30};

  /// `random_token` tells replies to this process from replies to its predecessors.
  PairPromises(std::size_t slot, std::uint64_t random_token, Outbox& outbox)
      : slot_(slot), outbox_(outbox), request_token_(random_token), release_token_(random_token) {}

  /// Must precede the other calls.
  void set_time(BootTime now);
  /// Must precede the handling of each message from `peer_slot`.
  void record_contact(std::size_t peer_slot);
  /// Sends the request for a promise, if `may_pair`, and that for a release, whichever is due.
  /// Returns the time of their repetition.
  BootTime poll(bool may_pair);

  // The replica that holds a promise

  /// Requires that the own log and term cover all that the sender has voted for and acknowledged.
  void handle_promise(std::size_t sender_slot, const PairPromise& promise);
  void handle_release_request(std::size_t sender_slot, const ReleaseRequest& request);
  /// Returns whether the sender of a `GateRequest` is bound by a promise. Refuses any promise that
  /// is still in transit, because the sender's new process would not learn of it.
  bool handle_gate_request(std::size_t sender_slot);
  /// Is always safe.
  void discard_promise();

  // The replica that gives a promise

  /// `term` and `position` are the highest in which this replica can have voted or acknowledged.
  void handle_promise_request(std::size_t sender_slot, const PromiseRequest& request,
                              std::uint64_t term, LogPosition position);
  void handle_release_reply(std::size_t sender_slot, const ReleaseReply& reply);
  /// An earlier process has promised to `holder_slot`. Requires a closed restart gate.
  void inherit_promise(std::size_t holder_slot);

  [[nodiscard]] bool is_ignored(std::size_t peer_slot) const {
    return holder_slot_ && peer_slot != *holder_slot_;
  }
  /// Returns the holder of the own promise if the third replica has returned.
  [[nodiscard]] std::optional<std::size_t> find_release_slot() const;
  /// Returns the replica that can restart without the third.
  [[nodiscard]] std::optional<std::size_t> find_promising_slot() const {
    return holds_promise_ ? partner_slot_ : std::nullopt;
  }

 private:
  [[nodiscard]] bool is_absent(std::size_t peer_slot) const;
  /// Returns the present peer if the other is absent.
  [[nodiscard]] std::optional<std::size_t> find_partner_slot() const;

  std::size_t slot_;
  Outbox& outbox_;
  BootTime now_;
  /// When a peer that has sent nothing to this process becomes absent.
  std::optional<BootTime> initial_absence_time_;
  std::array<std::optional<BootTime>, kReplicaCount> contact_times_;
  BootTime next_request_time_;

  /// The replica that has been asked for a promise under `request_token_`.
  std::optional<std::size_t> partner_slot_;
  bool holds_promise_ = false;
  std::uint64_t request_token_;

  /// The replica that may hold this one's promise.
  std::optional<std::size_t> holder_slot_;
  std::uint64_t release_token_;
};

}  // namespace zanmere::consensus
