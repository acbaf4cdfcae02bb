#pragma once

#include <optional>

#include "ledger/progress/confirmation_tracker.h"
#include "ledger/progress/lease_tracker.h"
#include "registry/replica/replica_context.h"

namespace zanmere {

/// What a replica knows about one connection of a router.
struct WitnessSession {
  struct Query {
    QueryRound round = 0;
    /// Confirmed, and acknowledged on this connection, when the query was sent.
    Revision revision = 0;
  };

  AcknowledgementHistory history;
  Query last_query;
  bool is_awaiting_report = false;
};

/// The leader's side of the witness protocol: it queries the witnesses to confirm a revision and to
/// learn which routers can have a lease, and it selects them among the routers that run.
class WitnessService {
 public:
  explicit WitnessService(ReplicaContext& context) : context_(context) {}

  void record_acknowledgement(const PublicKey& key, WitnessSession& session, Revision revision);
  /// Call it while a router's `LeaseRequest` waits, and last when the reply is sent.
  void record_lease_request(const PublicKey& key, BootTime now);
  /// Throws `InputError` if the report was not requested.
  void handle_report(const PublicKey& key, WitnessSession& session, const WitnessReport& report,
                     BootTime now);
  /// Sends a query if one is due.
  void serve_session(ConnectionId connection, const PublicKey& key, WitnessSession& session);

  struct Result {
    /// Without `expired_seeds`, and without what only the time since a confirmation proves.
    RecordProgress progress;
    BootTime next_deadline = BootTime::max();
  };
  /// The caller then serves every session. The result has a meaning only on the leader.
  [[nodiscard]] Result poll(std::uint64_t term, BootTime now);

 private:
  /// Returns a selection if it differs from the current one and can be confirmed.
  [[nodiscard]] std::optional<WitnessSelection> find_better_selection(BootTime now) const;

  ReplicaContext& context_;
  /// Present while this replica leads `term_`.
  std::optional<LeaseTracker> leases_;
  std::uint64_t term_ = 0;
  bool needs_reports_ = false;
  BootTime next_selection_time_ = BootTime::min();
};

}  // namespace zanmere
