#pragma once

#include <set>
#include <vector>

#include "control/messages.h"

namespace zanmere {

/// What each replica has told a client about one request. Any replica can pose as the leader, so a
/// `ChangeReply` needs the support of a second one.
class OutcomeCollector {
 public:
  /// If `may_revoke_own_key`, a replica that has applied the request can only deny access.
  OutcomeCollector(AllianceDescriptor alliance, bool may_revoke_own_key);

  /// Throws `InputError` if `message` has a malformed certificate chain.
  void record_message(const PublicKey& replica, const Message& message);

  /// Returns the newest replicas that are certified under the client's descriptor.
  [[nodiscard]] const ReplicaSet& get_replicas() const { return trusted_.replicas; }
  /// Returns a reply that two replicas support: `kComplete` if there is one, or else the newest. A
  /// `kComplete` whose support shows only that the request is saved becomes `kSaved`, without a
  /// `detail`.
  [[nodiscard]] std::optional<ChangeReply> find_supported_reply() const;

 private:
  struct Statements {
    PublicKey replica{};
    std::optional<ChangeReply> reply;
    std::optional<Receipt> receipt;
    /// The replica denies access to the key that the request may have revoked, so the leader's
    /// reply has to suffice.
    bool waives_receipt = false;
  };

  void follow_chain(const CertificateChain& chain);
  [[nodiscard]] bool is_supported(const ChangeReply& reply) const;

  AllianceDescriptor trusted_;
  bool may_revoke_own_key_;
  /// Of `trusted_` and of its predecessors.
  std::set<PublicKey> trusted_keys_;
  /// In the order of their last `ChangeReply`.
  std::vector<Statements> statements_;
};

}  // namespace zanmere
