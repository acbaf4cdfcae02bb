#pragma once

#include <memory>
#include <optional>
#include <vector>

#include "alliance/signed_state.h"

// A large `StateUpdate` in chunks. The chunks depend only on the update's base and target, so every
// server that has both states has the same ones. Append new fields only (see codec.h).

namespace zanmere {

/// A lease reply can wait behind one chunk more than the link carries in `kChunkQueueDelay`.
constexpr std::size_t kChunkSize = std::size_t{16} << 10;
/// The most chunks that a client has requested from one server and not received.
constexpr std::size_t kMaxChunkWindow = 64;

/// What a `StateOffer` says about the chunks of the update to the state of its certificate.
struct UpdateManifest {
  std::optional<Digest> base_digest;
  /// The concatenated digests of the chunks.
  Bytes chunk_digests;
  /// As in `StateUpdate`.
  Successions successions;

  bool operator==(const UpdateManifest&) const = default;

  [[nodiscard]] std::size_t get_chunk_count() const {
    return chunk_digests.size() / sizeof(Digest);
  }
};

/// Asks any server of the alliance for chunks, also on a connection on standby. Without `indices`,
/// it cancels the earlier requests. A connection gets each update at most once.
struct ChunkRequest {
  Since<kChunkedTransferVersion> since_version_5;
  /// See `compute_update_id`.
  Digest update_id{};
  std::optional<Digest> base_digest;
  Digest target_digest{};
  std::vector<std::uint32_t> indices;
};

struct ChunkReply {
  Since<kChunkedTransferVersion> since_version_5;
  Digest update_id{};
  std::uint32_t index = 0;
  /// Empty if the server sends no further chunk of the update.
  Bytes content;
};

[[nodiscard]] Digest compute_update_id(const UpdateManifest& manifest, const Digest& target_digest);

/// The one copy of an update that a server keeps for all its clients.
struct ChunkedUpdate {
  /// `update` must be that from `base`, which may be null, to `target_state`.
  ChunkedUpdate(StateUpdate update, const SignedState* base, SignedStatePointer target_state);

  /// Requires `index < manifest.get_chunk_count()`.
  [[nodiscard]] ByteView get_chunk(std::size_t index) const;

  SignedStatePointer target;
  /// Zero for a whole state.
  Version base_version;
  UpdateManifest manifest;
  Digest id{};
  /// It has no certificate, because servers hold different signatures of one state.
  Bytes content;
};

using ChunkedUpdatePointer = std::shared_ptr<const ChunkedUpdate>;

/// Returns the update whose `ChunkedUpdate::content` is `content`. Throws `InputError`.
[[nodiscard]] StateUpdate decode_chunked_update(ByteView content, const UpdateManifest& manifest,
                                                const StateCertificate& certificate);

}  // namespace zanmere
