#pragma once

#include <deque>
#include <map>
#include <string>
#include <vector>

#include "alliance/signed_request.h"
#include "ledger/core/replay_guard.h"

// Everything that a registry replicates. Append new fields only (see codec.h).

namespace zanmere {

/// What must hold, beyond being saved, before a change is reported as complete.
enum class Completion : std::uint8_t {
  kSaved,      ///< Nothing: the change only adds.
  kConfirmed,  ///< The change is confirmed.
  kAssigned,   ///< The change is confirmed, and its addresses have left quarantine.
  kAttached,   ///< The first grant from the parent is settled.
  kSettled,    ///< Since version 4: as `kAssigned`, and every router with a lease has the change.
  kAdmitted,   ///< Since version 4: as `kSettled`, and a child that was added again has attached.
};

/// A saved request. The audit log is also the table of idempotency keys.
struct AuditEntry {
  Revision revision = 0;
  WallTime time;
  /// The name of the administrator or router that sent the request.
  std::string actor;
  PublicKey actor_key{};
  /// Empty from `kRollingUpgradeVersion` on if there is a `request`, so that the audit chain does
  /// not depend on a release's wording (see `describe_entry`).
  std::string description;
  std::string idempotency_key;
  Digest request_digest{};
  Completion completion = Completion::kSaved;
  /// Absent in an entry of `kOperatorName`, and in one from before requests were signed.
  std::optional<SignedRequest> request;
};

/// The end of the audit chain (see audit_log.h).
struct AuditHead {
  std::uint64_t record_count = 0;
  /// Of the last record.
  Digest digest{};
};

/// The actor of the entries that offline commands write. It is not a valid user-supplied name.
constexpr std::string_view kOperatorName = "@operator";

/// A refused request. A delayed copy of it must not succeed after the client was told otherwise.
struct Refusal {
  Digest request_digest{};
  std::string cause;
};

/// A saved request whose `prefixes` have yet to move to the member `receiver`.
struct PendingTransfer {
  Revision revision = 0;
  ParticipantId receiver{};
  PrefixList prefixes;
  bool is_cancelled = false;

  bool operator==(const PendingTransfer&) const = default;
};

[[nodiscard]] WitnessSet make_witness_set(const AllianceState& state);

/// A participant whose removal is saved but not confirmed.
struct Removal {
  Revision revision = 0;
  Participant participant;
};

struct RevokedKey {
  PublicKey key{};
  ParticipantId participant{};
  /// See `RemoveParticipant::has_left`.
  bool has_left = false;
};

/// A grant from the parent that is not yet settled in this alliance and all below it.
struct UnsettledGrant {
  Version parent_version;
  Revision revision = 0;
};

/// The last report of a child registry.
struct ChildProgress {
  Version child_version;
  Revision settled_grant = 0;
};

/// Why a replica trusts its ledger. This is the one part that differs between replicas.
struct LedgerProof {
  CertificateChain chain;
  /// The replicas that it trusts. If absent, those of the state.
  std::optional<AllianceDescriptor> trusted;
  /// The ledger has come from one other replica, and has not matched a certified state since.
  bool is_unverified = false;
};

struct Ledger {
  AllianceState state;
  Revision confirmed_revision = 0;
  Revision settled_revision = 0;
  /// Covers every revision from `confirmed_revision` on, oldest first.
  std::vector<WitnessSet> witness_sets;
  std::vector<Removal> removals;
  /// Signing keys of recently removed routers, which are told of their removal and nothing else.
  std::deque<RevokedKey> revoked_keys;
  /// Has an entry for each child that has attached.
  std::map<ParticipantId, ChildProgress> children;
  std::vector<UnsettledGrant> unsettled_grants;
  /// The newest grant from the parent that is settled in this alliance and all below it.
  Version settled_grant;
  /// The saved requests that follow `audit_head`, oldest first.
  std::deque<AuditEntry> audit_log;
  std::deque<Refusal> refusals;
  /// The newest revision that revoked a router of a remaining participant. That router acknowledges
  /// nothing more, and can deliver to its participant by an older state until its lease ends.
  Revision revocation_revision = 0;
  /// Every lease of an earlier revision has ended. Advances only to pass `revocation_revision`.
  Revision oldest_leased_revision = 0;
  ReplayGuard guard;
  /// Up to date only in a snapshot, a backup or a `LedgerReply`.
  LedgerProof proof;
  AuditHead audit_head;
  Since<kProtocolVersion4> since_version_4;
  /// The branch of the next revision.
  BranchId next_branch{};
  /// Addresses that an alliance above may withdraw, because it was told that no member has them.
  RangeSet reserved_ranges;
  std::deque<PendingTransfer> pending_transfers;
};

/// Returns `ledger` without its audit log, `refusals` and `guard`, which can be far larger than the
/// rest.
[[nodiscard]] Ledger copy_without_requests(const Ledger& ledger);

/// The contents of a new alliance.
struct AllianceSpecification {
  /// `version` is ignored: a new alliance starts at incarnation 1, revision 1.
  AllianceDescriptor descriptor;
  /// Must add an administrator. Child alliances that it adds count as attached.
  std::vector<Change> changes;
  /// Random bytes from which the salts are derived.
  Secret entropy{};
  WallTime time;
  /// If not null, the alliance starts attached to this state, which must list it as a participant.
  const AllianceState* parent = nullptr;
};

/// Returns the first ledger of an alliance, in which everything is settled because no router has
/// run yet. Throws `InputError` if a change is refused.
[[nodiscard]] Ledger create_ledger(const AllianceSpecification& specification);

/// Returns the first ledger of the next incarnation. Its state is the newer of `backup.state` and
/// `newest_state`, served by `replicas`. Without a backup, pass an empty ledger.
[[nodiscard]] Ledger recover_ledger(Ledger backup, const AllianceState& newest_state,
                                    const ReplicaSet& replicas, WallTime time);

/// The versioned form of a ledger in snapshots and backups. Decoding throws `InputError`.
[[nodiscard]] Bytes encode_ledger(const Ledger& ledger);
[[nodiscard]] Ledger decode_ledger(ByteView bytes);

}  // namespace zanmere
