#pragma once

#include <algorithm>
#include <array>
#include <boost/mp11/algorithm.hpp>
#include <boost/pfr/core.hpp>
#include <map>
#include <msgpack/adaptor/bool.hpp>
#include <msgpack/adaptor/int.hpp>
#include <msgpack/adaptor/string.hpp>
#include <msgpack/object.hpp>
#include <msgpack/pack.hpp>
#include <optional>
#include <type_traits>
#include <variant>

#include "base/bytes.h"
#include "base/error.h"
#include "base/time.h"
#include "net/range_set.h"

// Maps plain structures to MessagePack. A structure is an array of its fields, and a variant is an
// array of its index and value. A decoder ignores surplus trailing fields and leaves missing ones
// at their defaults, so appending a field needs no new format version.

namespace zanmere {
namespace codec {

struct Output {
  Bytes bytes;
  void write(const char* data, std::size_t size);
};

struct Packer : msgpack::packer<Output> {
  using packer::packer;
  std::vector<AnyList>* external_lists = nullptr;
};

using Object = msgpack::object;

void pack_binary(Packer& packer, ByteView bytes);
void pack_value(Packer& packer, const Address& address);
void pack_value(Packer& packer, const Prefix& prefix);
void pack_value(Packer& packer, const RangeSet& set);
void pack_value(Packer& packer, const PrefixList& prefixes);

/// These functions throw `msgpack::type_error`.
[[nodiscard]] ByteView get_binary(const Object& object);
[[nodiscard]] std::span<const Object> get_array(const Object& object, std::size_t min_size = 0);

/// Decodes one input within a memory budget that is proportional to its size. The methods throw
/// `InputError` or `msgpack::type_error`.
class Unpacker {
 public:
  Unpacker(ByteView bytes, std::span<const AnyList> external_lists);

  [[nodiscard]] msgpack::object_handle parse_document(std::uint8_t format_version,
                                                      std::size_t max_element_count);
  template <typename Value>
  void unpack_value(const Object& object, Value& value);
  static void unpack_value(const Object& object, Address& address);
  static void unpack_value(const Object& object, Prefix& prefix);
  void unpack_value(const Object& object, RangeSet& set);
  void unpack_value(const Object& object, PrefixList& prefixes);

 private:
  template <typename Element>
  [[nodiscard]] ChunkedList<Element> unpack_sublist(const Object& object);
  template <typename Element>
  [[nodiscard]] ChunkedList<Element> unpack_list(const Object& object);
  void charge_memory(std::size_t size);

