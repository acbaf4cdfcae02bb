#include "platform/pcapng.h"

#include <algorithm>

namespace zanmere {
namespace {

enum class BlockType : std::uint32_t {
  kSectionHeader = 0x0A0D0D0A,
  kInterfaceDescription = 1,
  kEnhancedPacket = 6,
};

constexpr std::uint32_t kByteOrderMagic = 0x1A2B3C4D;
constexpr std::uint16_t kMajorVersion = 1;
constexpr std::uint16_t kMinorVersion = 0;
constexpr std::int64_t kUnknownSectionLength = -1;
constexpr std::uint16_t kRawIpLinkType = 101;
constexpr std::uint16_t kReserved = 0;
constexpr std::uint32_t kUnlimitedSnapLength = 0;
constexpr std::uint16_t kCommentOption = 1;
constexpr std::uint32_t kEndOfOptions = 0;
constexpr std::size_t kAlignment = 4;

/// Appends each value in host byte order, which `kByteOrderMagic` announces to readers.
void append_fields(Bytes& output, const auto&... values) {
  (std::copy_n(reinterpret_cast<const std::uint8_t*>(&values), sizeof values,
               std::back_inserter(output)),
   ...);
}

void append_padded(Bytes& output, ByteView bytes) {
  output.insert(output.end(), bytes.begin(), bytes.end());
  while (output.size() % kAlignment != 0) output.push_back(0);
}

void append_block(Bytes& output, BlockType type, ByteView tail, const auto&... fields) {
  const std::uint32_t size = sizeof type + 2 * sizeof size + (sizeof fields + ...) + tail.size();
  append_fields(output, type, size, fields...);
  append_padded(output, tail);
  append_fields(output, size);
}

void append_packet(Bytes& output, const CapturedPacket& packet) {
  constexpr std::uint32_t kInterfaceIndex = 0;
  const std::uint64_t time = packet.time.time_since_epoch() / std::chrono::microseconds(1);
  Bytes tail;
  append_padded(tail, packet.bytes);
  append_fields(tail, kCommentOption, static_cast<std::uint16_t>(packet.comment.size()));
  append_padded(tail, as_bytes(packet.comment));
  append_fields(tail, kEndOfOptions);
  append_block(output, BlockType::kEnhancedPacket, tail, kInterfaceIndex,
               static_cast<std::uint32_t>(time >> 32), static_cast<std::uint32_t>(time),
               static_cast<std::uint32_t>(packet.bytes.size()),
               static_cast<std::uint32_t>(packet.original_size));
}

}  // namespace

Bytes encode_pcapng(std::span<const CapturedPacket> packets) {
  Bytes output;
  append_block(output, BlockType::kSectionHeader, {}, kByteOrderMagic, kMajorVersion, kMinorVersion,
               kUnknownSectionLength);
  append_block(output, BlockType::kInterfaceDescription, {}, kRawIpLinkType, kReserved,
               kUnlimitedSnapLength);
  for (const CapturedPacket& packet : packets) append_packet(output, packet);
  return output;
}

}  // namespace zanmere
