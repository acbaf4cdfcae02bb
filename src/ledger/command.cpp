#include "ledger/command.h"

#include <algorithm>

#include "alliance/access.h"
#include "alliance/state_limits.h"
#include "base/error.h"
#include "base/search.h"
#include "ledger/ownership.h"
#include "ledger/progress.h"
#include "ledger/seed_lifecycle.h"

namespace zanmere {
namespace {

constexpr std::size_t kMaxAuditEntryCount = 100'000;
constexpr std::size_t kMaxRefusalCount = 1'024;
constexpr std::size_t kMaxRevokedKeyCount = 4'096;

template <typename Element>
void append_bounded(std::deque<Element>& elements, Element element, std::size_t limit) {
  elements.push_back(std::move(element));
  if (elements.size() > limit) elements.pop_front();
}

void record_removals(Ledger& ledger, const AllianceState& next) {
  const auto roles = list_client_roles(next);
  std::erase_if(ledger.revoked_keys, [&](const auto& entry) { return roles.contains(entry.key); });
  for (const Participant& participant : ledger.state.participants) {
    const bool is_removed = next.find_participant(participant.id) == nullptr;
    if (is_removed) {
      ledger.removals.push_back({next.version.revision, participant});
      ledger.children.erase(participant.id);
    }
    for (const Router& router : participant.routers) {
      const PublicKey& key = router.descriptor.signing_key;
      if (roles.contains(key)) continue;
      append_bounded(ledger.revoked_keys, {key, participant.id}, kMaxRevokedKeyCount);
      if (!is_removed) ledger.revocation_revision = next.version.revision;
    }
  }
}

void record_witnesses(Ledger& ledger, AllianceState& next) {
  WitnessSet set = make_witness_set(next);
  if (ledger.witness_sets.back().witnesses != set.witnesses) {
    ledger.witness_sets.push_back(std::move(set));
  }
  next.earlier_witness_sets.assign(ledger.witness_sets.begin(), ledger.witness_sets.end() - 1);
}

/// Makes `next` the current state and returns the previous one.
AllianceState commit_revision(Ledger& ledger, AllianceState next) {
  update_ownership(ledger.state, next);
  validate_growth(ledger.state, next);
  record_removals(ledger, next);
  record_witnesses(ledger, next);
  return std::exchange(ledger.state, std::move(next));
}

Completion get_completion(const Change& change) {
  if (std::holds_alternative<AttachParent>(change)) return Completion::kAttached;
  const auto* update = std::get_if<UpdatePrefixes>(&change);
  const bool takes_nothing_from_routers =
      (update != nullptr && update->action == PrefixAction::kAdd) ||
      std::holds_alternative<AddParticipant>(change) || std::holds_alternative<AddRouter>(change) ||
      std::holds_alternative<AddAdministrator>(change) ||
      std::holds_alternative<RevokeAdministrator>(change);
  return takes_nothing_from_routers ? Completion::kSaved : Completion::kConfirmed;
}

bool has_new_pending_ranges(const AllianceState& previous, const AllianceState& state) {
  return std::ranges::any_of(state.participants, [&](const Participant& participant) {
    if (participant.pending.empty()) return false;
    const auto* before = previous.find_participant(participant.id);
    return before == nullptr || !(participant.pending - before->pending).empty();
  });
}

void declare_witness(Ledger& ledger, const DeclareWitness& declaration) {
  for (WitnessSet& set : ledger.witness_sets) {
    if (Witness* witness = find_by(set.witnesses, &Witness::name, declaration.name)) {
      witness->is_switched_off = declaration.is_switched_off;
    }
  }
}

/// Returns the audit entry of the request, which it saves unless it has done so before.
const AuditEntry& save_request(Ledger& ledger, const SubmitRequest& command, const Digest& digest) {
  const ChangeRequest& request = command.request;
  for (const AuditEntry& entry : ledger.audit_log) {
    if (entry.idempotency_key != request.idempotency_key || entry.actor_key != command.actor_key)
      continue;
    if (entry.request_digest == digest) return entry;
    throw InputError("idempotency key {} was used for another request: {}", entry.idempotency_key,
                     entry.description);
  }
  const std::string actor = authorize_request(ledger.state, command.actor_key, request).name;
  const AllianceState previous =
      commit_revision(ledger, edit_state(ledger, request.changes, command.context));

  auto completion =
      has_new_pending_ranges(previous, ledger.state) ? Completion::kAssigned : Completion::kSaved;
  for (const Change& change : request.changes) {
    completion = std::max(completion, get_completion(change));
    if (const auto* declaration = std::get_if<DeclareWitness>(&change))
      declare_witness(ledger, *declaration);
  }
  append_bounded(ledger.audit_log,
                 {ledger.state.version.revision, command.context.time, actor, command.actor_key,
                  describe_changes(request.changes), request.idempotency_key, digest, completion},
                 kMaxAuditEntryCount);
  return ledger.audit_log.back();
}

RequestOutcome apply_request(Ledger& ledger, const SubmitRequest& command) {
  const Digest digest = compute_request_digest(command.actor_key, command.request);
  if (const Refusal* refusal = find_by(ledger.refusals, &Refusal::request_digest, digest)) {
    return {digest, refusal->cause};
  }
  try {
    const AuditEntry& entry = save_request(ledger, command, digest);
    return {digest, std::nullopt, entry.revision, entry.completion};
  } catch (const InputError& error) {
    append_bounded(ledger.refusals, {digest, error.what()}, kMaxRefusalCount);
    return {digest, error.what()};
  }
}

RequestOutcome apply_refusal(Ledger& ledger, const Refusal& refusal) {
  const Digest& digest = refusal.request_digest;
  // Another copy of the request may have been in the log when the leader examined this one.
  if (const AuditEntry* entry = find_by(ledger.audit_log, &AuditEntry::request_digest, digest))
    return {digest, std::nullopt, entry->revision, entry->completion};
  append_bounded(ledger.refusals, refusal, kMaxRefusalCount);
  return {digest, refusal.cause};
}

void apply_progress(Ledger& ledger, const RecordProgress& progress) {
  ledger.confirmed_revision = std::max(ledger.confirmed_revision, progress.confirmed_revision);
  ledger.settled_revision = std::max(ledger.settled_revision, progress.settled_revision);
  ledger.oldest_leased_revision =
      std::max(ledger.oldest_leased_revision, progress.oldest_leased_revision);
  std::erase_if(ledger.removals, [&](const Removal& removal) {
    return removal.revision <= ledger.confirmed_revision;
  });
  auto& sets = ledger.witness_sets;
  while (sets.size() > 1 && sets[1].first_revision <= ledger.confirmed_revision)
    sets.erase(sets.begin());

  if (progress.expired_seeds.empty()) return;
  AllianceState next = begin_revision(ledger.state);
  std::size_t erased_count = 0;
  for (Participant& participant : next.participants) {
    for (Router& router : participant.routers) {
      erased_count += std::erase_if(router.seeds, [&](const Seed& seed) {
        return seed.phase == SeedPhase::kRetiring &&
               std::ranges::count(progress.expired_seeds, SeedReference{router.id, seed.salt}) > 0;
      });
    }
  }
  if (erased_count > 0) commit_revision(ledger, std::move(next));
}

/// Returns whether `keys` can become the replica keys of `child` without taking another's role.
bool are_valid_replica_keys(const AllianceState& state, const Participant& child,
                            const std::vector<PublicKey>& keys) {
  auto roles = list_client_roles(state);
  for (const PublicKey& key : child.replica_keys) roles.erase(key);
  return keys.size() == kReplicaCount && std::ranges::all_of(keys, [&](const PublicKey& key) {
           return roles.emplace(key, ClientRole::kChildReplica).second &&
                  !find_replica_slot(state.replicas, key);
         });
}

bool are_exclusions_within_limits(const AllianceState& state, const Participant& child,
                                  const RangeSet& exclusions) {
  std::size_t total_count = exclusions.get_range_count();
  for (const Participant& sibling : state.participants) {
    if (&sibling != &child) total_count += sibling.reported_exclusions.get_range_count();
  }
  return exclusions.get_range_count() <= kMaxReportedExclusionCount &&
         total_count <= kMaxAcceptedExclusionCount;
}

void apply_report(Ledger& ledger, const RecordReport& command) {
  const std::optional<RecordReport> accepted = accept_report(ledger, command);
  if (!accepted) return;
  const ChildReport& report = accepted->report;
  const Participant* child = ledger.state.find_participant(command.child);
  ledger.children[command.child] = {report.child_version, report.settled_grant.revision};
  if (child->replica_keys == report.replica_keys && child->reported_exclusions == report.exclusions)
    return;
  AllianceState next = begin_revision(ledger.state);
  Participant& updated_child = next.participants[child - ledger.state.participants.data()];
  updated_child.replica_keys = report.replica_keys;
  updated_child.reported_exclusions = report.exclusions;
  commit_revision(ledger, std::move(next));
}

void apply_grant(Ledger& ledger, const ApplyGrant& grant) {
  const AllianceState& state = ledger.state;
  if (!state.parent || state.parent->id != grant.parent.id ||
      state.get_grant_version() != grant.base)
    return;
  const Delegation base = state.delegation.value_or(Delegation{});
  AllianceState next = begin_revision(state);
  next.parent = grant.parent;
  next.protected_ranges =
      apply_delta(state.delegation ? state.protected_ranges : RangeSet{}, grant.protected_ranges);
  next.delegation = {grant.version, apply_delta(base.ranges, grant.ranges),
                     apply_delta(base.assignable, grant.assignable)};
  ledger.unsettled_grants.push_back({grant.version, next.version.revision});
  commit_revision(ledger, std::move(next));
}

void settle_grants(Ledger& ledger) {
  auto& grants = ledger.unsettled_grants;
  if (!ledger.state.delegation) {
    grants.clear();
    ledger.settled_grant = {};
  }
  while (!grants.empty() && is_settled_below(ledger, grants.front().revision)) {
    ledger.settled_grant = grants.front().parent_version;
    grants.erase(grants.begin());
  }
}

/// Ends quarantines and activates seeds whose revision is settled, in one new revision.
void apply_settlement(Ledger& ledger) {
  const auto has_ended = [&](const Quarantine& quarantine) {
    return is_settled_below(ledger, quarantine.revision, quarantine.previous_owner);
  };
  const auto has_settled_seed = [&](const Participant& participant) {
    return std::ranges::any_of(participant.routers, [&](const Router& router) {
      return find_settled_seed(router, ledger.settled_revision) != nullptr;
    });
  };
  if (std::ranges::none_of(ledger.state.quarantines, has_ended) &&
      std::ranges::none_of(ledger.state.participants, has_settled_seed)) {
    return;
  }
  AllianceState next = begin_revision(ledger.state);
  std::erase_if(next.quarantines, has_ended);
  for (Participant& participant : next.participants) {
    for (Router& router : participant.routers) {
      activate_settled_seed(router, ledger.settled_revision, next.version.revision);
    }
  }
  commit_revision(ledger, std::move(next));
}

}  // namespace

std::optional<RecordReport> accept_report(const Ledger& ledger, RecordReport command) {
  const AllianceState& state = ledger.state;
  ChildReport& report = command.report;
  const Participant* child = state.find_participant(command.child);
  if (child == nullptr) return std::nullopt;
  const bool has_new_keys = report.replica_keys != child->replica_keys;
  if (has_new_keys && !are_valid_replica_keys(state, *child, report.replica_keys))
    return std::nullopt;
  const bool is_first = !ledger.children.contains(child->id);
  const ChildProgress progress = is_first ? ChildProgress{} : ledger.children.at(child->id);
  if (report.child_version < progress.child_version) return std::nullopt;

  const Version recorded_grant{state.version.incarnation, progress.settled_grant};
  const bool has_progress = report.settled_grant.incarnation == recorded_grant.incarnation &&
                            report.settled_grant > recorded_grant;
  if (!has_progress) report.settled_grant = recorded_grant;
  if (!are_exclusions_within_limits(state, *child, report.exclusions))
    report.exclusions = child->reported_exclusions;
  if (is_first || has_progress || has_new_keys || report.exclusions != child->reported_exclusions)
    return command;
  return std::nullopt;
}

ApplyGrant make_grant(const AllianceState& state, const AllianceState& parent,
                      const Participant& child) {
  const Delegation base = state.delegation.value_or(Delegation{});
  const Delegation target = derive_delegation(parent, child);
  return {parent.get_descriptor(),
          state.get_grant_version(),
          target.version,
          compute_delta(state.delegation ? state.protected_ranges : RangeSet{},
                        parent.protected_ranges),
          compute_delta(base.ranges, target.ranges),
          compute_delta(base.assignable, target.assignable)};
}

std::optional<RequestOutcome> apply_command(Ledger& ledger, const Command& command) {
  std::optional<RequestOutcome> outcome;
  if (const auto* request = std::get_if<SubmitRequest>(&command)) {
    outcome = apply_request(ledger, *request);
  } else if (const auto* record = std::get_if<RecordRefusal>(&command)) {
    outcome = apply_refusal(ledger, record->refusal);
  } else if (const auto* progress = std::get_if<RecordProgress>(&command)) {
    apply_progress(ledger, *progress);
  } else if (const auto* report = std::get_if<RecordReport>(&command)) {
    apply_report(ledger, *report);
  } else {
    apply_grant(ledger, std::get<ApplyGrant>(command));
  }
  settle_grants(ledger);
  apply_settlement(ledger);
  return outcome;
}

}  // namespace zanmere
