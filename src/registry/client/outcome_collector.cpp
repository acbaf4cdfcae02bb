#include "registry/client/outcome_collector.h"

#include <algorithm>

namespace zanmere {
namespace {

/// Returns whether `statement`, a `ChangeReply` or a `Receipt`, says at least as much as `reply`.
bool implies_reply(const auto& statement, const ChangeReply& reply) {
  if (!statement || statement->revision != reply.revision) return false;
  return statement->status == reply.status ||
         (statement->status == ChangeStatus::kComplete && reply.status == ChangeStatus::kSaved);
}

}  // namespace

OutcomeCollector::OutcomeCollector(AllianceDescriptor alliance, bool may_revoke_own_key)
    : trusted_(std::move(alliance)), may_revoke_own_key_(may_revoke_own_key) {
  for (const ServerAddress& replica : trusted_.replicas) trusted_keys_.insert(replica.key);
}

void OutcomeCollector::record_message(const PublicKey& replica, const Message& message) {
  auto entry = std::ranges::find(statements_, replica, &Statements::replica);
  if (entry == statements_.end()) entry = statements_.insert(entry, {replica});
  Statements& statements = *entry;
  if (const auto* reply = std::get_if<ChangeReply>(&message)) {
    if (reply->status == ChangeStatus::kThrottled || reply->is_unrecorded) return;
    statements.reply = *reply;
    std::rotate(entry, entry + 1, statements_.end());
  } else if (const auto* receipt = std::get_if<Receipt>(&message)) {
    statements.receipt = *receipt;
  } else if (std::holds_alternative<Redirect>(message)) {
    statements.waives_receipt = false;
  } else if (std::holds_alternative<AccessDenied>(message)) {
    statements.waives_receipt |= may_revoke_own_key_;
  } else if (const auto* probe_reply = std::get_if<LedgerReply>(&message)) {
    follow_chain(probe_reply->ledger.proof.chain);
  }
}

void OutcomeCollector::follow_chain(const CertificateChain& chain) {
  validate_chain(chain.successions, chain.newest);
  for (const StateCertificate& succession : follow_successions(trusted_, chain.successions)) {
    for (const ServerAddress& replica : succession.replicas) trusted_keys_.insert(replica.key);
  }
}

bool OutcomeCollector::is_supported(const ChangeReply& reply) const {
  const auto supports_reply = [&](const Statements& statements) {
    return trusted_keys_.contains(statements.replica) &&
           (statements.waives_receipt || implies_reply(statements.reply, reply) ||
            implies_reply(statements.receipt, reply));
  };
  return std::cmp_greater_equal(std::ranges::count_if(statements_, supports_reply),
                                kRequiredSignatureCount);
}

std::optional<ChangeReply> OutcomeCollector::find_supported_reply() const {
  std::optional<ChangeReply> result;
  for (const Statements& statements : statements_) {
    if (!statements.reply) continue;
    ChangeReply reply = *statements.reply;
    if (reply.status == ChangeStatus::kComplete) {
      if (is_supported(reply)) return reply;
      reply = {ChangeStatus::kSaved, reply.revision};
    }
    if (is_supported(reply)) result = reply;
  }
  return result;
}

}  // namespace zanmere
