#pragma once

#include <memory>
#include <optional>

#include "alliance/certificate.h"

namespace zanmere {

/// What a certificate covers beside the state.
struct StateAnnex {
  /// The digest of the ledger's `ReplayGuard` and of its audit log.
  Digest history_digest{};
  /// One per child alliance (see `compute_grant_digest`).
  std::vector<Digest> grant_digests;
};

/// An immutable state with the exact bytes that were signed, so that any node can relay it.
/// `encoding` has only the digest of each of `lists`. A revision therefore encodes, digests,
/// transfers and decodes no node of a list that the previous one had.
struct SignedState {
  StateCertificate certificate;
  Bytes encoding;
  /// The large address lists of `state`.
  std::vector<AnyList> lists;
  AllianceState state;
  StateAnnex annex;
  Successions successions;
  /// Only in a state from a file of format version 1: the one replica that has signed it.
  std::optional<PublicKey> sole_signer;

  /// Returns the bytes of `encoding` and of the encoded lists.
  [[nodiscard]] std::size_t get_size() const;
};

using SignedStatePointer = std::shared_ptr<const SignedState>;

/// The version that has added `NodeFormat::kColumns` and the transfer of an update in chunks.
constexpr ProtocolVersion kChunkedTransferVersion = 5;

/// How the nodes of address lists are laid out before compression.
enum class NodeFormat : std::uint8_t {
  kFrames,   ///< See list_delta.h.
  kColumns,  ///< See node_columns.h. Only a peer that has asked for it gets this format.
};

/// A signed state in transit, relative to the state with `base_digest` if that is present.
struct StateUpdate {
  StateCertificate certificate;
  std::optional<Digest> base_digest;
  /// A Zstandard frame of the encoding, compressed against that of the base.
  Bytes payload;
  /// A frame of the nodes of address lists that the base lacks, compressed against those that
  /// they replace (see `KnownNodes`). Both fields are empty if there are none.
  Bytes node_payload;
  Bytes replacement_flags;
  /// Empty if they are those of the base.
  Successions successions;
  Since<kChunkedTransferVersion> since_version_5;
  NodeFormat node_format = NodeFormat::kFrames;
};

[[nodiscard]] Digest compute_grants_digest(const std::vector<Digest>& grant_digests);

/// Returns `state` with a certificate that has no signature yet.
[[nodiscard]] SignedState encode_state(AllianceState state, StateAnnex annex = {});

/// Returns the delta from `base` to `target`, or the whole of `target` if `base` is null.
[[nodiscard]] StateUpdate make_update(const SignedState& target, const SignedState* base,
                                      NodeFormat node_format = NodeFormat::kFrames);

/// Returns the state in `update`. Throws `InputError` unless it is certified under `trusted` or its
/// successors, it is whole or based on `base`, and the result has the signed digest. Decompresses
/// only as many bytes as are signed for, and decodes only bytes whose digest is signed.
[[nodiscard]] SignedStatePointer apply_update(const StateUpdate& update, const SignedState* base,
                                              const AllianceDescriptor& trusted);

/// Returns the versioned form of `state` on a router's disk: a new file, or the record to append to
/// one whose last state has `stored_lists`.
[[nodiscard]] Bytes encode_state_file(const SignedState& state,
                                      std::span<const AnyList> stored_lists = {});
/// Returns the state of the last complete record. Throws `InputError` if it is damaged. Does not
/// decide whether the signers are trusted.
[[nodiscard]] SignedStatePointer decode_state_file(ByteView bytes);

}  // namespace zanmere
