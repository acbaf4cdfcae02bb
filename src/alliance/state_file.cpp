// A signed state on a router's disk: a sequence of records, each after its size.

#include <boost/endian/conversion.hpp>

#include "alliance/codec.h"
#include "alliance/state_encoding.h"

namespace zanmere {
namespace {

constexpr std::uint8_t kStateFileFormatVersion = 2;
constexpr std::size_t kRecordHeaderSize = sizeof(std::uint32_t);

struct StateRecord {
  CertificateChain chain;
  /// The digest of `chain`, whose own digest covers the other fields.
  Digest checksum{};
  Bytes encoding;
  /// The chunks that the previous record's state lacks.
  std::vector<AnyChunk> chunks;
};

Digest compute_checksum(const CertificateChain& chain) {
  return compute_digest(encode_value(kStateFileFormatVersion, chain));
}

namespace version1 {

constexpr std::uint8_t kFormatVersion = 1;

struct Statement {
  std::string context;
  AllianceId alliance;
  Version version;
  Digest digest;
};

struct Certificate {
  AllianceId alliance{};
  Version version;
  Digest digest{};
  PublicKey signer{};
  Signature signature{};
};

struct Record {
  Certificate certificate;
  Bytes encoding;
  std::vector<AnyChunk> chunks;
};

/// Returns the record, whose certificate has no signature, and its verified signer.
std::pair<StateRecord, PublicKey> migrate_record(ByteView bytes) {
  auto [certificate, encoding, chunks] = decode_value<Record>(kFormatVersion, bytes);
  const auto& [alliance, version, digest, signer, signature] = certificate;
  const Statement statement{"zanmere state", alliance, version, digest};
  if (!verify_signature(signer, encode_value(kFormatVersion, statement), signature))
    throw InputError("the signature of revision {} is invalid", version.revision);
  const CertificateChain chain{.newest = {alliance, version, digest}};
  return {{chain, compute_checksum(chain), std::move(encoding), std::move(chunks)}, signer};
}

}  // namespace version1

std::pair<StateRecord, std::optional<PublicKey>> decode_record(ByteView bytes) {
  if (!bytes.empty() && bytes[0] == version1::kFormatVersion)
    return version1::migrate_record(bytes);
  return {decode_value<StateRecord>(kStateFileFormatVersion, bytes), std::nullopt};
}

}  // namespace

Bytes encode_state_file(const SignedState& state, const SignedState* stored) {
  const CertificateChain chain{state.successions, state.certificate};
  StateRecord record{chain, compute_checksum(chain), state.encoding};
  for (const std::size_t index : subtract_digests(
           list_digests(state.chunks), list_digests(get_state_or_empty(stored).chunks))) {
    record.chunks.push_back(state.chunks[index].reference.get_chunk());
  }
  Bytes bytes = encode_value(kStateFileFormatVersion, record);
  bytes.insert(bytes.begin(), kRecordHeaderSize, 0);
  boost::endian::store_big_u32(bytes.data(), bytes.size() - kRecordHeaderSize);
  return bytes;
}

SignedStatePointer decode_state_file(ByteView bytes) {
  std::optional<StateRecord> record;
  std::optional<PublicKey> sole_signer;
  std::vector<StateChunk> chunks;
  while (bytes.size() >= kRecordHeaderSize) {
    const std::size_t size = boost::endian::load_big_u32(bytes.data());
    if (kRecordHeaderSize + size > bytes.size()) break;
    std::tie(record, sole_signer) = decode_record(bytes.subspan(kRecordHeaderSize, size));
    std::ranges::transform(record->chunks, std::back_inserter(chunks), digest_chunk);
    bytes = bytes.subspan(kRecordHeaderSize + size);
  }
  if (!record) throw InputError("the state file has no complete record");
  if (record->checksum != compute_checksum(record->chain))
    throw InputError("the certificates in the state file are damaged");
  StateEncoding parts = verify_encoding(record->chain.newest, record->encoding);
  return assemble_state({.certificate = std::move(record->chain.newest),
                         .encoding = std::move(record->encoding),
                         .successions = std::move(record->chain.successions),
                         .sole_signer = sole_signer},
                        std::move(parts), {}, chunks);
}

}  // namespace zanmere
