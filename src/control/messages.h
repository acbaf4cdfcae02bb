#pragma once

#include <map>
#include <optional>
#include <string>
#include <variant>
#include <vector>

#include "alliance/change.h"
#include "alliance/signed_state.h"
#include "control/grant_notice.h"
#include "control/health_messages.h"
#include "control/traffic_messages.h"
#include "control/transfer/chunked_update.h"
#include "control/witness_messages.h"
#include "lease/position_query.h"
#include "ledger/core/signed_report.h"

// The control protocol. Append new fields and alternatives only (see codec.h).

namespace zanmere {

/// First message of a router or child registry to a replica or witness, and a witness's answer to
/// it. Whichever side has the newer state then sends `StateUpdate`s.
struct Watch {
  AllianceId alliance{};
  /// The sender's state; zero if it has none.
  Version version;
  Digest digest{};
  /// From a witness server, for a recovery: its last renewal is not overdue.
  bool has_fresh_lease = false;
  Since<kRollingUpgradeVersion> since_version_3;
  Release release;
  Since<kProtocolVersion4> since_version_4;
  /// That of the sender's state. It proves the loss to a registry that no longer has that revision.
  /// A replica reads it only in a connection's first `Watch`.
  std::optional<StateCertificate> certificate;
  /// The sender answers `StateOffer`.
  bool accepts_offers = false;
};

/// Stands for a large `StateUpdate`. The answer is a `StateRequest`, or an `Acknowledgement` once
/// the receiver has all its chunks, or has the state from another peer.
struct StateOffer {
  Since<kProtocolVersion4> since_version_4;
  StateCertificate certificate;
  Since<kChunkedTransferVersion> since_version_5;
  /// If present, the receiver fetches the update with `ChunkRequest`s, and the answer to a
  /// `StateRequest` is a small update or another offer.
  std::optional<UpdateManifest> manifest;
};

/// Asks for the update from the sender's state to the newest one.
struct StateRequest {
  Since<kProtocolVersion4> since_version_4;
  Version version;
  Digest digest{};
};

/// Leader to router: every revision up to `revision` is confirmed.
struct Confirmation {
  Revision revision = 0;
};

/// Answers `StateUpdate`, `Confirmation` and `Revocation`: the sender uses nothing older than
/// `version`, and has seen the confirmation of `confirmed_revision` on this connection.
struct Acknowledgement {
  Version version;
  Revision confirmed_revision = 0;
  Digest digest{};
  Since<kPeeringVersion> since_version_5;
  /// It answers no message. A border has named an earlier `confirmed_revision` before, because of
  /// offers that have expired since (see `OfferDeadlines`).
  bool is_delayed = false;
};

struct LeaseRequest {
  std::uint64_t nonce = 0;
  /// The client gets its states from the leader, so a follower sends none until the next request.
  bool has_leader = false;
  Since<kRollingUpgradeVersion> since_version_3;
  /// A router's clock, from which the leader derives the switch time of a transfer.
  std::optional<WallTime> time;
};

struct LeaseReply {
  std::uint64_t nonce = 0;
  WallTime time;
  /// From the leader, the result of a linearizable read. From a witness, the revision that it
  /// attests. Absent if the server can do neither and only reports its time.
  std::optional<Version> version;
  /// From a follower that is in contact with a leader: the newest version that it has applied or
  /// knows a certificate of.
  std::optional<Version> applied_version;
  Since<kProtocolVersion4> since_version_4;
  /// The highest time before a backward step that the server knows of, or zero.
  WallTime repeated_time_end;
};

/// Replica to router: the router is not part of `version`. It counts once two replicas have sent
/// it.
struct Revocation {
  Version version;
  /// False if only this router was revoked, and its participant remains.
  bool is_participant_removed = false;
  /// The participant has left, so the router passes its traffic natively.
  bool has_left = false;
};

/// First message from one replica to another, repeated at intervals and when the replicas change.
/// A replica also sends it to a client that needs the current replicas and may not get the state.
struct ReplicaHello {
  AllianceId alliance{};
  std::uint32_t incarnation = 0;
  CertificateChain chain;
  Since<kRollingUpgradeVersion> since_version_3;
  Release release;
  Since<kProtocolVersion4> since_version_4;
  /// The sender's clock. Only another replica gets it.
  std::optional<WallTime> time;
};

/// Replica to replica: the sender's signature on a state that it has computed.
struct Endorsement {
  StateCertificate certificate;
};

struct ConsensusMessage {
  Bytes payload;
};

/// Answers a `SignedRequest` or `LedgerRequest` at a replica that does not lead, or no longer does.
/// The change may still be saved: repeat it with the same idempotency key. A replica that stops
/// leading also sends it to its watchers.
struct Redirect {
  /// The leader, if known. It may be a replacement that the client's descriptor lacks.
  std::optional<ServerAddress> leader;
  /// Why this replica cannot serve, such as the restart gate, a storage error or a rate limit.
  std::string reason;
  Since<kRollingUpgradeVersion> since_version_3;
  Release release;
};

/// The server does not know the client's key. A replica that lags can be wrong about that.
struct AccessDenied {
  /// The denial is the result of a linearizable read.
  bool is_leader = false;
};

enum class ChangeStatus : std::uint8_t {
  kRefused,   ///< Final. Nothing changed; `detail` is the cause.
  kSaved,     ///< `detail` says what completion waits for. More replies follow.
  kComplete,  ///< Final.
  /// Final. This copy of the request exceeds the rate limit in `detail`. Another may be saved.
  kThrottled,
};

struct ChangeReply {
  ChangeStatus status = ChangeStatus::kRefused;
  Revision revision = 0;
  std::string detail;
  Since<kProtocolVersion4> since_version_4;
  /// The refusal is not in the log, so it holds only for this copy of the request.
  bool is_unrecorded = false;

