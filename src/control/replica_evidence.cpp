#include "control/replica_evidence.h"

#include <algorithm>
#include <utility>
#include <vector>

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
  std::vector<Revocation> revocations;
  for (const auto& [key, statements] : statements_) {
    if (statements.revocation) revocations.push_back(*statements.revocation);
  }
  if (revocations.size() < kRequiredSignatureCount) return;
  std::ranges::sort(revocations, std::greater<>(), &Revocation::version);
  const auto is_agreed = [&](bool Revocation::*flag) {
    return std::cmp_greater_equal(std::ranges::count(revocations, true, flag),
                                  kRequiredSignatureCount);
  };
  revocation_ = {revocations[kRequiredSignatureCount - 1].version,
                 is_agreed(&Revocation::is_participant_removed), is_agreed(&Revocation::has_left)};
  read_time_.reset();
  for (auto& [key, statements] : statements_) statements = {.revocation = statements.revocation};
}

void ReplicaEvidence::discard_revocations_before(Version version) {
  for (auto& [key, statements] : statements_) {
    if (statements.revocation && statements.revocation->version < version)
      statements.revocation.reset();
  }
}

void ReplicaEvidence::retain_replicas(const ReplicaSet& replicas) {
  std::erase_if(statements_,
                [&](const auto& entry) { return !find_replica_slot(replicas, entry.first); });
}

}  // namespace zanmere
