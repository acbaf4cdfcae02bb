#pragma once

#include "alliance/signed_state.h"

// What state updates and state files share. The functions throw `InputError`.

namespace zanmere {

/// The content of `SignedState::encoding`.
struct StateEncoding {
  /// An `AllianceState` with external chunks.
  Bytes body;
  std::vector<Digest> chunk_digests;
  /// The size of each encoded chunk. Empty in a state file of format version 1.
  std::vector<std::uint32_t> chunk_sizes;
  StateAnnex annex;
};

[[nodiscard]] const SignedState& get_state_or_empty(const SignedState* state);

[[nodiscard]] Bytes encode_chunk(const AnyChunk& elements);
[[nodiscard]] AnyChunk decode_chunk(ByteView bytes);
/// Puts the chunk into a list of its own.
[[nodiscard]] ChunkReference make_chunk_reference(const AnyChunk& elements);
[[nodiscard]] StateChunk digest_chunk(const AnyChunk& elements);
/// Takes the digest of a chunk from `known_chunks` if they share it.
[[nodiscard]] std::vector<StateChunk> digest_chunks(std::vector<ChunkReference> references,
                                                    const std::vector<StateChunk>& known_chunks);
[[nodiscard]] std::vector<Digest> list_digests(const std::vector<StateChunk>& chunks);

/// Returns the indices of the `digests` that remain after one is removed for each of `removed`.
/// Several lists of a state can have equal chunks.
[[nodiscard]] std::vector<std::size_t> subtract_digests(const std::vector<Digest>& digests,
                                                        const std::vector<Digest>& removed);

/// Decodes `encoding` if it has the digest in `certificate`.
[[nodiscard]] StateEncoding verify_encoding(const StateCertificate& certificate, ByteView encoding);

/// Completes `state`, which has its certificate, encoding and successions. `parts` is the result of
/// `verify_encoding`. Each chunk must be in `base` or in `new_chunks`.
[[nodiscard]] SignedStatePointer assemble_state(SignedState state, StateEncoding parts,
                                                const SignedState& base,
                                                const std::vector<StateChunk>& new_chunks);

}  // namespace zanmere
