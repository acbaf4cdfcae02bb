#pragma once

#include <map>
#include <optional>

#include "alliance/access.h"
#include "alliance/ancestry.h"
#include "base/search.h"
#include "control/messages.h"
#include "control/transport.h"
#include "ledger/core/proposal.h"
#include "ledger/progress/confirmation_tracker.h"
#include "ledger/progress/progress.h"
#include "registry/consensus/archive.h"
#include "registry/consensus/consensus.h"
#include "registry/replica/certifier.h"
#include "registry/replica/replica_clocks.h"
#include "registry/services/activation.h"
#include "registry/services/health_probe.h"
#include "registry/services/lease_reporter.h"
#include "registry/services/traffic_probe.h"
#include "registry/services/witness_probe.h"

namespace zanmere {

/// A router counts as running until its lease request is this late. That covers a restart of its
/// process, and the search for a new leader.
constexpr std::chrono::seconds kMaxRequestDelay{2};

/// What the parts of a replica share. `Replica` updates it before it polls them.
struct ReplicaContext {
  Transport& transport;
  Consensus& consensus;
  const Certifier& certifier;
  Ledger ledger;
  /// Derived from `ledger.state`.
  std::map<PublicKey, ClientRole> roles;
  RouterPositions positions;
  ConfirmationTracker confirmations;
  NodeVersions versions;
  /// When each watcher last asked this replica for a lease, by signing key.
  std::map<PublicKey, BootTime> request_times;
  WitnessProbe witness_probe;
  TrafficProbe traffic_probe;
  HealthProbe health_probe;
  LeaseReporter lease_reporter;
  ReplicaClockHistory clock_history;
  bool is_leader = false;
  /// Whether the replica leads or is in contact with a leader, and has verified its ledger.
  bool is_ready = false;
  /// Whether the ledger has every entry that was committed before this process started.
  bool has_caught_up = false;
  /// Whether this leader's ledger lacks a certified revision, although it has every committed
  /// entry. More disks were then lost than the registry tolerates, and a new revision would fork
  /// the history.
  bool has_lost_history = false;
  /// Whether a client or a replica has shown a certified state that is not in this replica's
  /// history, although the replica has certified that revision. It then signs no further state.
  bool has_forked = false;
  /// The branch of this leader's term, until it has been proposed.
  std::optional<BranchId> unproposed_branch;
  /// The answer to a request that needs the leader, while `is_leader` is false.
  Redirect redirect;
  std::uint64_t completed_read_id = 0;
  /// The term and log index of the last proposal that relies on an answer to `UsageProbe`.
  std::pair<std::uint64_t, std::uint64_t> withdrawal_position;

  /// Returns whether this leader has yet to apply that proposal.
  [[nodiscard]] bool is_withdrawing() const {
    const auto& [term, log_index] = withdrawal_position;
    if (!is_leader || log_index == 0) return false;
    const ConsensusStatus& status = consensus.get_status();
    return status.term == term && status.commit_index < log_index;
  }

  /// Returns whether the lease request of the watcher with `key` is overdue.
  [[nodiscard]] bool is_silent(const PublicKey& key, BootTime now) const {
    return get_or_default(request_times, key, BootTime::min()) <
           now - kLeaseRenewalInterval - kMaxRequestDelay;
  }

  [[nodiscard]] std::optional<ClientRole> find_role(const PublicKey& key) const {
    const auto entry = roles.find(key);
    return entry == roles.end() ? std::nullopt : std::optional(entry->second);
  }

  void send_message(ConnectionId connection, const Message& message) const {
    transport.send(connection, encode_message(message));
  }

  /// The holder of `key` has applied `revision`, after the confirmation of `confirmed_revision`.
  void record_position(const PublicKey& key, Revision revision, Revision confirmed_revision) {
    RouterPosition& position = positions[key];
    position.applied_revision = std::max(position.applied_revision, revision);
    position.confirmed_revision =
        std::max(position.confirmed_revision, std::min(revision, confirmed_revision));
  }

  [[nodiscard]] std::optional<AuditEntry> find_saved_request(
      const PublicKey& actor_key, const std::string& idempotency_key) const {
    return find_audit_entry(ledger,
                            std::bind_front(&Archive::find_record, &consensus.get_archive()),
                            actor_key, idempotency_key);
  }

  /// Returns whether the replica has a certified state of `revision` or a later one.
  [[nodiscard]] bool is_certified(Revision revision) const {
    return certifier.get_state() && certifier.get_state()->state.version.revision >= revision;
  }

  /// Sets `has_forked` if `certificate` proves a fork. It may come from any source.
  void detect_fork(const StateCertificate& certificate) {
    has_forked |= is_certified(certificate.version.revision) &&
                  (certifier.contradicts_ledger(certificate.version, certificate.digest) ||
                   diverges_from(certifier.get_state()->state, get_position(certificate))) &&
                  zanmere::is_certified(certificate, certifier.get_trusted());
  }

  void propose_command(const Proposal& proposal) {
    if (has_lost_history && !std::holds_alternative<CertificateProposal>(proposal)) return;
    if (unproposed_branch && ledger.state.active_version >= kProtocolVersion4) {
      consensus.propose_command(encode_proposal(BranchProposal{.branch = *unproposed_branch}));
      unproposed_branch.reset();
    }
    consensus.propose_command(encode_proposal(proposal));
  }
};

}  // namespace zanmere
