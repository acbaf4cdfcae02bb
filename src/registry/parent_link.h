#pragma once

#include <optional>

#include "control/subscription.h"
#include "registry/reachability_probe.h"
#include "registry/replica_context.h"

namespace zanmere {

/// Follows the parent registry: it reports this alliance's progress upwards and, on the leader,
/// proposes the parent's grants. Every replica reports, because the parent learns the key of a
/// replacement from the others.
class ParentLink {
 public:
  ParentLink(ReplicaContext& context, ReachabilityProbe& probe, const PublicKey& own_key,
             std::uint64_t random_seed)
      : context_(context), probe_(probe), own_key_(own_key), random_seed_(random_seed) {}

  /// These two return false if `connection` does not lead to the parent.
  bool handle_message(ConnectionId connection, ByteView bytes, BootTime now);
  bool handle_close(ConnectionId connection, BootTime now);
  BootTime poll(BootTime now);

  /// Starts a linearizable read of the parent.
  void request_read();
  /// Returns whether the ledger has every grant that the parent had saved at `time`.
  [[nodiscard]] bool has_grants_until(BootTime time) const;
  /// Returns what the parent's leader has said about this alliance since `time`.
  [[nodiscard]] ParentStatus get_status_since(BootTime time) const;
  [[nodiscard]] bool is_connected() const;

 private:
  /// Returns this alliance in the parent's state if its grant is newer than the ledger's.
  [[nodiscard]] const Participant* find_new_grant() const;
  void update_subscription();
  void update_report();

  ReplicaContext& context_;
  ReachabilityProbe& probe_;
  PublicKey own_key_;
  std::uint64_t random_seed_;
  std::optional<Subscription> subscription_;
  ChildReport report_;
  BootTime next_report_time_ = BootTime::min();
  /// The grant on which the last proposal was based. One proposal is in flight at a time.
  std::optional<Version> proposed_base_;
};

}  // namespace zanmere
