#pragma once

#include <memory>
#include <optional>

#include "alliance/state.h"

namespace zanmere {

/// A replica's statement that the state with `digest` is committed as `version` of `alliance`.
struct StateCertificate {
  AllianceId alliance{};
  Version version;
  Digest digest{};
  PublicKey signer{};
  Signature signature{};
};

/// An immutable state with the exact bytes that were signed, so that any node can relay it.
struct SignedState {
  StateCertificate certificate;
  Bytes encoding;
  AllianceState state;
};

using SignedStatePointer = std::shared_ptr<const SignedState>;

/// A signed state in transit. `payload` is one Zstandard frame of its encoding, compressed against
/// the encoding with `base_digest` if that is present.
struct StateUpdate {
  StateCertificate certificate;
  std::optional<Digest> base_digest;
  Bytes payload;
};

[[nodiscard]] SignedStatePointer sign_state(AllianceState state, const SigningKey& key);

/// Returns the delta from `base` to `target`, or the whole of `target` if `base` is null.
[[nodiscard]] StateUpdate make_update(const SignedState& target, const SignedState* base);

/// Verifies and applies `update`. Throws `InputError` unless one of `trusted.replicas` signed it
/// for `trusted.id`, it is whole or based on `base`, and the result has the signed digest.
[[nodiscard]] SignedStatePointer apply_update(const StateUpdate& update, const SignedState* base,
                                              const AllianceDescriptor& trusted);

/// The versioned form of a signed state on a router's disk. Decoding throws `InputError` unless the
/// digest and the signature are intact. It does not decide whether the signer is trusted.
[[nodiscard]] Bytes encode_state_file(const SignedState& state);
[[nodiscard]] SignedStatePointer decode_state_file(ByteView bytes);

}  // namespace zanmere
