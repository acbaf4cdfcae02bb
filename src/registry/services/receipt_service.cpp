#include "registry/services/receipt_service.h"

#include "base/search.h"

namespace zanmere {
namespace {

std::optional<RequestOutcome> find_saved_outcome(const ReplicaContext& context,
                                                 const PublicKey& client_key,
                                                 const ReceiptRequest& request) {
  const auto entry = context.find_saved_request(client_key, request.idempotency_key);
  // The digest in an unsigned entry is that of an earlier encoding.
  if (!entry || (entry->request && entry->request_digest != request.request_digest))
    return std::nullopt;
  // Only the leader gets the router reports that can end the wait for `kAdmitted`.
  const Completion completion =
      std::min(std::max(entry->completion, request.min_completion), Completion::kSettled);
  return RequestOutcome{request.request_digest, std::nullopt, entry->revision, completion};
}

std::optional<Receipt> make_receipt(const ReplicaContext& context, const PublicKey& client_key,
                                    ReceiptSession& session) {
  const Ledger& ledger = context.ledger;
  const ReceiptRequest& request = *session.request;
  if (!session.outcome) {
    if (find_by(ledger.refusals, &Refusal::request_digest, request.request_digest) != nullptr)
      return Receipt{.status = ChangeStatus::kRefused};
    if (std::exchange(session.searched_version, ledger.state.version) != ledger.state.version)
      session.outcome = find_saved_outcome(context, client_key, request);
  }
  const std::optional<RequestOutcome>& outcome = session.outcome;
  if (!outcome || !context.is_certified(outcome->revision)) return std::nullopt;
  const bool is_complete = !describe_wait(ledger, {}, outcome->revision, outcome->completion);
  return Receipt{.status = is_complete ? ChangeStatus::kComplete : ChangeStatus::kSaved,
                 .revision = outcome->revision};
}

}  // namespace

void serve_receipt_session(const ReplicaContext& context, ConnectionId connection,
                           const PublicKey& client_key, ReceiptSession& session) {
  if (!session.request || !context.certifier.is_verified()) return;
  const SignedStatePointer& certified = context.certifier.get_state();
  const std::pair position(context.consensus.get_status().commit_index,
                           certified ? certified->state.version : Version{});
  if (std::exchange(session.evaluated_position, position) == position) return;
  const std::optional<Receipt> receipt = make_receipt(context, client_key, session);
  if (!receipt || std::exchange(session.sent_status, receipt->status) == receipt->status) return;
  context.send_message(connection, *receipt);
  if (receipt->status != ChangeStatus::kSaved) session = {};
}

}  // namespace zanmere
