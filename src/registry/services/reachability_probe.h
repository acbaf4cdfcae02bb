#pragma once

#include <map>
#include <optional>
#include <set>

#include "registry/replica/replica_context.h"

namespace zanmere {

/// Finds out whether every registry below this one has a leader that can confirm changes, without
/// writing to any of them. A round asks each child, which answers after a round of its own.
///
/// A silent child is only slow while two of its replicas ask for leases, and it reports the same of
/// the silent registries below it. Otherwise it is unreachable.
class ReachabilityProbe {
 public:
  /// The newest round that has been sent on one child's connection.
  using Session = std::uint64_t;

  explicit ReachabilityProbe(ReplicaContext& context) : context_(context) {}

  /// Returns the number of a new round, which the next `serve_session` calls send.
  [[nodiscard]] std::uint64_t start_round() { return ++last_round_; }
  /// Returns the attached children that have not answered `round` or a later one.
  [[nodiscard]] std::vector<ParticipantId> list_silent_children(std::uint64_t round) const;
  /// Returns those of them that are unreachable.
  [[nodiscard]] std::vector<ParticipantId> list_unreachable_children(std::uint64_t round,
                                                                     BootTime now) const;

  void serve_session(ConnectionId connection, Session& session) const;
  void handle_reply(const PublicKey& child_key, Session session, const ReachabilityReply& reply);
  /// Takes a request of the parent, which `poll` answers on `connection`.
  void handle_request(ConnectionId connection, const ReachabilityRequest& request);
  void poll(std::uint64_t term, BootTime now);

 private:
  struct ParentRequest {
    ConnectionId connection;
    std::uint64_t round;
  };
  /// What the leader of `term` awaits before it answers `request`.
  struct Check {
    ParentRequest request;
    std::uint64_t term;
    std::uint64_t read_id;
    std::uint64_t round;
    Revision revision;
  };

  ReplicaContext& context_;
  std::uint64_t last_round_ = 0;
  std::map<ParticipantId, std::uint64_t> answered_rounds_;
  /// The children whose last reply has said that a registry below them is unreachable.
  std::set<ParticipantId> failed_children_;
  /// An answer covers all earlier rounds, so requests that arrive during a check share the next.
  std::optional<ParentRequest> waiting_request_;
  std::optional<Check> check_;
  /// The parent has been told of an unreachable registry since its last request.
  bool is_failure_reported_ = false;
};

}  // namespace zanmere
