#pragma once

#include "alliance/certificate.h"
#include "alliance/change.h"
#include "base/time.h"

namespace zanmere {

/// A request as it travels, and as the log and the audit log keep it.
struct SignedRequest {
  /// The exact bytes that were signed, so that the signature outlasts new fields of a `Change`.
  Bytes statement;
  KeySignature signature;

  bool operator==(const SignedRequest&) const = default;
};

/// What a requester signs.
struct RequestStatement {
  /// Separates the statement from the key's other uses.
  std::string context;
  AllianceId alliance{};
  /// By the requester's clock (see `ReplayGuard`).
  WallTime time;
  ChangeRequest request;
  Since<kProtocolVersion4> since_version_4;
  /// A revision that was certified before the request was signed. It dates it without a clock.
  std::optional<HistoryPosition> known_position;
};

[[nodiscard]] SignedRequest sign_request(const ChangeRequest& request, const AllianceId& alliance,
                                         WallTime time, const SigningKey& key,
                                         std::optional<HistoryPosition> known_position = {});

/// Throws `InputError` unless the signature is valid and the request is addressed to `alliance`.
/// Does not decide whether the signer may make the request. Decodes it as a node of `version` does.
[[nodiscard]] RequestStatement verify_request(const SignedRequest& request,
                                              const AllianceId& alliance,
                                              ProtocolVersion version = kNewestVersion);

/// Throws `InputError` if `request` has a change or a field that `active_version` lacks.
void require_request_version(const SignedRequest& request, ProtocolVersion active_version);

/// Does not verify the signature. Throws `InputError`.
[[nodiscard]] ChangeRequest decode_request(const SignedRequest& request);

/// Returns the result of `describe_changes`. Does not verify the signature.
[[nodiscard]] std::string describe_request(const SignedRequest& request);

}  // namespace zanmere
