#pragma once

#include <optional>
#include <vector>

#include "alliance/state.h"

// Whom a node trusts. Nothing but a certificate that is valid under the replicas that a node
// already trusts changes that.

namespace zanmere {

/// How many replicas must sign anything that a router or another registry acts on.
constexpr std::size_t kRequiredSignatureCount = 2;
/// A node whose descriptor is older than this many changes of replicas needs a new one.
constexpr std::size_t kMaxSuccessionCount = 16;

struct KeySignature {
  PublicKey signer{};
  Signature signature{};

  bool operator==(const KeySignature&) const = default;
};

/// The statement that the state with `digest` is committed as `version` of `alliance`.
struct StateCertificate {
  AllianceId alliance{};
  Version version;
  Digest digest{};
  /// The size of the encoding that has `digest`. It bounds the work on a received state.
  std::uint64_t encoding_size = 0;
  /// The digest of `StateAnnex::grant_digests`, with which a child verifies its grant.
  Digest grants_digest{};
  /// As in the state: who may certify later ones.
  ReplicaSet replicas;
  std::optional<PublicKey> recovery_key;
  /// Each covers all other fields. A relay may have added invalid ones.
  std::vector<KeySignature> signatures;
  Since<kProtocolVersion4> since_version_4;
  /// That of the state.
  BranchId branch{};
  UnknownFields unknown_fields;

  bool operator==(const StateCertificate&) const = default;
};

/// For each change of the replicas or the recovery key, oldest first, a certificate that names the
/// new ones and is signed by the old ones.
using Successions = std::vector<StateCertificate>;

/// What a node needs to get from an old descriptor to the newest certified state.
struct CertificateChain {
  Successions successions;
  /// Has version zero if there is none.
  StateCertificate newest;
};

/// Throws `InputError` if there are more successions, or more signatures on a certificate, than a
/// registry makes. Nodes store and relay both without verifying all.
void validate_chain(const Successions& successions, const StateCertificate& newest);

void add_signature(StateCertificate& certificate, const SigningKey& key);

/// Returns whether `kRequiredSignatureCount` replicas of `trusted` have signed `certificate` or, if
/// it begins a later incarnation, the recovery key has. Verifies at most one signature per key.
[[nodiscard]] bool is_certified(const StateCertificate& certificate,
                                const AllianceDescriptor& trusted);

/// Returns whether `certificate` names other replicas or another recovery key than `trusted`.
[[nodiscard]] bool is_succession(const StateCertificate& certificate,
                                 const AllianceDescriptor& trusted);

/// Advances `trusted` to `certificate`, and returns true, if that is certified and not older.
bool follow_certificate(AllianceDescriptor& trusted, const StateCertificate& certificate);

/// Follows each newer certificate that it can, and returns those.
Successions follow_successions(AllianceDescriptor& trusted, const Successions& successions);

/// Returns `trusted` after it has followed `chain`. Throws `InputError` unless the newest
/// certificate is valid.
AllianceDescriptor verify_chain(const CertificateChain& chain, AllianceDescriptor trusted);

}  // namespace zanmere
