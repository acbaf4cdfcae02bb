#include "registry/services/watch_service.h"

#include "base/error.h"
#include "base/search.h"
#include "ledger/progress/witness_sets.h"

namespace zanmere {
namespace {

/// Renewals share one linearizable read per interval, whatever the size of the alliance.
constexpr std::chrono::milliseconds kRenewalRoundInterval{250};
constexpr Duration kBatchIntervalPerRequest = std::chrono::milliseconds(25);
constexpr Duration kMaxBatchInterval = std::chrono::milliseconds(400);

/// Each published state costs CPU time at every router and child, so the revisions of concurrent
/// requests are published together. The consecutive requests of one client never wait.
Duration compute_batch_interval(std::size_t request_count) {
  const auto further_count =
      std::max<Duration::rep>(static_cast<Duration::rep>(request_count) - 1, 0);
  return std::min(further_count * kBatchIntervalPerRequest, kMaxBatchInterval);
}

}  // namespace

void WatchService::handle_message(const PublicKey& client_key, WatchSession& session,
                                  const Message& message, BootTime now) {
  if (const auto* watch = std::get_if<Watch>(&message)) {
    if (watch->alliance != context_.ledger.state.id)
      throw InputError("the client watches another alliance");
    if (watch->certificate && !session.release) context_.detect_fork(*watch->certificate);
    session.release = watch->release;
    session.feed.record_watch(*watch);
    // A router that has the state from another server is sent no update that it would acknowledge.
    record_acknowledgement(client_key, session, {watch->version, 0, watch->digest});
  } else if (const auto* acknowledgement = std::get_if<Acknowledgement>(&message)) {
    if (!acknowledgement->is_delayed)
      session.feed.record_acknowledgement(acknowledgement->version, acknowledgement->digest);
    record_acknowledgement(client_key, session, *acknowledgement);
  } else if (const auto* report = std::get_if<WitnessReport>(&message)) {
    witnesses_.handle_report(client_key, session.witness, *report, now);
  } else if (const auto* request = std::get_if<LeaseRequest>(&message)) {
    // Each renewal records the release, because a stopped process's messages can arrive last.
    if (session.release) context_.versions.releases[client_key] = *session.release;
    context_.request_times[client_key] = now;
    session.lease = {request->nonce};
    session.has_leader = request->has_leader;
    if (!context_.is_leader) {
      session.lease->read_id = 0;
    } else if (session.can_defer_lease) {
      has_deferred_leases_ = true;
    } else {
      session.lease->read_id = context_.consensus.request_read();
    }
  } else {
    throw InputError("unexpected message type {}", message.index());
  }
}

void WatchService::handle_revoked_message(const PublicKey& client_key, WatchSession& session,
                                          const Message& message, BootTime now) {
  if (std::holds_alternative<Acknowledgement>(message) ||
      std::holds_alternative<WitnessReport>(message))
    handle_message(client_key, session, message, now);
}

bool WatchService::serve_revoked_session(ConnectionId connection, const PublicKey& client_key,
                                         WatchSession& session) {
  if (!context_.is_leader) return false;
  // A `PassingRouter` stays connected for its acknowledgement.
  if (!is_listed_witness(context_.ledger, client_key))
    return find_by(context_.ledger.state.passing_routers, &PassingRouter::key, client_key) !=
           nullptr;
  witnesses_.serve_session(connection, client_key, session.witness);
  return true;
}

void WatchService::record_acknowledgement(const PublicKey& client_key, WatchSession& session,
                                          const Acknowledgement& acknowledgement) {
  if (acknowledgement.version.incarnation != context_.ledger.state.version.incarnation) return;
  const Revision revision = acknowledgement.version.revision;
  // Only a revision of this replica's own history confirms the earlier ones.
  if (revision > context_.ledger.state.version.revision) {
    session.deferred_acknowledgement = acknowledgement;
    return;
  }
  if (context_.certifier.contradicts_ledger(acknowledgement.version, acknowledgement.digest))
    return;
  witnesses_.record_acknowledgement(client_key, session.witness, revision);
  context_.record_position(client_key, revision, acknowledgement.confirmed_revision);
}

void WatchService::handle_leadership_loss(ConnectionId connection, WatchSession& session) {
  if (session.lease) session.lease->read_id = 0;
  session.sent_confirmation.reset();
  if (session.feed.version) context_.send_message(connection, context_.redirect);
}

BootTime WatchService::publish_state(std::size_t request_count, BootTime now) {
  const SignedStatePointer& state = context_.certifier.get_state();
  if (state == publisher_.get_state()) return BootTime::max();
  const BootTime due_time = publication_time_ + compute_batch_interval(request_count);
  // Confirmations and grants require that the published state has every confirmed revision.
  if (now < due_time &&
      publisher_.get_certificate().version.revision >= context_.ledger.confirmed_revision)
    return due_time;
  publication_time_ = now;
  publisher_.set_state(state, kReplicaHistoryLength);
  const auto previous_requests = std::exchange(applied_requests_, {});
  for (const Participant& child : state->state.participants) {
    if (child.kind != ParticipantKind::kAlliance) continue;
    AppliedRequest& request = applied_requests_[child.id] =
        get_or_default(previous_requests, child.id);
    if (request.request_version != child.request_version)
      request = {child.request_version, state->state.version.revision};
  }
  return BootTime::max();
}

void WatchService::publish_confirmed_state() {
  if (next_confirmed_state_) {
    if (next_confirmed_state_->state.version.revision > context_.ledger.confirmed_revision) return;
    confirmed_publisher_.set_state(next_confirmed_state_, /*history_length=*/0);
  }
  next_confirmed_state_ = publisher_.get_state();
}

void WatchService::send_confirmed_state(ConnectionId connection, const PublicKey& client_key,
                                        StateFeed& feed) {
  const SignedStatePointer& state = confirmed_publisher_.get_state();
  if (!state || context_.has_forked || state->state.version <= feed.version) return;
  const Participant* child = state->state.find_child(client_key);
  if (child != nullptr && child->request_version != Version{} &&
      context_.ledger.children.contains(child->id))
    confirmed_publisher_.send_update(connection, feed);
}

bool WatchService::may_send_grant(ParticipantId child) const {
  const Ledger& ledger = context_.ledger;
  // A child gets its first grant only once new blocks wait for it. It stops repeating a request
  // that a grant acknowledges, so no recovery may lose that revision.
  return context_.is_certified(ledger.confirmed_revision) && ledger.children.contains(child) &&
         get_or_default(applied_requests_, child).revision <= ledger.confirmed_revision;
}

void WatchService::serve_session(ConnectionId connection, const PublicKey& client_key,
                                 ClientRole role, WatchSession& session, Instant now) {
  if (!session.feed.version) return;
  const Ledger& ledger = context_.ledger;
  if (const auto acknowledgement = std::exchange(session.deferred_acknowledgement, {}))
    record_acknowledgement(client_key, session, *acknowledgement);
  const bool is_confirmation_certified = context_.is_certified(ledger.confirmed_revision);
  if (role != ClientRole::kChildReplica ||
      may_send_grant(ledger.state.find_child(client_key)->id)) {
    const bool may_undo_revision =
        context_.has_forked ||
        context_.certifier.contradicts_ledger(*session.feed.version, session.feed.digest);
    if ((context_.is_leader || !session.has_leader) && !may_undo_revision)
      publisher_.send_update(connection, session.feed);
  } else if (context_.is_leader) {
    send_confirmed_state(connection, client_key, session.feed);
  } else if (session.lease) {
    // The child must report to the leader first, which may be a replacement that it does not know.
    context_.send_message(connection, ReplicaHello{.chain = context_.certifier.get_chain(),
                                                   .release = get_own_release()});
  }

  // Routers acknowledge every confirmation. Other watchers need one, to find the leader.
  const bool needs_confirmation = role == ClientRole::kRouter
                                      ? session.sent_confirmation != ledger.confirmed_revision
                                      : !session.sent_confirmation;
  if (context_.is_leader && needs_confirmation && is_confirmation_certified &&
      !session.feed.is_awaiting_acknowledgement) {
    context_.send_message(connection, Confirmation{ledger.confirmed_revision});
    session.sent_confirmation = ledger.confirmed_revision;
    session.feed.is_awaiting_acknowledgement = true;
  }

  if (role == ClientRole::kRouter) {
    witnesses_.serve_session(connection, client_key, session.witness);
    if (session.lease) witnesses_.record_lease_request(client_key, now.boot);
  }
  if (session.lease && !session.lease->read_id) session.lease->read_id = round_read_id_;
  // A child's read ends its reservation of the addresses (see `UsageProbe`).
  if (role == ClientRole::kChildReplica && context_.is_withdrawing()) return;
  if (session.lease && session.lease->read_id.value_or(UINT64_MAX) <= context_.completed_read_id) {
    LeaseReply reply{session.lease->nonce, now.wall};
    reply.repeated_time_end = context_.clock_history.get_repeated_time_end();
    if (session.lease->read_id != 0) {
      const StateFeed& feed = session.feed;
      if (!context_.has_lost_history && *feed.version <= ledger.state.version &&
          !context_.certifier.contradicts_ledger(*feed.version, feed.digest))
        reply.version = ledger.state.version;
    } else if (context_.is_ready && context_.has_caught_up && !context_.has_forked) {
      // A lower version than in an earlier process would invalidate its `ReplicaLeaseReport`. A
      // faulty leader can withhold a change from this ledger, but not the other follower's hello.
      reply.applied_version =
          std::max(ledger.state.version, context_.certifier.get_chain().newest.version);
    }
    context_.send_message(connection, reply);
    session.lease.reset();
    session.can_defer_lease = role == ClientRole::kRouter && reply.version;
  }
}

void WatchService::detect_lost_history(std::uint64_t term) {
  const Version own_version = context_.ledger.state.version;
  const Version certified_version = context_.certifier.get_chain().newest.version;
  if (history_check_ && (!context_.is_leader || history_check_->term != term ||
                         history_check_->version <= own_version))
    history_check_.reset();
  if (!history_check_ && context_.is_leader && certified_version > own_version)
    history_check_ = {term, context_.consensus.request_read(), certified_version};
  context_.has_lost_history =
      context_.has_forked ||
      (history_check_ && history_check_->read_id <= context_.completed_read_id);
}

BootTime WatchService::poll(std::uint64_t term, std::size_t request_count, BootTime now) {
  const BootTime batch_time = publish_state(request_count, now);
  publish_confirmed_state();
  detect_lost_history(term);
  round_read_id_.reset();
  if (now >= next_round_time_ && std::exchange(has_deferred_leases_, false) && context_.is_leader) {
    round_read_id_ = context_.consensus.request_read();
    next_round_time_ = now + kRenewalRoundInterval;
  }
  return std::min({batch_time, propose_progress(term, now), publisher_.poll(now),
                   has_deferred_leases_ ? next_round_time_ : BootTime::max()});
}

BootTime WatchService::propose_progress(std::uint64_t term, BootTime now) {
  tracker_.observe_ledger(context_.ledger, now);
  const auto reported = witnesses_.poll(term, now);
  if (!context_.is_leader) return BootTime::max();
  const auto result = tracker_.compute_progress(context_.ledger, reported.progress, now);
  if (result.command && proposal_ != std::pair(term, *result.command)) {
    proposal_ = {term, *result.command};
    context_.propose_command(*result.command);
  }
  return std::min(result.next_deadline, reported.next_deadline);
}

}  // namespace zanmere
