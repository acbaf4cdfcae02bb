#pragma once

#include <deque>
#include <map>
#include <set>

#include "control/transport.h"
#include "control/witness_messages.h"

namespace zanmere {

/// A witness server's rounds of shared attestations in one alliance. Each auxiliary witness signs
/// once for all routers that have asked since the last round, and each of those gets all signatures
/// in one message. The witnesses' work thus depends neither on the routers' number nor on retries.
class AttestationRelay {
 public:
  struct Reply {
    ConnectionId connection;
    SharedAttestations attestations;
  };

  /// Replaces a waiting request on `connection`. The caller has set `request.requester`.
  void enqueue_request(ConnectionId connection, const AttestationRequest& request, BootTime now);
  /// Returns the requests of the rounds that start now. The caller sends each to `witnesses`.
  [[nodiscard]] std::vector<SharedAttestationRequest> start_rounds(
      const std::set<PublicKey>& witnesses, BootTime now);
  /// Returns false if `attestation` answers no round. Ignores a witness's second answer.
  bool handle_attestation(const Attestation& attestation, BootTime now);
  /// Returns the messages that are due.
  [[nodiscard]] std::vector<Reply> take_replies(BootTime now);

  [[nodiscard]] bool is_round_due(BootTime now) const { return now >= start_time_; }
  /// Returns when a round or a reply is due.
  [[nodiscard]] BootTime get_deadline() const;

 private:
  struct Round {
    Digest digest{};
    std::vector<ConnectionId> connections;
    /// Has the attestations that are not relayed yet.
    SharedAttestations reply;
    std::set<PublicKey> awaited_witnesses;
    BootTime start_time;
    BootTime reply_time = BootTime::max();
  };

  std::map<ConnectionId, AttestationRequest> requests_;
  /// When `requests_` become a round.
  BootTime start_time_ = BootTime::max();
  /// The token bucket of the rounds.
  BootTime refill_time_ = BootTime::min();
  /// Those that await a witness or a reply, oldest first.
  std::deque<Round> rounds_;
};

}  // namespace zanmere
