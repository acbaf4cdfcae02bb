#include "alliance/signed_request.h"

#include "alliance/codec.h"

namespace zanmere {

constexpr std::uint8_t kRequestFormatVersion = 1;
constexpr std::string_view kRequestContext = "zanmere request";

SignedRequest sign_request(const ChangeRequest& request, const AllianceId& alliance, WallTime time,
                           const SigningKey& key, std::optional<HistoryPosition> known_position) {
  Bytes statement = encode_value(
      kRequestFormatVersion,
      RequestStatement{std::string(kRequestContext), alliance, time, request, {}, known_position});
  const KeySignature signature{key.public_key, sign_message(key, statement)};
  return {std::move(statement), signature};
}

RequestStatement verify_request(const SignedRequest& request, const AllianceId& alliance,
                                ProtocolVersion version) {
  const auto& [signer, signature] = request.signature;
  if (!verify_signature(signer, request.statement, signature))
    throw InputError("the request has no valid signature of key {}", format_hex(signer));
  auto statement = decode_value<RequestStatement>(kRequestFormatVersion, request.statement,
                                                  {.version = version});
  if (statement.context != kRequestContext || statement.alliance != alliance)
    throw InputError("the signed statement is no request to alliance {}", format_hex(alliance));
  return statement;
}

void require_request_version(const SignedRequest& request, ProtocolVersion active_version) try {
  std::ignore =
      decode_value<RequestStatement>(kRequestFormatVersion, request.statement,
                                     {.version = active_version, .rejects_unknown_fields = true});
} catch (const UnknownElementError&) {
  throw InputError(
      "the request needs a later protocol version than the alliance's active version {}; see "
      "`alliance activate`",
      active_version);
}

ChangeRequest decode_request(const SignedRequest& request) {
  return decode_value<RequestStatement>(kRequestFormatVersion, request.statement).request;
}

std::string describe_request(const SignedRequest& request) try {
  return describe_changes(decode_request(request).changes);
} catch (const InputError& error) {
  return fmt::format("a request that this release cannot decode ({})", error.what());
}

}  // namespace zanmere
