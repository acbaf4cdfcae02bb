#pragma once

#include "registry/consensus/group.h"
#include "registry/consensus/peer_messages.h"

namespace zanmere::consensus {

/// What a replica has learnt from both peers since it started. Its own disk may be old or empty,
/// but each vote or acknowledgement that it has forgotten went to a peer, which still has that term
/// and those entries. The report of one peer suffices if it holds this replica's promise
/// (`PairPromises`).
class RestartGate {
 public:
  /// A promise opens the gate only after the third replica has had this long to answer. If that one
  /// runs, it can tell a replica with an old disk that the promise's holder has been replaced.
  static constexpr std::chrono::seconds kThirdReportTimeout{2};

  /// `nonce` tells replies to this process from replies to its predecessors.
  RestartGate(std::size_t slot, std::uint64_t nonce) : slot_(slot), nonce_(nonce) {}

  [[nodiscard]] GateRequest make_request() const { return {nonce_}; }
  /// Returns whether `reply` answers the current request.
  bool record_reply(std::size_t peer_slot, std::uint64_t term, const GateReply& reply,
                    BootTime now);
  /// Requires new reports from both peers. The old ones still count for `get_required_position`.
  void expire_reports() {
    ++nonce_;
    holder_report_time_.reset();
  }

  [[nodiscard]] bool has_report(std::size_t peer_slot) const;
  /// True without a report, and while the report is ahead of `own_position`: the peer may lose that
  /// log, and then no candidate would ever be good enough.
  [[nodiscard]] bool needs_report(std::size_t peer_slot, LogPosition own_position) const;

  [[nodiscard]] bool has_both_reports() const;
  /// Returns whether a peer that holds this replica's promise has reported, and the timeout for the
  /// other has ended.
  [[nodiscard]] bool has_holder_report(BootTime now) const;
  /// Returns the vote with which the replica joins the group, once either of the above holds. Its
  /// term is new, which deposes any leader that remembers this replica's acknowledgements.
  [[nodiscard]] Vote make_initial_vote(std::uint64_t own_term) const;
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
  std::optional<BootTime> holder_report_time_;
};

}  // namespace zanmere::consensus
