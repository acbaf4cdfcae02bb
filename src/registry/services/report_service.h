#pragma once

#include <map>
#include <set>

#include "base/rate_limiter.h"
#include "registry/replica/replica_context.h"

namespace zanmere {

/// Collects the reports of the children's replicas, and proposes each that two of them have signed.
class ReportService {
 public:
  explicit ReportService(ReplicaContext& context) : context_(context) {}

  /// Throws `InputError` unless `client_key` is a replica of a child registry.
  void handle_report(const PublicKey& client_key, SignedReport report);
  /// Proposes the succession if it is one of the child that has the border with `client_key`.
  void handle_succession(const PublicKey& client_key, const StateCertificate& certificate,
                         BootTime now);
  /// Starts the proposals that are due, and returns the time of the next timeout.
  BootTime poll(BootTime now);

 private:
  /// Returns the reports of `child` on which two replicas agree, the newest first.
  [[nodiscard]] std::vector<ReportProposal> list_agreements(const Participant& child) const;
  /// These return false if the proposal must wait for the rate limit.
  bool propose_report(const Participant& child, BootTime now);
  bool propose_succession(const Participant& child, BootTime now);
  bool take_token(const Participant& child, const ChildReport& accepted, BootTime now);

  ReplicaContext& context_;
  /// The last report of each child replica.
  std::map<PublicKey, SignedReport> reports_;
  /// The children with a report that `poll` has not considered.
  std::set<ParticipantId> due_children_;
  /// By child, because a report can replace the child's keys.
  RateLimiter<ParticipantId> limiter_;
  /// The newest grant of each child whose report has bypassed `limiter_`.
  std::map<ParticipantId, Revision> exempted_grants_;
};

}  // namespace zanmere
