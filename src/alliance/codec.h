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

#include "alliance/protocol_version.h"
#include "base/bytes.h"
#include "base/error.h"
#include "base/time.h"
#include "net/range_set.h"

// Maps plain structures to MessagePack. A structure is an array of its fields, and a variant is an
// array of its index and value. A decoder ignores surplus trailing fields and leaves missing ones
// at their defaults, so appending a field needs no new format version. A new field follows a
// `Since` marker, so that the bytes stay those of the earlier version while it has its default.

namespace zanmere {

/// The memory budget for an input that contains a ledger, whose number of unconfirmed removals an
/// earlier release did not limit. It exceeds what any structure needs if all of its fields are
/// encoded: 24 bytes per element while parsing, and the structure itself.
constexpr std::size_t kLedgerMemoryPerInputByte = 64;

struct DecodingOptions {
  /// Limits the elements of all arrays together.
  std::size_t max_element_count = SIZE_MAX;
  /// The lists that `encode_value` has left out.
  std::span<const AnyList> external_lists;
  /// The result is what a node of this version decodes: later fields and alternatives are unknown.
  ProtocolVersion version = kNewestVersion;
  /// Throws `UnknownElementError` for an unknown field, as for an unknown alternative.
  bool rejects_unknown_fields = false;
  /// The densest large request or state, a list of IPv4 prefixes, needs 10.3 bytes.
  std::size_t memory_per_input_byte = 12;
};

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
  Unpacker(ByteView bytes, const DecodingOptions& options);

  [[nodiscard]] msgpack::object_handle parse_document(std::uint8_t format_version);
  template <typename Value>
  void unpack_value(const Object& object, Value& value);
  static void unpack_value(const Object& object, Address& address);
  static void unpack_value(const Object& object, Prefix& prefix);
  void unpack_value(const Object& object, RangeSet& set);
  void unpack_value(const Object& object, PrefixList& prefixes);

 private:
  template <typename Value>
  void unpack_structure(std::span<const Object> fields, Value& value);
  [[nodiscard]] UnknownFields copy_unknown_fields(std::span<const Object> fields,
                                                  std::size_t first_index) const;
  template <typename Element>
  [[nodiscard]] ChunkedList<Element> unpack_sublist(const Object& object);
  template <typename Element>
  [[nodiscard]] ChunkedList<Element> unpack_list(const Object& object);
  void charge_memory(std::size_t size);

  ByteView bytes_;
  DecodingOptions options_;
  std::size_t memory_budget_;
};

template <typename Value, template <typename...> typename Template>
constexpr bool kIsInstance = false;
template <template <typename...> typename Template, typename... Arguments>
constexpr bool kIsInstance<Template<Arguments...>, Template> = true;

/// The version of a marker, which is a member that is no field of the encoding. It is 0 for any
/// other type.
template <typename Field>
constexpr ProtocolVersion kMarkedVersion = 0;
template <ProtocolVersion kVersion>
constexpr ProtocolVersion kMarkedVersion<Since<kVersion>> = kVersion;
template <>
inline constexpr ProtocolVersion kMarkedVersion<UnknownFields> = kRollingUpgradeVersion;

template <typename Field>
using IsMarker = boost::mp11::mp_bool<kMarkedVersion<Field> != 0>;

template <typename Value>
using FieldTypes = decltype(boost::pfr::structure_to_tuple(std::declval<Value>()));

/// Returns the version that has added `Value` to a variant, or 0 if it has no leading marker.
template <typename Value>
[[nodiscard]] constexpr ProtocolVersion get_alternative_version() {
  if constexpr (std::is_aggregate_v<Value> && !std::is_empty_v<Value>) {
    return kMarkedVersion<boost::pfr::tuple_element_t<0, Value>>;
  }
  return 0;
}