  bool operator==(const ChangeReply&) const = default;
};

/// Client to follower: asks for a `Receipt` of its request now, and after each change of the
/// outcome.
struct ReceiptRequest {
  Since<kProtocolVersion4> since_version_4;
  std::string idempotency_key;
  Digest request_digest{};
  /// `kComplete` requires this even if the request's audit entry requires less.
  Completion min_completion = Completion::kSaved;
};

/// The outcome of a request according to the sender's own ledger.
struct Receipt {
  Since<kProtocolVersion4> since_version_4;
  ChangeStatus status = ChangeStatus::kRefused;
  Revision revision = 0;
};

constexpr ProtocolVersion kFollowerReadVersion = 5;

/// Asks for a linearizable read. A connection has one `LedgerRequest` or `SignedRequest` at a time.
struct LedgerRequest {
  /// Honoured for administrators of the whole alliance only.
  bool include_audit_log = false;
  /// If present, the reply's state has only these addresses (see `restrict_state`).
  std::optional<RangeSet> address_scope;
  /// Delays the reply until `Ledger::proof` has the certificate of its state.
  bool needs_certificate = false;
  /// Asks for a page of the audit chain from this index on. Honoured like `include_audit_log`.
  std::optional<std::uint64_t> audit_index;
  /// Asks whether the leader would refuse these changes. Honoured like `include_audit_log`.
  std::vector<Change> previewed_changes;
  Since<kProtocolVersion4> since_version_4;
  /// Asks only whether the server leads and knows the key, so the reply may be empty.
  bool is_probe = false;
  /// Unless empty, asks for `LedgerReply::saved_revision`.
  std::string idempotency_key;
  Since<kUnlistedTrafficVersion> since_version_5;
  /// Asks for `LedgerReply::survey`. Honoured like `include_audit_log`.
  std::optional<SetStage> surveyed_change;
  /// Asks for `LedgerReply::health_records`.
  bool needs_health = false;
  /// Any ready replica answers at once from its own ledger, and honours only `address_scope`.
  bool accepts_follower = false;
};

struct RouterProgress {
  std::string name;
  Version version;
  Since<kRollingUpgradeVersion> since_version_3;
  /// The connection is open, but the router's lease request is overdue.
  bool is_silent = false;
};

struct LedgerReply {
  Ledger ledger;
  /// The routers that are connected to the leader, with the state that each enforces.
  std::vector<RouterProgress> routers;
  std::vector<Bytes> audit_records;
  /// Why the leader would refuse `LedgerRequest::previewed_changes`.
  std::optional<std::string> refusal;
  Since<kRollingUpgradeVersion> since_version_3;
  /// The leader's own.
  Release release;
  /// The last one that each node has reported to this replica, by signing key.
  std::map<PublicKey, Release> node_releases;
  Since<kProtocolVersion4> since_version_4;
  /// That of the client's request with `LedgerRequest::idempotency_key`, or 0 if none is saved.
  Revision saved_revision = 0;
  Since<kUnlistedTrafficVersion> since_version_5;
  /// What the routers report whose members `LedgerRequest::surveyed_change` would enforce.
  std::optional<TrafficSurvey> survey;
  /// The routers that the client may see (see `HealthProbe`).
  std::optional<std::vector<HealthRecord>> health_records;
  /// The leader receives the grants of a parent that lists this alliance.
  bool follows_parent = false;
};

/// Router to the leader of its upper alliance, after each election or connection and whenever a
/// field changes.
struct RouterReport {
  bool passes_until_enrolled = false;
  /// The process has run long enough to accept tagged datagrams.
  bool accepts_tags = false;
  Since<kProtocolVersion4> since_version_4;
  /// The router is a border, and its lower alliance has no grant from a parent.
  bool is_detached = false;

