#include "alliance/state_encoding.h"

#include "alliance/ancestry.h"
#include "alliance/codec.h"
#include "alliance/list_delta.h"

namespace zanmere {
namespace {

constexpr std::uint8_t kStateFormatVersion = 1;

}  // namespace

std::size_t SignedState::get_size() const {
  std::size_t size = encoding.size();
  for (const AnyList& list : lists) size += summarize_list(list).encoded_size;
  return size;
}

const SignedState& get_state_or_empty(const SignedState* state) {
  static const SignedState kEmptyState;
  return state != nullptr ? *state : kEmptyState;
}

Digest compute_grants_digest(const std::vector<Digest>& grant_digests) {
  return compute_digest(encode_value(kStateFormatVersion, grant_digests));
}

SignedState encode_state(AllianceState state, StateAnnex annex) {
  std::vector<AnyList> lists;
  StateEncoding parts{.body = encode_value(kStateFormatVersion, state, &lists), .annex = annex};
  parts.lists = summarize_lists(lists);
  Bytes encoding = encode_value(kStateFormatVersion, parts);
  encoding.shrink_to_fit();
  StateCertificate certificate{.alliance = state.id,
                               .version = state.version,
                               .digest = compute_digest(encoding),
                               .encoding_size = encoding.size(),
                               .grants_digest = compute_grants_digest(annex.grant_digests),
                               .replicas = state.replicas,
                               .recovery_key = state.recovery_key,
                               .branch = get_position(state).branch};
  return {std::move(certificate), std::move(encoding), std::move(lists), std::move(state),
          std::move(annex)};
}

StateEncoding verify_encoding(const StateCertificate& certificate, ByteView encoding) {
  if (compute_digest(encoding) != certificate.digest) {
    throw InputError("revision {} does not match its digest", certificate.version.revision);
  }
  return decode_value<StateEncoding>(kStateFormatVersion, encoding);
}

AllianceState decode_body(const StateCertificate& certificate, ByteView body,
                          std::span<const AnyList> lists) {
  auto state = decode_value<AllianceState>(kStateFormatVersion, body, {.external_lists = lists});
  if (state.id != certificate.alliance || state.version != certificate.version) {
    throw InputError("revision {} does not match its certificate", certificate.version.revision);
  }
  validate_structure(state);
  return state;
}

SignedStatePointer assemble_state(SignedState state, StateEncoding parts) {
  state.state = decode_body(state.certificate, parts.body, state.lists);
  state.annex = std::move(parts.annex);
  return std::make_shared<const SignedState>(std::move(state));
}

}  // namespace zanmere
