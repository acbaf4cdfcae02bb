#pragma once

#include <algorithm>
#include <boost/endian/arithmetic.hpp>
#include <cstring>
#include <optional>

#include "tag/header.h"

// The parts of a stamped packet that exceeds the path MTU, as on the wire (docs/protocol.md).

namespace zanmere {

/// Starts a part that shares a data datagram with other parts and with whole packets.
struct PartHeader {
  static constexpr std::uint8_t kRecordType = 0x41;
  static constexpr std::size_t kMaxCount = UINT8_MAX;

  std::uint8_t record_type = kRecordType;
  std::uint8_t index = 0;
  /// The size of the stamp and the packet.
  boost::endian::big_uint16_t total_size = 0;
  boost::endian::big_uint16_t first_size = 0;
  /// The size of each further part but the last.
  boost::endian::big_uint16_t later_size = 0;
  /// The receiver accepts and acknowledges this sequence number once it has all parts.
  boost::endian::big_uint32_t sequence = 0;

  /// Returns where part `part_index` starts, which is `total_size` after the last part.
  [[nodiscard]] std::size_t get_offset(std::size_t part_index) const noexcept {
    return part_index == 0
               ? 0
               : std::min<std::size_t>(first_size + (part_index - 1) * later_size, total_size);
  }
  [[nodiscard]] std::size_t get_size() const noexcept {
    return get_offset(index + 1) - get_offset(index);
  }
};

/// Starts a part that is a datagram of its own. The fragments of a packet have one size, and
/// consecutive sequence numbers.
struct FragmentHeader {
  boost::endian::big_uint16_t total_size = 0;
  std::uint8_t index = 0;
  std::uint8_t count = 0;

  /// Returns the equivalent header for a fragment with `sequence`. Requires `count > 0`.
  [[nodiscard]] PartHeader make_part_header(std::uint32_t sequence = 0) const noexcept {
    const auto size = static_cast<std::uint16_t>((total_size + count - 1) / count);
    return {PartHeader::kRecordType, index, total_size, size, size, sequence - index};
  }
  [[nodiscard]] std::size_t get_size() const noexcept { return make_part_header().get_size(); }
};

struct PacketPart {
  PartHeader header;
  /// It is not empty, and has `header.get_size()` bytes.
  ByteView bytes;
};

/// Returns the part of a datagram of type `kFragment`, unless it is malformed.
[[nodiscard]] inline std::optional<PacketPart> parse_fragment(ByteView datagram) noexcept {
  FragmentHeader fragment;
  if (datagram.size() <= kTagHeaderSize + sizeof fragment) return std::nullopt;
  std::memcpy(&fragment, &datagram[kTagHeaderSize], sizeof fragment);
  const ByteView bytes = datagram.subspan(kTagHeaderSize + sizeof fragment);
  if (fragment.index >= fragment.count || bytes.size() != fragment.get_size()) return std::nullopt;
  return {{fragment.make_part_header(load_tag_header(datagram).sequence), bytes}};
}

[[nodiscard]] inline bool starts_with_part(ByteView payload) noexcept {
  return payload.size() >= sizeof(PartHeader) && payload[0] == PartHeader::kRecordType;
}

/// Removes the valid part at the start of `payload`, if there is one, and returns it.
[[nodiscard]] inline std::optional<PacketPart> take_part(ByteView& payload) noexcept {
  if (!starts_with_part(payload)) return std::nullopt;
  PartHeader header;
  std::memcpy(&header, payload.data(), sizeof header);
  const std::size_t size = header.get_size();
  if (size == 0 || sizeof header + size > payload.size() || header.index >= PartHeader::kMaxCount)
    return std::nullopt;
  const PacketPart part{header, payload.subspan(sizeof header, size)};
  payload = payload.subspan(sizeof header + size);
  return part;
}

}  // namespace zanmere
