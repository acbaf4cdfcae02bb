#include "ledger/ledger_encoder.h"

#include "alliance/codec.h"
#include "ledger/audit_log.h"
#include "ledger/ownership.h"

namespace zanmere {
namespace {

constexpr std::uint8_t kDigestFormatVersion = 1;

/// The part of a grant that is the same for every child.
struct AddressSpace {
  RangeSet protected_ranges;
  StageMap stages;

  bool operator==(const AddressSpace&) const = default;
};

struct GrantSummary {
  std::vector<PublicKey> replica_keys;
  Digest address_space;
  Digest delegation;
};

AddressSpace get_address_space(const AllianceState& state) {
  return {state.protected_ranges, state.stages};
}

Digest digest_value(const auto& value) {
  return compute_digest(encode_value(kDigestFormatVersion, value));
}

Digest digest_history(const Ledger& ledger) {
  // The result must not depend on whether the last entries have been archived yet.
  AuditHead head = ledger.audit_head;
  for (const AuditEntry& entry : ledger.audit_log) std::ignore = extend_audit_chain(head, entry);
  return digest_value(std::pair(digest_value(ledger.guard), head));
}

Digest digest_value(const auto& value, ValueDigester& digester) {
  std::vector<ChunkReference> chunks;
  Bytes encoding = encode_value(kDigestFormatVersion, value, &chunks);
  return digester.digest_encoding(std::move(encoding), std::move(chunks));
}

}  // namespace

Digest GrantDigester::digest_grant(const AllianceState& child,
                                   const std::vector<PublicKey>& replica_keys) {
  return digest_value(GrantSummary{replica_keys,
                                   digest_value(get_address_space(child), address_space_digester_),
                                   digest_value(child.delegation, delegation_digester_)});
}

std::vector<Digest> LedgerEncoder::list_grant_digests(const AllianceState& state) {
  if (address_space_digest_ && get_address_space(previous_->state) != get_address_space(state))
    address_space_digest_.reset();
  auto known_digests = std::exchange(delegation_digests_, {});
  if (previous_ && previous_->state.rule_version != state.rule_version) known_digests.clear();
  std::vector<Digest> digests;
  for (const Participant& child : state.participants) {
    if (child.kind != ParticipantKind::kAlliance) continue;
    if (!address_space_digest_)
      address_space_digest_ = digest_value(get_address_space(state), address_space_digester_);
    DelegationDigest& delegation = delegation_digests_[child.id] =
        std::move(known_digests[child.id]);
    if (delegation.grant_revision != child.grant_revision) {
      const RangeSet& registered = delegation.coverage.convert_prefixes(child.prefixes);
      delegation.grant_revision = child.grant_revision;
      delegation.digest =
          digest_value(derive_delegation(state, child, registered), delegation.digester);
    }
    digests.push_back(
        digest_value(GrantSummary{child.replica_keys, *address_space_digest_, delegation.digest}));
  }
  return digests;
}

SignedStatePointer LedgerEncoder::encode_ledger_state(const Ledger& ledger) {
  StateAnnex annex{digest_history(ledger), list_grant_digests(ledger.state)};
  previous_ = std::make_shared<const SignedState>(
      encode_state(ledger.state, std::move(annex), previous_.get()));
  return previous_;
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
