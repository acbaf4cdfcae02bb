#pragma once

#include <algorithm>
#include <array>
#include <cstdint>
#include <optional>
#include <string>
#include <string_view>
#include <vector>

#include "alliance/identifiers.h"
#include "alliance/life_cycle.h"
#include "alliance/protocol_version.h"
#include "net/address.h"
#include "net/range_set.h"
#include "tag/keys.h"

// The state that an alliance's registry publishes to its routers. These structures are encoded by
// field position (see codec.h): append new fields after a `Since`, and never reorder or remove one.

namespace zanmere {

/// The restart gate is safe for exactly this many replicas.
constexpr std::size_t kReplicaCount = 3;
/// The limit on the routers of a member, and on those of any participant before
/// `kManyBordersVersion`.
constexpr std::size_t kMaxRoutersPerMember = 16;
/// From this version, an alliance can have `kMaxRoutersPerParticipant` borders, of which only some
/// are witness servers.
constexpr ProtocolVersion kManyBordersVersion = 5;
constexpr std::size_t kMaxRoutersPerParticipant = 64;
constexpr std::size_t kMaxSeedCount = 8;
constexpr std::uint8_t kSeedSelectorCount = 16;
/// Limits on the excluded ranges that one alliance reports to its parent, and on those that a
/// registry accepts from all its children.
constexpr std::size_t kMaxReportedExclusionCount = 65'536;
constexpr std::size_t kMaxAcceptedExclusionCount = 4 * kMaxReportedExclusionCount;
/// Limit on the ranges of one change of stage, on all shared ranges, and on incoming prefixes.
constexpr std::size_t kMaxRequestedRangeCount = 65'536;
/// Name of the edge participant. It is not a valid user-supplied name.
constexpr std::string_view kEdgeName = "@edge";

using AllianceId = std::array<std::uint8_t, 16>;
using Salt = std::array<std::uint8_t, 16>;

/// Where a control server listens, and the signing key with which it must authenticate.
struct ServerAddress {
  PublicKey key{};
  Endpoint endpoint;

  bool operator==(const ServerAddress&) const = default;
};

using ReplicaSet = std::array<ServerAddress, kReplicaCount>;

/// Returns the index of the replica whose signing key is `key`.
[[nodiscard]] std::optional<std::size_t> find_replica_slot(const ReplicaSet& replicas,
                                                           const PublicKey& key);

[[nodiscard]] std::vector<PublicKey> list_replica_keys(const ReplicaSet& replicas);

struct ReplicaConflict {
  std::size_t earlier_slot;
  std::size_t slot;
};

/// Returns the first two replicas that have the same key or the same endpoint.
[[nodiscard]] std::optional<ReplicaConflict> find_replica_conflict(const ReplicaSet& replicas);

/// The public facts needed to reach and trust a registry, as of `version`. A node uses the replicas
/// of its descriptor or of its state, whichever is newer.
struct AllianceDescriptor {
  AllianceId id{};
  std::string name;
  Version version;
  ReplicaSet replicas;
  std::optional<PublicKey> recovery_key;
  /// If known, the digest of the state of `version` (see `StateCertificate`).
  std::optional<Digest> state_digest;

  bool operator==(const AllianceDescriptor&) const = default;
};

/// The public facts that a router's operator hands to an alliance.
struct RouterDescriptor {
  /// Unique among the routers of an alliance.
  std::string name;
  PublicKey signing_key{};
  /// The newest exchange key. Tags use the keys in `Router::seeds`.
  PublicKey exchange_key{};
  /// UDP endpoint for tagged datagrams.
  Endpoint outside;
  /// TCP endpoint of the witness service. Required for a border, absent for a member router.
  std::optional<Endpoint> control;

