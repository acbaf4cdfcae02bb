#include "path/stream/incoming_streams.h"

#include <algorithm>
#include <bit>

#include "tag/constants.h"

namespace zanmere {
namespace {

/// The blocks that fit an outer IPv4 packet of 576 bytes. No MTU search covers acknowledgements.
constexpr std::uint32_t kMaxRecordBlockCount =
    (576 - kIpv4HeaderSize - kUdpHeaderSize - kTagHeaderSize - sizeof(AcknowledgementHeader)) /
    sizeof(std::uint64_t);

}  // namespace

std::uint8_t IncomingStream::count_blocks() const noexcept {
  const std::uint32_t highest = window_.get_highest_sequence();
  const std::uint32_t lowest = std::min(std::ranges::min(lowest_sequences_), highest);
  return std::min(
      highest / ReplayWindow::kBlockBitCount - lowest / ReplayWindow::kBlockBitCount + 1,
      ReplayWindow::kBlockCount);
}

void IncomingStream::append_record(AcknowledgementHeader header, std::uint32_t first_age,
                                   std::uint32_t end_age, Bytes& output) const {
  constexpr std::uint32_t kBitCount = ReplayWindow::kBlockBitCount;
  while (first_age < end_age && window_.get_block(first_age) == 0) ++first_age;
  if (first_age == end_age) return;
  header.block_count = end_age - first_age;
  header.highest_sequence = (window_.get_highest_sequence() / kBitCount - first_age) * kBitCount +
                            std::bit_width(window_.get_block(first_age)) - 1;
  const std::size_t offset = output.size();
  output.resize(offset + header.get_record_size());
  std::memcpy(&output[offset], &header, sizeof header);
  for (std::size_t index = 0; index < header.block_count; ++index) {
    boost::endian::store_big_u64(&output[offset + sizeof header + index * sizeof(std::uint64_t)],
                                 window_.get_block(first_age + index));
  }
}

void IncomingStream::write_acknowledgement(AcknowledgementHeader header, BootTime now,
                                           Bytes& output) {
  const WallTime echo = latest_timestamp_ + (now - arrival_time_);
  header.stream_id = id_;
  header.echo_ns = echo.time_since_epoch().count();
  // A change of `is_ready` takes effect with the first record, so that must cover the newest
  // packets.
  const std::uint32_t block_count = count_blocks();
  for (std::uint32_t age = 0; age < block_count; age += kMaxRecordBlockCount)
    append_record(header, age, std::min(age + kMaxRecordBlockCount, block_count), output);
  unacknowledged_count_ = 0;
  std::shift_right(lowest_sequences_.begin(), lowest_sequences_.end(), 1);
  lowest_sequences_[0] = UINT32_MAX;
}

IncomingStream* IncomingStreams::open_stream(const TagHeader& header, WallTime now) {
  IncomingStream* expired = nullptr;
  for (IncomingStream& stream : streams_) {
    if (stream.matches_header(header)) return &stream;
    if (stream.get_newest_timestamp() < now - kTimestampTolerance) expired = &stream;
  }
  if (may_be_evicted(header)) return nullptr;
  const IncomingStream stream(header.stream_id, find_evicted_timestamp(header.stream_id));
  if (expired == nullptr)
    return streams_.size() == kMaxStreamCount ? nullptr : &streams_.emplace_back(stream);
  record_eviction(*expired);
  return &(*expired = stream);
}

WallTime IncomingStreams::find_evicted_timestamp(std::uint64_t id) const noexcept {
  WallTime timestamp = newest_evicted_timestamp_;
  for (const EvictedStream& stream : evicted_streams_) {
    if (stream.id == id) timestamp = std::max(timestamp, stream.newest_timestamp);
  }
  return timestamp;
}

void IncomingStreams::record_eviction(const IncomingStream& stream) {
  evicted_streams_.push_back({stream.get_id(), stream.get_newest_timestamp()});
  if (evicted_streams_.size() <= kMaxStreamCount) return;
  const auto oldest =
      std::ranges::min_element(evicted_streams_, {}, &EvictedStream::newest_timestamp);
  newest_evicted_timestamp_ = std::max(newest_evicted_timestamp_, oldest->newest_timestamp);
  evicted_streams_.erase(oldest);
}

}  // namespace zanmere
