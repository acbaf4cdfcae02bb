#pragma once

#include "ledger/core/proposal.h"
#include "simulation/alliance.h"

namespace zanmere::simulation {

/// Makes forgeries from one genuine key, keys of its own, and the signatures that it has seen.
class Forger {
 public:
  Forger(Scheduler& scheduler, const SigningKey& key);

  /// Remembers the signed material in a message of the faulty host.
  void observe_message(const Message& message);
  void observe_proposal(const Proposal& proposal) { proposals_.push_back(proposal); }

  /// Returns a change that no administrator has asked for.
  [[nodiscard]] Change draw_change(const AllianceState& state);
  /// Returns a later revision of `state`, with other members, owners or trusted keys.
  [[nodiscard]] AllianceState forge_state(AllianceState state);
  /// Returns `state` with a random choice of the signatures that the forger can make or copy.
  [[nodiscard]] SignedState forge_signatures(SignedState state);
  /// Returns a log entry for `alliance`: a forged or a replayed request, report or grant.
  [[nodiscard]] Bytes forge_log_entry(const Alliance& alliance);
  /// Returns a report with other keys, other exclusions or the maximal version.
  [[nodiscard]] ChildReport forge_report(ChildReport report, const RangeSet& owned);
  [[nodiscard]] Successions forge_successions(const AllianceState& state);

 private:
  [[nodiscard]] Proposal forge_request(const Alliance& alliance);
  [[nodiscard]] Proposal forge_child_proposal(const AllianceState& state);
  [[nodiscard]] Proposal forge_grant(const Alliance& alliance);
  template <typename Kind>
  [[nodiscard]] const Kind* find_last_proposal() const;

  Scheduler& scheduler_;
  SigningKey key_;
  std::array<SigningKey, kReplicaCount> attackers_;
  std::vector<Proposal> proposals_;
  std::vector<KeySignature> genuine_signatures_;
};

}  // namespace zanmere::simulation
