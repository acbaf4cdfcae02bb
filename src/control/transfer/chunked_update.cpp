#include "control/transfer/chunked_update.h"

#include "alliance/codec.h"

namespace zanmere {
namespace {

constexpr std::uint8_t kContentFormatVersion = 1;

/// The fields of a `StateUpdate` that its offer lacks.
struct UpdateContent {
  Bytes payload;
  Bytes node_payload;
  Bytes replacement_flags;
  NodeFormat node_format = NodeFormat::kFrames;
};

struct UpdateIdentity {
  std::optional<Digest> base_digest;
  Digest target_digest;
  Bytes chunk_digests;
};

}  // namespace

Digest compute_update_id(const UpdateManifest& manifest, const Digest& target_digest) {
  return compute_digest(
      encode_value(kContentFormatVersion,
                   UpdateIdentity{manifest.base_digest, target_digest, manifest.chunk_digests}));
}

ChunkedUpdate::ChunkedUpdate(StateUpdate update, const SignedState* base,
                             SignedStatePointer target_state)
    : target(std::move(target_state)),
      base_version(base != nullptr ? base->certificate.version : Version{}),
      manifest{.base_digest = update.base_digest, .successions = std::move(update.successions)},
      content(
          encode_value(kContentFormatVersion,
                       UpdateContent{std::move(update.payload), std::move(update.node_payload),
                                     std::move(update.replacement_flags), update.node_format})) {
  for (std::size_t index = 0; index * kChunkSize < content.size(); ++index) {
    const Digest digest = compute_digest(get_chunk(index));
    manifest.chunk_digests.insert(manifest.chunk_digests.end(), digest.begin(), digest.end());
  }
  id = compute_update_id(manifest, target->certificate.digest);
}

ByteView ChunkedUpdate::get_chunk(std::size_t index) const {
  const ByteView remainder = ByteView(content).subspan(index * kChunkSize);
  return remainder.first(std::min(kChunkSize, remainder.size()));
}

StateUpdate decode_chunked_update(ByteView content, const UpdateManifest& manifest,
                                  const StateCertificate& certificate) {
  auto fields = decode_value<UpdateContent>(kContentFormatVersion, content);
  return {.certificate = certificate,
          .base_digest = manifest.base_digest,
          .payload = std::move(fields.payload),
          .node_payload = std::move(fields.node_payload),
          .replacement_flags = std::move(fields.replacement_flags),
          .successions = manifest.successions,
          .node_format = fields.node_format};
}

}  // namespace zanmere
