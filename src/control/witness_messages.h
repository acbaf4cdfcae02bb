#pragma once

#include <cstdint>
#include <map>
#include <vector>

#include "alliance/release.h"
#include "alliance/state.h"
#include "ledger/progress/lease_tracker.h"

// The control messages of witnesses. Append new fields only (see codec.h).

namespace zanmere {

enum class ReplicaServiceKind : std::uint8_t { kRegistry, kWitness };

/// First message to a replica, if the client's key does not imply the service: from any client of
/// the replica's witness, and from a replica's witness to the registry.
struct SelectService {
  ReplicaServiceKind service = ReplicaServiceKind::kRegistry;
};

/// Client to replica or witness server: keeps the connection open without traffic, apart from
/// `AttestationRequest`s to a witness. No state is exchanged until the next `Watch`.
struct Standby {
  AllianceId alliance{};
  Since<kRollingUpgradeVersion> since_version_3;
  Release release;
};

/// Router to witness server, which passes it to every auxiliary witness that is connected to it.
struct AttestationRequest {
  /// The router's signing key. The server sets it.
  PublicKey requester{};
  /// Unpredictable, so that the server cannot obtain the answers in advance.
  Digest challenge{};
  UnknownFields unknown_fields;

  bool operator==(const AttestationRequest&) const = default;
};

/// Answers `request`, through the same server: the witness has nothing newer than `version`.
struct Attestation {
  AttestationRequest request;
  PublicKey witness{};
  Version version;
  Signature signature{};
  UnknownFields unknown_fields;

  bool operator==(const Attestation&) const = default;
};

/// From this active version on, witness servers relay attestations in shared rounds.
constexpr ProtocolVersion kSharedAttestationVersion = 5;
constexpr std::size_t kMaxSharedRequestCount = 64;

/// Witness server to auxiliary witness. The answer is one `Attestation` of kind `kShared`.
struct SharedAttestationRequest {
  Since<kSharedAttestationVersion> since_version_5;
  std::vector<AttestationRequest> requests;
};

/// Witness server to each router that has one of `requests`.
struct SharedAttestations {
  Since<kSharedAttestationVersion> since_version_5;
  std::vector<AttestationRequest> requests;
  std::vector<Attestation> attestations;
};

/// The signature covers the kind, because a witness reports to the leader whom it has attested to.
enum class AttestationKind : std::uint8_t {
  kSingle,
  kShared,  ///< Its request has no requester, and the result of `compute_shared_challenge`.
};

[[nodiscard]] Digest compute_shared_challenge(const std::vector<AttestationRequest>& requests);

/// Returns a digest that nobody can predict without `secret`.
[[nodiscard]] Digest derive_challenge(ByteView secret, std::uint64_t number);

[[nodiscard]] Attestation sign_attestation(const AttestationRequest& request,
                                           const AllianceState& state, const SigningKey& key,
                                           AttestationKind kind = AttestationKind::kSingle);
[[nodiscard]] bool verify_attestation(const Attestation& attestation, const AllianceId& alliance,
                                      AttestationKind kind);

/// Leader to witness. The answer shows that the process that has acknowledged still runs.
struct WitnessQuery {};

/// Answers `WitnessQuery` with lower bounds on the time since the last attestation to each router.
struct WitnessReport {
  /// Applies to the routers that `ages_ms` omits.
  std::uint32_t default_age_ms = 0;
  /// By signing key.
  std::map<PublicKey, std::uint32_t> ages_ms;

  bool operator==(const WitnessReport&) const = default;
};

/// Follower to a new leader. The sender's later lease replies name no version before `version`.
struct ReplicaLeaseReport {
  Since<kProtocolVersion4> since_version_4;
  Version version;
  WitnessReport replies;
};

/// Keeps a report below `kMaxUnadmittedMessageSize`.
constexpr std::size_t kMaxReportedRouterCount = 64;

/// The report lists the newest `max_router_count` attestations.
[[nodiscard]] WitnessReport make_witness_report(
    GrantTimes attestations, BootTime now, std::size_t max_router_count = kMaxReportedRouterCount);
[[nodiscard]] GrantTimes read_witness_report(const WitnessReport& report, BootTime receive_time);

}  // namespace zanmere
