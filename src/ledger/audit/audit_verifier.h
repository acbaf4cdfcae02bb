#pragma once

#include <string_view>

#include "ledger/core/ledger.h"

namespace zanmere {

enum class SignatureStatus : std::uint8_t {
  kValid,
  /// The entry of `alliance init` or of a recovery, or one from before requests were signed.
  kUnsigned,
  kInvalid,
};

/// Returns "valid", "unsigned" or "invalid".
[[nodiscard]] std::string_view to_string(SignatureStatus status);

/// Checks the entries of one audit log, oldest first, against their requesters' signatures.
class AuditVerifier {
 public:
  explicit AuditVerifier(const AllianceId& alliance) : alliance_(alliance) {}

  /// An entry is valid if its key has signed a request to this alliance with its description and
  /// its idempotency key.
  [[nodiscard]] SignatureStatus verify_entry(const AuditEntry& entry);

 private:
  AllianceId alliance_;
  bool has_seen_signature_ = false;
};

}  // namespace zanmere
