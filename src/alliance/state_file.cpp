// A signed state on a router's disk: a sequence of records, each after its size.

#include <boost/endian/conversion.hpp>

#include "alliance/codec.h"
#include "alliance/list_codec.h"
#include "alliance/list_delta.h"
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
  /// The nodes of address lists that the previous record's state lacks.
  Bytes nodes;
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

struct Chunk {
  std::size_t type_index = 0;
  Bytes elements;
};

struct Record {
  Certificate certificate;
  Bytes encoding;
  /// Those that the previous record's state lacks.
  std::vector<Chunk> chunks;
};

/// Each chunk of a large list is an external list of `body`.
struct Encoding {
  Bytes body;
  std::vector<Digest> chunk_digests;
};

AnyList decode_chunk(const Chunk& chunk) {
  return std::visit(
      [&]<typename Element>(const ChunkedList<Element>&) -> AnyList {
        return codec::decode_chunk<Element>(chunk.elements);
      },
      codec::make_empty_list(chunk.type_index));
}

/// Returns the last state in the current encoding, with a certificate that has no signature.
SignedStatePointer migrate_records(std::span<const ByteView> records) {
  Record record;
  std::map<Digest, Chunk> chunks;
  for (const ByteView bytes : records) {
    record = decode_value<Record>(kFormatVersion, bytes);
    for (const Chunk& chunk : record.chunks)
      chunks.emplace(compute_digest(encode_value(kFormatVersion, chunk)), chunk);
  }
  const auto& [alliance, version, digest, signer, signature] = record.certificate;
  const Statement statement{"zanmere state", alliance, version, digest};
  if (compute_digest(record.encoding) != digest ||
      !verify_signature(signer, encode_value(kFormatVersion, statement), signature))
    throw InputError("the signature of revision {} is invalid", version.revision);
  const auto encoding = decode_value<Encoding>(kFormatVersion, record.encoding);
  std::vector<AnyList> lists;
  for (const Digest& chunk_digest : encoding.chunk_digests) {
    if (!chunks.contains(chunk_digest))
      throw InputError("a chunk of revision {} is missing or damaged", version.revision);
    lists.push_back(decode_chunk(chunks.at(chunk_digest)));
  }
  SignedState state = encode_state(decode_body({alliance, version}, encoding.body, lists));
  state.sole_signer = signer;
  return std::make_shared<const SignedState>(std::move(state));
}

}  // namespace version1

std::vector<ByteView> split_records(ByteView bytes) {
  std::vector<ByteView> records;
  while (bytes.size() >= kRecordHeaderSize) {
    const std::size_t size = boost::endian::load_big_u32(bytes.data());
    if (kRecordHeaderSize + size > bytes.size()) break;
    records.push_back(bytes.subspan(kRecordHeaderSize, size));
    bytes = bytes.subspan(kRecordHeaderSize + size);
  }
  return records;
}

}  // namespace

Bytes encode_state_file(const SignedState& state, std::span<const AnyList> stored_lists) {
  const CertificateChain chain{state.successions, state.certificate};
  KnownNodes known(stored_lists, state.lists);
  const StateRecord record{chain, compute_checksum(chain), state.encoding,
                           encode_frames(known.add_lists(state.lists))};
  Bytes bytes = encode_value(kStateFileFormatVersion, record);
  bytes.insert(bytes.begin(), kRecordHeaderSize, 0);
  boost::endian::store_big_u32(bytes.data(), bytes.size() - kRecordHeaderSize);
  return bytes;
}

SignedStatePointer decode_state_file(ByteView bytes) {
  const std::vector<ByteView> records = split_records(bytes);
  if (records.empty()) throw InputError("the state file has no complete record");
  if (!records.front().empty() && records.front().front() == version1::kFormatVersion)
    return version1::migrate_records(records);
  KnownNodes known;
  SignedState state;
  StateEncoding parts;
  for (const ByteView record_bytes : records) {
    auto record = decode_value<StateRecord>(kStateFileFormatVersion, record_bytes);
    if (record.checksum != compute_checksum(record.chain))
      throw InputError("the certificates in the state file are damaged");
    parts = verify_encoding(record.chain.newest, record.encoding);
    state = {.certificate = std::move(record.chain.newest),
             .encoding = std::move(record.encoding),
             .lists = known.decode_lists(parts.lists, record.nodes),
             .successions = std::move(record.chain.successions)};
  }
  return assemble_state(std::move(state), std::move(parts));
}

}  // namespace zanmere