/// Returns the number of fields up to the last one that differs from its default, and at least
/// `kMinCount`.
template <std::size_t kMinCount, typename Value>
[[nodiscard]] std::size_t count_significant_fields(const Value& value) {
  constexpr std::size_t kFieldCount = boost::pfr::tuple_size_v<Value>;
  std::size_t count = kFieldCount;
  if constexpr (kMinCount < kFieldCount) {
    static const Value kDefault{};
    boost::mp11::mp_for_each<boost::mp11::mp_iota_c<kFieldCount - kMinCount>>([&](auto offset) {
      constexpr std::size_t kIndex = kFieldCount - 1 - offset;
      count -= count == kIndex + 1 &&
               boost::pfr::get<kIndex>(value) == boost::pfr::get<kIndex>(kDefault);
    });
  }
  return count;
}

template <typename Value>
void pack_value(Packer& packer, const Value& value);

template <typename Value>
void pack_structure(Packer& packer, const Value& value, const UnknownFields& unknown_fields) {
  constexpr std::size_t kBaseCount = boost::mp11::mp_find_if<FieldTypes<Value>, IsMarker>::value;
  constexpr std::size_t kMinCompactCount = std::equality_comparable<Value> ? 0 : kBaseCount;
  const std::size_t significant_count = packer.external_lists != nullptr
                                            ? count_significant_fields<kMinCompactCount>(value)
                                            : count_significant_fields<kBaseCount>(value);
  std::size_t count = 0;
  boost::pfr::for_each_field(value, [&]<typename Field>(const Field& /*field*/, std::size_t index) {
    count += index < significant_count && !IsMarker<Field>::value;
  });
  if (unknown_fields.count > 0) count = unknown_fields.first_index;
  packer.pack_array(count + unknown_fields.count);
  std::size_t index = 0;
  boost::pfr::for_each_field(value, [&]<typename Field>(const Field& field) {
    if constexpr (!IsMarker<Field>::value) {
      if (index++ < count) pack_value(packer, field);
    }
  });
  const std::string_view encoding = as_text(unknown_fields.encoding);
  if (!encoding.empty()) packer.pack_bin_body(encoding.data(), encoding.size());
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
  } else if constexpr (requires { value.unknown_fields; }) {
    pack_structure(packer, value, value.unknown_fields);
  } else {
    pack_structure(packer, value, {});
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
    if (index >= std::variant_size_v<Value>)
      throw UnknownElementError("unknown alternative {}", index);
    boost::mp11::mp_with_index<std::variant_size_v<Value>>(index, [&](auto alternative) {
      if (get_alternative_version<std::variant_alternative_t<alternative, Value>>() >
          options_.version)
        throw UnknownElementError("unknown alternative {}", index);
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
    unpack_structure(get_array(object), value);
  }
}

template <typename Value>
void Unpacker::unpack_structure(std::span<const Object> fields, Value& value) {
  std::size_t index = 0;
  bool is_known = true;
  boost::pfr::for_each_field(value, [&]<typename Field>(Field& field) {
    if constexpr (IsMarker<Field>::value) {
      is_known = kMarkedVersion<Field> <= options_.version;
    } else if (is_known && index < fields.size()) {
      unpack_value(fields[index++], field);
    }
  });
  if (index == fields.size()) return;
  if (options_.rejects_unknown_fields) throw UnknownElementError("unknown field {}", index);
  if constexpr (requires { value.unknown_fields; })
    value.unknown_fields = copy_unknown_fields(fields, index);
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

/// The inverse of `encode_value`. Throws `InputError` for another `format_version`, malformed bytes
/// or too many elements.
template <typename Value>
[[nodiscard]] Value decode_value(std::uint8_t format_version, ByteView bytes,
                                 const DecodingOptions& options = {}) {
  try {
    Value value{};
    codec::Unpacker unpacker(bytes, options);
    unpacker.unpack_value(unpacker.parse_document(format_version).get(), value);
    return value;
  } catch (const msgpack::type_error&) {
    throw InputError("an encoded field has the wrong type or size");
  }
}

}  // namespace zanmere
