// The operations of `Administration` that back up and recover a registry.

#include "alliance/ancestry.h"
#include "base/search.h"
#include "ledger/core/ledger_encoder.h"
#include "registry/recovery/recovery.h"
#include "simulation/administration.h"

namespace zanmere::simulation {
namespace {

/// Only borders answer, because all replicas are lost.
WitnessAnswer query_witness(Federation& federation, const Alliance& alliance,
                            const ServerAddress& address, const AllianceDescriptor& trusted) {
  const auto* router = dynamic_cast<RouterHost*>(&federation.network.get_host(address.endpoint));
  if (router == nullptr || !router->is_running() || router->is_paused() ||
      federation.scheduler.draw_boolean(10))
    return {};
  const Side side = find_by(router->get_sides(), &RouterSide::alliance, &alliance)->side;
  const std::vector<AllianceAgentStatus> statuses = router->get_status();
  const AllianceAgentStatus& status = *find_by(statuses, &AllianceAgentStatus::side, side);
  if (!status.state) return {};
  try {
    verify_chain({status.state->successions, status.state->certificate}, trusted);
  } catch (const InputError&) {
    // As in `fetch_witness_states`. A replica that has been replaced may have signed the state.
    return {};
  }
  const Instant now = router->read_clock();
  return {.state = status.state,
          .has_fresh_lease = !Authorization{status.lease_deadline}.is_renewal_overdue(now),
          .is_attesting = status.is_attesting,
          .clock_offset = now.wall - alliance.administrator.read_clock().wall};
}

RecoveredState find_state(Federation& federation, const Alliance& alliance, const Ledger& backup) {
  return find_newest_state(
      {.descriptor = alliance.descriptor,
       .backup = backup.state,
       .backup_chain = backup.proof.chain},
      [&](const std::vector<ServerAddress>& addresses, const AllianceDescriptor& trusted) {
        return transform_elements(addresses, [&](const ServerAddress& address) {
          return query_witness(federation, alliance, address, trusted);
        });
      });
}

std::optional<AuditEntry> find_request(const Alliance& alliance,
                                       const std::string& idempotency_key) {
  const auto find_record = [&](const Digest& key) {
    const auto* record = find_by(alliance.history.get_audit_records(), &ArchiveRecord::key, key);
    return record != nullptr ? std::optional(record->value) : std::nullopt;
  };
  return find_audit_entry(alliance.history.get_newest_ledger(), find_record,
                          alliance.administrator.key.public_key, idempotency_key);
}

}  // namespace

void Administration::back_up_registry(const Alliance& alliance) {
  const History& history = alliance.history;
  Backup& backup = backups_[&alliance] = {history.get_newest_ledger(), history.get_audit_records()};
  backup.ledger.proof = {{history.successions}};
}

void Administration::recover_registry(Alliance& alliance) {
  if (!alliance.begin_disk_fault(*alliance.replicas[0]) ||
      alliance.get_state().replicas != alliance.descriptor.replicas)
    return;
  const Backup& backup = backups_.at(&alliance);
  RecoveredState newest = find_state(federation_, alliance, backup.ledger);
  if (!newest.risk.empty()) {
    // The operator forces a recovery only with the disk of a replica that has every revision.
    back_up_registry(alliance);
    newest = find_state(federation_, alliance, backup.ledger);
  }
  const Revision revision = newest.state.version.revision;
  scheduler_.trace_event("{} is recovered with revision {}, from {}", alliance.descriptor.name,
                         revision, newest.origin);
  require_that(!alliance.history.get_confirmation_time(revision + 1),
               "P4: the recovery of {} loses a confirmed revision", alliance.descriptor.name);
  scheduler_.count_event("recoveries");
  if (backup.ledger.state.version < newest.state.version)
    scheduler_.count_event("recoveries from an old backup");
  if (newest.state.version < alliance.get_state().version)
    scheduler_.count_event("recoveries that lose revisions");

  const Ledger ledger =
      make_recovered_ledger(backup.ledger, newest, alliance.descriptor, newest.state.replicas,
                            alliance.administrator.read_clock().wall);
  alliance.descriptor = describe_first_ledger(ledger);
  MemoryLogStore store;
  std::vector<ArchiveRecord> records = backup.audit_records;
  create_group(store, encode_ledger(ledger), [&] { return std::exchange(records, {}); });
  for (ReplicaHost* replica : alliance.replicas) {
    replica->stop_process();
    replica->descriptor = alliance.descriptor;
    replica->backup = replica->store.log = store.log;
    scheduler_.call_after(scheduler_.draw_duration(0s, 5s),
                          [replica] { replica->start_process(); });
  }
  alliance.administrator.known_position = get_position(ledger.state);
  repeat_lost_requests(alliance, revision);
  alliance.history.record_recovery(ledger, backup.audit_records);
  std::erase_if(outcomes_[&alliance],
                [&](const auto& outcome) { return !find_request(alliance, outcome.first); });
}

void Administration::repeat_lost_requests(Alliance& alliance, Revision recovered_revision) {
  for (const auto& [key, request] : std::exchange(requests_[&alliance], {})) {
    const bool was_pending = alliance.administrator.cancel_request(key);
    const auto entry = find_request(alliance, key);
    if (!was_pending && (!entry || entry->revision <= recovered_revision)) continue;
    // A witness may have been started again after it was switched off.
    const auto* declaration = std::get_if<DeclareWitness>(&request.change);
    if (declaration != nullptr && declaration->is_switched_off && !request.continuation) continue;
    if (!entry || entry->revision > recovered_revision ||
        std::holds_alternative<AttachParent>(request.change)) {
      submit_change(alliance, request.change, request.continuation, request.status);
    } else if (request.continuation && request.status != ChangeStatus::kComplete) {
      request.continuation();
    }
  }
}

}  // namespace zanmere::simulation
