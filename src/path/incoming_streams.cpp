#include "path/incoming_streams.h"

#include <algorithm>

#include "tag/constants.h"

namespace zanmere {

std::uint8_t IncomingStream::count_blocks() const noexcept {
  const std::uint32_t highest = window_.get_highest_sequence();
  const std::uint32_t lowest = std::min(std::ranges::min(lowest_sequences_), highest);
  return std::min(
      highest / ReplayWindow::kBlockBitCount - lowest / ReplayWindow::kBlockBitCount + 1,
      ReplayWindow::kBlockCount);
}

std::size_t IncomingStream::measure_acknowledgement() const noexcept {
  return AcknowledgementHeader{.block_count = count_blocks()}.get_record_size();
}

void IncomingStream::write_acknowledgement(AcknowledgementHeader header, BootTime now,
                                           std::uint8_t* output) noexcept {
  const WallTime echo = latest_timestamp_ + (now - arrival_time_);
  header.block_count = count_blocks();
  header.highest_sequence = window_.get_highest_sequence();
  header.stream_id = id_;
  header.echo_ns = echo.time_since_epoch().count();
  std::memcpy(output, &header, sizeof header);
  for (std::size_t age = 0; age < header.block_count; ++age) {
    boost::endian::store_big_u64(output + sizeof header + age * sizeof(std::uint64_t),
                                 window_.get_block(age));
  }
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
  const IncomingStream stream(header.stream_id, newest_evicted_timestamp_);
  if (expired == nullptr)
    return streams_.size() == kMaxStreamCount ? nullptr : &streams_.emplace_back(stream);
  newest_evicted_timestamp_ = std::max(newest_evicted_timestamp_, expired->get_newest_timestamp());
  return &(*expired = stream);
}

}  // namespace zanmere
