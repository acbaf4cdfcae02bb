#include "alliance/node_columns.h"

#include <bit>

#include "alliance/list_codec.h"
#include "alliance/list_delta.h"
#include "base/error.h"

namespace zanmere {
namespace {

constexpr unsigned kMaxShift = 127;
/// In the column of shifts, beside the shift.
constexpr std::uint8_t kIpv6Flag = 0x80;
constexpr unsigned kBitsPerGroup = 7;
constexpr std::uint8_t kContinuationFlag = 0x80;

enum Column : std::uint8_t {
  kNodes,    ///< Per node: its type, and the number of its elements or parts.
  kDigests,  ///< Per part.
  kShifts,   ///< Per element: the base-2 logarithm of the unit of its entries, and its family.
  kSizes,    ///< Per element: its size in units, minus 1.
  kGaps,     ///< Per element: its signed distance in units from the previous one of its family.
  kColumnCount,
};

/// An element of any list.
struct Interval {
  Family family;
  Uint128 first;
  Uint128 last;
};

Interval make_interval(const Ipv4Range& range) { return {Family::kIpv4, range.first, range.last}; }
Interval make_interval(const Ipv6Range& range) { return {Family::kIpv6, range.first, range.last}; }
Interval make_interval(const Prefix& prefix) {
  return {prefix.address.family, prefix.address.value, prefix.get_last_address().value};
}

unsigned count_trailing_zeros(Uint128 value) {
  const auto low = static_cast<std::uint64_t>(value);
  return low != 0 ? std::countr_zero(low)
                  : 64 + std::countr_zero(static_cast<std::uint64_t>(value >> 64));
}

template <typename Value>
void assign_element(Range<Value>& range, const Interval& interval) {
  range = {static_cast<Value>(interval.first), static_cast<Value>(interval.last)};
}

void assign_element(Prefix& prefix, const Interval& interval) {
  const unsigned host_bit_count = count_trailing_zeros(interval.last - interval.first + 1);
  prefix = {{interval.family, interval.first},
            static_cast<std::uint8_t>(get_bit_count(interval.family) - host_bit_count)};
}

/// Appends `value` in unsigned LEB128.
void append_integer(Bytes& output, Uint128 value) {
  for (; value >= kContinuationFlag; value >>= kBitsPerGroup)
    output.push_back(static_cast<std::uint8_t>(value) | kContinuationFlag);
  output.push_back(static_cast<std::uint8_t>(value));
}

std::uint8_t consume_byte(ByteView& input) {
  if (input.empty()) throw InputError("a column of an address list is truncated");
  return std::exchange(input, input.subspan(1)).front();
}

Uint128 consume_integer(ByteView& input) {
  Uint128 value = 0;
  for (unsigned shift = 0; shift <= kMaxShift; shift += kBitsPerGroup) {
    const std::uint8_t group = consume_byte(input);
    value |= static_cast<Uint128>(group & ~kContinuationFlag) << shift;
    if (group < kContinuationFlag) return value;
  }
  throw InputError("an integer in a column of an address list has over 128 bits");
}

/// Consumes the number of items that follow, each of which takes at least 1 byte of `items`.
std::size_t consume_count(ByteView& input, const ByteView& items) {
  const Uint128 count = consume_integer(input);
  if (count > items.size()) throw InputError("a column of an address list is truncated");
  return count;
}

/// All arithmetic is modulo 2^128.
class ColumnWriter {
 public:
  template <typename Element>
  void append_node(const ChunkedList<Element>& node, std::uint8_t type) {
    columns_[kNodes].push_back(type);
    append_integer(columns_[kNodes], node.get_chunk().size() + node.get_parts().size());
    for (const Element& element : node.get_chunk()) append_interval(make_interval(element));
    for (const ChunkedList<Element>& part : node.get_parts()) {
      const Digest& digest = summarize_list(part).digest;
      columns_[kDigests].insert(columns_[kDigests].end(), digest.begin(), digest.end());
    }
  }

  [[nodiscard]] Bytes join_columns() const {
    Bytes output;
    for (const Bytes& column : columns_) {
      append_integer(output, column.size());
      output.insert(output.end(), column.begin(), column.end());
    }
    return output;
  }