  bool operator==(const RouterReport&) const = default;
};

/// Parent's leader to child: asks whether every registry in and below the child works.
struct ReachabilityRequest {
  std::uint64_t round = 0;
};

/// The positive answer or, with round 0, a notice that one of those registries is unreachable.
struct ReachabilityReply {
  std::uint64_t round = 0;
};

/// Parent's leader to child: asks which of `addresses` the members in and below the child own.
struct UsageRequest {
  std::uint64_t query_id = 0;
  RangeSet addresses;
};

struct UsageReply {
  std::uint64_t query_id = 0;
  RangeSet used;
};

/// Server to a client whose release does not support the alliance's active version.
struct VersionRefusal {
  Since<kRollingUpgradeVersion> since_version_3;
  ProtocolVersion active_version = 0;
};

/// To a replica that does not know the present replicas of its own registry, its parent or a child.
/// Unlike a whole chain, one certificate always fits `kMaxUnadmittedMessageSize`.
struct Succession {
  StateCertificate certificate;
};

using Message =
    std::variant<Watch, StateUpdate, Confirmation, Acknowledgement, LeaseRequest, LeaseReply,
                 Revocation, SignedReport, ReplicaHello, ConsensusMessage, Redirect, AccessDenied,
                 SignedRequest, ChangeReply, LedgerRequest, LedgerReply, RouterReport,
                 ReachabilityRequest, ReachabilityReply, Endorsement, Standby, AttestationRequest,
                 Attestation, WitnessQuery, WitnessReport, UsageRequest, UsageReply, SelectService,
                 VersionRefusal, StateOffer, StateRequest, PositionQuery, PositionReport,
                 Succession, ReceiptRequest, Receipt, ReplicaLeaseReport, GrantNotice, ChunkRequest,
                 ChunkReply, TrafficRequest, TrafficReply, SharedAttestationRequest,
                 SharedAttestations, HealthRequest, HealthReply>;

/// No message to a router has a long list. Decoding a faulty peer's would delay lease renewals.
constexpr std::size_t kMaxRouterElementCount = 2'048;

/// The versioned wire form of a message. Decoding throws `InputError`.
[[nodiscard]] Bytes encode_message(const Message& message);
[[nodiscard]] Message decode_message(ByteView bytes, std::size_t max_element_count = SIZE_MAX);
/// Returns `std::nullopt` for a message type of a later version, which the receiver ignores.
[[nodiscard]] std::optional<Message> decode_known_message(ByteView bytes,
                                                          std::size_t max_element_count = SIZE_MAX);
/// Like `decode_known_message`, with the memory budget that a `LedgerReply` needs.
[[nodiscard]] std::optional<Message> decode_known_reply(ByteView bytes);

}  // namespace zanmere
