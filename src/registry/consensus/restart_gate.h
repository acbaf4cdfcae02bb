#pragma once

#include "registry/consensus/group.h"
#include "registry/consensus/peer_messages.h"

namespace zanmere::consensus {

/// What a replica has learnt from both peers since it started. Its own disk may be old or empty,
/// but each vote or acknowledgement that it has forgotten went to a peer, which still has that term
/// and those entries.
class RestartGate {
 public:
  /// `nonce` tells replies to this process from replies to its predecessors.
  RestartGate(std::size_t slot, std::uint64_t nonce) : slot_(slot), nonce_(nonce) {}

  [[nodiscard]] GateRequest make_request() const { return {nonce_}; }
  void record_reply(std::size_t peer_slot, std::uint64_t term, const GateReply& reply);
  /// Requires new reports from both peers. The old ones still count for `get_required_position`.
  void expire_reports() { ++nonce_; }

  [[nodiscard]] bool has_report(std::size_t peer_slot) const;
  /// True without a report, and while the report is ahead of `own_position`: the peer may lose that
  /// log, and then no candidate would ever be good enough.
  [[nodiscard]] bool needs_report(std::size_t peer_slot, LogPosition own_position) const;

  /// Returns the vote with which the replica joins the group, once both peers have reported. Its
  /// term is new, which deposes any leader that remembers this replica's acknowledgements.
  [[nodiscard]] std::optional<Vote> make_initial_vote(std::uint64_t own_term) const;
  /// The replica supports no candidate, itself included, whose log is behind this position.
  [[nodiscard]] LogPosition get_required_position() const;

 private:
  struct Report {
    std::uint64_t term = 0;
    LogPosition last_position;
    std::uint64_t nonce = 0;
  };

  std::size_t slot_;
  std::uint64_t nonce_;
  std::array<std::optional<Report>, kReplicaCount> reports_;
};

}  // namespace zanmere::consensus
