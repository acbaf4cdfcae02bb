#include "registry/services/replacement_guard.h"

#include <fmt/core.h>

namespace zanmere {

std::optional<ReplacementGuard::Barrier> ReplacementGuard::propose_barrier(
    const std::vector<Change>& changes) const {
  if (!find_replaced_slot(changes)) return std::nullopt;
  context_.propose_command(CertificateProposal{context_.certifier.get_chain()});
  return Barrier{context_.consensus.get_status().commit_index + 1, context_.ledger.state.version};
}

std::optional<std::string> ReplacementGuard::find_error(const std::vector<Change>& changes,
                                                        const Barrier& barrier) const {
  const auto replaced_slot = find_replaced_slot(changes);
  if (!replaced_slot) return std::nullopt;
  const ConsensusStatus status = context_.consensus.get_status();
  if ((pending_request_ && pending_request_->term == status.term) ||
      context_.ledger.state.replicas != mesh_.get_descriptor().replicas)
    return "replace one replica at a time";
  for (std::size_t slot = 0; slot < kReplicaCount; ++slot) {
    if (slot == status.leader_slot || slot == replaced_slot) continue;
    if (context_.consensus.get_match_index(slot) < barrier.log_index ||
        mesh_.get_endorsed_version(slot) < barrier.version) {
      return fmt::format(
          "a replacement needs both other replicas, but the one in slot {} does not sign", slot);
    }
  }
  return std::nullopt;
}

void ReplacementGuard::record_proposal(const std::vector<Change>& changes,
                                       const Digest& request_digest) {
  if (find_replaced_slot(changes))
    pending_request_ = {context_.consensus.get_status().term, request_digest};
}

void ReplacementGuard::record_outcome(const Digest& request_digest) {
  if (pending_request_ && pending_request_->digest == request_digest) pending_request_.reset();
}

std::optional<std::size_t> ReplacementGuard::find_replaced_slot(
    const std::vector<Change>& changes) const {
  for (const Change& change : changes) {
    const auto* replacement = std::get_if<ReplaceReplica>(&change);
    if (replacement != nullptr && replacement->slot < kReplicaCount &&
        replacement->address != context_.ledger.state.replicas[replacement->slot])
      return replacement->slot;
  }
  return std::nullopt;
}

}  // namespace zanmere