  ByteView bytes_;
  std::span<const AnyList> external_lists_;
  std::size_t memory_budget_;
};

template <typename Value, template <typename...> typename Template>
constexpr bool kIsInstance = false;
template <template <typename...> typename Template, typename... Arguments>
constexpr bool kIsInstance<Template<Arguments...>, Template> = true;

/// Returns the number of fields up to the last one that differs from its default.
template <typename Value>
[[nodiscard]] std::size_t count_significant_fields(const Value& value) {
  constexpr std::size_t kFieldCount = boost::pfr::tuple_size_v<Value>;
  std::size_t count = kFieldCount;
  if constexpr (std::equality_comparable<Value>) {
    static const Value kDefault{};
    boost::mp11::mp_for_each<boost::mp11::mp_iota_c<kFieldCount>>([&](auto offset) {
      constexpr std::size_t kIndex = kFieldCount - 1 - offset;
      count -= count == kIndex + 1 &&
               boost::pfr::get<kIndex>(value) == boost::pfr::get<kIndex>(kDefault);
    });
  }
  return count;
}

template <typename Value>
void pack_value(Packer& packer, const Value& value) {
  if constexpr (std::is_integral_v<Value> || std::is_same_v<Value, std::string>) {
    packer.pack(value);
  } else if constexpr (std::is_enum_v<Value>) {
    packer.pack(static_cast<std::underlying_type_t<Value>>(value));
  } else if constexpr (std::is_same_v<Value, WallTime>) {
    packer.pack(value.time_since_epoch().count());
  } else if constexpr (std::is_convertible_v<Value, ByteView>) {
    pack_binary(packer, value);
  } else if constexpr (kIsInstance<Value, std::optional>) {
    value ? pack_value(packer, *value) : static_cast<void>(packer.pack_nil());
  } else if constexpr (kIsInstance<Value, std::variant>) {
    packer.pack_array(2).pack(value.index());
    std::visit([&](const auto& alternative) { pack_value(packer, alternative); }, value);
  } else if constexpr (kIsInstance<Value, std::pair>) {
    packer.pack_array(2);
    pack_value(packer, value.first);
    pack_value(packer, value.second);
  } else if constexpr (requires { value.begin(); }) {
    packer.pack_array(value.size());
    for (const auto& element : value) pack_value(packer, element);
  } else {
    const std::size_t count = packer.external_lists != nullptr ? count_significant_fields(value)
                                                               : boost::pfr::tuple_size_v<Value>;
    packer.pack_array(count);
    boost::pfr::for_each_field(value, [&](const auto& field, std::size_t index) {
      if (index < count) pack_value(packer, field);
    });
  }
}

template <typename Value>
void Unpacker::unpack_value(const Object& object, Value& value) {
  if constexpr (std::is_integral_v<Value> || std::is_same_v<Value, std::string>) {
    object.convert(value);
  } else if constexpr (std::is_enum_v<Value>) {
    value = static_cast<Value>(object.as<std::underlying_type_t<Value>>());
  } else if constexpr (std::is_same_v<Value, WallTime>) {
    // The clamp keeps arithmetic on a peer's time from overflowing.
    value =
        WallTime(Duration(std::clamp<std::int64_t>(object.as<std::int64_t>(), 0, INT64_MAX / 2)));
  } else if constexpr (std::is_same_v<Value, Bytes>) {
    const ByteView bytes = get_binary(object);
    value.assign(bytes.begin(), bytes.end());
  } else if constexpr (std::is_convertible_v<Value, ByteView>) {
    const ByteView bytes = get_binary(object);
    if (bytes.size() != value.size()) throw msgpack::type_error();
    std::copy(bytes.begin(), bytes.end(), value.begin());
  } else if constexpr (kIsInstance<Value, std::optional>) {
    if (!object.is_nil()) unpack_value(object, value.emplace());
  } else if constexpr (kIsInstance<Value, std::variant>) {
    const auto fields = get_array(object, 2);
    const auto index = fields[0].as<std::size_t>();
    if (index >= std::variant_size_v<Value>) throw InputError("unknown alternative {}", index);
    boost::mp11::mp_with_index<std::variant_size_v<Value>>(index, [&](auto alternative) {
      unpack_value(fields[1], value.template emplace<alternative>());
    });
  } else if constexpr (kIsInstance<Value, std::map>) {
    for (const Object& entry : get_array(object)) {
      const auto fields = get_array(entry, 2);
      typename Value::key_type key{};
      unpack_value(fields[0], key);
      unpack_value(fields[1], value[key]);
    }
  } else if constexpr (requires { value.emplace_back(); }) {
    const auto elements = get_array(object);
    charge_memory(elements.size() * sizeof(typename Value::value_type));
    value.resize(elements.size());
    for (auto element = elements.begin(); auto& target : value) unpack_value(*element++, target);
  } else if constexpr (requires { value.begin(); }) {
    auto element = get_array(object, value.size()).begin();
    for (auto& target : value) unpack_value(*element++, target);
  } else {
    const auto fields = get_array(object);
    boost::pfr::for_each_field(value, [&](auto& field, std::size_t index) {
      if (index < fields.size()) unpack_value(fields[index], field);
    });
  }
}

}  // namespace codec

/// Returns the byte `format_version` followed by `value`. Equal values give equal bytes. If
/// `external_lists` is not null, large address lists are appended to it and encoded as nil, and
/// trailing fields that have their defaults are omitted.
template <typename Value>
[[nodiscard]] Bytes encode_value(std::uint8_t format_version, const Value& value,
                                 std::vector<AnyList>* external_lists = nullptr) {
  codec::Output output{{format_version}};
  codec::Packer packer(output);
  packer.external_lists = external_lists;
  codec::pack_value(packer, value);
  return std::move(output.bytes);
}

/// The inverse of `encode_value`. Throws `InputError` for another version, malformed bytes or
/// arrays with more than `max_element_count` elements in total.
template <typename Value>
[[nodiscard]] Value decode_value(std::uint8_t format_version, ByteView bytes,
                                 std::size_t max_element_count = SIZE_MAX,
                                 std::span<const AnyList> external_lists = {}) {
  try {
    Value value{};
    codec::Unpacker unpacker(bytes, external_lists);
    unpacker.unpack_value(unpacker.parse_document(format_version, max_element_count).get(), value);
    return value;
  } catch (const msgpack::type_error&) {
    throw InputError("an encoded field has the wrong type or size");
  }
}

}  // namespace zanmere
