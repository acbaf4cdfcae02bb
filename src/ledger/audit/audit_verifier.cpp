#include "ledger/audit/audit_verifier.h"

#include "base/error.h"

namespace zanmere {

std::string_view to_string(SignatureStatus status) {
  constexpr std::array kNames{"valid", "unsigned", "invalid"};
  return kNames.at(static_cast<std::size_t>(status));
}

SignatureStatus AuditVerifier::verify_entry(const AuditEntry& entry) try {
  if (!entry.request) {
    const bool needs_signature = has_seen_signature_ && entry.actor != kOperatorName;
    return needs_signature ? SignatureStatus::kInvalid : SignatureStatus::kUnsigned;
  }
  has_seen_signature_ = true;
  const ChangeRequest request = verify_request(*entry.request, alliance_).request;
  const bool matches =
      entry.request->signature.signer == entry.actor_key &&
      request.idempotency_key == entry.idempotency_key &&
      (entry.description.empty() || describe_changes(request.changes) == entry.description);
  return matches ? SignatureStatus::kValid : SignatureStatus::kInvalid;
} catch (const InputError&) {
  return SignatureStatus::kInvalid;
}

}  // namespace zanmere
