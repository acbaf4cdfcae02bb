#include "cli/repeated_command.h"

#include <nlohmann/json.hpp>

#include "base/error.h"
#include "cli/difference.h"
#include "cli/output.h"
#include "ledger/addresses/attachment.h"
#include "ledger/addresses/claims.h"
#include "procedures/repetition.h"
#include "registry/client/query.h"
#include "registry/services/request_service.h"

namespace zanmere {
namespace {

/// Returns what `request`, whose changes `ledger` has since `revision` or earlier, still waits for.
std::string describe_incompletion(const Ledger& ledger, const ChangeRequest& request,
                                  Revision revision, RangeSet scope) {
  Completion completion = get_min_completion(request);
  for (const Change& change : request.changes) {
    completion = std::max(completion, get_completion(ledger.state, change));
    const auto* addition = std::get_if<AddParticipant>(&change);
    const Participant* child = addition ? ledger.state.find_participant(addition->name) : nullptr;
    if (child != nullptr && child->admission_revision != 0 &&
        has_removed_child_key(ledger.state, child->replica_keys))
      return fmt::format("waiting for alliance {} to attach again", child->name);
  }
  // The parent's withdrawal of a prefix leaves it registered here, but without any effect.
  for (const PrefixUpdateView& update : list_prefix_updates(request.changes)) {
    if (update.action != PrefixAction::kAdd || !ledger.state.delegation) continue;
    for (const Prefix& prefix : update.prefixes) {
      if (!is_assignable(*ledger.state.delegation, prefix))
        return fmt::format("waiting for the parent to delegate {} again", to_string(prefix));
    }
  }
  if (completion != Completion::kSaved && ledger.confirmed_revision < revision)
    return fmt::format("waiting for the witnesses to confirm revision {}", revision);
  return find_wait_reason(ledger, completion >= Completion::kAttached ? revision : 0, scope);
}

bool attaches_alliance(const ChangeRequest& request) {
  return std::ranges::any_of(request.changes, [](const Change& change) {
    return std::holds_alternative<AttachParent>(change);
  });
}

/// Returns whether the audit log has each of the `changes` that is a removal.
bool has_saved_removals(const RegistrySession& session, std::vector<Change> changes) {
  std::erase_if(changes, std::not_fn(is_removal));
  if (changes.empty()) return true;
  std::vector<Change> unmatched = changes;
  const auto match_entry = [&](const AuditEntry& entry) {
    if (!entry.request) return;
    for (const Change& saved : decode_request(*entry.request).changes) {
      std::erase_if(unmatched,
                    [&](const Change& change) { return repeats_removal(change, saved); });
      // A member that has left and joined again may since have been expelled.
      const auto* addition = std::get_if<AddParticipant>(&saved);
      if (addition == nullptr) continue;
      std::ranges::copy_if(changes, std::back_inserter(unmatched), [&](const Change& change) {
        return repeats_removal(change, StartDeparture{.name = addition->name});
      });
    }
  };
  const Ledger ledger =
      session.read_ledger({.include_audit_log = true, .address_scope = RangeSet()}).ledger;
  std::ranges::for_each(ledger.audit_log, match_entry);
  session.open_audit_chain(ledger.audit_head, 0)
      .visit_records([&](const AuditReader::Record& record) { match_entry(record.entry); });
  return unmatched.empty();
}

/// Returns `std::nullopt` if the registry is to decide on `request`, because the leader's state
/// lacks its changes, has saved its idempotency key, or does not permit it.
std::optional<Ledger> read_matching_ledger(const RegistrySession& session,
                                           const ChangeRequest& request,
                                           const std::optional<RangeSet>& scope,
                                           bool checks_audit_log) try {
  LedgerReply reply =
      session.read_ledger({.address_scope = scope, .idempotency_key = request.idempotency_key});
  const AllianceState& state = reply.ledger.state;
  if (reply.saved_revision != 0 || !has_changes(state, request.changes) ||
      (attaches_alliance(request) && !reply.follows_parent))
    return std::nullopt;
  authorize_request(state, session.get_signing_key().public_key, request);
  if (checks_audit_log && !has_saved_removals(session, request.changes)) return std::nullopt;
  return std::move(reply.ledger);
} catch (const InputError&) {
  return std::nullopt;
}

}  // namespace

std::optional<Revision> find_unchanged_revision(const RegistrySession& session,
                                                const ChangeRequest& request) {
  const std::optional<RangeSet> scope = find_change_scope(request.changes);
  std::optional<Revision> revision;
  session.wait_until_met([&]() -> std::string {
    const std::optional<Ledger> ledger =
        read_matching_ledger(session, request, scope, /*checks_audit_log=*/!revision);
    if (!ledger) {
      revision.reset();
      return {};
    }
    if (!revision) revision = ledger->state.version.revision;
    const auto describe_wait = [&](const Ledger& candidate) {
      return describe_incompletion(candidate, request, *revision, scope.value_or(RangeSet()));
    };
    if (std::string reason = describe_wait(*ledger); !reason.empty()) return reason;

    // One faulty replica must not be able to make a removal look done.
    const ReplicaSet replicas = ledger->state.replicas == session.get_descriptor().replicas
                                    ? ledger->state.replicas
                                    : session.read_descriptor().replicas;
    std::size_t agreeing_count = 0;
    for (const auto& answer : query_servers(
             replicas, session.get_signing_key(),
             LedgerRequest{.address_scope = scope, .accepts_follower = true},
             [](const Message&) { return true; }, kQueryTimeout)) {
      const auto* reply = answer ? std::get_if<LedgerReply>(&*answer) : nullptr;
      const auto* redirect = answer ? std::get_if<Redirect>(&*answer) : nullptr;
      const bool is_current = reply != nullptr && reply->ledger.state.version.revision >= *revision;
      if ((is_current && !has_changes(reply->ledger.state, request.changes)) ||
          (redirect != nullptr && redirect->release.supported_version < kFollowerReadVersion)) {
        revision.reset();
        return {};
      }
      agreeing_count += is_current && describe_wait(reply->ledger).empty();
    }
    return agreeing_count >= 2 ? "" : "waiting for a second replica to agree";
  });
  return revision;
}

void print_unchanged(std::string_view subject, Revision revision, bool use_json) {
  if (use_json) return print_json({{"status", "unchanged"}, {"revision", revision}});
  fmt::print("{}{}unchanged at revision {}\n", subject, subject.empty() ? "" : ": ", revision);
}

}  // namespace zanmere