  bool operator==(const RouterDescriptor&) const = default;
};

/// Receivers accept a seed in every phase; the phase tells senders which one to use.
enum class SeedPhase : std::uint8_t {
  kPending,   ///< Some router with a lease may not have it yet.
  kActive,    ///< Settled. A router has at most one active seed.
  kRetiring,  ///< Superseded. Datagrams that use it may still be in flight.
};

/// One router's half of a pair seed. A pair seed combines any seed of each of the two routers.
struct Seed {
  /// Below `kSeedSelectorCount`, and distinct among the seeds of one router. Values are reused.
  std::uint8_t selector = 0;
  PublicKey exchange_key{};
  Salt salt{};
  SeedPhase phase = SeedPhase::kPending;
  /// The revision at which the seed entered `phase`.
  Revision revision = 0;
  Revision creation_revision = 0;

  bool operator==(const Seed&) const = default;
};

struct Router {
  RouterId id{};
  RouterDescriptor descriptor;
  /// Senders avoid the router while its participant has another live one.
  bool is_drained = false;
  /// An administrator has declared that the router is not running, so it is no witness.
  bool is_switched_off = false;
  /// Oldest first. Usually 1, during a seed change 2, and at most `kMaxSeedCount`.
  std::vector<Seed> seeds;
  /// The router has reported the setting `pass_until_enrolled`, so its addresses cannot be
  /// enforced.
  bool passes_until_enrolled = false;
  Since<kProtocolVersion4> since_version_4;
  /// The endpoints of `descriptor` that the router or its participant's administrator has set.
  std::vector<Endpoint> unapproved_endpoints;

  bool operator==(const Router&) const = default;

  /// Returns the seed for datagrams from and to this router: the active one, else the oldest.
  [[nodiscard]] const Seed& get_sending_seed() const noexcept;
  /// Returns whether every peer with a lease knows the sending seed.
  [[nodiscard]] bool is_settled() const noexcept;
  /// Returns whether other networks' gateways may exempt `endpoint`, which is one of `descriptor`.
  [[nodiscard]] bool is_approved(const Endpoint& endpoint) const noexcept {
    return std::ranges::count(unapproved_endpoints, endpoint) == 0;
  }
};

enum class ParticipantKind : std::uint8_t { kMember, kAlliance, kEdge };

struct Participant {
  ParticipantId id{};
  std::string name;
  ParticipantKind kind = ParticipantKind::kMember;
  std::uint64_t seed_generation = 1;
  std::vector<Router> routers;
  /// Registered prefixes.
  PrefixList prefixes;
  /// Parts of `prefixes` that non-members use.
  PrefixList exclusions;
  /// The source addresses that the participant may use. Disjoint between participants. Empty for
  /// the edge, which owns `protected_ranges - delegation->ranges`.
  RangeSet owned;
  /// Addresses that it will own when their quarantine ends.
  RangeSet pending;

  /// `kAlliance` only: the signing keys of the child registry's replicas.
  std::vector<PublicKey> replica_keys;
  /// `kAlliance` only: the exclusions that the child registry has reported.
  RangeSet reported_exclusions;
  /// `kAlliance` only: the last revision that changed what the child derives from this state.
  Revision grant_revision = 0;
  /// `kMember` only: the last revision that took addresses or a router from it.
  Revision withdrawal_revision = 0;

