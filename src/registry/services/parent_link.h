#pragma once

#include <optional>

#include "control/subscription.h"
#include "net/prefix_coverage.h"
#include "registry/replica/replica_context.h"
#include "registry/services/grant_pacer.h"
#include "registry/services/reachability_probe.h"
#include "registry/services/usage_probe.h"

namespace zanmere {

/// Follows the parent registry: it reports this alliance's progress upwards and, on the leader,
/// proposes the parent's grants. Every replica reports, because a report needs two signatures.
class ParentLink {
 public:
  ParentLink(ReplicaContext& context, ReachabilityProbe& probe, UsageProbe& usage,
             const SigningKey& key, std::uint64_t random_seed)
      : context_(context), probe_(probe), usage_(usage), key_(key), random_seed_(random_seed) {}

  /// These two return false if `connection` does not lead to the parent.
  bool handle_message(ConnectionId connection, ByteView bytes, BootTime now);
  bool handle_close(ConnectionId connection, BootTime now);
  BootTime poll(BootTime now);

  /// Starts a linearizable read of the parent, and lets no grant wait until it has completed.
  void request_read(BootTime now);
  /// Returns whether the ledger has every grant that the parent had saved at `time`.
  [[nodiscard]] bool has_grants_until(BootTime time) const;
  /// Returns what the parent's leader has said about this alliance since `time`.
  [[nodiscard]] ParentStatus get_status_since(BootTime time) const;
  [[nodiscard]] bool is_connected() const;
  /// Returns whether the parent serves this alliance as an attached child, and has no higher active
  /// version.
  [[nodiscard]] bool can_apply_grants() const;
  /// Throws `InputError` if `changes` give a replica a key that has another role in the parent,
  /// which would then ignore every report of this alliance.
  void validate_replacements(const std::vector<Change>& changes) const;
  /// Returns why the first grant is not applied (see `describe_attachment_conflict`).
  [[nodiscard]] const std::optional<std::string>& get_attachment_conflict() const {
    return attachment_conflict_;
  }
  /// Takes a succession of the parent from one of this alliance's borders, and ignores any other.
  void handle_succession(const StateCertificate& certificate) {
    if (subscription_) subscription_->follow_succession(certificate);
  }

 private:
  /// Returns this alliance in the parent's state if its grant is newer than the ledger's.
  [[nodiscard]] const Participant* find_new_grant() const;
  void update_subscription();
  void update_attachment_conflict();
  /// Returns false unless `message` is for one of the probes.
  bool handle_question(ConnectionId connection, const Message& message, BootTime now);
  /// Returns the time at which a waiting grant is due.
  BootTime propose_grant(BootTime now);
  void update_report();
  void send_report(ConnectionId connection);

  ReplicaContext& context_;
  ReachabilityProbe& probe_;
  UsageProbe& usage_;
  SigningKey key_;
  std::uint64_t random_seed_;
  std::optional<Subscription> subscription_;
  std::optional<std::string> attachment_conflict_;
  /// The versions of this alliance and of its parent from which `attachment_conflict_` is derived.
  std::pair<Version, Version> compared_versions_;
  ChildReport report_;
  /// The last report that was sent. A repetition needs no new signature.
  std::optional<SignedReport> signed_report_;
  BootTime next_report_time_ = BootTime::min();
  /// The grant on which the last proposal was based. One proposal is in flight at a time.
  std::optional<Version> proposed_base_;
  /// A proposal has no effect if the replicas of either registry change before it is applied.
  BootTime grant_retry_time_;
  PrefixCoverage coverage_;
  GrantPacer pacer_;
  Revision last_grant_revision_ = 0;
  /// A request waits for the grants that the parent had saved at this time.
  std::optional<BootTime> awaited_time_;
};

}  // namespace zanmere
