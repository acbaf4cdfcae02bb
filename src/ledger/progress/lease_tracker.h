#pragma once

#include <map>
#include <optional>
#include <vector>

#include "lease/lease.h"
#include "ledger/progress/progress.h"

namespace zanmere {

/// One lease on a router whose clock runs up to 1% slower than the local one.
constexpr Duration kSettlementTimeout = kLeaseDuration + Duration(kLeaseDuration) / 100;

/// Upper bounds on when one server last supported the lease of each router.
struct GrantTimes {
  /// Applies to every router, for example because the server's process started then.
  BootTime min_time;
  /// By signing key.
  std::map<PublicKey, BootTime> times;

  [[nodiscard]] BootTime get_time(const PublicKey& key) const;
  void record_grant(const PublicKey& key, BootTime now);
  /// Raises `min_time` to `time`, and erases the entries that it then covers.
  void raise_min_time(BootTime time);
};

/// Finds, during one term of a leader, the routers that cannot have a lease. A lease comes from a
/// leader or from a quorum of witnesses, so the leader's own grants and the reports of enough
/// witnesses bound it.
class LeaseTracker {
 public:
  struct Result {
    /// No registered router has a lease on an earlier revision.
    Revision settled_revision = 0;
    /// Nor has an unregistered one. Computed only while the ledger waits for a revoked router.
    Revision oldest_leased_revision = 0;
    /// Whether reports on the confirmed revision could advance one of the two.
    bool needs_reports = false;
    /// When the result can change without a new event.
    BootTime next_deadline = BootTime::max();
  };

  /// Earlier leaders have granted no request that was sent after `term_start_time`.
  explicit LeaseTracker(BootTime term_start_time) : requests_{term_start_time} {}

  void record_request(const PublicKey& router_key, BootTime now);
  /// `revision` was confirmed, and the witness had applied it, before it reported `attestations`.
  void record_report(const PublicKey& witness_key, Revision revision, GrantTimes attestations);
  /// `replies` covers every lease reply of two replicas that names a revision before `revision`.
  void record_replica_report(Revision revision, GrantTimes replies);
  /// Must see each of the ledger's witness sets before this leader confirms its replacement.
  void observe_ledger(const Ledger& ledger, BootTime now);

  [[nodiscard]] const GrantTimes& get_requests() const { return requests_; }
  /// Returns whether `key` is in a witness set whose leases can still run.
  [[nodiscard]] bool is_recent_witness(const PublicKey& key) const;
  [[nodiscard]] Result compute_settlement(const Ledger& ledger, const RouterPositions& positions,
                                          BootTime now) const;

 private:
  struct RecentSet {
    WitnessSet set;
    /// When the ledger no longer had the set, whose revisions could not be renewed after that.
    BootTime retirement_time = BootTime::max();
  };

  struct Report {
    Revision revision = 0;
    GrantTimes attestations;
  };

  /// Returns the latest time at which replicas can have renewed a revision before `revision`.
  [[nodiscard]] BootTime get_reply_time(const PublicKey& router_key, Revision revision) const;
  /// Returns the latest time at which witnesses can have renewed a revision before `revision`.
  [[nodiscard]] BootTime get_attestation_time(const Ledger& ledger, const PublicKey& router_key,
                                              Revision revision) const;
  /// Returns a revision, up to `max_revision`, before which the router has no lease. Records in
  /// `result` what a higher one waits for.
  Revision find_oldest_leased_revision(const Ledger& ledger, const PublicKey& router_key,
                                       Revision max_revision, BootTime now, Result& result) const;
  /// Includes one key that stands for all those that no server has mentioned.
  [[nodiscard]] std::vector<PublicKey> list_unregistered_keys(const AllianceState& state) const;

  GrantTimes requests_;
  std::vector<RecentSet> sets_;
  std::map<PublicKey, Report> reports_;
  std::optional<Report> replica_report_;
};

}  // namespace zanmere