  /// Addresses that it may use as a source, whoever owns them. Participants may overlap here. For
  /// the edge: the addresses of this alliance that a network outside it may use.
  RangeSet sendable;
  /// The part of `sendable` that is in a transfer from or to this participant, which may be the
  /// edge. It accepts packets to these addresses, whoever owns them.
  RangeSet receivable;
  /// The rights to send that an administrator has given to it.
  RangeSet shared;
  /// Prefixes that a transfer will move to `prefixes`.
  PrefixList incoming_prefixes;
  /// The part of `incoming_prefixes` that a member in or below this participant is ready to own.
  RangeSet accepted;
  /// Addresses that it has lost in a transfer that is not yet settled.
  RangeSet outgoing;
  /// `kAlliance` only: the addresses below the child that cannot be enforced yet.
  RangeSet reported_unenforceable;
  /// `kAlliance` only.
  TransferRestrictions reported_restrictions;
  /// `kAlliance` only: the child's version of the newest `AddressRequest` that has been applied.
  Version request_version;
  Since<kProtocolVersion4> since_version_4;
  /// Addresses that it holds (see claims.h) but does not own, because of an exclusion at any level.
  /// After an exclusion that has ended within its quarantine, they are also in `pending`. Until a
  /// new exclusion has made their traffic native, they are also in `owned`.
  RangeSet withheld;
  /// The prefixes of shares that the alliances of their holders have yet to check for nested
  /// members, and what those shares have added to `shared`.
  PrefixList shared_prefixes;
  RangeSet unchecked_shares;
  /// The addresses of other holders inside the prefixes that were shared with it.
  RangeSet nested_shares;
  /// `kMember` only: the revisions that a `StartDeparture` for it has made.
  std::vector<Revision> departure_requests;
  /// `kMember` only: the revision from which its routers pass all traffic natively, or 0.
  Revision departure_revision = 0;
  /// `kAlliance` only: the revision that added it, or 0 once it has attached. Until then, routers
  /// exchange no traffic with it, because its members may validate by an outdated grant.
  Revision admission_revision = 0;
  /// `kMember` only: the enforced addresses that its own administrator has made announced.
  RangeSet self_relaxed;
  /// `kAlliance` only: the last revision that asked it to check a share of its addresses.
  Revision share_check_revision = 0;
  Since<kImportRecordVersion> since_version_5;
  /// The part of `exclusions` that only imports have asked for, and that an import may end.
  RangeSet imported_exclusions;
  /// `kMember` only: the elements of `prefixes` that an import withdraws once they are unprotected.
  PrefixList draining_prefixes;
  /// Unregistered prefixes that it may still use, because an import has withdrawn or skipped
  /// them, or an enforcement has found their traffic. A member's routers pass their unprotected
  /// addresses natively.
  PrefixList native_prefixes;

  bool operator==(const Participant&) const = default;

  [[nodiscard]] bool has_left() const { return departure_revision != 0; }
};

struct Administrator {
  std::string name;
  PublicKey key{};
  /// If set, the key may change only this participant's seed, router keys and endpoints. It may
  /// also make all addresses of a member announced.
  std::optional<std::string> participant;

  bool operator==(const Administrator&) const = default;
};

/// The address space that the parent has granted to this alliance.
struct Delegation {
  /// The parent's incarnation and the `grant_revision` that this alliance has applied.
  Version version;
  /// Addresses that this alliance's participants may own.
  RangeSet ranges;
  /// Addresses that a new prefix may cover: `ranges` and the holes that nested prefixes of other
  /// alliances and exclusions leave in them.
  RangeSet assignable;
  /// `Participant::sendable` and `Participant::receivable` of this alliance in the parent.
  RangeSet sendable;
  RangeSet receivable;
  /// The part of `ranges` that a network outside this alliance may use as a source.
  RangeSet edge_sendable;
  /// This alliance's addresses for which a change above it is not yet in force everywhere.
  RangeSet unsettled;
  /// This alliance's version of the newest `AddressRequest` that the parent has applied.
  Version request_version;
  /// The endpoints in `ranges` at which replicas and borders of the alliances above listen. Sorted.
  std::vector<Endpoint> node_endpoints;
  Since<kRollingUpgradeVersion> since_version_3;
  /// The parent's active version, which limits what this alliance's reports may contain.
  ProtocolVersion parent_active_version = kLifeCycleVersion;
  Since<kProtocolVersion4> since_version_4;
  /// `Participant::withheld` and `Participant::shared` of this alliance in the parent.
  RangeSet withheld;
  RangeSet shared;
  /// The addresses, including excluded ones, that prepared transfers will move into this alliance
  /// and out of it.
  RangeSet incoming;
  RangeSet outgoing;
  /// The prefixes that the administrators above have named for `outgoing` and for unchecked shares.
  PrefixList outgoing_prefixes;
  PrefixList edge_shared_prefixes;
  /// The addresses that a share of a covering prefix does not include.
  RangeSet nested_shares;
  /// Changes with each new share, also if `edge_shared_prefixes` already has its prefix.
  Revision share_check_revision = 0;
  /// The part of `outgoing` that its receiver has accepted, and that this alliance may not change.
  RangeSet departing;
  /// The parent has activated version 4, and an alliance above it has not.
  bool has_ancestor_below_version_4 = false;
  Since<kGrantedTargetVersion> since_version_5;
  /// Whether the next two fields are set, which needs that version at the root.
  bool has_target_stages = false;
  /// The target stages of `ranges` and `withheld`, with the requests that the parent has applied.
  RangeSet target_unenforced;
  RangeSet target_untagged;
  /// New address space that becomes part of `ranges` when its quarantine at the root ends. A new
  /// prefix may already cover it, so the levels of a join do not wait one after the other.
  RangeSet pending;

