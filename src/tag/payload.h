#pragma once

#include <boost/endian/arithmetic.hpp>
#include <boost/endian/conversion.hpp>
#include <cstring>
#include <optional>

#include "net/ip_packet.h"
#include "tag/header.h"
#include "tag/packet_part.h"
#include "tag/replay_window.h"
#include "tag/stamp.h"

// The payloads of tagged datagrams, as on the wire (docs/protocol.md).

namespace zanmere {

/// A fragment header holds the size of a stamp and its packet in 16 bits.
constexpr std::size_t kMaxStampedPacketSize = UINT16_MAX - kStampSize;

/// Calls `visit(stamp, packet)` for the leading stamped packets of `payload`, and returns the rest.
template <typename Byte, typename Visitor>
std::span<Byte> visit_stamped_packets(std::span<Byte> payload, const Visitor& visit) {
  while (payload.size() > kStampSize) {
    const Stamp stamp{boost::endian::load_big_u64(payload.data())};
    const std::size_t size = measure_packet(payload.subspan(kStampSize));
    if (!stamp.has_flag(Stamp::kMarker) || size == 0) break;
    visit(stamp, payload.subspan(kStampSize, size));
    payload = payload.subspan(kStampSize + size);
  }
  return payload;
}

constexpr Duration kRetentionTimeUnit = std::chrono::milliseconds(4);
/// Covers the timeout of a border that lacks CPU time.
constexpr std::uint8_t kMaxRetentionTimeUnits = UINT8_MAX;

/// What the sender of an acknowledgement tells its receiver about one of the receiver's siblings.
struct SiblingReport {
  static constexpr Duration kMinRttUnit = std::chrono::microseconds(100);

  /// The first bytes of the sibling's signing key, which is the same in both of its alliances.
  boost::endian::big_uint32_t key_prefix = 0;
  /// The sender's round trip to it in `kMinRttUnit`, or 0 for an empty report.
  boost::endian::big_uint16_t min_rtt = 0;
};

struct AcknowledgementHeader {
  static constexpr std::uint8_t kRecordType = 1;

  std::uint8_t record_type = kRecordType;
  /// 0 asks for no traffic that another router can carry. Otherwise it is 1 plus the utilization of
  /// the sending worker in percent.
  std::uint8_t is_ready = 0;
  std::uint8_t worker_count = 0;
  /// The number of blocks of the replay window that follow, newest first.
  std::uint8_t block_count = 0;
  boost::endian::big_uint32_t highest_sequence = 0;
  boost::endian::big_uint64_t stream_id = 0;
  /// The timestamp of the stream's latest datagram, plus the time since it arrived.
  boost::endian::big_int64_t echo_ns = 0;
  /// The sender's wall clock minus the clock of its timestamps, for monitoring.
  boost::endian::big_int16_t clock_step_ms = 0;
  /// How long acknowledged packets can still be lost with this router, in `kRetentionTimeUnit`.
  std::uint8_t retention_time = 0;
  SiblingReport sibling_report;
  /// 1 if the sender is a border whose own link loses much of its output.
  std::uint8_t is_congested = 0;

  [[nodiscard]] float get_utilization() const noexcept {
    return std::clamp(is_ready - 1, 0, 100) / 100.0F;
  }
  [[nodiscard]] std::size_t get_record_size() const noexcept {
    return sizeof(AcknowledgementHeader) + block_count * sizeof(std::uint64_t);
  }
};

struct StreamAcknowledgement {
  AcknowledgementHeader header;
  ByteView blocks;

  /// Returns the block of the bitmap with `sequence`, or 0 if the bitmap does not reach back to it.
  /// Requires that `sequence` is at most the highest one, like `contains`.
  [[nodiscard]] std::uint64_t get_block(std::uint32_t sequence) const noexcept {
    constexpr std::uint32_t kBitCount = ReplayWindow::kBlockBitCount;
    const std::size_t age = header.highest_sequence / kBitCount - sequence / kBitCount;
    return age < header.block_count
               ? boost::endian::load_big_u64(&blocks[age * sizeof(std::uint64_t)])
               : 0;
  }
  [[nodiscard]] bool contains(std::uint32_t sequence) const noexcept {
    return (get_block(sequence) >> sequence % ReplayWindow::kBlockBitCount & 1) != 0;
  }
};

/// Returns the valid acknowledgement at the start of `bytes`, to which it refers.
[[nodiscard]] inline std::optional<StreamAcknowledgement> parse_acknowledgement(
    ByteView bytes) noexcept {
  AcknowledgementHeader header;
  if (bytes.size() < sizeof header || bytes[0] != header.record_type) return std::nullopt;
  std::memcpy(&header, bytes.data(), sizeof header);
  if (bytes.size() < header.get_record_size() || header.worker_count == 0 ||
      header.worker_count > kMaxWorkerCount) {
    return std::nullopt;
  }
  return {{header, bytes.first(header.get_record_size()).subspan(sizeof header)}};
}

/// The records from this type on must be understood. A receiver skips the lower ones that it does
/// not know, by the length that follows their type.
constexpr std::uint8_t kFirstCriticalRecordType = 0x40;

/// Returns the size of the acknowledgement or optional record at the start of `bytes`, or 0 if
/// there is no complete one.
[[nodiscard, gnu::noinline]] inline std::size_t measure_record(ByteView bytes) noexcept {
  constexpr std::size_t kHeaderSize = 3;
  if (bytes.size() < kHeaderSize || bytes[0] >= kFirstCriticalRecordType) return 0;
  if (bytes[0] == AcknowledgementHeader::kRecordType) {
    const std::optional acknowledgement = parse_acknowledgement(bytes);
    return acknowledgement ? acknowledgement->header.get_record_size() : 0;
  }
  const std::size_t size = kHeaderSize + boost::endian::load_big_u16(&bytes[1]);
  return size <= bytes.size() ? size : 0;
}

/// Returns the body of the optional record of `type` among the leading `records`, or no bytes.
[[nodiscard]] inline ByteView find_optional_record(ByteView records, std::uint8_t type) noexcept {
  constexpr std::size_t kHeaderSize = 3;
  while (!records.empty() && records[0] != 0) {
    const std::size_t size = measure_record(records);
    if (size == 0) break;
    if (records[0] == type) return records.first(size).subspan(kHeaderSize);
    records = records.subspan(size);
  }
  return {};
}

/// Calls `visit(stamp, packet)` for each stamped packet, and returns whether all of `payload` is
/// well-formed. If it has an acknowledgement, `acknowledgement` becomes the bytes from there on.
template <typename Visitor>
[[nodiscard]] bool parse_payload(ByteView payload, ByteView& acknowledgement,
                                 const Visitor& visit) {
  while (true) {
    payload = visit_stamped_packets(payload, visit);
    if (payload.empty() || payload[0] == 0) [[likely]]
      return true;
    const std::size_t size = measure_record(payload);
    if (size == 0) return false;
    if (payload[0] == AcknowledgementHeader::kRecordType) acknowledgement = payload;
    payload = payload.subspan(size);
  }
}

}  // namespace zanmere
