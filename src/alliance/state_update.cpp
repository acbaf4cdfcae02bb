// A signed state in transit.

#include <zstd.h>

#include <bit>

#include "alliance/state_encoding.h"
#include "alliance/state_limits.h"
#include "base/error.h"

namespace zanmere {
namespace {

Bytes compress_encoding(ByteView target, ByteView base) {
  const std::unique_ptr<ZSTD_CCtx, decltype(&ZSTD_freeCCtx)> context(ZSTD_createCCtx(),
                                                                     ZSTD_freeCCtx);
  // The window must reach from the end of `target` back to the start of `base`.
  const int window_log = std::bit_width(std::max<std::size_t>(base.size() + target.size(), 1024));
  ZSTD_CCtx_setParameter(context.get(), ZSTD_c_windowLog, window_log);
  ZSTD_CCtx_setParameter(context.get(), ZSTD_c_compressionLevel, 1);
  ZSTD_CCtx_setParameter(context.get(), ZSTD_c_enableLongDistanceMatching, base.empty() ? 0 : 1);
  ZSTD_CCtx_refPrefix(context.get(), base.data(), base.size());
  Bytes payload(ZSTD_compressBound(target.size()));
  const std::size_t size =
      ZSTD_compress2(context.get(), payload.data(), payload.size(), target.data(), target.size());
  check_invariant(ZSTD_isError(size) == 0, "Zstandard compresses within its bound");
  payload.resize(size);
  return payload;
}

Bytes decompress_encoding(ByteView payload, ByteView base, std::size_t signed_size) {
  if (signed_size > kMaxMessageSize ||
      ZSTD_getFrameContentSize(payload.data(), payload.size()) != signed_size) {
    throw InputError("a part of a state update does not have its signed size of {} bytes",
                     signed_size);
  }
  const std::unique_ptr<ZSTD_DCtx, decltype(&ZSTD_freeDCtx)> context(ZSTD_createDCtx(),
                                                                     ZSTD_freeDCtx);
  ZSTD_DCtx_refPrefix(context.get(), base.data(), base.size());
  Bytes encoding(signed_size);
  if (ZSTD_decompressDCtx(context.get(), encoding.data(), signed_size, payload.data(),
                          payload.size()) != signed_size) {
    throw InputError("a state update cannot be decompressed");
  }
  return encoding;
}

/// Returns the encodings of the chunks of `state` other than `excluded`, one after another.
Bytes concatenate_chunks(const SignedState& state, const std::vector<Digest>& excluded) {
  Bytes bytes;
  for (const std::size_t index : subtract_digests(list_digests(state.chunks), excluded)) {
    const Bytes encoding = encode_chunk(state.chunks[index].reference.get_chunk());
    bytes.insert(bytes.end(), encoding.begin(), encoding.end());
  }
  return bytes;
}

/// Returns the chunks of `parts` that `base` lacks.
std::vector<StateChunk> extract_chunks(const StateUpdate& update, const StateEncoding& parts,
                                       const SignedState& base) {
  const Revision revision = update.certificate.version.revision;
  if (parts.chunk_sizes.size() != parts.chunk_digests.size())
    throw InputError("revision {} does not declare the size of each chunk", revision);
  const auto indices = subtract_digests(parts.chunk_digests, list_digests(base.chunks));
  if (indices.empty()) return {};
  std::size_t total_size = 0;
  for (const std::size_t index : indices) total_size += parts.chunk_sizes[index];
  const Bytes bytes = decompress_encoding(
      update.chunk_payload, concatenate_chunks(base, parts.chunk_digests), total_size);

  std::vector<StateChunk> chunks;
  ByteView remaining = bytes;
  for (const std::size_t index : indices) {
    const ByteView encoding = remaining.first(parts.chunk_sizes[index]);
    remaining = remaining.subspan(encoding.size());
    if (compute_digest(encoding) != parts.chunk_digests[index])
      throw InputError("chunk {} of revision {} does not match its digest", index, revision);
    chunks.push_back({parts.chunk_digests[index], encoding.size(),
                      make_chunk_reference(decode_chunk(encoding))});
  }
  return chunks;
}

}  // namespace

StateUpdate make_update(const SignedState& target, const SignedState* base) {
  const SignedState& source = get_state_or_empty(base);
  StateUpdate update{target.certificate, {}, compress_encoding(target.encoding, source.encoding)};
  if (base != nullptr) update.base_digest = base->certificate.digest;
  if (is_succession(target.certificate, source.state.get_descriptor()))
    update.successions = target.successions;
  const Bytes new_chunks = concatenate_chunks(target, list_digests(source.chunks));
  if (new_chunks.empty()) return update;
  update.chunk_payload =
      compress_encoding(new_chunks, concatenate_chunks(source, list_digests(target.chunks)));
  return update;
}

SignedStatePointer apply_update(const StateUpdate& update, const SignedState* base,
                                const AllianceDescriptor& trusted) {
  const StateCertificate& certificate = update.certificate;
  verify_chain({update.successions, certificate}, trusted);
  const SignedState& source = get_state_or_empty(update.base_digest ? base : nullptr);
  if (update.base_digest && update.base_digest != source.certificate.digest) {
    throw InputError("the delta to revision {} has an unknown base", certificate.version.revision);
  }
  SignedState state{
      .certificate = certificate,
      .encoding = decompress_encoding(update.payload, source.encoding, certificate.encoding_size),
      .successions = update.successions.empty() ? source.successions : update.successions};
  StateEncoding parts = verify_encoding(certificate, state.encoding);
  const std::vector<StateChunk> new_chunks = extract_chunks(update, parts, source);
  return assemble_state(std::move(state), std::move(parts), source, new_chunks);
}

}  // namespace zanmere
