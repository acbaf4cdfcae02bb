// The encoding of a `ChunkedList`: an array with one binary string of elements per chunk.

#include <boost/endian/conversion.hpp>
#include <cstring>

#include "alliance/codec.h"

namespace zanmere::codec {
namespace {

/// A smaller list costs less to encode again than to refer to.
constexpr std::size_t kMinExternalListSize = 32;
/// Added to the length of an IPv6 prefix, so that one byte has the family and the length.
constexpr unsigned kIpv6LengthOffset = 64;

std::uint8_t* extend_bytes(Bytes& bytes, std::size_t size) {
  bytes.resize(bytes.size() + size);
  return &bytes[bytes.size() - size];
}

const std::uint8_t* consume_bytes(ByteView& bytes, std::size_t size) {
  if (bytes.size() < size) throw msgpack::type_error();
  return std::exchange(bytes, bytes.subspan(size)).data();
}

template <typename Value>
Range<Value> swap_byte_order(const Range<Value>& range) {
  return {boost::endian::native_to_big(range.first), boost::endian::native_to_big(range.last)};
}

template <typename Value>
void write_element(Bytes& bytes, const Range<Value>& range) {
  const Range<Value> swapped = swap_byte_order(range);
  std::memcpy(extend_bytes(bytes, sizeof swapped), &swapped, sizeof swapped);
}

template <typename Value>
void read_element(ByteView& bytes, Range<Value>& range) {
  std::memcpy(&range, consume_bytes(bytes, sizeof range), sizeof range);
  range = swap_byte_order(range);
  if (range.first > range.last) throw InputError("an encoded range ends before it starts");
}

void write_element(Bytes& bytes, const Prefix& prefix) {
  const Family family = prefix.address.family;
  bytes.push_back(prefix.length + (family == Family::kIpv6 ? kIpv6LengthOffset : 0));
  store_address(prefix.address, extend_bytes(bytes, get_bit_count(family) / 8));
}

void read_element(ByteView& bytes, Prefix& prefix) {
  const unsigned code = *consume_bytes(bytes, 1);
  const Family family = code >= kIpv6LengthOffset ? Family::kIpv6 : Family::kIpv4;
  prefix = make_prefix(load_address(family, consume_bytes(bytes, get_bit_count(family) / 8)),
                       family == Family::kIpv6 ? code - kIpv6LengthOffset : code);
}

template <typename Value>
bool may_precede(const Range<Value>& lower, const Range<Value>& upper) {
  return is_separated(lower, upper);
}

bool may_precede(const Prefix& lower, const Prefix& upper) { return lower < upper; }

template <typename Element>
void validate_neighbours(const Element& lower, const Element& upper, bool ends_chunk) {
  if (!may_precede(lower, upper) || is_chunk_boundary(lower) != ends_chunk)
    throw InputError("an encoded address list is not sorted or has a misplaced chunk boundary");
}

template <typename Element>
void pack_list(Packer& packer, const ChunkedList<Element>& list) {
  packer.pack_array(list.get_chunks().size());
  for (std::size_t index = 0; const Chunk<Element>& chunk : list.get_chunks()) {
    if (packer.external_chunks != nullptr && list.size() >= kMinExternalListSize) {
      packer.external_chunks->push_back({list, index++});
      packer.pack_nil();
    } else {
      pack_chunk(packer, chunk);
    }
  }
}

template <typename Element>
const ChunkedList<Element>& get_list(const ChunkReference& reference) {
  const auto* list = std::get_if<ChunkedList<Element>>(&reference.list);
  if (list == nullptr) throw msgpack::type_error();
  return *list;
}

template <typename Element>
const Chunk<Element>* locate_chunk(const ChunkReference& reference) {
  return &get_list<Element>(reference).get_chunks()[reference.index];
}

/// Returns whether `references`, which must not be empty, are all chunks of one list in order.
template <typename Element>
bool is_whole_list(std::span<const ChunkReference> references) {
  return std::ranges::equal(references, get_list<Element>(references.front()).get_chunks(), {},
                            locate_chunk<Element>, [](const auto& chunk) { return &chunk; });
}

}  // namespace

void pack_value(Packer& packer, const RangeSet& set) {
  packer.pack_array(2);
  pack_list(packer, set.get_ipv4_ranges());
  pack_list(packer, set.get_ipv6_ranges());
}

void pack_value(Packer& packer, const PrefixList& prefixes) { pack_list(packer, prefixes); }

template <typename Element>
void pack_chunk(Packer& packer, const Chunk<Element>& chunk) {
  Bytes bytes;
  bytes.reserve(chunk->size() * sizeof(Element));
  for (const Element& element : *chunk) write_element(bytes, element);
  pack_binary(packer, bytes);
}

template <typename Element>
void Unpacker::unpack_chunk(const Object& object, Chunk<Element>& chunk) {
  ByteView bytes = get_binary(object);
  std::vector<Element> elements(1);
  read_element(bytes, elements.front());
  while (!bytes.empty()) {
    Element element;
    read_element(bytes, element);
    validate_neighbours(elements.back(), element, /*ends_chunk=*/false);
    elements.push_back(element);
  }
  elements.shrink_to_fit();
  chunk = std::make_shared<const std::vector<Element>>(std::move(elements));
}

template <typename Element>
ChunkedList<Element> Unpacker::unpack_list(const Object& object) {
  const std::span items = get_array(object);
  const std::size_t external_count = std::ranges::count_if(items, &Object::is_nil);
  if (external_count > external_chunks_.size()) throw msgpack::type_error();
  const std::span references = external_chunks_.first(external_count);
  external_chunks_ = external_chunks_.subspan(external_count);
  if (items.empty()) return {};
  if (external_count == items.size() && is_whole_list<Element>(references)) {
    return get_list<Element>(references.front());
  }

  // Counting a reference is a locked instruction, which would wait for each cache miss
  // sequentially.
  for (const ChunkReference& reference : references)
    __builtin_prefetch(locate_chunk<Element>(reference)->get());
  std::vector<Chunk<Element>> chunks(items.size());
  auto next_reference = references.begin();
  const Chunk<Element>* successor = nullptr;
  for (std::size_t index = 0; index < items.size(); ++index) {
    // Neighbours in an existing list have been validated before.
    bool is_order_valid = index == 0;
    if (items[index].is_nil()) {
      const ChunkReference& reference = *next_reference++;
      const Chunk<Element>* chunk = locate_chunk<Element>(reference);
      is_order_valid |= chunk == successor && reference.index > 0;
      chunks[index] = *chunk;
      successor = chunk + 1;
    } else {
      unpack_chunk(items[index], chunks[index]);
      successor = nullptr;
    }
    if (!is_order_valid)
      validate_neighbours(chunks[index - 1]->back(), chunks[index]->front(), /*ends_chunk=*/true);
  }
  ChunkedList<Element> list(std::move(chunks));
  next_reference = references.begin();
  for (std::size_t index = 0; index < items.size(); ++index) {
    if (items[index].is_nil()) *next_reference++ = {list, index};
  }
  return list;
}

void Unpacker::unpack_value(const Object& object, RangeSet& set) {
  const auto fields = get_array(object, 2);
  set = {unpack_list<Ipv4Range>(fields[0]), unpack_list<Ipv6Range>(fields[1])};
}

void Unpacker::unpack_value(const Object& object, PrefixList& prefixes) {
  prefixes = unpack_list<Prefix>(object);
}

template void pack_chunk(Packer&, const Chunk<Ipv4Range>&);
template void pack_chunk(Packer&, const Chunk<Ipv6Range>&);
template void pack_chunk(Packer&, const Chunk<Prefix>&);
template void Unpacker::unpack_chunk(const Object&, Chunk<Ipv4Range>&);
template void Unpacker::unpack_chunk(const Object&, Chunk<Ipv6Range>&);
template void Unpacker::unpack_chunk(const Object&, Chunk<Prefix>&);

}  // namespace zanmere::codec
