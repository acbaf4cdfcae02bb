#pragma once

#include <optional>

#include "control/transfer/state_publisher.h"
#include "ledger/progress/progress_tracker.h"
#include "registry/replica/replica_context.h"
#include "registry/services/witness_service.h"

namespace zanmere {

struct WatchSession {
  struct PendingLease {
    std::uint64_t nonce;
    /// 0 if the replica does not lead. Absent while the request waits for the next renewal round.
    std::optional<std::uint64_t> read_id;
  };

  /// Absent until the client has sent `Watch`.
  std::optional<Release> release;
  StateFeed feed;
  std::optional<PendingLease> lease;
  /// An acknowledgement of a revision that this replica has not applied yet.
  std::optional<Acknowledgement> deferred_acknowledgement;
  std::optional<Revision> sent_confirmation;
  /// A router that has been granted a lease on this connection can wait for its renewals.
  bool can_defer_lease = false;
  /// As in the last `LeaseRequest`.
  bool has_leader = false;
  WitnessSession witness;
};

/// Serves routers and child registries: sends them states, grants leases, and records the
/// confirmation and settlement that follow from their acknowledgements.
class WatchService {
 public:
  explicit WatchService(ReplicaContext& context)
      : context_(context), publisher_(context.transport), witnesses_(context) {}

  /// Throws `InputError` for a message that the client may not send.
  void handle_message(const PublicKey& client_key, WatchSession& session, const Message& message,
                      BootTime now);
  /// Throws `InputError` for an invalid request.
  void handle_chunk_request(ConnectionId connection, const PublicKey& client_key,
                            WatchSession& session, const ChunkRequest& request, BootTime now) {
    publisher_.handle_chunk_request(connection, client_key, session.feed, request, now);
  }
  /// Ignores all but the messages with which a revoked witness helps to confirm its revocation.
  void handle_revoked_message(const PublicKey& client_key, WatchSession& session,
                              const Message& message, BootTime now);
  /// Returns whether a confirmation still needs the connection of a revoked router.
  bool serve_revoked_session(ConnectionId connection, const PublicKey& client_key,
                             WatchSession& session);
  void handle_leadership_loss(ConnectionId connection, WatchSession& session);
  /// Sends what is due to an authorized client.
  void serve_session(ConnectionId connection, const PublicKey& client_key, ClientRole role,
                     WatchSession& session, Instant now);
  /// Starts the proposals and reads that are due, and returns the time of the next timeout. The
  /// caller then serves every session, before it handles another message.
  /// `request_count` is the number of administrators' requests in progress.
  BootTime poll(std::uint64_t term, std::size_t request_count, BootTime now);

 private:
  void record_acknowledgement(const PublicKey& client_key, WatchSession& session,
                              const Acknowledgement& acknowledgement);
  BootTime propose_progress(std::uint64_t term, BootTime now);
  /// Returns the time at which a state that waits for its batch is due.
  BootTime publish_state(std::size_t request_count, BootTime now);
  void detect_lost_history(std::uint64_t term);
  [[nodiscard]] bool may_send_grant(ParticipantId child) const;
  void publish_confirmed_state();
  /// Serves a child whose requests follow each other so closely that its last is never confirmed.
  void send_confirmed_state(ConnectionId connection, const PublicKey& client_key, StateFeed& feed);

  /// A child's `Participant::request_version`, and the first published revision that had it.
  struct AppliedRequest {
    Version request_version;
    Revision revision = 0;
  };

  /// A linearizable read, after which the ledger must have the certified `version`.
  struct HistoryCheck {
    std::uint64_t term;
    std::uint64_t read_id;
    Version version;
  };

  ReplicaContext& context_;
  std::optional<HistoryCheck> history_check_;
  StatePublisher publisher_;
  BootTime publication_time_ = BootTime::min();
  StatePublisher confirmed_publisher_{context_.transport};
  /// The state that `confirmed_publisher_` gets once it is confirmed.
  SignedStatePointer next_confirmed_state_;
  std::map<ParticipantId, AppliedRequest> applied_requests_;
  WitnessService witnesses_;
  ProgressTracker tracker_;
  /// The last proposal and its term, in which it cannot be lost.
  std::pair<std::uint64_t, RecordProgress> proposal_;
  bool has_deferred_leases_ = false;
  BootTime next_round_time_ = BootTime::min();
  /// The read that the last `poll` started for the deferred leases.
  std::optional<std::uint64_t> round_read_id_;
};

}  // namespace zanmere
