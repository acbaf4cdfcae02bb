#include "alliance/state_encoding.h"

#include <boost/endian/conversion.hpp>
#include <boost/unordered/unordered_flat_map.hpp>

#include "alliance/codec.h"

namespace zanmere {
namespace {

constexpr std::uint8_t kStateFormatVersion = 1;

struct DigestHash {
  std::size_t operator()(const Digest& digest) const {
    return boost::endian::load_little_u64(digest.data());
  }
};

const void* get_address(const AnyChunk& elements) {
  return std::visit([](const auto& chunk) -> const void* { return chunk.get(); }, elements);
}

}  // namespace

std::size_t SignedState::get_size() const {
  std::size_t size = encoding.size();
  for (const StateChunk& chunk : chunks) size += chunk.size;
  return size;
}

const SignedState& get_state_or_empty(const SignedState* state) {
  static const SignedState kEmptyState;
  return state != nullptr ? *state : kEmptyState;
}

Bytes encode_chunk(const AnyChunk& elements) { return encode_value(kStateFormatVersion, elements); }

AnyChunk decode_chunk(ByteView bytes) { return decode_value<AnyChunk>(kStateFormatVersion, bytes); }

StateChunk digest_chunk(const AnyChunk& elements) {
  const Bytes encoding = encode_chunk(elements);
  return {compute_digest(encoding), encoding.size(), elements};
}

std::vector<Digest> list_digests(const std::vector<StateChunk>& chunks) {
  std::vector<Digest> digests(chunks.size());
  std::ranges::transform(chunks, digests.begin(), &StateChunk::digest);
  return digests;
}

std::vector<std::size_t> subtract_digests(const std::vector<Digest>& digests,
                                          const std::vector<Digest>& removed) {
  boost::unordered_flat_map<Digest, int, DigestHash> counts(removed.size());
  for (const Digest& digest : removed) ++counts[digest];
  std::vector<std::size_t> indices;
  for (std::size_t index = 0; index < digests.size(); ++index) {
    if (--counts[digests[index]] < 0) indices.push_back(index);
  }
  return indices;
}

Digest compute_grants_digest(const std::vector<Digest>& grant_digests) {
  return compute_digest(encode_value(kStateFormatVersion, grant_digests));
}

SignedState encode_state(AllianceState state, StateAnnex annex, const SignedState* previous) {
  boost::unordered_flat_map<const void*, const StateChunk*> known;
  for (const StateChunk& chunk : get_state_or_empty(previous).chunks)
    known.emplace(get_address(chunk.elements), &chunk);
  std::vector<AnyChunk> external_chunks;
  StateEncoding parts{.body = encode_value(kStateFormatVersion, state, &external_chunks),
                      .annex = annex};
  std::vector<StateChunk> chunks;
  chunks.reserve(external_chunks.size());
  for (const AnyChunk& elements : external_chunks) {
    const auto match = known.find(get_address(elements));
    chunks.push_back(match != known.end() ? *match->second : digest_chunk(elements));
    parts.chunk_digests.push_back(chunks.back().digest);
    parts.chunk_sizes.push_back(chunks.back().size);
  }

  Bytes encoding = encode_value(kStateFormatVersion, parts);
  encoding.shrink_to_fit();
  StateCertificate certificate{.alliance = state.id,
                               .version = state.version,
                               .digest = compute_digest(encoding),
                               .encoding_size = encoding.size(),
                               .grants_digest = compute_grants_digest(annex.grant_digests),
                               .replicas = state.replicas,
                               .recovery_key = state.recovery_key};
  return {std::move(certificate), std::move(encoding), std::move(chunks), std::move(state),
          std::move(annex)};
}

StateEncoding verify_encoding(const StateCertificate& certificate, ByteView encoding) {
  if (compute_digest(encoding) != certificate.digest) {
    throw InputError("revision {} does not match its digest", certificate.version.revision);
  }
  return decode_value<StateEncoding>(kStateFormatVersion, encoding);
}

SignedStatePointer assemble_state(SignedState state, StateEncoding parts, const SignedState& base,
                                  const std::vector<StateChunk>& new_chunks) {
  const StateCertificate& certificate = state.certificate;
  boost::unordered_flat_map<Digest, const StateChunk*, DigestHash> known(base.chunks.size());
  for (const StateChunk& chunk : base.chunks) known.emplace(chunk.digest, &chunk);
  for (const StateChunk& chunk : new_chunks) known.emplace(chunk.digest, &chunk);

  std::vector<AnyChunk> external_chunks;
  for (const Digest& digest : parts.chunk_digests) {
    const auto match = known.find(digest);
    if (match == known.end())
      throw InputError("a chunk of revision {} is missing or damaged",
                       certificate.version.revision);
    external_chunks.push_back(state.chunks.emplace_back(*match->second).elements);
  }
  state.state =
      decode_value<AllianceState>(kStateFormatVersion, parts.body, SIZE_MAX, external_chunks);
  if (state.state.id != certificate.alliance || state.state.version != certificate.version) {
    throw InputError("revision {} does not match its certificate", certificate.version.revision);
  }
  validate_structure(state.state);
  state.annex = std::move(parts.annex);
  return std::make_shared<const SignedState>(std::move(state));
}

}  // namespace zanmere
