#include "control/witness_messages.h"

#include <fmt/core.h>

#include "alliance/codec.h"
#include "base/search.h"

namespace zanmere {
namespace {

constexpr std::uint8_t kStatementFormatVersion = 1;

/// What a witness signs.
struct AttestationStatement {
  std::string context;
  AllianceId alliance;
  AttestationRequest request;
  Version version;
  /// Those of the `Attestation`, which has as many earlier fields.
  UnknownFields unknown_fields;
};

Bytes encode_statement(const Attestation& attestation, const AllianceId& alliance,
                       AttestationKind kind) {
  const char* context =
      kind == AttestationKind::kShared ? "zanmere shared attestation" : "zanmere attestation";
  return encode_value(kStatementFormatVersion,
                      AttestationStatement{context, alliance, attestation.request,
                                           attestation.version, attestation.unknown_fields});
}

}  // namespace

Digest compute_shared_challenge(const std::vector<AttestationRequest>& requests) {
  return compute_digest(encode_value(kStatementFormatVersion, requests));
}

Digest derive_challenge(ByteView secret, std::uint64_t number) {
  return compute_digest(
      as_bytes(fmt::format("zanmere challenge {} {}", format_hex(secret), number)));
}

Attestation sign_attestation(const AttestationRequest& request, const AllianceState& state,
                             const SigningKey& key, AttestationKind kind) {
  Attestation attestation{request, key.public_key, state.version};
  attestation.signature = sign_message(key, encode_statement(attestation, state.id, kind));
  return attestation;
}

bool verify_attestation(const Attestation& attestation, const AllianceId& alliance,
                        AttestationKind kind) {
  return verify_signature(attestation.witness, encode_statement(attestation, alliance, kind),
                          attestation.signature);
}

WitnessReport make_witness_report(GrantTimes attestations, BootTime now,
                                  std::size_t max_router_count) {
  attestations.raise_min_time(now - kSettlementTimeout);
  if (attestations.times.size() > max_router_count) {
    auto times = transform_elements(attestations.times, [](auto& entry) { return entry.second; });
    std::ranges::sort(times, std::greater<>());
    attestations.raise_min_time(times[max_router_count]);
  }
  const auto get_age_ms = [&](BootTime time) {
    return static_cast<std::uint32_t>((now - time) / std::chrono::milliseconds(1));
  };
  WitnessReport report{get_age_ms(attestations.min_time)};
  for (const auto& [key, time] : attestations.times) report.ages_ms[key] = get_age_ms(time);
  return report;
}

GrantTimes read_witness_report(const WitnessReport& report, BootTime receive_time) {
  GrantTimes attestations{receive_time - std::chrono::milliseconds(report.default_age_ms)};
  for (const auto& [key, age_ms] : report.ages_ms)
    attestations.times[key] = receive_time - std::chrono::milliseconds(age_ms);
  return attestations;
}

}  // namespace zanmere
