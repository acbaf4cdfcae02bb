#pragma once

#include <array>
#include <deque>
#include <map>

#include "ledger/core/ledger_encoder.h"

namespace zanmere {

/// Signs the states that this replica has computed, and joins the other replicas' signatures to its
/// own. It also decides which replicas this one trusts.
///
/// A leader can send any snapshot. So a replica that has received one signs nothing until its
/// ledger passes through a state that is already certified, or that its descriptor names.
class Certifier {
 public:
  Certifier(AllianceDescriptor descriptor, const SigningKey& key);

  /// Call these after each snapshot and after each log entry.
  void restore_ledger(const Ledger& ledger);
  void observe_ledger(const Ledger& ledger);

  /// Takes certificates from any source. Throws `InputError` if there are too many.
  void handle_chain(const CertificateChain& chain);
  /// Takes a certificate with the one signature of the replica in `slot`, or throws `InputError`.
  void handle_endorsement(std::size_t slot, StateCertificate endorsement);
  /// Signs the current state, and certifies the states that have enough signatures.
  void certify_states();

  [[nodiscard]] const AllianceDescriptor& get_trusted() const { return trusted_; }
  [[nodiscard]] const CertificateChain& get_chain() const { return chain_; }
  /// Returns this replica's newest signature. The version is zero if there is none.
  [[nodiscard]] const StateCertificate& get_endorsement() const { return endorsement_; }
  /// Returns the newest certified state that this replica has computed, or null.
  [[nodiscard]] const SignedStatePointer& get_state() const { return state_; }
  /// Returns whether the replica has verified its ledger.
  [[nodiscard]] bool is_verified() const { return is_verified_; }
  /// Returns whether two replicas have certified another state for one of this ledger's versions.
  [[nodiscard]] bool is_contradicted() const { return is_contradicted_; }
  /// Returns whether the ledger has recently had `version` with another digest than `digest`. A
  /// zero `digest` is unknown.
  [[nodiscard]] bool contradicts_ledger(Version version, const Digest& digest) const;
  /// Returns what a snapshot must hold for `restore_ledger`.
  [[nodiscard]] LedgerProof make_proof() const { return {chain_, trusted_, !is_verified_}; }

 private:
  void sign_current_state();
  void certify_candidate(const SignedState& candidate);
  /// Returns the certificate of `candidate` with all signatures that the replica has for it.
  [[nodiscard]] StateCertificate collect_signatures(const SignedState& candidate) const;
  /// Follows `successions` and `certificate` as far as they are valid.
  void record_certificate(const StateCertificate& certificate, const Successions& successions = {});
  /// A recovery onto one new replica leaves a succession without signatures. This replaces it once
  /// all three replicas, and so the two old ones, have signed one state.
  void complete_recovery_succession();
  void keep_earlier_successions(const Successions& successions);
  [[nodiscard]] bool may_adopt(const AllianceDescriptor& descriptor) const;
  void update_verification();

  SigningKey key_;
  AllianceDescriptor trusted_;
  CertificateChain chain_;
  /// Whether `chain_.newest` is also valid under the replicas that it names.
  bool is_newest_complete_ = false;
  LedgerEncoder encoder_;
  /// The digests of the recent states, back to the last snapshot at most.
  std::map<Version, Digest> digest_history_;
  bool is_verified_ = false;
  bool is_contradicted_ = false;
  /// Whether any ledger of this process has listed its key.
  bool was_listed_ = false;
  /// The ledger's state, or null while the ledger accepts unsigned commands.
  SignedStatePointer current_;
  /// The states that wait for signatures, oldest first.
  std::deque<SignedStatePointer> candidates_;
  /// The recent signatures of each replica, this one included.
  std::array<std::deque<StateCertificate>, kReplicaCount> endorsements_;
  bool has_new_signatures_ = false;
  StateCertificate endorsement_;
  SignedStatePointer state_;
};

}  // namespace zanmere
