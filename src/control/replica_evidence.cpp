#include "control/replica_evidence.h"

#include <algorithm>

namespace zanmere {

static_assert(kRequiredSignatureCount == 2, "statements are compared in pairs");

void ReplicaEvidence::record_reply(const PublicKey& replica, BootTime request_time, bool is_read) {
  Statements& own = statements_[replica];
  own.reply_time = request_time;
  if (is_read) own.read_time = request_time;
  own.revocation.reset();
  for (const auto& [key, other] : statements_) {
    if (key == replica) continue;
    // An absent time is less than any other.
    read_time_ = std::max({read_time_, std::min(own.read_time, other.reply_time),
                           std::min(other.read_time, own.reply_time)});
  }
  if (read_time_) revocation_.reset();
}

void ReplicaEvidence::record_revocation(const PublicKey& replica, const Revocation& revocation) {
  statements_[replica] = {.revocation = revocation};
  const auto second = std::ranges::find_if(statements_, [&](const auto& entry) {
    return entry.first != replica && entry.second.revocation;
  });
  if (second == statements_.end()) return;
  const Revocation& other = *second->second.revocation;
  revocation_ = {std::min(revocation.version, other.version),
                 revocation.is_participant_removed && other.is_participant_removed,
                 revocation.has_left && other.has_left};
  read_time_.reset();
  for (auto& [key, statements] : statements_) statements = {.revocation = statements.revocation};
}

void ReplicaEvidence::retain_replicas(const ReplicaSet& replicas) {
  std::erase_if(statements_,
                [&](const auto& entry) { return !find_replica_slot(replicas, entry.first); });
}

}  // namespace zanmere
