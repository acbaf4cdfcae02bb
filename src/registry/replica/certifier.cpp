#include "registry/replica/certifier.h"

#include <algorithm>
#include <utility>

#include "base/error.h"
#include "base/search.h"

namespace zanmere {
namespace {

/// How many batches of log entries one replica may be ahead of another, and still join signatures.
constexpr std::size_t kMaxCandidateCount = 16;
constexpr std::size_t kMaxDigestHistoryLength = 4'096;

bool have_same_statement(StateCertificate certificate, const StateCertificate& other) {
  certificate.signatures = other.signatures;
  return certificate == other;
}

}  // namespace

Certifier::Certifier(AllianceDescriptor descriptor, const SigningKey& key)
    : key_(key), trusted_(std::move(descriptor)) {}

void Certifier::restore_ledger(const Ledger& ledger) {
  const AllianceDescriptor stored = ledger.proof.trusted.value_or(ledger.state.get_descriptor());
  // The stored certificates may be older than either descriptor.
  handle_chain(ledger.proof.chain);
  if (stored.id == trusted_.id && stored.version > trusted_.version && may_adopt(stored)) {
    trusted_ = stored;
    handle_chain(ledger.proof.chain);
  }
  encoder_ = {};
  digest_history_.clear();
  current_.reset();
  is_verified_ = !ledger.proof.is_unverified;
  is_contradicted_ = false;
  observe_ledger(ledger);
}

void Certifier::observe_ledger(const Ledger& ledger) {
  was_listed_ |= find_replica_slot(ledger.state.replicas, key_.public_key).has_value();
  if (!ledger.guard.requires_signatures || digest_history_.contains(ledger.state.version)) return;
  current_ = encoder_.encode_ledger_state(ledger);
  digest_history_[ledger.state.version] = current_->certificate.digest;
  if (digest_history_.size() > kMaxDigestHistoryLength)
    digest_history_.erase(digest_history_.begin());
  update_verification();
}

void Certifier::handle_chain(const CertificateChain& chain) {
  validate_chain(chain.successions, chain.newest);
  const bool has_newer_succession =
      !chain.successions.empty() && chain.successions.back().version > trusted_.version;
  if (chain.newest.version > chain_.newest.version || has_newer_succession) {
    record_certificate(chain.newest, chain.successions);
    has_new_signatures_ = true;
  }
  keep_earlier_successions(chain.successions);
}

void Certifier::handle_endorsement(std::size_t slot, StateCertificate endorsement) {
  if (endorsement.signatures.size() != 1 ||
      endorsement.signatures.front().signer != trusted_.replicas[slot].key)
    throw InputError("an endorsement is not signed by the replica in slot {} alone", slot);
  if (!endorsements_[slot].empty() && endorsements_[slot].back() == endorsement) return;
  append_bounded(endorsements_[slot], std::move(endorsement), kMaxCandidateCount);
  has_new_signatures_ = true;
}

void Certifier::certify_states() {
  if (current_ && (candidates_.empty() || candidates_.back() != current_)) {
    append_bounded(candidates_, current_, kMaxCandidateCount);
    has_new_signatures_ = true;
  }
  // A certificate can verify the ledger, whose signature can then complete the next one.
  for (sign_current_state(); std::exchange(has_new_signatures_, false); sign_current_state()) {
    for (const SignedStatePointer& candidate : candidates_) certify_candidate(*candidate);
  }
  while (candidates_.size() > 1 && candidates_.front()->state.version < chain_.newest.version)
    candidates_.pop_front();
}

void Certifier::sign_current_state() {
  const auto slot = find_replica_slot(trusted_.replicas, key_.public_key);
  if (!current_ || !is_verified_ || !slot || current_->state.version <= endorsement_.version)
    return;
  endorsement_ = current_->certificate;
  add_signature(endorsement_, key_);
  handle_endorsement(*slot, endorsement_);
}

void Certifier::certify_candidate(const SignedState& candidate) {
  StateCertificate certificate = collect_signatures(candidate);
  const bool is_new =
      certificate != chain_.newest && certificate.signatures.size() >= kRequiredSignatureCount;
  if (is_new) record_certificate(certificate);
  if (!is_newest_complete_ || !have_same_statement(certificate, chain_.newest) ||
      (state_ && state_->certificate == chain_.newest))
    return;
  complete_recovery_succession();
  auto state = std::make_shared<SignedState>(candidate);
  state->certificate = chain_.newest;
  state->successions = chain_.successions;
  state_ = std::move(state);
}

StateCertificate Certifier::collect_signatures(const SignedState& candidate) const {
  StateCertificate certificate = candidate.certificate;
  if (have_same_statement(certificate, chain_.newest)) certificate = chain_.newest;
  // A third signature serves the nodes that know only two of the replicas.
  for (const auto& endorsements : endorsements_) {
    const auto* endorsement = find_by(endorsements, &StateCertificate::digest, certificate.digest);
    if (endorsement == nullptr || certificate.signatures.size() == kReplicaCount) continue;
    const KeySignature& signature = endorsement->signatures.front();
    if (find_by(certificate.signatures, &KeySignature::signer, signature.signer) == nullptr)
      certificate.signatures.push_back(signature);
  }
  return certificate;
}

void Certifier::record_certificate(const StateCertificate& certificate,
                                   const Successions& successions) {
  AllianceDescriptor trusted = trusted_;
  Successions followed = follow_successions(trusted, successions);
  const bool changes_signers = is_succession(certificate, trusted);
  AllianceDescriptor successor = trusted;
  const bool is_valid =
      certificate.version >= chain_.newest.version && follow_certificate(successor, certificate);
  if (!may_adopt(successor)) return;
  // A replacement takes effect only once both remaining replicas have signed it, because the new
  // replica needs those two to verify its ledger.
  const bool needs_new_signers =
      changes_signers || successor.version.incarnation != trusted.version.incarnation;
  const bool is_complete = is_valid && (!needs_new_signers || is_certified(certificate, successor));
  if (is_complete) trusted = std::move(successor);
  if (is_complete && changes_signers) followed.push_back(certificate);

  for (std::size_t slot = 0; slot < kReplicaCount; ++slot) {
    if (trusted.replicas[slot].key != trusted_.replicas[slot].key) endorsements_[slot].clear();
  }
  trusted_ = std::move(trusted);
  for (StateCertificate& succession : followed)
    append_bounded(chain_.successions, std::move(succession), kMaxSuccessionCount);
  if (is_valid) std::tie(chain_.newest, is_newest_complete_) = std::tie(certificate, is_complete);
  update_verification();
}

void Certifier::complete_recovery_succession() {
  const StateCertificate& newest = chain_.newest;
  if (newest.signatures.size() < kReplicaCount) return;
  for (StateCertificate& succession : chain_.successions) {
    if (succession.signatures.empty() && succession.replicas == newest.replicas &&
        succession.recovery_key == newest.recovery_key)
      succession = newest;
  }
}

bool Certifier::contradicts_ledger(Version version, const Digest& digest) const {
  return digest != Digest{} && get_or_default(digest_history_, version, digest) != digest;
}

void Certifier::keep_earlier_successions(const Successions& successions) {
  // This replica cannot verify those from before its descriptor, but a node that needs them can.
  Successions& own = chain_.successions;
  for (auto entry = successions.rbegin(); entry != successions.rend(); ++entry) {
    const bool is_earlier =
        own.empty() ? entry->version <= trusted_.version : entry->version < own.front().version;
    if (is_earlier && own.size() < kMaxSuccessionCount) own.insert(own.begin(), *entry);
  }
}

bool Certifier::may_adopt(const AllianceDescriptor& descriptor) const {
  // A new replica's first snapshot can predate its appointment, and must not retire it.
  return was_listed_ || find_replica_slot(descriptor.replicas, key_.public_key);
}

void Certifier::update_verification() {
  // A descriptor's digest may be from another release's encoding, so a mismatch proves nothing.
  const auto named = digest_history_.find(trusted_.version);
  is_verified_ |= named != digest_history_.end() && named->second == trusted_.state_digest;
  const auto certified = digest_history_.find(chain_.newest.version);
  if (certified == digest_history_.end()) return;
  is_verified_ = certified->second == chain_.newest.digest;
  is_contradicted_ = !is_verified_;
}

}  // namespace zanmere
