#pragma once

#include "registry/replica/replica_mesh.h"

namespace zanmere {

/// Decides whether the leader may propose the replacement of a replica. No later state is certified
/// until both other replicas have stored and signed it, and no request can cancel it.
class ReplacementGuard {
 public:
  /// What a replica must have stored and signed to show that it worked after a request's arrival.
  struct Barrier {
    std::uint64_t log_index = 0;
    Version version;
  };

  ReplacementGuard(ReplicaContext& context, const ReplicaMesh& mesh)
      : context_(context), mesh_(mesh) {}

  /// Proposes a log entry without effect if `changes` replace a replica.
  [[nodiscard]] std::optional<Barrier> propose_barrier(const std::vector<Change>& changes) const;
  /// Returns why `changes` cannot be proposed yet.
  [[nodiscard]] std::optional<std::string> find_error(const std::vector<Change>& changes,
                                                      const Barrier& barrier) const;

  void record_proposal(const std::vector<Change>& changes, const Digest& request_digest);
  void record_outcome(const Digest& request_digest);

 private:
  struct PendingRequest {
    std::uint64_t term;
    Digest digest;
  };

  /// Ignores the repetition of a saved replacement.
  [[nodiscard]] std::optional<std::size_t> find_replaced_slot(
      const std::vector<Change>& changes) const;

  ReplicaContext& context_;
  const ReplicaMesh& mesh_;
  std::optional<PendingRequest> pending_request_;
};

}  // namespace zanmere
