#pragma once

#include <optional>

#include "control/witness_messages.h"

namespace zanmere {

/// Tells a new leader which leases its predecessors can have granted. Such a lease needs the
/// replies of two replicas, so it is no newer than the last reply of this replica or of any one
/// other.
class LeaseReporter {
 public:
  /// Call it before each `LeaseReply` to a router, whether or not the replica leads.
  void record_reply(const PublicKey& router_key, BootTime now);
  /// Must see each set of replicas that the ledger has.
  void observe_ledger(const Ledger& ledger, BootTime now);

  /// Returns the report that a follower of `term` is to send to its leader, if one is due.
  [[nodiscard]] std::optional<ReplicaLeaseReport> make_due_report(const Ledger& ledger,
                                                                  std::uint64_t term, BootTime now);
  /// Combines another replica's report with this one's replies.
  void handle_report(const Ledger& ledger, const ReplicaLeaseReport& report, BootTime now);
  /// Passes the last combined report to `leases`, once.
  void flush_report(LeaseTracker& leases);

 private:
  GrantTimes replies_;
  std::optional<ReplicaSet> replicas_;
  std::uint64_t term_ = 0;
  BootTime term_start_time_;
  Revision reported_revision_ = 0;
  std::optional<std::pair<Revision, GrantTimes>> combined_report_;
};

}  // namespace zanmere