  bool operator==(const Delegation&) const = default;
};

constexpr std::array kDelegatedSets{&Delegation::ranges,
                                    &Delegation::assignable,
                                    &Delegation::sendable,
                                    &Delegation::receivable,
                                    &Delegation::edge_sendable,
                                    &Delegation::unsettled,
                                    &Delegation::withheld,
                                    &Delegation::shared,
                                    &Delegation::incoming,
                                    &Delegation::outgoing,
                                    &Delegation::nested_shares,
                                    &Delegation::departing,
                                    &Delegation::target_unenforced,
                                    &Delegation::target_untagged,
                                    &Delegation::pending};
constexpr std::array kDelegatedPrefixLists{&Delegation::outgoing_prefixes,
                                           &Delegation::edge_shared_prefixes};

enum class WitnessKind : std::uint8_t {
  kPrimary,  ///< A border of the edge, else of a child, else a replica. Routers connect to it.
  kChild,    ///< An auxiliary witness, reached through the primary ones: a border of a child.
  kMember,   ///< An auxiliary witness that is a member's router.
};

struct Witness {
  std::string name;
  PublicKey key{};
  bool is_switched_off = false;
  WitnessKind kind = WitnessKind::kPrimary;
  /// The participant whose vote the witness shares. Absent for an edge's border and a replica.
  std::optional<ParticipantId> participant;

  bool operator==(const Witness&) const = default;
};

/// The witnesses of every revision from `first_revision` until the next set begins.
struct WitnessSet {
  Revision first_revision = 0;
  std::vector<Witness> witnesses;

  bool operator==(const WitnessSet&) const = default;
};

/// The leader's choice of witnesses, which follows the routers that run. All lists are sorted.
struct WitnessSelection {
  /// The server candidates that are no primary witnesses, because they have failed or are surplus.
  std::vector<RouterId> dropped_routers;
  std::vector<RouterId> auxiliary_routers;
  /// The signing key of a replica that would otherwise be a primary witness.
  std::optional<PublicKey> dropped_replica;
  Since<kProtocolVersion4> since_version_4;
  /// The replicas stay witnesses although `auxiliary_routers` is empty.
  bool keeps_replicas = false;
  /// New borders that would be a quorum by themselves. They are no witnesses until they run.
  std::vector<RouterId> unstarted_routers;

  bool operator==(const WitnessSelection&) const = default;
};

/// The revisions from `first_revision` until the next branch begins.
struct Branch {
  Revision first_revision = 0;
  BranchId id{};

  bool operator==(const Branch&) const = default;
};

/// A router that was revoked or removed with `Router::passes_until_enrolled`. It passes all traffic
/// until it learns of that, so its member's addresses cannot be enforced meanwhile.
struct PassingRouter {
  RouterId id{};
  std::string name;
  PublicKey key{};
  /// By name, because a removed member can be added again.
  std::string participant;
  Revision revocation_revision = 0;
  /// The addresses of its member at the removal, which can be assigned under another name.
  RangeSet ranges;

