#pragma once

#include <map>
#include <optional>

#include "base/rate_limiter.h"
#include "control/state_publisher.h"
#include "ledger/progress_tracker.h"
#include "registry/replica_context.h"

namespace zanmere {

struct WatchSession {
  struct PendingLease {
    std::uint64_t nonce;
    /// 0 if the replica does not lead. Absent while the request waits for the next renewal round.
    std::optional<std::uint64_t> read_id;
  };

  StateFeed feed;
  std::optional<PendingLease> lease;
  std::optional<Revision> sent_confirmation;
  /// A router that has been granted a lease on this connection can wait for its renewals.
  bool can_defer_lease = false;
};

/// Serves routers and child registries: sends them states, grants leases, and records the
/// confirmation and settlement that follow from their acknowledgements.
class WatchService {
 public:
  WatchService(ReplicaContext& context, const SigningKey& key)
      : context_(context), key_(key), publisher_(context.transport) {}

  /// Throws `InputError` for a message that the client may not send.
  void handle_message(const PublicKey& client_key, WatchSession& session, const Message& message);
  /// Also accepts the acknowledgement of a `Revocation`.
  void record_acknowledgement(const PublicKey& client_key, const Acknowledgement& acknowledgement);
  void handle_leadership_loss(ConnectionId connection, WatchSession& session);
  /// Sends what is due to an authorized client.
  void serve_session(ConnectionId connection, const PublicKey& client_key, ClientRole role,
                     WatchSession& session, Instant now);
  /// Starts the proposals and reads that are due, and returns the time of the next timeout. The
  /// caller then serves every session, before it handles another message.
  BootTime poll(std::uint64_t term, BootTime now);

 private:
  BootTime propose_progress(std::uint64_t term, BootTime now);
  BootTime propose_reports(BootTime now);
  /// Returns false if `report` must wait for the rate limit.
  bool propose_report(const PublicKey& client_key, const ChildReport& report, BootTime now);
  void publish_state();

  ReplicaContext& context_;
  SigningKey key_;
  StatePublisher publisher_;
  ProgressTracker tracker_;
  /// The last proposal and its term, in which it cannot be lost.
  std::pair<std::uint64_t, RecordProgress> proposal_;
  /// The last report of each child replica, until it is proposed. A report supersedes earlier ones.
  std::map<PublicKey, ChildReport> pending_reports_;
  /// By child, because a report can replace the child's keys.
  RateLimiter<ParticipantId> report_limiter_;
  /// The newest grant of each child whose report has bypassed `report_limiter_`.
  std::map<ParticipantId, Revision> exempted_grants_;
  bool has_deferred_leases_ = false;
  BootTime next_round_time_ = BootTime::min();
  /// The read that the last `poll` started for the deferred leases.
  std::optional<std::uint64_t> round_read_id_;
};

}  // namespace zanmere