 private:
  void append_interval(const Interval& interval) {
    const bool is_ipv6 = interval.family == Family::kIpv6;
    const Uint128 end = interval.last + 1;
    const unsigned shift = std::min(count_trailing_zeros(interval.first | end), kMaxShift);
    const Uint128 gap = (interval.first >> shift) - (ends_[is_ipv6] >> shift);
    ends_[is_ipv6] = end;
    columns_[kShifts].push_back(shift | (is_ipv6 ? kIpv6Flag : 0));
    append_integer(columns_[kSizes], (interval.last - interval.first) >> shift);
    // The gap is negative at a nested prefix and at the start of a list, so bit 0 is its sign.
    append_integer(columns_[kGaps], gap << 1 ^ -(gap >> kMaxShift));
  }

  std::array<Bytes, kColumnCount> columns_;
  /// The address after the previous element of each family.
  std::array<Uint128, 2> ends_{};
};

class ColumnReader {
 public:
  explicit ColumnReader(ByteView input) {
    for (ByteView& column : columns_) {
      const std::size_t size = consume_count(input, input);
      column = codec::consume_bytes(input, size);
    }
  }

  [[nodiscard]] bool has_node() const { return !columns_[kNodes].empty(); }

  /// Throws `InputError` before `frames` would exceed `max_size`.
  void append_next_frame(Bytes& frames, std::size_t max_size) {
    const std::uint8_t type = consume_byte(columns_[kNodes]);
    const bool has_parts = (type & kHasPartsFlag) != 0;
    const std::size_t count =
        consume_count(columns_[kNodes], columns_[has_parts ? kDigests : kShifts]);
    const std::size_t offset = start_frame(frames, type);
    if (has_parts) {
      const ByteView digests = codec::consume_bytes(columns_[kDigests], count * sizeof(Digest));
      frames.insert(frames.end(), digests.begin(), digests.end());
    } else {
      std::visit([&](const auto& list) { append_elements(frames, list, count, max_size); },
                 codec::make_empty_list(type));
    }
    validate_size(frames, max_size);
    finish_frame(frames, offset);
  }

 private:
  static void validate_size(const Bytes& frames, std::size_t max_size) {
    if (frames.size() > max_size)
      throw InputError("the nodes of a state update exceed their signed size of {} bytes",
                       max_size);
  }

  template <typename Element>
  void append_elements(Bytes& frames, const ChunkedList<Element>& /*type*/, std::size_t count,
                       std::size_t max_size) {
    // An element can grow from 3 bytes to 32, so the size is checked after each batch.
    std::array<Element, 64> batch;
    while (count > 0) {
      const std::span elements = std::span(batch).first(std::min(count, batch.size()));
      for (Element& element : elements) assign_element(element, consume_interval());
      codec::append_chunk<Element>(frames, elements);
      validate_size(frames, max_size);
      count -= elements.size();
    }
  }

  Interval consume_interval() {
    const std::uint8_t code = consume_byte(columns_[kShifts]);
    const bool is_ipv6 = (code & kIpv6Flag) != 0;
    const unsigned shift = code & ~kIpv6Flag;
    const Uint128 gap = consume_integer(columns_[kGaps]);
    const Uint128 first = ((ends_[is_ipv6] >> shift) + (gap >> 1 ^ -(gap & 1))) << shift;
    ends_[is_ipv6] = first + ((consume_integer(columns_[kSizes]) + 1) << shift);
    return {is_ipv6 ? Family::kIpv6 : Family::kIpv4, first, ends_[is_ipv6] - 1};
  }

  std::array<ByteView, kColumnCount> columns_;
  std::array<Uint128, 2> ends_{};
};

}  // namespace

Bytes encode_columns(std::span<const AnyList> nodes) {
  ColumnWriter writer;
  for (const AnyList& node : nodes)
    std::visit([&](const auto& list) { writer.append_node(list, get_node_type(node)); }, node);
  return writer.join_columns();
}

// No element or node doubles in size, and the size of a column takes at most 5 bytes.
std::size_t get_max_columns_size(std::size_t frames_size) {
  return 2 * frames_size + 5 * std::size_t{kColumnCount};
}

Bytes convert_columns_to_frames(ByteView columns, std::size_t max_size) {
  Bytes frames;
  for (ColumnReader reader(columns); reader.has_node();) reader.append_next_frame(frames, max_size);
  return frames;
}

}  // namespace zanmere