  bool operator==(const PassingRouter&) const = default;
};

/// A router and its participant. Both point into one `AllianceState`.
struct RouterLocation {
  const Participant* participant;
  const Router* router;
};

/// An activation that some router with a lease may not have applied yet.
struct UnsettledActivation {
  Revision revision = 0;
  /// The version that all of those routers have applied.
  ProtocolVersion settled_version = 0;

  bool operator==(const UnsettledActivation&) const = default;
};

struct AllianceState {
  AllianceId id{};
  std::string name;
  Version version;
  ReplicaSet replicas;
  std::vector<Administrator> administrators;
  std::uint32_t last_identifier = 0;
  /// Sorted by identifier. The first is the edge, which has no routers at the root.
  std::vector<Participant> participants;
  /// The federation's address space, in every stage.
  RangeSet protected_ranges;
  std::optional<AllianceDescriptor> parent;
  /// Absent at the root, where the edge owns nothing.
  std::optional<Delegation> delegation;
  /// Withdrawn addresses, which stay protected and do not fall back to a covering prefix.
  RangeSet orphaned;
  std::vector<Quarantine> quarantines;
  /// The earlier witness sets that were unconfirmed when this revision was made, for a recovery.
  std::vector<WitnessSet> earlier_witness_sets;
  /// The stages that routers apply. The root sets them for the whole federation.
  StageMap stages;
  /// At the root: the stages towards which `stages` moves, one settled step at a time.
  StageMap target_stages;
  std::vector<Transition> transitions;
  std::vector<UnfinishedRequest> unfinished_requests;
  /// The part of `orphaned` that was excluded when it was withdrawn.
  RangeSet orphaned_exclusions;
  /// The formats in use, and the rules by which the next revision is derived. Replicas of different
  /// releases replay log entries from different snapshots, so each entry must give the result that
  /// it gave when it was written.
  ProtocolVersion active_version = 1;
  /// Absent in a state of release 0.1.0, until a leader makes the first selection.
  std::optional<WitnessSelection> witness_selection;
  /// A key that is kept offline. It can certify a recovery in place of two replicas.
  std::optional<PublicKey> recovery_key;
  Since<kRollingUpgradeVersion> since_version_3;
  /// The first 8 bytes of the signing key of every router that has left, sorted. Such a key is
  /// refused for ever, so the list is part of the state, which every recovery has.
  std::vector<std::uint64_t> departed_keys;
  Since<kProtocolVersion4> since_version_4;
  /// At the root: the addresses that a request has made announced. No earlier trial may start or
  /// resume for them, because the request cannot cancel one that waits in an alliance below.
  RangeSet stopped_ranges;
  /// Oldest first. This revision belongs to the last.
  std::vector<Branch> branches;
  /// At the root: the announced addresses whose trial is suspended, or has yet to start.
  RangeSet awaited_trials;
  /// Oldest first.
  std::vector<PassingRouter> passing_routers;
  /// The first 8 bytes of the replica keys of recently removed children that had attached, and may
  /// still have a grant. Oldest first.
  std::vector<std::uint64_t> removed_child_keys;
  Since<kSettledActivationVersion> since_version_5;
  /// Present from an activation until its revision is settled.
  std::optional<UnsettledActivation> unsettled_activation;

  bool operator==(const AllianceState&) const = default;

