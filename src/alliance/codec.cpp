#include "alliance/codec.h"

#include <msgpack/null_visitor.hpp>
#include <msgpack/unpack.hpp>

namespace zanmere::codec {
namespace {

constexpr std::size_t kMaxDepth = 16;
/// Covers dense inputs whose size is limited, such as the removal of every participant.
constexpr std::size_t kBaseMemoryBudget = std::size_t{16} << 20;

struct ElementCounter : msgpack::null_visitor {
  std::size_t max_element_count;
  std::size_t element_count = 0;
  std::size_t depth = 0;

  bool start_array(std::uint32_t size) {
    element_count += size;
    return ++depth <= kMaxDepth && element_count <= max_element_count;
  }
  bool end_array() {
    --depth;
    return true;
  }
  static bool start_map(std::uint32_t /*size*/) { return false; }
};

Address unpack_address(ByteView bytes) {
  if (bytes.size() != 4 && bytes.size() != 16) throw msgpack::type_error();
  return load_address(bytes.size() == 4 ? Family::kIpv4 : Family::kIpv6, bytes.data());
}

}  // namespace

void Output::write(const char* data, std::size_t size) {
  const ByteView view = as_bytes({data, size});
  bytes.insert(bytes.end(), view.begin(), view.end());
}

void pack_binary(Packer& packer, ByteView bytes) {
  packer.pack_bin(bytes.size()).pack_bin_body(as_text(bytes).data(), bytes.size());
}

void pack_value(Packer& packer, const Address& address) {
  std::array<std::uint8_t, 16> bytes{};
  store_address(address, bytes.data());
  pack_binary(packer, {bytes.data(), get_bit_count(address.family) / 8});
}

void pack_value(Packer& packer, const Prefix& prefix) {
  std::array<std::uint8_t, 17> bytes{prefix.length};
  store_address(prefix.address, &bytes[1]);
  pack_binary(packer, {bytes.data(), 1 + get_bit_count(prefix.address.family) / 8});
}

Unpacker::Unpacker(ByteView bytes, const DecodingOptions& options)
    : bytes_(bytes),
      options_(options),
      memory_budget_(kBaseMemoryBudget + options.memory_per_input_byte * bytes.size()) {}

void Unpacker::charge_memory(std::size_t size) {
  if (size > memory_budget_) {
    throw InputError("an encoded value of {} bytes has too many elements", bytes_.size());
  }
  memory_budget_ -= size;
}

msgpack::object_handle Unpacker::parse_document(std::uint8_t format_version) {
  if (bytes_.empty()) throw InputError("the encoded value is empty");
  if (bytes_[0] != format_version) {
    throw InputError("format version {} is not the supported version {}", bytes_[0],
                     format_version);
  }
  // `unpack` allocates arrays by their declared sizes, so a first pass checks and counts them.
  const std::string_view text = as_text(bytes_.subspan(1));
  ElementCounter counter{{}, options_.max_element_count};
  std::size_t offset = 0;
  if (!msgpack::parse(text.data(), text.size(), offset, counter) || offset != text.size()) {
    throw InputError("malformed MessagePack at byte {}", offset + 1);
  }
  charge_memory(counter.element_count * sizeof(Object));
  const auto reference_input = [](msgpack::type::object_type, std::size_t, void*) { return true; };
  return msgpack::unpack(text.data(), text.size(), reference_input);
}

UnknownFields Unpacker::copy_unknown_fields(std::span<const Object> fields,
                                            std::size_t first_index) const {
  if (options_.version < kMarkedVersion<UnknownFields>) return {};
  Output output;
  Packer packer(output);
  for (const Object& field : fields.subspan(first_index)) packer.pack(field);
  if (output.bytes.size() > UnknownFields::kMaxSize) {
    throw InputError("unknown fields of {} bytes exceed the limit of {}", output.bytes.size(),
                     UnknownFields::kMaxSize);
  }
  return {first_index, fields.size() - first_index, std::move(output.bytes)};
}

ByteView get_binary(const Object& object) {
  if (object.type != msgpack::type::BIN) throw msgpack::type_error();
  return as_bytes({object.via.bin.ptr, object.via.bin.size});
}

std::span<const Object> get_array(const Object& object, std::size_t min_size) {
  if (object.type != msgpack::type::ARRAY || object.via.array.size < min_size) {
    throw msgpack::type_error();
  }
  return {object.via.array.ptr, object.via.array.size};
}

void Unpacker::unpack_value(const Object& object, Address& address) {
  address = unpack_address(get_binary(object));
}

void Unpacker::unpack_value(const Object& object, Prefix& prefix) {
  const ByteView bytes = get_binary(object);
  if (bytes.empty()) throw msgpack::type_error();
  prefix = make_prefix(unpack_address(bytes.subspan(1)), bytes[0]);
}

}  // namespace zanmere::codec
