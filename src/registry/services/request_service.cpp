#include "registry/services/request_service.h"

#include <algorithm>
#include <set>

#include "base/error.h"
#include "base/search.h"
#include "lease/witnesses.h"
#include "ledger/addresses/additions.h"
#include "ledger/addresses/claims.h"
#include "ledger/addresses/ownership.h"
#include "ledger/core/endpoint_approval.h"
#include "ledger/core/preview.h"
#include "ledger/core/removal_limits.h"
#include "registry/consensus/archive.h"

namespace zanmere {
namespace {

/// After this time a request is validated without the answers of other registries.
constexpr std::chrono::seconds kQuestionTimeout{3};
/// New address space waits this long for a registry that runs, but does not answer.
constexpr Duration kSlowRegistryTimeout = kLeaseDuration;
/// The leader tries a request with more changes and prefixes than this before it replicates it.
constexpr std::size_t kMaxUnexaminedItemCount = 1'000;
constexpr std::size_t kAuditPageSize = std::size_t{4} << 20;
/// Administrators of the whole alliance are exempt from these limits. A participant can add at
/// most 7 MiB a day to the audit log.
constexpr RateLimit kChangeRate{.burst_count = 64, .interval = std::chrono::minutes(1)};
constexpr RateLimit kReadRate{.burst_count = 64, .interval = std::chrono::milliseconds(500)};
/// A request from the future would later make `ReplayGuard` refuse its key's genuine requests.
constexpr std::chrono::hours kMaxSigningTimeLead{24};
/// A probe is answered with a certificate if `ReplayGuard` would refuse a clock that lags this
/// much.
constexpr std::chrono::hours kToleratedSigningTimeLag{1};

std::string describe_excess(std::string_view subject, std::string_view events,
                            const RateLimit& limit) {
  return fmt::format("{} exceeds its limit of {} {} at once and then one every {:g} s", subject,
                     limit.burst_count, events,
                     std::chrono::duration<double>(limit.interval).count());
}

ChangeRequest verify_own_request(const SignedRequest& request, const PublicKey& client_key,
                                 const AllianceState& state, WallTime now) {
  if (request.signature.signer != client_key)
    throw InputError("the request is not signed by the key of its connection");
  require_request_version(request, state.active_version);
  RequestStatement statement = verify_request(request, state.id);
  if (statement.time > now + kMaxSigningTimeLead) {
    throw InputError("the requester's clock is more than {} h ahead of the registry's",
                     kMaxSigningTimeLead.count());
  }
  return std::move(statement.request);
}

bool exceeds_delegation(const AllianceState& state, const ChangeRequest& request) {
  const auto is_delegated = [&](const Prefix& prefix) {
    return is_assignable(*state.delegation, prefix);
  };
  const auto exceeds_ranges = [&](const PrefixUpdateView& update) {
    if (update.action < PrefixAction::kShare)
      return !std::ranges::all_of(update.prefixes, is_delegated);
    return !(RangeSet(update.prefixes) - state.delegation->ranges).empty() &&
           update.action != PrefixAction::kUnshare && update.action != PrefixAction::kPassNatively;
  };
  return state.delegation &&
         std::ranges::any_of(list_prefix_updates(request.changes), exceeds_ranges);
}

/// Returns the addresses that `change` names, without validating it.
RangeSet select_named_ranges(const AllianceState& state, const SetStage& change) {
  if (!change.participant) return RangeSet(change.prefixes);
  const Participant* participant = state.find_participant(*change.participant);
  if (participant == nullptr) return {};
  const RangeSet ranges = participant->owned | participant->pending;
  return change.prefixes.empty() ? ranges : ranges & RangeSet(change.prefixes);
}

/// The other reads serve a recovery: they fetch the audit log, a backup or the descriptor.
bool is_listing(const LedgerRequest& request) {
  return !request.include_audit_log && !request.audit_index && !request.needs_certificate;
}

template <typename ChangeType>
bool has_change(const ChangeRequest& request) {
  return std::ranges::any_of(request.changes, [](const Change& change) {
    return std::holds_alternative<ChangeType>(change);
  });
}

/// Returns the siblings of each router that `request` drains and, for a witness server, the others.
std::vector<const Router*> list_drain_dependencies(const AllianceState& state,
                                                   const ChangeRequest& request) {
  std::set<std::string_view> names;
  for (const Change& change : request.changes) {
    const auto* update = std::get_if<UpdateRouter>(&change);
    if (update != nullptr && update->is_drained.value_or(false)) names.insert(update->name);
  }
  if (names.empty()) return {};
  const auto is_drained = [&](const Router* router) {
    return names.contains(router->descriptor.name);
  };
  std::vector<const Router*> dependencies;
  const auto add_group = [&](const std::vector<const Router*>& routers) {
    if (std::ranges::any_of(routers, is_drained))
      std::ranges::remove_copy_if(routers, std::back_inserter(dependencies), is_drained);
  };
  add_group(list_witness_servers(state));
  for (const Participant& participant : state.participants)
    add_group(
        transform_elements(participant.routers, [](const Router& router) { return &router; }));
  return dependencies;
}

std::optional<RequestSession::Question> find_question(const AllianceState& state,
                                                      const ChangeRequest& request) {
  using enum RequestSession::Question;
  if (has_change<ActivateVersion>(request)) return kSupport;
  if (state.delegation && has_change<DetachParent>(request)) return kListing;
  if (enforces_new_addresses(state, request.changes)) return kReachability;
  if (exceeds_delegation(state, request) || (state.delegation && has_change<AttachParent>(request)))
    return kGrant;
  return std::nullopt;
}

}  // namespace

Completion get_min_completion(const ChangeRequest& request) {
  // A recovery asks only the witnesses, and must not restore a revoked administrator.
  return has_change<RevokeAdministrator>(request) ? Completion::kConfirmed : Completion::kSaved;
}

bool RequestService::handle_message(ConnectionId connection, const PublicKey& client_key,
                                    RequestSession& session, Message& message, Instant now) {
  auto* change = std::get_if<SignedRequest>(&message);
  auto* read = std::get_if<LedgerRequest>(&message);
  if (change == nullptr && read == nullptr) return false;
  if (!std::holds_alternative<std::monostate>(session.phase))
    throw InputError("a request is already in progress");
  const bool is_local_read = read != nullptr && read->accepts_follower && context_.is_ready;
  if ((!context_.is_leader && !is_local_read) ||
      (context_.has_lost_history && (read == nullptr || is_listing(*read))) ||
      (read != nullptr && !context_.certifier.is_verified())) {
    // See `RegistryClient::read_descriptor`.
    if (read != nullptr && read->needs_certificate) {
      context_.send_message(connection, ReplicaHello{.chain = context_.certifier.get_chain(),
                                                     .release = get_own_release()});
    }
    context_.send_message(connection, context_.redirect);
  } else if (change != nullptr) {
    start_change(connection, client_key, session, std::move(*change), now);
  } else {
    start_read(connection, client_key, session, std::move(*read), now);
  }
  return true;
}

void RequestService::start_read(ConnectionId connection, const PublicKey& client_key,
                                RequestSession& session, LedgerRequest request, Instant now) {
  const bool is_administrator = context_.find_role(client_key) == ClientRole::kAdministrator;
  RateLimiter<PublicKey>& limiter = request.is_probe ? probes_ : reads_;
  if (!is_administrator && !limiter.take_token(client_key, kReadRate, now.boot)) {
    return context_.send_message(connection,
                                 Redirect{.reason = describe_excess("the key", "reads", kReadRate),
                                          .release = get_own_release()});
  }
  if (request.accepts_follower) {
    return context_.send_message(
        connection, make_ledger_reply({0, {.address_scope = request.address_scope}}, now.boot));
  }
  if (is_administrator && !request.previewed_changes.empty())
    return examine_request(client_key, session, {{.changes = std::move(request.previewed_changes)}},
                           now);
  if (!is_administrator) {
    request.include_audit_log = false;
    request.audit_index.reset();
  }
  if (request.is_probe) {
    const WallTime signing_time =
        mesh_.get_clocks().get_corrected_time(now) - kToleratedSigningTimeLag;
    request.needs_certificate = context_.ledger.state.active_version >= kProtocolVersion4 &&
                                context_.ledger.guard.may_be_replay({client_key, "", signing_time});
  }
  std::optional<std::uint64_t> traffic_query;
  if (is_administrator && request.surveyed_change) {
    const AllianceState& state = context_.ledger.state;
    traffic_query = context_.traffic_probe.start_query(
        state, select_named_ranges(state, *request.surveyed_change), now.boot);
  }
  std::optional<std::uint64_t> health_query;
  if (request.needs_health && !traffic_query) {
    const auto can_answer = [&, watchers = list_watchers_()](const PublicKey& key) {
      return watchers.contains(key) &&
             get_or_default(context_.versions.releases, key).supported_version >=
                 kRouterHealthVersion;
    };
    health_query =
        context_.health_probe.start_query(context_.ledger.state, client_key, can_answer, now.boot);
  }
  session.phase = RequestSession::Reading{context_.consensus.request_read(), std::move(request),
                                          std::nullopt, traffic_query, health_query};
}

void RequestService::start_change(ConnectionId connection, const PublicKey& client_key,
                                  RequestSession& session, SignedRequest signed_request,
                                  Instant now) {
  ChangeRequest request;
  Actor actor;
  try {
    // These checks keep unauthorized requests out of the log. The binding ones are made on commit.
    request = verify_own_request(signed_request, client_key, context_.ledger.state,
                                 mesh_.get_clocks().get_median_time(now));
    actor = authorize_request(context_.ledger.state, client_key, request);
  } catch (const InputError& error) {
    return context_.send_message(connection,
                                 ChangeReply{.detail = error.what(), .is_unrecorded = true});
  }
  if (actor.participant && !changes_.take_token(*actor.participant, kChangeRate, now.boot)) {
    const std::string cause = describe_excess("the participant", "changes", kChangeRate);
    return context_.send_message(connection, ChangeReply{ChangeStatus::kThrottled, 0, cause});
  }
  examine_request(client_key, session, {std::move(request), std::move(signed_request)}, now);
}

void RequestService::examine_request(const PublicKey& client_key, RequestSession& session,
                                     VerifiedRequest verified, Instant now) {
  if (verified.signed_request &&
      (usage_.is_reserved(verified.request.changes) || !scan_audit_log(verified.request.changes))) {
    session.phase = RequestSession::Deferred{std::move(verified)};
    return;
  }
  auto question = find_question(context_.ledger.state, verified.request);
  const auto barrier = replacements_.propose_barrier(verified.request.changes);
  if (barrier) verified.barrier = *barrier;
  // After an election, running routers need a moment to find the leader.
  if (!question && (!list_offline_routers(verified.request, now.boot).empty() || barrier))
    question = RequestSession::Question::kPresence;
  const RangeSet losses = find_guarded_losses(context_.ledger, verified.request.changes);
  verified.has_guarded_losses = !losses.empty();
  verified.cancelled_prefixes =
      list_cancelled_prefixes(context_.ledger.state, verified.request.changes);
  const bool probes_witnesses =
      WitnessProbe::is_required(context_.ledger, verified.request.changes);
  if (probes_witnesses) context_.witness_probe.start_probe(context_.ledger, now.boot);
  if (!question && losses.empty() && !probes_witnesses)
    return conclude_request(client_key, session, std::move(verified),
                            {mesh_.get_clocks().get_corrected_time(now)});
  RequestSession::Asking asking{std::move(verified), now.boot, question};
  if (!losses.empty()) asking.usage_query = usage_.start_query(losses, now.boot);
  if (question == RequestSession::Question::kReachability) {
    asking.round = probe_.start_round();
  } else if (question) {
    parent_.request_read(now.boot);
  }
  session.phase = std::move(asking);
}

bool RequestService::scan_audit_log(const std::vector<Change>& changes) {
  const AllianceState& state = context_.ledger.state;
  const Archive& archive = context_.consensus.get_archive();
  const auto is_complete = [&] {
    return relaxations_.get_entry_count() >= archive.get_record_count();
  };
  if (!SelfRelaxationScanner::is_required(state, changes) || is_complete()) return true;
  const ArchivePage page = archive.read_page(relaxations_.get_entry_count(), kAuditPageSize);
  for (const ArchiveRecord& record : page.records)
    relaxations_.scan_entry(state, decode_audit_entry(record.value));
  return is_complete();
}

bool RequestService::collect_answers(const RequestSession::Asking& asking,
                                     ChangeContext& change_context, BootTime now) const {
  change_context.absent_witnesses = list_offline_routers(asking.request.request, now);
  if (!asking.question) return true;
  if (replacements_.find_error(asking.request.request.changes, asking.request.barrier))
    return false;
  if (asking.question == RequestSession::Question::kPresence)
    return change_context.absent_witnesses.empty();
  if (asking.question == RequestSession::Question::kSupport)
    return find_activation_error(context_.ledger, context_.versions, list_watchers_(),
                                 asking.request.request.changes)
        .empty();
  if (asking.question == RequestSession::Question::kGrant)
    return parent_.has_grants_until(asking.arrival_time);
  if (asking.question == RequestSession::Question::kListing) {
    change_context.parent_status = parent_.get_status_since(asking.arrival_time);
    return change_context.parent_status != ParentStatus::kUnreachable;
  }
  change_context.unreachable_children = probe_.list_silent_children(asking.round);
  return change_context.unreachable_children.empty();
}

bool RequestService::has_timed_out(const RequestSession::Asking& asking, BootTime now) const {
  if (now < asking.arrival_time + kQuestionTimeout) return false;
  // The answers to a usage query expire, so a request with one cannot wait longer.
  return asking.question != RequestSession::Question::kReachability || asking.usage_query ||
         now >= asking.arrival_time + kSlowRegistryTimeout ||
         probe_.list_silent_children(asking.round).empty() ||
         !probe_.list_unreachable_children(asking.round, now).empty();
}

std::vector<RouterId> RequestService::list_offline_routers(const ChangeRequest& request,
                                                           BootTime now) const {
  std::vector<const Router*> routers = list_drain_dependencies(context_.ledger.state, request);
  if (routers.empty()) return {};
  const auto watchers = list_watchers_();
  std::erase_if(routers, [&](const Router* router) {
    const PublicKey& key = router->descriptor.signing_key;
    return watchers.contains(key) && !context_.is_silent(key, now);
  });
  return transform_elements(routers, &Router::id);
}

void RequestService::conclude_request(const PublicKey& client_key, RequestSession& session,
                                      VerifiedRequest verified, ChangeContext change_context,
                                      const AddressUsage& usage) {
  const ChangeRequest& request = verified.request;
  change_context.entropy = entropy_ = compute_digest(entropy_);
  change_context.checks_name_case = true;
  if (verified.signed_request &&
      SelfRelaxationScanner::is_required(context_.ledger.state, request.changes)) {
    // Only the entries that were saved after `examine_request` are left.
    while (!scan_audit_log(request.changes)) {
    }
    change_context.self_relaxations = relaxations_.list_relaxations(context_.ledger.state);
  }
  const auto watchers = list_watchers_();
  std::optional<std::string> refusal;
  try {
    const std::string cause =
        find_activation_error(context_.ledger, context_.versions, watchers, request.changes);
    if (!cause.empty()) throw InputError("{}", cause);
    if (const auto error = replacements_.find_error(request.changes, verified.barrier))
      throw InputError("{}", *error);
    parent_.validate_replacements(request.changes);
    validate_removal_backlog(context_.ledger, request.changes);
    refuse_foreign_endpoints(context_.ledger.state, client_key, request.changes);
    // Any other cause of refusal takes precedence.
    if (!verified.signed_request || usage.may_be_used() ||
        needs_preview(context_.ledger.state, request.changes) ||
        request.changes.size() + count_prefixes(request) > kMaxUnexaminedItemCount)
      preview_changes(context_.ledger, request.changes, change_context);
    refuse_disconnection(context_.ledger.state, usage);
  } catch (const InputError& error) {
    refusal = error.what();
  }
  if (!verified.signed_request) {
    session.phase = RequestSession::Reading{
        context_.consensus.request_read(), {.address_scope = RangeSet()}, refusal};
    return;
  }
  const Digest digest = compute_request_digest(client_key, request);
  session.phase = RequestSession::Proposed{digest, get_min_completion(request)};
  if (refusal) {
    return context_.propose_command(
        RecordRefusal{{digest, *refusal}, client_key, request.idempotency_key});
  }
  replacements_.record_proposal(request.changes, digest);
  change_context.cancelled_prefixes = std::move(verified.cancelled_prefixes);
  context_.propose_command(
      RequestProposal{std::move(*verified.signed_request), std::move(change_context)});
  if (verified.has_guarded_losses) {
    const ConsensusStatus& status = context_.consensus.get_status();
    context_.withdrawal_position = {status.term, status.proposed_index};
  }
}

void RequestService::handle_outcome(RequestSession& session, const RequestOutcome& outcome) {
  const auto* proposed = std::get_if<RequestSession::Proposed>(&session.phase);
  if (proposed == nullptr || proposed->request_digest != outcome.request_digest) return;
  RequestSession::Applied applied{outcome};
  applied.outcome.completion = std::max(outcome.completion, proposed->min_completion);
  session.phase = std::move(applied);
}

void RequestService::handle_leadership_loss(ConnectionId connection, RequestSession& session) {
  if (std::holds_alternative<std::monostate>(session.phase)) return;
  context_.send_message(connection, context_.redirect);
  session = {};
}

bool RequestService::serve_session(ConnectionId connection, const PublicKey& client_key,
                                   RequestSession& session, Instant now) {
  if (const auto* reading = std::get_if<RequestSession::Reading>(&session.phase)) {
    if (!context_.find_role(client_key)) return false;
    const Revision min_revision =
        reading->request.is_probe ? 0 : context_.ledger.state.version.revision;
    if (reading->read_id > context_.completed_read_id ||
        (reading->request.needs_certificate && !context_.is_certified(min_revision)))
      return true;
    std::optional<TrafficSurvey> survey;
    if (reading->traffic_query) {
      survey = context_.traffic_probe.take_survey(*reading->traffic_query, now.boot);
      if (!survey) return true;
    }
    std::optional<std::vector<HealthRecord>> health_records;
    if (reading->health_query) {
      health_records = context_.health_probe.take_records(*reading->health_query, now.boot);
      if (!health_records) return true;
    }
    LedgerReply reply = make_ledger_reply(*reading, now.boot);
    reply.survey = std::move(survey);
    reply.health_records = std::move(health_records);
    if (const std::string& key = reading->request.idempotency_key; !key.empty()) {
      if (const auto entry = context_.find_saved_request(client_key, key))
        reply.saved_revision = entry->revision;
    }
    context_.send_message(connection, Message(std::move(reply)));
    session = {};
  } else if (auto* deferred = std::get_if<RequestSession::Deferred>(&session.phase)) {
    examine_request(client_key, session, std::move(deferred->request), now);
  } else if (auto* asking = std::get_if<RequestSession::Asking>(&session.phase)) {
    ChangeContext change_context{mesh_.get_clocks().get_corrected_time(now)};
    const auto usage =
        asking->usage_query ? usage_.find_usage(*asking->usage_query) : AddressUsage{};
    const bool awaits_witnesses =
        WitnessProbe::is_required(context_.ledger, asking->request.request.changes) &&
        context_.witness_probe.delays_change(
            context_.ledger, asking->arrival_time,
            [&, watchers = list_watchers_()](const PublicKey& key) {
              return !watchers.contains(key) || context_.is_silent(key, now.boot);
            },
            now.boot);
    // This process has been paused. The client repeats its request on a new connection.
    if (!usage) {
      handle_leadership_loss(connection, session);
    } else if (asking->request.signed_request &&
               usage_.is_reserved(asking->request.request.changes)) {
      session.phase = RequestSession::Deferred{std::move(asking->request)};
    } else if ((collect_answers(*asking, change_context, now.boot) &&
                usage->unanswered_children.empty() && !awaits_witnesses) ||
               has_timed_out(*asking, now.boot)) {
      conclude_request(client_key, session, std::move(asking->request), std::move(change_context),
                       *usage);
    }
  } else if (auto* applied = std::get_if<RequestSession::Applied>(&session.phase)) {
    // Routers get a change only with a second replica's signature.
    if (!applied->outcome.refusal && !context_.is_certified(applied->outcome.revision)) return true;
    const ChangeReply reply = make_change_reply(*applied);
    if (std::exchange(applied->last_reply, reply) != reply)
      context_.send_message(connection, reply);
    if (reply.status != ChangeStatus::kSaved) session = {};
  }
  return !std::holds_alternative<std::monostate>(session.phase);
}

ChangeReply RequestService::make_change_reply(RequestSession::Applied& applied) const {
  const RequestOutcome& outcome = applied.outcome;
  if (outcome.refusal) return {ChangeStatus::kRefused, 0, *outcome.refusal};
  auto wait =
      describe_wait(context_.ledger, context_.positions, outcome.revision, outcome.completion);
  // The end of a quarantine, or a grant, gives the addresses their owner in a later revision.
  if (!wait && outcome.completion == Completion::kSettled) {
    if (!applied.assignment_revision)
      applied.assignment_revision = context_.ledger.state.version.revision;
    wait =
        describe_settlement_wait(context_.ledger, context_.positions, *applied.assignment_revision);
  }
  // After a removal by the parent, the ledger still has the previous delegation.
  if (!wait && outcome.completion == Completion::kAttached && context_.ledger.state.parent &&
      !parent_.can_apply_grants())
    wait = describe_missing_delegation(context_.ledger.state);
  if (outcome.completion == Completion::kAttached && parent_.get_attachment_conflict())
    wait = parent_.get_attachment_conflict();
  return {wait ? ChangeStatus::kSaved : ChangeStatus::kComplete, outcome.revision,
          wait.value_or("")};
}

LedgerReply RequestService::make_ledger_reply(const RequestSession::Reading& reading,
                                              BootTime now) const {
  const LedgerRequest& request = reading.request;
  if (request.is_probe) {
    // The successions let a client with an old descriptor trust the present replicas' receipts.
    if (!request.needs_certificate)
      return {{.proof = {{context_.certifier.get_chain().successions}}}};
    const SignedState& certified = *context_.certifier.get_state();
    return {{.proof = {{certified.successions, certified.certificate}}}};
  }
  const Ledger& ledger = context_.ledger;
  LedgerReply reply{request.include_audit_log ? ledger : copy_without_requests(ledger)};
  reply.refusal = reading.refusal;
  reply.ledger.proof = {context_.certifier.get_chain()};
  if (request.audit_index) {
    ArchivePage page =
        context_.consensus.get_archive().read_page(*request.audit_index, kAuditPageSize);
    for (ArchiveRecord& record : page.records)
      reply.audit_records.push_back(std::move(record.value));
  }
  if (request.address_scope)
    reply.ledger.state = restrict_state(std::move(reply.ledger.state), *request.address_scope);
  const auto watchers = list_watchers_();
  visit_routers(ledger.state, [&](const Router& router) {
    const auto watcher = watchers.find(router.descriptor.signing_key);
    if (watcher == watchers.end()) return;
    reply.routers.push_back({.name = router.descriptor.name,
                             .version = watcher->second,
                             .is_silent = context_.is_silent(watcher->first, now)});
  });
  reply.release = get_own_release();
  reply.node_releases = context_.versions.releases;
  reply.follows_parent = parent_.can_apply_grants() && !parent_.get_attachment_conflict();
  return reply;
}

}  // namespace zanmere
