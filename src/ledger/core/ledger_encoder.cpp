#include "ledger/core/ledger_encoder.h"

#include "alliance/codec.h"
#include "alliance/list_delta.h"
#include "ledger/addresses/ownership.h"
#include "ledger/audit/audit_log.h"

namespace zanmere {
namespace {

constexpr std::uint8_t kDigestFormatVersion = 1;

struct GrantSummary {
  std::vector<PublicKey> replica_keys;
  Digest address_space;
  Digest delegation;
};

/// Does not read the nodes of address lists that have been digested before.
Digest digest_value(const auto& value) {
  std::vector<AnyList> lists;
  Bytes encoding = encode_value(kDigestFormatVersion, value, &lists);
  // The encoding delimits itself, so the concatenation is unambiguous.
  for (const ListSummary& list : summarize_lists(lists))
    encoding.insert(encoding.end(), list.digest.begin(), list.digest.end());
  return compute_digest(encoding);
}

/// Digests the part of a grant that is the same for every child.
Digest digest_address_space(const AllianceState& state) {
  return digest_value(std::pair(state.protected_ranges, state.stages));
}

Digest digest_history(const Ledger& ledger) {
  // The result must not depend on whether the last entries have been archived yet.
  AuditHead head = ledger.audit_head;
  for (const AuditEntry& entry : ledger.audit_log) std::ignore = extend_audit_chain(head, entry);
  return digest_value(std::pair(digest_value(ledger.guard), head));
}

}  // namespace

Digest digest_grant(const AllianceState& child, const std::vector<PublicKey>& replica_keys) {
  return digest_value(
      GrantSummary{replica_keys, digest_address_space(child), digest_value(child.delegation)});
}

std::vector<Digest> LedgerEncoder::list_grant_digests(const AllianceState& state) {
  const Digest address_space_digest = digest_address_space(state);
  auto known_digests = std::exchange(delegation_digests_, {});
  if (std::exchange(active_version_, state.active_version) != state.active_version)
    known_digests.clear();
  std::vector<Digest> digests;
  for (const Participant& child : state.participants) {
    if (child.kind != ParticipantKind::kAlliance) continue;
    DelegationDigest& delegation = delegation_digests_[child.id] =
        std::move(known_digests[child.id]);
    if (delegation.grant_revision != child.grant_revision) {
      const RangeSet& registered = delegation.coverage.convert_prefixes(child.prefixes);
      delegation.grant_revision = child.grant_revision;
      delegation.digest = digest_value(derive_delegation(state, child, registered));
    }
    digests.push_back(
        digest_value(GrantSummary{child.replica_keys, address_space_digest, delegation.digest}));
  }
  return digests;
}

SignedStatePointer LedgerEncoder::encode_ledger_state(const Ledger& ledger) {
  StateAnnex annex{digest_history(ledger), list_grant_digests(ledger.state)};
  return std::make_shared<const SignedState>(encode_state(ledger.state, std::move(annex)));
}

void verify_ledger(const Ledger& ledger, const AllianceDescriptor& trusted) {
  verify_chain(ledger.proof.chain, trusted);
  if (LedgerEncoder().encode_ledger_state(ledger)->certificate.digest !=
      ledger.proof.chain.newest.digest) {
    throw InputError("revision {} from the leader is not the one that the replicas have signed",
                     ledger.state.version.revision);
  }
}

AllianceDescriptor describe_first_ledger(const Ledger& ledger) {
  AllianceDescriptor descriptor = ledger.state.get_descriptor();
  descriptor.state_digest = LedgerEncoder().encode_ledger_state(ledger)->certificate.digest;
  return descriptor;
}

}  // namespace zanmere
