#include "alliance/state_encoding.h"

#include <bit>
#include <boost/endian/arithmetic.hpp>
#include <boost/endian/conversion.hpp>
#include <boost/unordered/unordered_flat_map.hpp>
#include <cstring>

#include "alliance/codec.h"

namespace zanmere {
namespace {

constexpr std::uint8_t kStateFormatVersion = 1;

/// A `StateEncoding` as it is signed.
struct PackedEncoding {
  Bytes body;
  /// Only a state file of format version 1 has these, in place of `chunk_records`.
  std::vector<Digest> chunk_digests;
  /// One string, which decodes much faster than an array of thousands of elements.
  Bytes chunk_records;
  StateAnnex annex;
};

struct ChunkRecord {
  Digest digest;
  boost::endian::big_uint32_t size;
};

struct DigestHash {
  std::size_t operator()(const Digest& digest) const {
    return boost::endian::load_little_u64(digest.data());
  }
};

const void* get_address(const ChunkReference& reference) {
  return std::visit(
      [&](const auto& list) -> const void* { return list.get_chunks()[reference.index].get(); },
      reference.list);
}

constexpr std::size_t kNoMatch = SIZE_MAX;

/// Returns for each of `digests` the index of an equal one among `candidates`, or `kNoMatch`. No
/// index occurs twice.
std::vector<std::size_t> match_digests(const std::vector<Digest>& digests,
                                       const std::vector<Digest>& candidates) {
  // Consecutive revisions have nearly the same sequence, so few digests need the hash table.
  constexpr std::size_t kLookaheadCount = 8;
  std::vector<std::size_t> matches(digests.size(), kNoMatch);
  std::vector<bool> is_matched(candidates.size());
  for (std::size_t index = 0, next = 0; index < digests.size(); ++index) {
    const auto end = candidates.begin() + std::min(next + kLookaheadCount, candidates.size());
    const auto match = std::find(candidates.begin() + next, end, digests[index]);
    if (match == end) continue;
    matches[index] = match - candidates.begin();
    is_matched[matches[index]] = true;
    next = matches[index] + 1;
  }
  boost::unordered_flat_map<Digest, std::vector<std::size_t>, DigestHash> remaining;
  for (std::size_t index = candidates.size(); index-- > 0;) {
    if (!is_matched[index]) remaining[candidates[index]].push_back(index);
  }
  for (std::size_t index = 0; index < digests.size(); ++index) {
    if (matches[index] != kNoMatch) continue;
    const auto entry = remaining.find(digests[index]);
    if (entry == remaining.end() || entry->second.empty()) continue;
    matches[index] = entry->second.back();
    entry->second.pop_back();
  }
  return matches;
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

ChunkReference make_chunk_reference(const AnyChunk& elements) {
  const auto make_reference = []<typename Element>(const Chunk<Element>& chunk) {
    return ChunkReference{ChunkedList<Element>(std::vector{chunk})};
  };
  return std::visit(make_reference, elements);
}

StateChunk digest_chunk(const AnyChunk& elements) {
  const Bytes encoding = encode_chunk(elements);
  return {compute_digest(encoding), encoding.size(), make_chunk_reference(elements)};
}

std::vector<Digest> list_digests(const std::vector<StateChunk>& chunks) {
  std::vector<Digest> digests(chunks.size());
  std::ranges::transform(chunks, digests.begin(), &StateChunk::digest);
  return digests;
}

std::vector<std::size_t> subtract_digests(const std::vector<Digest>& digests,
                                          const std::vector<Digest>& removed) {
  const std::vector<std::size_t> matches = match_digests(digests, removed);
  std::vector<std::size_t> indices;
  for (std::size_t index = 0; index < digests.size(); ++index) {
    if (matches[index] == kNoMatch) indices.push_back(index);
  }
  return indices;
}

Digest compute_grants_digest(const std::vector<Digest>& grant_digests) {
  return compute_digest(encode_value(kStateFormatVersion, grant_digests));
}

std::vector<StateChunk> digest_chunks(std::vector<ChunkReference> references,
                                      const std::vector<StateChunk>& known_chunks) {
  boost::unordered_flat_map<const void*, const StateChunk*> known;
  for (const StateChunk& chunk : known_chunks) known.emplace(get_address(chunk.reference), &chunk);
  std::vector<StateChunk> chunks;
  chunks.reserve(references.size());
  for (ChunkReference& reference : references) {
    const auto match = known.find(get_address(reference));
    chunks.push_back(match != known.end() ? StateChunk{match->second->digest, match->second->size}
                                          : digest_chunk(reference.get_chunk()));
    chunks.back().reference = std::move(reference);
  }
  return chunks;
}

SignedState encode_state(AllianceState state, StateAnnex annex, const SignedState* previous) {
  std::vector<ChunkReference> external_chunks;
  PackedEncoding parts{.body = encode_value(kStateFormatVersion, state, &external_chunks),
                       .annex = annex};
  std::vector<StateChunk> chunks =
      digest_chunks(std::move(external_chunks), get_state_or_empty(previous).chunks);
  for (const StateChunk& chunk : chunks) {
    const auto record = std::bit_cast<std::array<std::uint8_t, sizeof(ChunkRecord)>>(
        ChunkRecord{chunk.digest, chunk.size});
    parts.chunk_records.insert(parts.chunk_records.end(), record.begin(), record.end());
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
  auto [body, digests, records, annex] =
      decode_value<PackedEncoding>(kStateFormatVersion, encoding);
  std::vector<std::uint32_t> sizes(records.size() / sizeof(ChunkRecord));
  digests.reserve(sizes.size());
  for (std::size_t index = 0; index < sizes.size(); ++index) {
    ChunkRecord record{};
    std::memcpy(&record, &records[index * sizeof record], sizeof record);
    digests.push_back(record.digest);
    sizes[index] = record.size;
  }
  return {std::move(body), std::move(digests), std::move(sizes), std::move(annex)};
}

SignedStatePointer assemble_state(SignedState state, StateEncoding parts, const SignedState& base,
                                  const std::vector<StateChunk>& new_chunks) {
  const StateCertificate& certificate = state.certificate;
  std::vector<Digest> known_digests = list_digests(base.chunks);
  for (const StateChunk& chunk : new_chunks) known_digests.push_back(chunk.digest);

  std::vector<ChunkReference> external_chunks;
  external_chunks.reserve(parts.chunk_digests.size());
  state.chunks.reserve(parts.chunk_digests.size());
  for (const std::size_t index : match_digests(parts.chunk_digests, known_digests)) {
    if (index == kNoMatch)
      throw InputError("a chunk of revision {} is missing or damaged",
                       certificate.version.revision);
    const std::size_t base_count = base.chunks.size();
    state.chunks.push_back(index < base_count ? base.chunks[index]
                                              : new_chunks[index - base_count]);
    external_chunks.push_back(std::move(state.chunks.back().reference));
  }
  state.state =
      decode_value<AllianceState>(kStateFormatVersion, parts.body, SIZE_MAX, external_chunks);
  for (std::size_t index = 0; index < external_chunks.size(); ++index) {
    state.chunks[index].reference = std::move(external_chunks[index]);
  }
  if (state.state.id != certificate.alliance || state.state.version != certificate.version) {
    throw InputError("revision {} does not match its certificate", certificate.version.revision);
  }
  validate_structure(state.state);
  state.annex = std::move(parts.annex);
  return std::make_shared<const SignedState>(std::move(state));
}

}  // namespace zanmere
