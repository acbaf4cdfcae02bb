#include "alliance/signed_state.h"

#include <zstd.h>

#include <bit>
#include <boost/endian/conversion.hpp>
#include <boost/unordered/unordered_flat_map.hpp>

#include "alliance/codec.h"
#include "alliance/state_limits.h"

namespace zanmere {
namespace {

constexpr std::uint8_t kStateFormatVersion = 1;
constexpr std::uint8_t kStateFileFormatVersion = 1;

/// What a replica signs. `context` separates it from the key's other use, in TLS.
struct Statement {
  std::string context;
  AllianceId alliance;
  Version version;
  Digest digest;
};

/// The structure of `SignedState::encoding`.
struct StateEncoding {
  /// An `AllianceState` with external chunks.
  Bytes body;
  std::vector<Digest> chunk_digests;
};

/// A state file is a sequence of these, each after its size.
struct StateRecord {
  StateCertificate certificate;
  Bytes encoding;
  /// The chunks that the previous record's state lacks.
  std::vector<AnyChunk> chunks;
};

constexpr std::size_t kRecordHeaderSize = sizeof(std::uint32_t);

struct DigestHash {
  std::size_t operator()(const Digest& digest) const {
    return boost::endian::load_little_u64(digest.data());
  }
};

StateChunk digest_chunk(const AnyChunk& elements) {
  const Bytes encoding = encode_value(kStateFormatVersion, elements);
  return {compute_digest(encoding), encoding.size(), elements};
}

const void* get_address(const AnyChunk& elements) {
  return std::visit([](const auto& chunk) -> const void* { return chunk.get(); }, elements);
}

const SignedState& get_state_or_empty(const SignedState* state) {
  static const SignedState kEmptyState;
  return state != nullptr ? *state : kEmptyState;
}

std::vector<Digest> list_digests(const std::vector<StateChunk>& chunks) {
  std::vector<Digest> digests(chunks.size());
  std::ranges::transform(chunks, digests.begin(), &StateChunk::digest);
  return digests;
}

/// Removes one chunk per digest, because several lists of a state can have equal chunks.
std::vector<AnyChunk> subtract_chunks(const SignedState& state,
                                      const std::vector<Digest>& digests) {
  boost::unordered_flat_map<Digest, int, DigestHash> counts(digests.size());
  for (const Digest& digest : digests) ++counts[digest];
  std::vector<AnyChunk> chunks;
  for (const StateChunk& chunk : state.chunks) {
    if (--counts[chunk.digest] < 0) chunks.push_back(chunk.elements);
  }
  return chunks;
}

Bytes encode_statement(const StateCertificate& certificate) {
  return encode_value(kStateFormatVersion, Statement{"zanmere state", certificate.alliance,
                                                     certificate.version, certificate.digest});
}

void verify_certificate(const StateCertificate& certificate) {
  if (!verify_signature(certificate.signer, encode_statement(certificate), certificate.signature)) {
    throw InputError("the signature of revision {} is invalid", certificate.version.revision);
  }
}

StateEncoding verify_encoding(const StateCertificate& certificate, ByteView encoding) {
  if (compute_digest(encoding) != certificate.digest) {
    throw InputError("revision {} does not match its digest", certificate.version.revision);
  }
  return decode_value<StateEncoding>(kStateFormatVersion, encoding);
}

/// `parts` is the result of `verify_encoding`. Each chunk must be in `base` or in `new_chunks`.
SignedStatePointer assemble_state(const StateCertificate& certificate, Bytes encoding,
                                  const StateEncoding& parts, const SignedState& base,
                                  const std::vector<AnyChunk>& new_chunks) {
  std::vector<StateChunk> received_chunks(new_chunks.size());
  std::ranges::transform(new_chunks, received_chunks.begin(), digest_chunk);
  boost::unordered_flat_map<Digest, const StateChunk*, DigestHash> known(base.chunks.size());
  for (const StateChunk& chunk : base.chunks) known.emplace(chunk.digest, &chunk);
  for (const StateChunk& chunk : received_chunks) known.emplace(chunk.digest, &chunk);

  std::vector<StateChunk> chunks;
  std::vector<AnyChunk> external_chunks;
  for (const Digest& digest : parts.chunk_digests) {
    const auto match = known.find(digest);
    if (match == known.end())
      throw InputError("a chunk of revision {} is missing or damaged",
                       certificate.version.revision);
    external_chunks.push_back(chunks.emplace_back(*match->second).elements);
  }
  auto state =
      decode_value<AllianceState>(kStateFormatVersion, parts.body, SIZE_MAX, external_chunks);
  if (state.id != certificate.alliance || state.version != certificate.version) {
    throw InputError("revision {} does not match its certificate", certificate.version.revision);
  }
  validate_structure(state);
  return std::make_shared<const SignedState>(
      SignedState{certificate, std::move(encoding), std::move(chunks), std::move(state)});
}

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

Bytes decompress_encoding(ByteView payload, ByteView base) {
  // Both error values of this function exceed the limit.
  const auto size = ZSTD_getFrameContentSize(payload.data(), payload.size());
  if (size > kMaxMessageSize) throw InputError("a state update has no valid size");
  const std::unique_ptr<ZSTD_DCtx, decltype(&ZSTD_freeDCtx)> context(ZSTD_createDCtx(),
                                                                     ZSTD_freeDCtx);
  ZSTD_DCtx_refPrefix(context.get(), base.data(), base.size());
  Bytes encoding(size);
  if (ZSTD_decompressDCtx(context.get(), encoding.data(), size, payload.data(), payload.size()) !=
      size) {
    throw InputError("a state update cannot be decompressed");
  }
  return encoding;
}

}  // namespace

std::size_t SignedState::get_size() const {
  std::size_t size = encoding.size();
  for (const StateChunk& chunk : chunks) size += chunk.size;
  return size;
}

SignedStatePointer sign_state(AllianceState state, const SigningKey& key,
                              const SignedState* previous) {
  boost::unordered_flat_map<const void*, const StateChunk*> known;
  for (const StateChunk& chunk : get_state_or_empty(previous).chunks)
    known.emplace(get_address(chunk.elements), &chunk);
  std::vector<AnyChunk> external_chunks;
  Bytes body = encode_value(kStateFormatVersion, state, &external_chunks);
  std::vector<StateChunk> chunks(external_chunks.size());
  std::ranges::transform(external_chunks, chunks.begin(), [&](const AnyChunk& elements) {
    const auto match = known.find(get_address(elements));
    return match != known.end() ? *match->second : digest_chunk(elements);
  });

  Bytes encoding =
      encode_value(kStateFormatVersion, StateEncoding{std::move(body), list_digests(chunks)});
  encoding.shrink_to_fit();
  StateCertificate certificate{state.id, state.version, compute_digest(encoding), key.public_key};
  certificate.signature = sign_message(key, encode_statement(certificate));
  return std::make_shared<const SignedState>(
      SignedState{certificate, std::move(encoding), std::move(chunks), std::move(state)});
}

StateUpdate make_update(const SignedState& target, const SignedState* base) {
  const SignedState& source = get_state_or_empty(base);
  StateUpdate update{target.certificate, {}, compress_encoding(target.encoding, source.encoding)};
  if (base != nullptr) update.base_digest = base->certificate.digest;
  const auto new_chunks = subtract_chunks(target, list_digests(source.chunks));
  if (new_chunks.empty()) return update;
  const auto old_chunks = subtract_chunks(source, list_digests(target.chunks));
  update.chunk_payload = compress_encoding(encode_value(kStateFormatVersion, new_chunks),
                                           encode_value(kStateFormatVersion, old_chunks));
  return update;
}

SignedStatePointer decode_update(const StateUpdate& update, const SignedState* base) {
  const StateCertificate& certificate = update.certificate;
  verify_certificate(certificate);
  const SignedState& source = get_state_or_empty(update.base_digest ? base : nullptr);
  if (update.base_digest && update.base_digest != source.certificate.digest) {
    throw InputError("the delta to revision {} has an unknown base", certificate.version.revision);
  }
  Bytes encoding = decompress_encoding(update.payload, source.encoding);
  const StateEncoding parts = verify_encoding(certificate, encoding);
  std::vector<AnyChunk> new_chunks;
  if (!update.chunk_payload.empty()) {
    const Bytes old_chunks =
        encode_value(kStateFormatVersion, subtract_chunks(source, parts.chunk_digests));
    new_chunks = decode_value<std::vector<AnyChunk>>(
        kStateFormatVersion, decompress_encoding(update.chunk_payload, old_chunks));
  }
  return assemble_state(certificate, std::move(encoding), parts, source, new_chunks);
}

SignedStatePointer apply_update(const StateUpdate& update, const SignedState* base,
                                const AllianceDescriptor& trusted) {
  const StateCertificate& certificate = update.certificate;
  if (certificate.alliance != trusted.id ||
      !find_replica_slot(trusted.replicas, certificate.signer)) {
    throw InputError("revision {} is not signed by a known replica of alliance {}",
                     certificate.version.revision, trusted.name);
  }
  return decode_update(update, base);
}

Bytes encode_state_file(const SignedState& state, const SignedState* stored) {
  const auto stored_digests = list_digests(get_state_or_empty(stored).chunks);
  Bytes record = encode_value(
      kStateFileFormatVersion,
      StateRecord{state.certificate, state.encoding, subtract_chunks(state, stored_digests)});
  record.insert(record.begin(), kRecordHeaderSize, 0);
  boost::endian::store_big_u32(record.data(), record.size() - kRecordHeaderSize);
  return record;
}

SignedStatePointer decode_state_file(ByteView bytes) {
  std::optional<StateRecord> record;
  std::vector<AnyChunk> chunks;
  while (bytes.size() >= kRecordHeaderSize) {
    const std::size_t size = boost::endian::load_big_u32(bytes.data());
    if (kRecordHeaderSize + size > bytes.size()) break;
    record =
        decode_value<StateRecord>(kStateFileFormatVersion, bytes.subspan(kRecordHeaderSize, size));
    chunks.insert(chunks.end(), record->chunks.begin(), record->chunks.end());
    bytes = bytes.subspan(kRecordHeaderSize + size);
  }
  if (!record) throw InputError("the state file has no complete record");
  verify_certificate(record->certificate);
  const StateEncoding parts = verify_encoding(record->certificate, record->encoding);
  return assemble_state(record->certificate, std::move(record->encoding), parts, {}, chunks);
}

}  // namespace zanmere
