#include "alliance/certificate.h"

#include "alliance/codec.h"
#include "alliance/state_limits.h"
#include "base/search.h"

namespace zanmere {
namespace {

constexpr std::uint8_t kStatementFormatVersion = 2;

/// What a replica signs. `context` separates it from the key's other uses.
struct Statement {
  std::string context;
  StateCertificate certificate;
};

Bytes encode_statement(StateCertificate certificate) {
  certificate.signatures.clear();
  return encode_value(kStatementFormatVersion, Statement{"zanmere state", std::move(certificate)});
}

}  // namespace

void validate_chain(const Successions& successions, const StateCertificate& newest) {
  check_limit(successions.size(), kMaxSuccessionCount, "successions");
  check_limit(newest.signatures.size(), kReplicaCount, "signatures");
  for (const StateCertificate& succession : successions)
    check_limit(succession.signatures.size(), kReplicaCount, "signatures");
}

void add_signature(StateCertificate& certificate, const SigningKey& key) {
  certificate.signatures.push_back(
      {key.public_key, sign_message(key, encode_statement(certificate))});
}

bool is_certified(const StateCertificate& certificate, const AllianceDescriptor& trusted) {
  if (certificate.alliance != trusted.id) return false;
  const Bytes statement = encode_statement(certificate);
  const auto has_signed = [&](const PublicKey& key) {
    const KeySignature* entry = find_by(certificate.signatures, &KeySignature::signer, key);
    return entry != nullptr && verify_signature(key, statement, entry->signature);
  };
  std::size_t signature_count = 0;
  for (const ServerAddress& replica : trusted.replicas) {
    if (has_signed(replica.key) && ++signature_count == kRequiredSignatureCount) return true;
  }
  return certificate.version.incarnation > trusted.version.incarnation && trusted.recovery_key &&
         has_signed(*trusted.recovery_key);
}

bool is_succession(const StateCertificate& certificate, const AllianceDescriptor& trusted) {
  return certificate.replicas != trusted.replicas ||
         certificate.recovery_key != trusted.recovery_key;
}

bool follow_certificate(AllianceDescriptor& trusted, const StateCertificate& certificate) {
  if (certificate.version < trusted.version || !is_certified(certificate, trusted)) return false;
  trusted.version = certificate.version;
  trusted.replicas = certificate.replicas;
  trusted.recovery_key = certificate.recovery_key;
  trusted.state_digest = certificate.digest;
  return true;
}

Successions follow_successions(AllianceDescriptor& trusted, const Successions& successions) {
  Successions followed;
  for (const StateCertificate& succession : successions) {
    if (succession.version > trusted.version && follow_certificate(trusted, succession))
      followed.push_back(succession);
  }
  return followed;
}

AllianceDescriptor verify_chain(const CertificateChain& chain, AllianceDescriptor trusted) {
  validate_chain(chain.successions, chain.newest);
  follow_successions(trusted, chain.successions);
  const bool is_valid = chain.newest.version < trusted.version
                            ? is_certified(chain.newest, trusted)
                            : follow_certificate(trusted, chain.newest);
  if (is_valid) return trusted;
  throw InputError("revision {} is not signed by {} known replicas of alliance {}",
                   chain.newest.version.revision, kRequiredSignatureCount, trusted.name);
}

}  // namespace zanmere
