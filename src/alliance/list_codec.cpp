// In a value, a `ChunkedList` is an array with one binary string of elements per chunk. Nil in that
// array stands for the next external list.

#include "alliance/list_codec.h"

#include <boost/endian/conversion.hpp>
#include <cstring>

#include "alliance/codec.h"

namespace zanmere::codec {
namespace {

/// A smaller list costs less to encode again than to refer to.
constexpr std::size_t kMinExternalListSize = 32;
/// Added to the length of an IPv6 prefix, so that one byte has the family and the length.
constexpr unsigned kIpv6LengthOffset = 64;

template <typename Value>
Range<Value> swap_byte_order(const Range<Value>& range) {
  return {boost::endian::native_to_big(range.first), boost::endian::native_to_big(range.last)};
}

/// Writes at most `sizeof range` bytes, and returns their end.
template <typename Value>
std::uint8_t* write_element(std::uint8_t* output, const Range<Value>& range) {
  const Range<Value> swapped = swap_byte_order(range);
  std::memcpy(output, &swapped, sizeof swapped);
  return output + sizeof swapped;
}

template <typename Value>
void read_element(ByteView& bytes, Range<Value>& range) {
  std::memcpy(&range, consume_bytes(bytes, sizeof range).data(), sizeof range);
  range = swap_byte_order(range);
  if (range.first > range.last) throw InputError("an encoded range ends before it starts");
}

std::uint8_t* write_element(std::uint8_t* output, const Prefix& prefix) {
  const Family family = prefix.address.family;
  *output = prefix.length + (family == Family::kIpv6 ? kIpv6LengthOffset : 0);
  store_address(prefix.address, output + 1);
  return output + 1 + get_bit_count(family) / 8;
}

void read_element(ByteView& bytes, Prefix& prefix) {
  const unsigned code = consume_bytes(bytes, 1).front();
  const Family family = code >= kIpv6LengthOffset ? Family::kIpv6 : Family::kIpv4;
  prefix = make_prefix(load_address(family, consume_bytes(bytes, get_bit_count(family) / 8).data()),
                       family == Family::kIpv6 ? code - kIpv6LengthOffset : code);
}

template <typename Value>
bool may_precede(const Range<Value>& lower, const Range<Value>& upper) {
  return is_separated(lower, upper);
}

bool may_precede(const Prefix& lower, const Prefix& upper) { return lower < upper; }

template <typename Element>
void validate_neighbors(const Element& lower, const Element& upper, bool is_boundary_valid) {
  if (!may_precede(lower, upper) || !is_boundary_valid)
    throw InputError("an encoded address list is not sorted or has a misplaced chunk boundary");
}

template <typename Element>
void collect_chunks(const ChunkedList<Element>& list,
                    std::vector<std::span<const Element>>& chunks) {
  if (list.empty()) return;
  if (list.get_height() == 0) chunks.push_back(list.get_chunk());
  for (const ChunkedList<Element>& part : list.get_parts()) collect_chunks(part, chunks);
}

template <typename Element>
void pack_list(Packer& packer, const ChunkedList<Element>& list) {
  if (packer.external_lists != nullptr && list.size() >= kMinExternalListSize) {
    packer.external_lists->emplace_back(list);
    packer.pack_array(1).pack_nil();
    return;
  }
  std::vector<std::span<const Element>> chunks;
  collect_chunks(list, chunks);
  packer.pack_array(chunks.size());
  for (const std::span<const Element> chunk : chunks) {
    Bytes bytes;
    append_chunk(bytes, chunk);
    pack_binary(packer, bytes);
  }
}

}  // namespace

ByteView consume_bytes(ByteView& bytes, std::size_t size) {
  if (bytes.size() < size) throw InputError("an encoded address list is truncated");
  return std::exchange(bytes, bytes.subspan(size)).first(size);
}

AnyList make_empty_list(std::size_t type_index) {
  if (type_index >= std::variant_size_v<AnyList>)
    throw InputError("unknown type {} of address list", type_index);
  return boost::mp11::mp_with_index<std::variant_size_v<AnyList>>(
      type_index, [](auto index) { return AnyList(std::in_place_index<index>); });
}

void pack_value(Packer& packer, const RangeSet& set) {
  packer.pack_array(2);
  pack_list(packer, set.get_ipv4_ranges());
  pack_list(packer, set.get_ipv6_ranges());
}

void pack_value(Packer& packer, const PrefixList& prefixes) { pack_list(packer, prefixes); }

template <typename Element>
void append_chunk(Bytes& bytes, std::span<const Element> elements) {
  const std::size_t offset = bytes.size();
  bytes.resize(offset + elements.size_bytes());
  std::uint8_t* end = bytes.data() + offset;
  for (const Element& element : elements) end = write_element(end, element);
  bytes.resize(end - bytes.data());
}

template <typename Element>
ChunkedList<Element> decode_chunk(ByteView bytes) {
  // Growing and shrinking the vector would take longer than counting, and fragment the heap.
  std::size_t count = 0;
  Element element;
  for (ByteView remaining = bytes; count == 0 || !remaining.empty(); ++count)
    read_element(remaining, element);
  std::vector<Element> elements;
  elements.reserve(count);
  read_element(bytes, elements.emplace_back());
  while (!bytes.empty()) {
    read_element(bytes, element);
    validate_neighbors(elements.back(), element, compute_boundary_height(elements.back()) == 0);
    elements.push_back(element);
  }
  return ChunkedList<Element>::make_chunk(std::move(elements));
}

template <typename Element>
void validate_parts(const std::vector<ChunkedList<Element>>& parts) {
  if (parts.size() < 2) throw InputError("a node of an address list has fewer than 2 parts");
  const unsigned height = compute_boundary_height(parts.front().back());
  for (std::size_t index = 1; index < parts.size(); ++index) {
    const ChunkedList<Element>& lower = parts[index - 1];
    const ChunkedList<Element>& upper = parts[index];
    validate_neighbors(lower.back(), upper.front(),
                       compute_boundary_height(lower.back()) == height &&
                           std::max(lower.get_height(), upper.get_height()) < height);
  }
}

template <typename Element>
ChunkedList<Element> Unpacker::unpack_sublist(const Object& object) {
  if (!object.is_nil()) return decode_chunk<Element>(get_binary(object));
  if (options_.external_lists.empty()) throw msgpack::type_error();
  const auto* list = std::get_if<ChunkedList<Element>>(&options_.external_lists.front());
  if (list == nullptr) throw msgpack::type_error();
  options_.external_lists = options_.external_lists.subspan(1);
  return *list;
}

template <typename Element>
ChunkedList<Element> Unpacker::unpack_list(const Object& object) {
  const std::span items = get_array(object);
  if (items.empty()) return {};
  if (items.size() == 1) return unpack_sublist<Element>(items.front());
  typename ChunkedList<Element>::Builder builder;
  std::optional<Element> last;
  for (const Object& item : items) {
    const ChunkedList<Element> sublist = unpack_sublist<Element>(item);
    if (last) validate_neighbors(*last, sublist.front(), compute_boundary_height(*last) > 0);
    for (const Element& element : sublist) builder.append_element(element);
    last = sublist.back();
  }
  return builder.finish_list();
}

void Unpacker::unpack_value(const Object& object, RangeSet& set) {
  const auto fields = get_array(object, 2);
  set = {unpack_list<Ipv4Range>(fields[0]), unpack_list<Ipv6Range>(fields[1])};
}

void Unpacker::unpack_value(const Object& object, PrefixList& prefixes) {
  prefixes = unpack_list<Prefix>(object);
}

template void append_chunk(Bytes&, std::span<const Ipv4Range>);
template void append_chunk(Bytes&, std::span<const Ipv6Range>);
template void append_chunk(Bytes&, std::span<const Prefix>);
template ChunkedList<Ipv4Range> decode_chunk(ByteView);
template ChunkedList<Ipv6Range> decode_chunk(ByteView);
template ChunkedList<Prefix> decode_chunk(ByteView);
template void validate_parts(const std::vector<ChunkedList<Ipv4Range>>&);
template void validate_parts(const std::vector<ChunkedList<Ipv6Range>>&);
template void validate_parts(const std::vector<ChunkedList<Prefix>>&);

}  // namespace zanmere::codec
