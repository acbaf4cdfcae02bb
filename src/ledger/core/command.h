#pragma once

#include <optional>
#include <variant>

#include "alliance/access.h"
#include "ledger/audit/audit_log.h"
#include "ledger/core/editor.h"

// What the entries of a registry's log do, once their signatures are verified (see proposal.h).
// Append new fields and alternatives only.

namespace zanmere {

struct SubmitRequest {
  PublicKey actor_key{};
  ChangeRequest request;
  ChangeContext context;
  std::optional<SignedRequest> signed_request;
  /// The request is refused unless the audit log has it (see `ReplayGuard`).
  bool may_be_replay = false;
  RouterScope router_scope = RouterScope::kRouter;
};

struct SeedReference {
  RouterId router{};
  Salt salt{};

  bool operator==(const SeedReference&) const = default;
};

/// What the leader has concluded from acknowledgements and timeouts.
struct RecordProgress {
  Revision confirmed_revision = 0;
  Revision settled_revision = 0;
  std::vector<SeedReference> expired_seeds;
  Revision oldest_leased_revision = 0;
  std::optional<WitnessSelection> witness_selection;

  bool operator==(const RecordProgress&) const = default;
};

/// An action that a child's revision `version` asks of the parent, which applies it once.
struct AddressRequest {
  Version version;
  AddressAction action = AddressAction::kNone;
  RangeSet ranges;

  bool operator==(const AddressRequest&) const = default;
};

/// Child registry to parent.
struct ChildReport {
  Version child_version;
  /// The newest grant that is settled in the child and in every alliance below it.
  Version settled_grant;
  std::vector<PublicKey> replica_keys;
  RangeSet exclusions;
  RangeSet unenforceable;
  TransferRestrictions restrictions;
  /// The requests that no grant has acknowledged yet, oldest first.
  std::vector<AddressRequest> requests;
  UnknownFields unknown_fields;

  bool operator==(const ChildReport&) const = default;
};

struct RecordReport {
  ParticipantId child{};
  ChildReport report;
};

struct PrefixListDelta {
  PrefixList added;
  PrefixList removed;

  bool operator==(const PrefixListDelta&) const = default;
};

/// Moves the delegation and the protected set from the parent's grant `base` to `version`.
struct ApplyGrant {
  AllianceDescriptor parent;
  /// Zero for the first grant, whose deltas are relative to empty sets.
  Version base;
  Version version;
  RangeSetDelta protected_ranges;
  RangeSetDelta ranges;
  RangeSetDelta assignable;
  RangeSetDelta unenforced;
  RangeSetDelta untagged;
  RangeSetDelta sendable;
  RangeSetDelta receivable;
  RangeSetDelta edge_sendable;
  RangeSetDelta unsettled;
  Version request_version;
  std::vector<Endpoint> node_endpoints;
  Since<kRollingUpgradeVersion> since_version_3;
  ProtocolVersion parent_active_version = kLifeCycleVersion;
  Since<kProtocolVersion4> since_version_4;
  RangeSetDelta withheld;
  RangeSetDelta shared;
  RangeSetDelta incoming;
  RangeSetDelta outgoing;
  PrefixListDelta outgoing_prefixes;
  PrefixListDelta edge_shared_prefixes;
  RangeSetDelta nested_shares;
  Revision share_check_revision = 0;
  RangeSetDelta departing;
  bool has_ancestor_below_version_4 = false;
  Since<kGrantedTargetVersion> since_version_5;
  bool has_target_stages = false;
  RangeSetDelta target_unenforced;
  RangeSetDelta target_untagged;
  RangeSetDelta pending;
};

/// Stands for a large request that the leader has found invalid, so that no follower receives it.
struct RecordRefusal {
  Refusal refusal;
  PublicKey actor_key{};
  std::string idempotency_key;
};

struct RouterSetting {
  RouterId router{};
  bool passes_until_enrolled = false;

  bool operator==(const RouterSetting&) const = default;
};

/// What the leader has observed about the address life cycle.
struct RecordObservations {
  std::vector<RouterSetting> router_settings;
  /// Transitions whose router has started, or whose grace period has passed.
  std::vector<TransitionKey> elapsed_transitions;
  Since<kRollingUpgradeVersion> since_version_3;
  /// For those of the transitions that wait for a switch time.
  WallTime switch_time;
  /// Members on trial that have no running router.
  std::vector<ParticipantId> stopped_members;

  bool operator==(const RecordObservations&) const = default;
};

/// Raises a ledger of release 0.1.0 to `kLifeCycleVersion`. No node needs to be asked, because one
/// without that version cannot connect. Later versions need `ActivateVersion`.
struct UpgradeRules {};

using Command = std::variant<SubmitRequest, RecordProgress, RecordReport, ApplyGrant, RecordRefusal,
                             RecordObservations, UpgradeRules>;

/// The result of a `SubmitRequest`.
struct RequestOutcome {
  Digest request_digest{};
  /// The cause, if the request was refused.
  std::optional<std::string> refusal;
  Revision revision = 0;
  Completion completion = Completion::kSaved;
};

/// Identifies a request and its repetitions.
[[nodiscard]] Digest compute_request_digest(const PublicKey& actor_key,
                                            const ChangeRequest& request);

/// Returns what `ledger` would record of a child's report, or `std::nullopt` if the report is old,
/// has invalid keys or has nothing new. Exclusions beyond the limits are replaced by the last
/// accepted ones, so that their addresses stay protected and the child's progress still counts.
[[nodiscard]] std::optional<RecordReport> accept_report(const Ledger& ledger, RecordReport command);

/// Returns whether a result of `accept_report` makes a new revision, and not only records progress.
[[nodiscard]] bool changes_state(const Participant& child, const ChildReport& report);

/// Returns what `ledger` reports to its parent.
[[nodiscard]] ChildReport make_report(const Ledger& ledger);

/// Returns whether `keys` can become the replica keys of `child` without taking another's role.
[[nodiscard]] bool are_valid_replica_keys(const AllianceState& state, const Participant& child,
                                          const std::vector<PublicKey>& keys);

/// Returns the command that brings `state` up to `target`, which `parent` delegates to it.
[[nodiscard]] ApplyGrant make_grant(const AllianceState& state, const AllianceState& parent,
                                    const Delegation& target);

/// Returns the next revision of `state` with `grant` applied and ownership not yet updated.
[[nodiscard]] AllianceState make_granted_state(const AllianceState& state, const ApplyGrant& grant);

/// Returns the least that the completion of `change` waits for.
[[nodiscard]] Completion get_completion(const AllianceState& previous, const Change& change);

/// Derives the rest of `next`, makes it the current state and returns the previous one.
AllianceState commit_revision(Ledger& ledger, AllianceState next);

/// Applies a committed command and all that follows from it. Deterministic. An obsolete or
/// repeated command changes nothing.
std::optional<RequestOutcome> apply_command(Ledger& ledger, const Command& command,
                                            const AuditLookup& find_record = {});

}  // namespace zanmere
