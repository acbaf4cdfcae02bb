#include "tag/replay_filter.h"

#include <algorithm>

#include "tag/constants.h"

namespace zanmere {

bool ReplayWindow::accept_sequence(std::uint32_t sequence) noexcept {
  const std::uint32_t block = sequence / kBlockBitCount;
  if (block + kBlockCount <= highest_block_) return false;
  if (block > highest_block_) {
    const std::uint32_t stale_count = std::min(block - highest_block_, kBlockCount);
    for (std::uint32_t age = 0; age < stale_count; ++age) blocks_[(block - age) % kBlockCount] = 0;
    highest_block_ = block;
  }
  std::uint64_t& bits = blocks_[block % kBlockCount];
  const std::uint64_t bit = std::uint64_t{1} << sequence % kBlockBitCount;
  const bool is_new = (bits & bit) == 0;
  bits |= bit;
  return is_new;
}

Freshness ReplayFilter::record_datagram(const TagHeader& header, WallTime now) {
  const WallTime timestamp = header.get_timestamp();
  if (timestamp <= newest_evicted_timestamp_) return Freshness::kReplay;
  auto stream = std::ranges::find(streams_, header.stream_id.value(), &Stream::id);
  if (stream == streams_.end()) {
    evict_expired_streams(now);
    if (streams_.size() == kMaxStreamCount) return Freshness::kStreamLimit;
    stream = streams_.insert(streams_.begin(), Stream{header.stream_id});
  }
  stream->newest_timestamp = std::max(stream->newest_timestamp, timestamp);
  return stream->window.accept_sequence(header.sequence) ? Freshness::kFresh : Freshness::kReplay;
}

void ReplayFilter::evict_expired_streams(WallTime now) {
  std::erase_if(streams_, [&](const Stream& stream) {
    if (stream.newest_timestamp >= now - kTimestampTolerance) return false;
    newest_evicted_timestamp_ = std::max(newest_evicted_timestamp_, stream.newest_timestamp);
    return true;
  });
}

}  // namespace zanmere
