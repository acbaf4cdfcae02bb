#include "ledger/core/ledger.h"

#include <boost/pfr/tuple_size.hpp>

#include "alliance/ancestry.h"
#include "base/error.h"
#include "lease/witnesses.h"
#include "ledger/addresses/ownership.h"
#include "ledger/addresses/pending_transfers.h"
#include "ledger/core/editor.h"
#include "ledger/core/seed_lifecycle.h"
#include "tag/constants.h"

namespace zanmere {
namespace {

/// Returns revision 0, from which the first revision is made.
AllianceState make_empty_state(const AllianceSpecification& specification) {
  const AllianceDescriptor& descriptor = specification.descriptor;
  AllianceState state{descriptor.id, descriptor.name, {.incarnation = 1}, descriptor.replicas};
  state.active_version = kNewestVersion;
  state.participants.push_back(
      {ParticipantId{++state.last_identifier}, std::string(kEdgeName), ParticipantKind::kEdge});
  if (specification.parent == nullptr) return state;
  const Participant* child = specification.parent->find_child(descriptor.replicas[0].key);
  if (child == nullptr) {
    throw InputError("alliance {} is not a participant of {}", descriptor.name,
                     specification.parent->name);
  }
  state.parent = specification.parent->get_descriptor();
  state.protected_ranges = specification.parent->protected_ranges;
  state.stages = specification.parent->stages;
  state.delegation = derive_delegation(*specification.parent, *child);
  return state;
}

AuditEntry make_operator_entry(const AllianceState& state, WallTime time, std::string description) {
  return {.revision = state.version.revision,
          .time = time,
          .actor = std::string(kOperatorName),
          .description = std::move(description)};
}

/// Marks the witnesses of `set` that do not run, according to the recovered `state`. Of the
/// replicas that a recovery replaces, any one may still run. Two would be a registry.
void mark_stopped_witnesses(const AllianceState& state, WitnessSet& set) {
  bool has_running_replica = false;
  for (Witness& witness : set.witnesses) {
    if (const auto location = state.find_router(witness.key)) {
      witness.is_switched_off = location->router->is_switched_off;
    } else if (is_replica_witness(witness) && !witness.is_switched_off &&
               !find_replica_slot(state.replicas, witness.key)) {
      witness.is_switched_off = std::exchange(has_running_replica, true);
    }
  }
}

}  // namespace

WitnessSet make_witness_set(const AllianceState& state) {
  return {state.version.revision, list_witnesses(state)};
}

Ledger copy_without_requests(const Ledger& ledger) {
  static_assert(boost::pfr::tuple_size_v<Ledger> == 20, "copy each new field of Ledger here");
  return {.state = ledger.state,
          .confirmed_revision = ledger.confirmed_revision,
          .settled_revision = ledger.settled_revision,
          .witness_sets = ledger.witness_sets,
          .removals = ledger.removals,
          .revoked_keys = ledger.revoked_keys,
          .children = ledger.children,
          .unsettled_grants = ledger.unsettled_grants,
          .settled_grant = ledger.settled_grant,
          .revocation_revision = ledger.revocation_revision,
          .oldest_leased_revision = ledger.oldest_leased_revision,
          .next_branch = ledger.next_branch,
          .reserved_ranges = ledger.reserved_ranges,
          .pending_transfers = ledger.pending_transfers};
}

Ledger create_ledger(const AllianceSpecification& specification) {
  const Ledger empty{make_empty_state(specification)};
  Ledger ledger{
      edit_state(empty, specification.changes, {specification.time, specification.entropy})};
  AllianceState& state = ledger.state;
  update_ownership(empty.state, state);

  const Revision revision = state.version.revision;
  state.quarantines.clear();
  state.transitions.clear();
  for (Participant& participant : state.participants) {
    participant.owned = participant.owned | std::exchange(participant.pending, {});
    for (Router& router : participant.routers) activate_settled_seed(router, revision, revision);
    participant.admission_revision = 0;
    if (participant.kind == ParticipantKind::kAlliance)
      ledger.children[participant.id].settled_grant = revision;
  }
  // Replicas become witnesses only once a member's router runs.
  const bool has_servers = !state.list_server_candidates().empty();
  state.witness_selection =
      select_witnesses(state, [&](const Router& /*router*/) { return has_servers; });
  ledger.confirmed_revision = ledger.settled_revision = revision;
  if (state.delegation) ledger.settled_grant = state.delegation->version;
  ledger.witness_sets.push_back(make_witness_set(state));
  ledger.guard.requires_signatures = true;
  ledger.audit_log.push_back(make_operator_entry(state, specification.time, "alliance init"));
  return ledger;
}

Ledger recover_ledger(Ledger backup, const AllianceState& newest_state, const ReplicaSet& replicas,
                      WallTime time) {
  if (backup.state.version != Version{} && backup.state.id != newest_state.id) {
    throw InputError("the backup belongs to alliance {}, not to {}", format_hex(backup.state.id),
                     format_hex(newest_state.id));
  }
  Ledger ledger{.state = begin_revision(backup.state.version > newest_state.version ? backup.state
                                                                                    : newest_state),
                .revoked_keys = std::move(backup.revoked_keys),
                .audit_log = std::move(backup.audit_log),
                .pending_transfers = std::move(backup.pending_transfers)};
  ledger.reserved_ranges = backup.reserved_ranges;
  // The removals of an older backup may have been confirmed, or undone by an addition.
  if (backup.state.version >= newest_state.version) ledger.removals = std::move(backup.removals);
  AllianceState& state = ledger.state;
  ++state.version.incarnation;
  if (state.active_version >= kProtocolVersion4) {
    // Two recoveries from one state have the same incarnation, but not the same time.
    ledger.next_branch = static_cast<BranchId>(time.time_since_epoch().count());
    state.branches.clear();
    record_branch(state, ledger.next_branch);
  }
  update_pending_transfers(ledger, state);
  // The recovered set may have served any earlier revision, so every confirmation needs it.
  const WitnessSet recovered_set{0, list_witnesses(state)};
  state.replicas = replicas;

  // Nothing is known to be confirmed or settled, here or in any child that has attached.
  ledger.revocation_revision = state.version.revision;
  for (Participant& participant : state.participants) {
    if (participant.kind != ParticipantKind::kAlliance) continue;
    participant.grant_revision = state.version.revision;
    if (participant.admission_revision == 0) ledger.children[participant.id] = {};
  }
  if (state.delegation)
    ledger.unsettled_grants.push_back({state.delegation->version, state.version.revision});
  ledger.witness_sets = state.earlier_witness_sets;
  ledger.witness_sets.push_back(recovered_set);
  for (WitnessSet& set : ledger.witness_sets) mark_stopped_witnesses(state, set);
  if (WitnessSet set = make_witness_set(state); set.witnesses != recovered_set.witnesses) {
    state.earlier_witness_sets = ledger.witness_sets;
    ledger.witness_sets.push_back(std::move(set));
  }
  ledger.audit_head = backup.audit_head;
  ledger.guard = std::move(backup.guard);
  ledger.guard.requires_signatures = true;
  ledger.guard.recovery_time = std::max(time - kTimestampTolerance, WallTime());
  ledger.audit_log.push_back(make_operator_entry(state, time, "registry recover"));
  return ledger;
}

}  // namespace zanmere