  [[nodiscard]] AllianceDescriptor get_descriptor() const;
  /// Returns the version of `delegation`, or zero if there is none.
  [[nodiscard]] Version get_grant_version() const {
    return delegation ? delegation->version : Version{};
  }
  /// Returns the version that every router with a lease in this alliance has applied. A sender may
  /// use a format once it is active, and a receiver may require it once it is settled.
  [[nodiscard]] ProtocolVersion get_settled_version() const {
    return unsettled_activation ? unsettled_activation->settled_version : active_version;
  }
  /// Returns whether this alliance and all above it have activated `kProtocolVersion4`. So
  /// have all others then, because children activate before their parent.
  [[nodiscard]] bool has_version_4_everywhere() const {
    return active_version >= kProtocolVersion4 &&
           (!delegation || (delegation->parent_active_version >= kProtocolVersion4 &&
                            !delegation->has_ancestor_below_version_4));
  }
  [[nodiscard]] const Participant* find_participant(std::string_view participant_name) const;
  [[nodiscard]] const Participant* find_participant(ParticipantId participant_id) const;
  /// Returns the child alliance that has a replica with `replica_key`, or null.
  [[nodiscard]] const Participant* find_child(const PublicKey& replica_key) const;
  [[nodiscard]] const Administrator* find_administrator(const PublicKey& key) const;
  [[nodiscard]] std::optional<RouterLocation> find_router(const PublicKey& signing_key) const;
  /// Returns whether `router` is among the `unstarted_routers` of `witness_selection`.
  [[nodiscard]] bool is_unstarted(const Router& router) const;
  /// Returns `kEdge` if the edge has a router that is not unstarted, and `kAlliance` otherwise.
  [[nodiscard]] ParticipantKind get_witness_server_kind() const;
  /// Returns the routers of the participants of that kind, without any that is switched off or
  /// unstarted. The witness servers and primary witnesses are among them (see witnesses.h).
  [[nodiscard]] std::vector<const Router*> list_server_candidates() const;
};

/// Returns whether `transition` is a request that the parent has yet to apply.
[[nodiscard]] inline bool is_unacknowledged(const AllianceState& state,
                                            const Transition& transition) {
  return transition.end == TransitionEnd::kAcknowledgement &&
         (!state.delegation || state.delegation->request_version < transition.version);
}

/// Calls `visit` with each router of `state`.
void visit_routers(auto& state, const auto& visit) {
  for (auto& participant : state.participants) {
    for (auto& router : participant.routers) visit(router);
  }
}

/// Calls `visit` with each `RangeSet` and each `PrefixList` of `state`.
void visit_address_lists(auto& state, const auto& visit) {
  const auto visit_each = [&](auto&... lists) { (visit(lists), ...); };
  visit_each(state.protected_ranges, state.orphaned, state.orphaned_exclusions);
  if (auto& delegation = state.delegation) {
    for (const auto set : kDelegatedSets) visit(*delegation.*set);
    for (const auto list : kDelegatedPrefixLists) visit(*delegation.*list);
  }
  for (auto& quarantine : state.quarantines) visit(quarantine.ranges);
  for (auto& participant : state.participants) {
    visit_each(participant.prefixes, participant.exclusions, participant.owned, participant.pending,
               participant.reported_exclusions, participant.sendable, participant.receivable,
               participant.shared, participant.incoming_prefixes, participant.accepted,
               participant.outgoing, participant.reported_unenforceable,
               participant.reported_restrictions.blocked, participant.reported_restrictions.shared,
               participant.reported_restrictions.nested_prefixes,
               participant.reported_restrictions.nested_blocked,
               participant.reported_restrictions.nested_shared, participant.withheld,
               participant.shared_prefixes, participant.unchecked_shares, participant.nested_shares,
               participant.self_relaxed, participant.imported_exclusions,
               participant.draining_prefixes, participant.native_prefixes);
  }
  visit_each(state.stages.unenforced, state.stages.untagged, state.target_stages.unenforced,
             state.target_stages.untagged);
  for (auto& transition : state.transitions) visit(transition.ranges);
  for (auto& request : state.unfinished_requests)
    visit_each(request.unsettled, request.unprotected, request.incoming);
  for (auto& router : state.passing_routers) visit(router.ranges);
}

/// Throws `InputError` unless `name` matches `[A-Za-z0-9][A-Za-z0-9._-]*` and has at most 64 bytes.
/// The message calls it `subject`.
void validate_name(std::string_view name, std::string_view subject = "name");

/// Throws `InputError` if a decoded state has an unsupported active version, or lacks the edge, or
/// a router its seeds or endpoints.
void validate_structure(const AllianceState& state);

}  // namespace zanmere
