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

/// A large chunk of an address list, with the digest and the size of its encoding.
struct StateChunk {
  Digest digest{};
  std::size_t size = 0;
  AnyChunk elements;
};

/// An immutable state with the exact bytes that were signed, so that any node can relay it.
/// `encoding` has only the digest of each of `chunks`. A revision therefore encodes, digests,
/// transfers and decodes no chunk that the previous one had.
struct SignedState {
  StateCertificate certificate;
  Bytes encoding;
  std::vector<StateChunk> chunks;
  AllianceState state;

  /// Returns the bytes of `encoding` and of the encoded chunks.
  [[nodiscard]] std::size_t get_size() const;
};

using SignedStatePointer = std::shared_ptr<const SignedState>;

/// A signed state in transit, relative to the state with `base_digest` if that is present.
struct StateUpdate {
  StateCertificate certificate;
  std::optional<Digest> base_digest;
  /// A Zstandard frame of the encoding, compressed against that of the base.
  Bytes payload;
  /// A frame of the chunks that the base lacks, compressed against those that only the base has.
  /// Empty if there are none.
  Bytes chunk_payload;
};

/// `previous`, if it is not null, supplies the digests of the chunks that it shares with `state`.
[[nodiscard]] SignedStatePointer sign_state(AllianceState state, const SigningKey& key,
                                            const SignedState* previous = nullptr);

/// Returns the delta from `base` to `target`, or the whole of `target` if `base` is null.
[[nodiscard]] StateUpdate make_update(const SignedState& target, const SignedState* base);

/// Returns the state in `update`. Throws `InputError` unless its signature is intact, it is whole
/// or based on `base`, and the result has the signed digest. Does not decide whether the signer is
/// trusted.
[[nodiscard]] SignedStatePointer decode_update(const StateUpdate& update, const SignedState* base);

/// Like `decode_update`, but also throws unless one of `trusted.replicas` signed for `trusted.id`.
[[nodiscard]] SignedStatePointer apply_update(const StateUpdate& update, const SignedState* base,
                                              const AllianceDescriptor& trusted);

/// Returns the versioned form of `state` on a router's disk or, if `stored` is not null, the record
/// to append to a file whose last state is `stored`.
[[nodiscard]] Bytes encode_state_file(const SignedState& state,
                                      const SignedState* stored = nullptr);
/// Returns the state of the last complete record. Throws `InputError` unless its digests and its
/// signature are intact. Does not decide whether the signer is trusted.
[[nodiscard]] SignedStatePointer decode_state_file(ByteView bytes);

}  // namespace zanmere
