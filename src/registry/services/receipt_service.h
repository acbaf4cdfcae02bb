#pragma once

#include <optional>

#include "registry/replica/replica_context.h"

// How a replica that does not lead tells a client what its own ledger has about a request.

namespace zanmere {

struct ReceiptSession {
  /// Absent before the client's request, and after the final receipt.
  std::optional<ReceiptRequest> request;
  /// The ledger's version at the last search of the audit log.
  Version searched_version;
  /// What the audit log has, once the request is saved.
  std::optional<RequestOutcome> outcome;
  std::optional<ChangeStatus> sent_status;
  /// The applied log index and the certified state at the last evaluation. Nothing else changes a
  /// receipt, and a replica with many clients polls far more often than these change.
  std::pair<std::uint64_t, Version> evaluated_position;
};

/// Sends a `Receipt` if the outcome of the session's request has changed.
void serve_receipt_session(const ReplicaContext& context, ConnectionId connection,
                           const PublicKey& client_key, ReceiptSession& session);

}  // namespace zanmere
