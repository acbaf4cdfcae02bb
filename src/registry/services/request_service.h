#pragma once

#include <functional>
#include <variant>

#include "ledger/core/migration.h"
#include "registry/services/parent_link.h"
#include "registry/services/replacement_guard.h"

namespace zanmere {

/// A request that the leader has authorized.
struct VerifiedRequest {
  ChangeRequest request;
  /// Absent for a preview, which is examined like a change but never proposed.
  std::optional<SignedRequest> signed_request;
  ReplacementGuard::Barrier barrier;
  /// What `find_guarded_losses` and `list_cancelled_prefixes` have returned at the examination.
  bool has_guarded_losses = false;
  PrefixList cancelled_prefixes;
};

struct RequestSession {
  struct Reading {
    std::uint64_t read_id;
    LedgerRequest request;
    std::optional<std::string> refusal;
    /// The query for `LedgerRequest::surveyed_change`.
    std::optional<std::uint64_t> traffic_query;
    /// The query for `LedgerRequest::needs_health`.
    std::optional<std::uint64_t> health_query;
  };
  enum class Question : std::uint8_t {
    kGrant,         ///< Has the parent delegated the address space a moment ago?
    kListing,       ///< Does the parent still list this alliance?
    kReachability,  ///< Can every registry below apply new address space?
    kPresence,      ///< Are the nodes online that a drain or a replacement leaves?
    kSupport,       ///< Do all nodes and children support the version to activate?
  };
  /// The request is proposed once other registries have answered `question` and `usage_query`, or
  /// have failed to.
  struct Asking {
    VerifiedRequest request;
    BootTime arrival_time;
    std::optional<Question> question;
    /// For `kReachability`.
    std::uint64_t round = 0;
    /// Do members own addresses that the request takes from a child alliance?
    std::optional<std::uint64_t> usage_query;
  };
  /// The request is examined once `UsageProbe::is_reserved` is false for it, and `scan_audit_log`
  /// true.
  struct Deferred {
    VerifiedRequest request;
  };
  struct Proposed {
    Digest request_digest;
    /// The reply waits for this even if the outcome requires less.
    Completion min_completion = Completion::kSaved;
  };
  struct Applied {
    RequestOutcome outcome;
    ChangeReply last_reply;
    /// For `Completion::kSettled`: a revision in which the request's addresses have their owner.
    std::optional<Revision> assignment_revision;
  };

  std::variant<std::monostate, Reading, Deferred, Asking, Proposed, Applied> phase;
};

/// Returns what the completion of `request` waits for, even if its audit entry requires less.
[[nodiscard]] Completion get_min_completion(const ChangeRequest& request);

/// Serves changes and linearizable reads of the ledger.
class RequestService {
 public:
  /// Returns the version that each connected router has acknowledged, by signing key.
  using WatcherLister = std::function<std::map<PublicKey, Version>()>;

  RequestService(ReplicaContext& context, ParentLink& parent, ReachabilityProbe& probe,
                 UsageProbe& usage, const ReplicaMesh& mesh, WatcherLister list_watchers,
                 const Secret& random_seed)
      : context_(context),
        parent_(parent),
        probe_(probe),
        usage_(usage),
        mesh_(mesh),
        replacements_(context, mesh),
        list_watchers_(std::move(list_watchers)),
        entropy_(random_seed) {}

  /// Returns false if `message` is not a request. Throws `InputError` if another is in progress.
  bool handle_message(ConnectionId connection, const PublicKey& client_key, RequestSession& session,
                      Message& message, Instant now);
  /// Passes the result of a committed request to the session, if the session waits for it.
  static void handle_outcome(RequestSession& session, const RequestOutcome& outcome);
  /// Must follow each committed request, whose client may have left.
  void record_outcome(const RequestOutcome& outcome) {
    replacements_.record_outcome(outcome.request_digest);
  }
  void handle_leadership_loss(ConnectionId connection, RequestSession& session);
  /// Sends what is due, and returns whether a request is still in progress.
  bool serve_session(ConnectionId connection, const PublicKey& client_key, RequestSession& session,
                     Instant now);

 private:
  void start_read(ConnectionId connection, const PublicKey& client_key, RequestSession& session,
                  LedgerRequest request, Instant now);
  void start_change(ConnectionId connection, const PublicKey& client_key, RequestSession& session,
                    SignedRequest signed_request, Instant now);
  /// Asks the other registries on whose answers the validity of the request depends.
  void examine_request(const PublicKey& client_key, RequestSession& session,
                       VerifiedRequest verified, Instant now);
  /// Reads one more page of the audit log if `changes` need it. Returns whether none is left.
  bool scan_audit_log(const std::vector<Change>& changes);
  /// Proposes the request or its refusal. For a preview, it starts the read that reports the
  /// result.
  void conclude_request(const PublicKey& client_key, RequestSession& session,
                        VerifiedRequest verified, ChangeContext change_context,
                        const AddressUsage& usage = {});
  /// Writes the answers so far to `change_context`, and returns whether they are complete.
  bool collect_answers(const RequestSession::Asking& asking, ChangeContext& change_context,
                       BootTime now) const;
  /// Returns whether the request is validated without the answers that are still missing.
  [[nodiscard]] bool has_timed_out(const RequestSession::Asking& asking, BootTime now) const;
  /// Returns the offline routers on which the validity of a drain in `request` depends.
  [[nodiscard]] std::vector<RouterId> list_offline_routers(const ChangeRequest& request,
                                                           BootTime now) const;
  [[nodiscard]] ChangeReply make_change_reply(RequestSession::Applied& applied) const;
  [[nodiscard]] LedgerReply make_ledger_reply(const RequestSession::Reading& reading,
                                              BootTime now) const;

  ReplicaContext& context_;
  ParentLink& parent_;
  ReachabilityProbe& probe_;
  UsageProbe& usage_;
  const ReplicaMesh& mesh_;
  ReplacementGuard replacements_;
  SelfRelaxationScanner relaxations_;
  WatcherLister list_watchers_;
  /// A hash chain. Salts must be unique, but are public.
  Secret entropy_;
  RateLimiter<PublicKey> reads_;
  /// Separate from `reads_`, so that listings delay no change.
  RateLimiter<PublicKey> probes_;
  RateLimiter<ParticipantId> changes_;
};

}  // namespace zanmere
