#pragma once

#include <optional>
#include <string>
#include <variant>
#include <vector>

#include "alliance/state.h"

// The changes that clients request. Append new fields and alternatives only (see codec.h).

namespace zanmere {

/// How prefixes are registered.
struct AdditionOptions {
  /// New address space is announced, and a member's goes on trial once its router runs. Otherwise
  /// every address that the participant gains is enforced.
  bool is_trial = false;
  /// Refuses a prefix that takes addresses from another participant, and prefixes that are all
  /// excluded.
  bool refuses_takeover = false;
  /// Refuses a prefix that is shorter than any real network's.
  bool refuses_short_prefix = false;
  /// Refuses to take addresses from a child alliance in or below which a member may own them.
  bool refuses_disconnection = false;
};

/// Adds a member or, if `replica_keys` is not empty, a child alliance with its borders.
struct AddParticipant {
  std::string name;
  std::vector<Prefix> prefixes;
  std::vector<RouterDescriptor> routers;
  std::vector<PublicKey> replica_keys;
  AdditionOptions options;
};

struct RemoveParticipant {
  std::string name;
  /// Its routers are told to pass traffic natively. Requires its addresses to be announced only.
  bool has_left = false;
};

enum class PrefixAction : std::uint8_t {
  kAdd,              ///< Registers prefixes. One that the participant already has is skipped.
  kRemove,           ///< Withdraws registered prefixes.
  kExclude,          ///< Leaves more-specific prefixes to non-members, throughout the federation.
  kInclude,          ///< Ends exclusions.
  kShare,            ///< Lets the participant also send from addresses that another owns.
  kUnshare,          ///< Ends that.
  kPrepareTransfer,  ///< Lets it send and receive together with the owner, until `kRemove` or
                     ///< `kTransfer`.
  kTransfer,         ///< The same for a child alliance. A member then becomes the owner.
  kPassNatively,     ///< Since version 5: adds unregistered ones to `Participant::native_prefixes`.
};

struct UpdatePrefixes {
  std::string participant;
  PrefixAction action = PrefixAction::kAdd;
  std::vector<Prefix> prefixes;
  /// For `kAdd`. `refuses_disconnection` also applies to `kRemove` and `kExclude`.
  AdditionOptions options;
  Since<kImportRecordVersion> since_version_5;
  /// The change is part of `prefix import` (see ledger/addresses/imports.h). `kRemove` then keeps
  /// the prefixes as native ones. `kInclude` ends only the
  /// exclusions that `kExclude` has made with this flag.
  bool is_import = false;
};

/// Returns withdrawn addresses to their covering prefix or, at the root, stops protecting them.
struct ReleasePrefix {
  Prefix prefix;
};

struct RotateSeed {
  /// Absent for every participant, including the edge.
  std::optional<std::string> participant;
};

struct AddRouter {
  /// `kEdgeName` for one of the alliance's own borders.
  std::string participant;
  RouterDescriptor router;
};

struct RevokeRouter {
  std::string name;
  Since<kProtocolVersion4> since_version_4;
  /// Instead declares that the `PassingRouter` of that name carries no traffic.
  bool forgets_router = false;
};

/// Sets the fields that are present.
struct UpdateRouter {
  std::string name;
  std::optional<PublicKey> exchange_key;
  std::optional<Endpoint> outside;
  std::optional<Endpoint> control;
  std::optional<bool> is_drained;
};

/// Declares that a witness is not running, so that confirmation does not wait for it, or undoes it.
struct DeclareWitness {
  std::string name;
  bool is_switched_off = true;
};

struct AddAdministrator {
  Administrator administrator;
};

struct RevokeAdministrator {
  std::string name;
};

struct ReplaceReplica {
  /// Below `kReplicaCount`.
  std::uint32_t slot = 0;
  ServerAddress address;
};

/// Makes the registry watch `parent`, which must list this alliance as a participant.
struct AttachParent {
  AllianceDescriptor parent;
};

/// Makes the alliance a root again, after its parent has removed it.
struct DetachParent {
  /// Also if the parent cannot be asked.
  bool is_forced = false;
};

/// Sets a child alliance's replica keys when the child cannot report them, as after its recovery.
struct UpdateChild {
  std::string name;
  std::array<PublicKey, kReplicaCount> replica_keys{};
};

/// Moves addresses to `stage` in the whole federation. `kTrial` leaves announced ones announced.
struct SetStage {
  /// Absent for the addresses of any participant, and withdrawn ones.
  std::optional<std::string> participant;
  /// Empty for all addresses of `participant`.
  std::vector<Prefix> prefixes;
  Stage stage = Stage::kEnforced;

  bool operator==(const SetStage&) const = default;
};

/// Sets, replaces or removes `AllianceState::recovery_key`.
struct SetRecoveryKey {
  std::optional<PublicKey> key;
};

/// Raises `AllianceState::active_version`. Every later release must keep this encoding, by which a
/// replica that lacks `version` knows where to halt.
struct ActivateVersion {
  ProtocolVersion version = 0;
  /// Skips the routers that are not connected to the leader.
  bool is_forced = false;
};

/// Makes the addresses of a member announced, and then removes it as with
/// `RemoveParticipant::has_left`.
struct StartDeparture {
  Since<kProtocolVersion4> since_version_4;
  std::string name;
};

using Change =
    std::variant<AddParticipant, RemoveParticipant, UpdatePrefixes, ReleasePrefix, RotateSeed,
                 AddRouter, RevokeRouter, UpdateRouter, DeclareWitness, AddAdministrator,
                 RevokeAdministrator, ReplaceReplica, AttachParent, DetachParent, UpdateChild,
                 SetStage, SetRecoveryKey, ActivateVersion, StartDeparture>;

/// Changes that are saved together in one revision, or refused together.
struct ChangeRequest {
  /// A valid name (see `validate_name`). A repeated request reports the first one's outcome.
  std::string idempotency_key;
  std::vector<Change> changes;
};

/// The `UpdatePrefixes` in a change, which is also how an `AddParticipant` registers its prefixes.
/// It refers to that change.
struct PrefixUpdateView {
  const std::string& participant;
  PrefixAction action;
  const std::vector<Prefix>& prefixes;
  AdditionOptions options;
};

[[nodiscard]] std::vector<PrefixUpdateView> list_prefix_updates(const std::vector<Change>& changes);

/// Returns the changes by which `member` leaves without loss before `kProtocolVersion4`. Each
/// must be complete before the next.
[[nodiscard]] std::array<Change, 2> list_departure_steps(const std::string& member);

/// Returns one line of bounded length for the audit log, such as "member remove as64500". The audit
/// chain of `kLifeCycleVersion` hashes this text, so it is fixed for the changes of that version.
[[nodiscard]] std::string describe_changes(const std::vector<Change>& changes);

}  // namespace zanmere
