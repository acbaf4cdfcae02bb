#include "path/stream/incoming_streams.h"

#include <algorithm>
#include <bit>

#include "path/rate/arrival_meter.h"
#include "tag/constants.h"
#include "tag/receiver_nonce.h"

namespace zanmere {
namespace {

/// The blocks that fit an outer IPv4 packet of 576 bytes. No MTU search covers acknowledgements.
constexpr std::uint32_t kMaxRecordBlockCount =
    (576 - kIpv4HeaderSize - kUdpHeaderSize - kTagHeaderSize - sizeof(AcknowledgementHeader) -
     sizeof(NonceRecord) - sizeof(ArrivalRateRecord)) /
    sizeof(std::uint64_t);

/// Limits the work that a peer can cause with scattered sequence numbers.
constexpr std::size_t kMaxAcknowledgementSize = 16 << 10;
constexpr Duration kRateInterval = std::chrono::milliseconds(250);
/// The window has this multiple of the datagrams of the last one or two `kRateInterval`. It thus
/// lasts a second at any rate, or less if the stream skips sequence numbers. The size does not
/// follow the sequence numbers, because a peer could then occupy memory with a few datagrams.
constexpr std::uint32_t kWindowFactor = 4;
/// The first record of an acknowledgement repeats this multiple of them, as far as they fit. A loss
/// of all acknowledgements for half a second then causes no resend after the next one.
constexpr std::uint32_t kReportFactor = 2;

}  // namespace

void IncomingStream::append_records(AcknowledgementHeader header, std::uint32_t first_index,
                                    std::uint32_t last_index, std::size_t max_size,
                                    Bytes& output) const {
  for (std::uint32_t end_index = last_index + 1;
       end_index > first_index && output.size() < max_size;) {
    const std::uint32_t begin_index =
        end_index - std::min(end_index - first_index, kMaxRecordBlockCount);
    std::uint32_t index = std::exchange(end_index, begin_index);
    while (index > begin_index && window_.get_block(index - 1) == 0) --index;
    if (index == begin_index) continue;
    header.block_count = index - begin_index;
    header.highest_sequence = (index - 1) * ReplayWindow::kBlockBitCount +
                              std::bit_width(window_.get_block(index - 1)) - 1;
    output.resize(output.size() + header.get_record_size());
    std::uint8_t* position = &output[output.size() - header.get_record_size()];
    std::memcpy(position, &header, sizeof header);
    for (position += sizeof header; index > begin_index; position += sizeof(std::uint64_t))
      boost::endian::store_big_u64(position, window_.get_block(--index));
  }
}

void IncomingStream::resize_window(BootTime now) {
  if (now >= interval_end_time_) {
    interval_counts_ = {0, now < interval_end_time_ + kRateInterval ? interval_counts_[0] : 0};
    interval_end_time_ = now + kRateInterval;
  }
  interval_counts_[0] += unacknowledged_count_;
  window_.resize(kWindowFactor * (interval_counts_[0] + interval_counts_[1]));
}

void IncomingStream::write_acknowledgement(AcknowledgementHeader header, BootTime now,
                                           Bytes& output) {
  const WallTime echo = latest_timestamp_ + (now - arrival_time_);
  header.stream_id = id_;
  header.echo_ns = echo.time_since_epoch().count();
  const std::size_t max_size = output.size() + kMaxAcknowledgementSize;
  const auto append_range = [&](std::uint32_t first_index, std::uint32_t last_index) {
    append_records(header, first_index, last_index, max_size, output);
  };
  // A change of `is_ready` takes effect with the first record, so that must cover the newest
  // packets.
  const std::uint32_t highest = window_.get_highest_sequence();
  const std::uint32_t repeated_count =
      std::min({kReportFactor * (interval_counts_[0] + interval_counts_[1]),
                (kMaxRecordBlockCount - 1) * ReplayWindow::kBlockBitCount, highest});
  const std::uint32_t distance =
      highest - std::min(std::ranges::min(lowest_sequences_), highest - repeated_count);
  append_range((highest - std::min(distance, ReplayWindow::kSize)) / ReplayWindow::kBlockBitCount,
               highest / ReplayWindow::kBlockBitCount);
  late_blocks_.report_ranges(append_range);
  resize_window(now);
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
