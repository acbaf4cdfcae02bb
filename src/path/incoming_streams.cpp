#include "path/incoming_streams.h"

#include <algorithm>

#include "tag/constants.h"

namespace zanmere {

bool IncomingStream::accept_datagram(const TagHeader& header, BootTime now, bool is_poll) noexcept {
  newest_timestamp_ = std::max(newest_timestamp_, header.get_timestamp());
  if (!window_.accept_sequence(header.sequence)) return false;
  if (header.type == DatagramType::kAcknowledgement && !is_poll) return true;
  latest_timestamp_ = header.get_timestamp();
  arrival_time_ = now;
  ++unacknowledged_count_;
  lowest_sequences_[0] = std::min<std::uint32_t>(lowest_sequences_[0], header.sequence);
  return true;
}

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

Freshness IncomingStreams::record_datagram(const TagHeader& header, Instant now, bool is_poll) {
  if (header.get_timestamp() <= newest_evicted_timestamp_) return Freshness::kReplay;
  auto stream = std::ranges::find(streams_, header.stream_id.value(),
                                  [](const IncomingStream& item) { return item.get_id(); });
  if (stream == streams_.end()) {
    evict_expired_streams(now.wall);
    if (streams_.size() == kMaxStreamCount) return Freshness::kStreamLimit;
    stream = streams_.emplace(streams_.begin(), header.stream_id);
  }
  return stream->accept_datagram(header, now.boot, is_poll) ? Freshness::kFresh
                                                            : Freshness::kReplay;
}

void IncomingStreams::evict_expired_streams(WallTime now) {
  const auto end =
      std::remove_if(streams_.begin(), streams_.end(), [&](const IncomingStream& stream) {
        if (stream.get_newest_timestamp() >= now - kTimestampTolerance) return false;
        newest_evicted_timestamp_ =
            std::max(newest_evicted_timestamp_, stream.get_newest_timestamp());
        return true;
      });
  streams_.erase(end, streams_.end());
}

}  // namespace zanmere
