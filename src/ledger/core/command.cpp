#include "ledger/core/command.h"

#include <algorithm>

#include "alliance/ancestry.h"
#include "alliance/state_limits.h"
#include "base/error.h"
#include "base/search.h"
#include "lease/witnesses.h"
#include "ledger/addresses/attachment.h"
#include "ledger/addresses/departures.h"
#include "ledger/addresses/disconnection.h"
#include "ledger/addresses/imports.h"
#include "ledger/addresses/ownership.h"
#include "ledger/addresses/pending_transfers.h"
#include "ledger/addresses/transition_progress.h"
#include "ledger/core/departed_keys.h"
#include "ledger/core/endpoint_approval.h"
#include "ledger/core/hierarchy.h"
#include "ledger/core/migration.h"
#include "ledger/core/seed_lifecycle.h"
#include "ledger/progress/progress.h"
#include "ledger/progress/witness_sets.h"

namespace zanmere {
namespace {

/// Version 0.1 kept this many entries. Its log is replayed by that rule, so that replicas whose
/// snapshots differ in age start the same audit chain.
constexpr std::size_t kMaxUnsignedEntryCount = 100'000;
constexpr std::size_t kMaxRefusalCount = 1'024;
constexpr std::size_t kMaxRevokedKeyCount = 4'096;

void record_removals(Ledger& ledger, AllianceState& next) {
  const auto roles = list_client_roles(next);
  std::erase_if(ledger.revoked_keys, [&](const auto& entry) { return roles.contains(entry.key); });
  for (const Participant& participant : ledger.state.participants) {
    const bool is_removed = next.find_participant(participant.id) == nullptr;
    if (is_removed) {
      ledger.removals.push_back({next.version.revision, participant});
      if (ledger.children.erase(participant.id) > 0 && next.active_version >= kProtocolVersion4) {
        for (const PublicKey& key : participant.replica_keys)
          append_bounded(next.removed_child_keys, truncate_key(key), kMaxRevokedKeyCount);
      }
    }
    for (const Router& router : participant.routers) {
      const PublicKey& key = router.descriptor.signing_key;
      if (roles.contains(key)) continue;
      append_bounded(ledger.revoked_keys, {key, participant.id}, kMaxRevokedKeyCount);
      if (!is_removed) ledger.revocation_revision = next.version.revision;
    }
    if (participant.has_left()) record_departure(ledger, &participant);
  }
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
AuditEntry save_request(Ledger& ledger, const SubmitRequest& command, const Digest& digest,
                        const AuditLookup& find_record) {
  const ChangeRequest& request = command.request;
  if (const auto entry =
          find_audit_entry(ledger, find_record, command.actor_key, request.idempotency_key)) {
    // The digest in an unsigned entry is that of an earlier encoding.
    if (entry->request_digest == digest ||
        (!entry->request && entry->description == describe_changes(request.changes)))
      return *entry;
    throw InputError("{}", describe_key_conflict(entry->idempotency_key, describe_entry(*entry)));
  }
  if (command.may_be_replay) {
    throw InputError(
        "the request may be a replay, because it was signed before a recovery or long before "
        "other requests of its key: check this host's clock and use a new idempotency key");
  }
  const std::string actor =
      authorize_request(ledger.state, command.actor_key, request, command.router_scope).name;
  refuse_late_cancellation(ledger.state, request.changes, command.context.cancelled_prefixes);
  AllianceState next = edit_state(ledger, request.changes, command.context);
  record_endpoint_approvals(ledger.state, next, command.actor_key, request.changes);
  track_self_relaxation(ledger.state, next, command.actor_key, request.changes);
  const AllianceState previous = commit_revision(ledger, std::move(next));

  track_transfers(ledger, request.changes);
  const bool is_unfinished = track_request(ledger.state, request.changes);
  auto completion = is_unfinished || has_new_pending_ranges(previous, ledger.state)
                        ? Completion::kAssigned
                        : Completion::kSaved;
  for (const Change& change : request.changes) {
    completion = std::max(completion, get_completion(previous, change));
    if (adds_removed_child(ledger, change)) completion = Completion::kAdmitted;
    if (const auto* declaration = std::get_if<DeclareWitness>(&change))
      declare_witness(ledger, *declaration);
    if (const auto* removal = std::get_if<RemoveParticipant>(&change); removal && removal->has_left)
      record_departure(ledger, previous.find_participant(removal->name));
  }
  const bool stores_text =
      !command.signed_request || previous.active_version < kRollingUpgradeVersion;
  append_bounded(ledger.audit_log,
                 {ledger.state.version.revision, command.context.time, actor, command.actor_key,
                  stores_text ? describe_changes(request.changes) : "", request.idempotency_key,
                  digest, completion, command.signed_request},
                 command.signed_request ? SIZE_MAX : kMaxUnsignedEntryCount);
  return ledger.audit_log.back();
}

RequestOutcome apply_request(Ledger& ledger, const SubmitRequest& command,
                             const AuditLookup& find_record) {
  const Digest digest = compute_request_digest(command.actor_key, command.request);
  if (const Refusal* refusal = find_by(ledger.refusals, &Refusal::request_digest, digest)) {
    return {digest, refusal->cause};
  }
  try {
    const AuditEntry entry = save_request(ledger, command, digest, find_record);
    return {digest, std::nullopt, entry.revision, entry.completion};
  } catch (const InputError& error) {
    append_bounded(ledger.refusals, {digest, error.what()}, kMaxRefusalCount);
    return {digest, error.what()};
  }
}

RequestOutcome apply_refusal(Ledger& ledger, const RecordRefusal& command,
                             const AuditLookup& find_record) {
  const Refusal& refusal = command.refusal;
  const Digest& digest = refusal.request_digest;
  // Another copy of the request may have been in the log when the leader examined this one.
  const auto entry =
      find_audit_entry(ledger, find_record, command.actor_key, command.idempotency_key);
  if (entry && entry->request_digest == digest)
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

  const bool has_new_selection =
      progress.witness_selection && progress.witness_selection != ledger.state.witness_selection;
  const bool settles_activation =
      ledger.state.unsettled_activation &&
      ledger.state.unsettled_activation->revision <= ledger.settled_revision;
  if (progress.expired_seeds.empty() && !has_new_selection && !settles_activation) return;
  AllianceState next = begin_revision(ledger.state);
  if (settles_activation) next.unsettled_activation.reset();
  if (has_new_selection) apply_selection(next, *progress.witness_selection);
  std::size_t erased_count = 0;
  visit_routers(next, [&](Router& router) {
    erased_count += std::erase_if(router.seeds, [&](const Seed& seed) {
      return seed.phase == SeedPhase::kRetiring &&
             std::ranges::count(progress.expired_seeds, SeedReference{router.id, seed.salt}) > 0;
    });
  });
  if (erased_count > 0 || has_new_selection || settles_activation)
    commit_revision(ledger, std::move(next));
}

void settle_grants(Ledger& ledger) {
  auto& grants = ledger.unsettled_grants;
  if (!ledger.state.delegation) {
    grants.clear();
    ledger.settled_grant = {};
  }
  while (!grants.empty() && is_settled_below(ledger, grants.front().revision) &&
         !awaits_owner_switch(ledger, grants.front().revision)) {
    ledger.settled_grant = grants.front().parent_version;
    grants.erase(grants.begin());
  }
}

void upgrade_rules(Ledger& ledger) {
  if (ledger.state.active_version >= kLifeCycleVersion) return;
  AllianceState next = begin_revision(ledger.state);
  next.active_version = kLifeCycleVersion;
  commit_revision(ledger, std::move(next));
}

/// Ends quarantines and transitions and activates seeds, in one new revision. Returns false if none
/// is due.
bool apply_settlement(Ledger& ledger, const RecordObservations& observations = {}) {
  const auto has_ended = [&](const Quarantine& quarantine) {
    return has_quarantine_ended(ledger, quarantine);
  };
  const auto has_settled_seed = [&](const Participant& participant) {
    return std::ranges::any_of(participant.routers, [&](const Router& router) {
      return find_settled_seed(router, ledger.settled_revision) != nullptr;
    });
  };
  std::optional<AllianceState> advanced = end_transitions(ledger, observations);
  if (!advanced && std::ranges::none_of(ledger.state.quarantines, has_ended) &&
      std::ranges::none_of(ledger.state.participants, has_settled_seed)) {
    return false;
  }
  AllianceState next = advanced ? std::move(*advanced) : begin_revision(ledger.state);
  std::erase_if(next.quarantines, has_ended);
  visit_routers(next, [&](Router& router) {
    activate_settled_seed(router, ledger.settled_revision, next.version.revision);
  });
  commit_revision(ledger, std::move(next));
  return true;
}

bool withdraw_drained_prefixes(Ledger& ledger) {
  std::optional<AllianceState> next = conclude_draining(ledger.state);
  if (next) commit_revision(ledger, std::move(*next));
  return next.has_value();
}

}  // namespace

Completion get_completion(const AllianceState& previous, const Change& change) {
  if (std::holds_alternative<AttachParent>(change)) return Completion::kAttached;
  const auto* update = std::get_if<UpdatePrefixes>(&change);
  const bool adds_prefixes = update != nullptr && update->action == PrefixAction::kAdd;
  if (update != nullptr && !adds_prefixes &&
      (update->is_import || update->action == PrefixAction::kPassNatively))
    return Completion::kSettled;
  if (adds_prefixes && previous.active_version >= kProtocolVersion4) {
    // A participant that has routers may use the prefixes as soon as the request is complete.
    const Participant* participant = previous.find_participant(update->participant);
    if (participant != nullptr && !participant->routers.empty()) return Completion::kSettled;
  }
  const bool takes_nothing_from_routers = adds_prefixes ||
                                          std::holds_alternative<AddParticipant>(change) ||
                                          std::holds_alternative<AddRouter>(change) ||
                                          std::holds_alternative<AddAdministrator>(change) ||
                                          std::holds_alternative<RevokeAdministrator>(change);
  return takes_nothing_from_routers ? Completion::kSaved : Completion::kConfirmed;
}

AllianceState commit_revision(Ledger& ledger, AllianceState next) {
  start_stage_alignment(ledger.state, next);
  update_ownership(ledger.state, next);
  discard_unreported_exclusions(ledger.state, next);
  update_unfinished_requests(next);
  validate_growth(ledger.state, next);
  update_pending_transfers(ledger, next);
  record_removals(ledger, next);
  record_witnesses(ledger, next);
  record_branch(next, ledger.next_branch);
  return std::exchange(ledger.state, std::move(next));
}

std::optional<RequestOutcome> apply_command(Ledger& ledger, const Command& command,
                                            const AuditLookup& find_record) {
  std::optional<RequestOutcome> outcome;
  if (const auto* request = std::get_if<SubmitRequest>(&command)) {
    outcome = apply_request(ledger, *request, find_record);
  } else if (const auto* record = std::get_if<RecordRefusal>(&command)) {
    outcome = apply_refusal(ledger, *record, find_record);
  } else if (const auto* progress = std::get_if<RecordProgress>(&command)) {
    apply_progress(ledger, *progress);
  } else if (const auto* report = std::get_if<RecordReport>(&command)) {
    apply_report(ledger, *report);
  } else if (const auto* observations = std::get_if<RecordObservations>(&command)) {
    apply_settlement(ledger, *observations);
  } else if (std::holds_alternative<UpgradeRules>(command)) {
    upgrade_rules(ledger);
  } else {
    apply_grant(ledger, std::get<ApplyGrant>(command));
  }
  settle_grants(ledger);
  while (apply_settlement(ledger) || advance_departures(ledger) ||
         withdraw_drained_prefixes(ledger)) {
  }
  return outcome;
}

}  // namespace zanmere
