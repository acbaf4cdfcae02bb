#pragma once

#include <map>

#include "alliance/signed_state.h"
#include "ledger/core/ledger.h"
#include "net/prefix_coverage.h"

namespace zanmere {

/// Returns the element of the parent's `StateAnnex::grant_digests` for a child whose state is
/// `child` after the grant, and which the parent knows by `replica_keys`. With it a child verifies
/// a grant without the parent's state, whose participants must not appear in the child's registry.
[[nodiscard]] Digest digest_grant(const AllianceState& child,
                                  const std::vector<PublicKey>& replica_keys);

/// Encodes the successive states of one ledger for signing. It digests again only what has changed.
class LedgerEncoder {
 public:
  /// The certificate of the result has no signature.
  [[nodiscard]] SignedStatePointer encode_ledger_state(const Ledger& ledger);

 private:
  struct DelegationDigest {
    Revision grant_revision = 0;
    Digest digest{};
    PrefixCoverage coverage;
  };

  [[nodiscard]] std::vector<Digest> list_grant_digests(const AllianceState& state);

  /// The rules by which `delegation_digests_` were derived.
  std::uint8_t active_version_ = 0;
  std::map<ParticipantId, DelegationDigest> delegation_digests_;
};

/// Throws `InputError` unless `ledger.proof` certifies the state and the audit log under `trusted`.
void verify_ledger(const Ledger& ledger, const AllianceDescriptor& trusted);

/// Returns the descriptor of a new or recovered registry. It names the first state by its digest,
/// so that the replicas that start empty can verify their copy.
[[nodiscard]] AllianceDescriptor describe_first_ledger(const Ledger& ledger);

}  // namespace zanmere
