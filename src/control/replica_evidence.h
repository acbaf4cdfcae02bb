#pragma once

#include <map>
#include <optional>

#include "control/messages.h"

namespace zanmere {

/// What each replica has told a node. One replica alone neither renews a lease nor ends it.
class ReplicaEvidence {
 public:
  /// At some moment after `request_time`, `replica` had nothing newer than the node's state.
  /// `is_read` if it has answered as the leader, from a linearizable read.
  void record_reply(const PublicKey& replica, BootTime request_time, bool is_read);
  void record_revocation(const PublicKey& replica, const Revocation& revocation);
  /// Forgets the replicas' revocations that are older than `version`, that of the node's state.
  void discard_revocations_before(Version version);
  /// Forgets the statements of all but `replicas`.
  void retain_replicas(const ReplicaSet& replicas);

  /// Returns the latest time since which one replica has answered a read and another has agreed.
  [[nodiscard]] std::optional<BootTime> get_read_time() const { return read_time_; }
  /// Returns the revocation on which two replicas agree, unless two have renewed the lease since.
  [[nodiscard]] const std::optional<Revocation>& get_revocation() const { return revocation_; }

 private:
  struct Statements {
    std::optional<BootTime> reply_time;
    std::optional<BootTime> read_time;
    std::optional<Revocation> revocation;
  };

  std::map<PublicKey, Statements> statements_;
  std::optional<BootTime> read_time_;
  std::optional<Revocation> revocation_;
};

}  // namespace zanmere
