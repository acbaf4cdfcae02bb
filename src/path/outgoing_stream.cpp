#include "path/outgoing_stream.h"

#include <utility>

namespace zanmere {

std::optional<StreamPosition> find_highest_position(const AcknowledgementHeader& header,
                                                    std::uint64_t stream_number,
                                                    StreamPosition next_position) noexcept {
  const std::uint64_t wrap_count = (header.stream_id - stream_number) & kStreamNumberMask;
  const StreamPosition highest = wrap_count << 32 | header.highest_sequence;
  if (wrap_count > UINT32_MAX || highest >= next_position) return std::nullopt;
  return highest;
}

std::optional<OutgoingStream::Progress> OutgoingStream::apply_acknowledgement(
    const StreamAcknowledgement& acknowledgement, BootTime now, BlockPool& pool) {
  const AcknowledgementHeader& header = acknowledgement.header;
  const auto highest_position = find_highest_position(header, stream_number_, get_next_position());
  if (!highest_position) return std::nullopt;
  const StreamPosition highest = *highest_position;
  constexpr StreamPosition kBitCount = ReplayWindow::kBlockBitCount;
  const StreamPosition block_count =
      std::min<StreamPosition>(header.block_count, header.highest_sequence / kBitCount + 1);
  const StreamPosition lowest = (highest / kBitCount + 1 - block_count) * kBitCount;
  if (lowest > acknowledged_end_) reported_start_ = lowest;

  Progress progress{.is_current = highest >= std::max(acknowledged_end_, state_position_)};
  acknowledged_end_ = std::max(acknowledged_end_, highest + 1);
  if (progress.is_current && std::exchange(is_down_, false)) state_position_ = get_next_position();
  if (timeout_position_ && *timeout_position_ <= highest) {
    if (acknowledgement.contains(*timeout_position_))
      progress.oldest_send_time = timeout_send_time_;
    timeout_position_.reset();
  }
  // An acknowledgement that was overtaken states a `retention_time` that may have risen since.
  if (progress.is_current) {
    release_acknowledged_packets(
        now - std::min(header.retention_time, kMaxRetentionTimeUnits) * kRetentionTimeUnit, pool);
  }

  for (StreamPosition position = std::max(lowest, datagrams_.get_begin_position());
       position <= highest; position += kBitCount - position % kBitCount) {
    const std::uint64_t bits = acknowledgement.get_block(position) >> position % kBitCount;
    const std::uint64_t mask =
        UINT64_MAX >> (kBitCount - 1 - std::min(highest - position, kBitCount - 1));
    acknowledge_datagrams(position, bits & mask, header.retention_time != 0, now, pool, progress);
  }
  remove_acknowledged_datagrams();
  return progress;
}

void OutgoingStream::acknowledge_datagrams(StreamPosition first_position, std::uint64_t bits,
                                           bool keeps_packets, BootTime now, BlockPool& pool,
                                           Progress& progress) {
  for (; bits != 0; bits &= bits - 1) {
    const StreamPosition position = first_position + std::countr_zero(bits);
    const SentDatagram datagram = datagrams_.get_item(position);
    if (datagram.is_acknowledged) continue;
    datagrams_.get_item(position).is_acknowledged = true;
    if (progress.datagram_count++ == 0 && !progress.oldest_send_time) [[unlikely]]
      progress.oldest_send_time = datagram.send_time;
    progress.packet_count += datagram.packet_count;
    progress.byte_count += datagram.packet_data_size;
    if (failed_paths_ != 0) [[unlikely]]
      failed_paths_ &= ~(1U << datagram.path_index);
    if (position >= search_position_) [[likely]]
      mtu_search_.record_delivery(datagram.path_index, datagram.size);
    if (datagram.is_size_probe) [[unlikely]]
      record_size_probe(position, now);
    if (keeps_packets && datagram.packet_count > 0) {
      auto& [packets, time] = acknowledged_packets_.append_item();
      packets = datagram.get_packets();
      time = now;
    } else {
      pool.release_bytes(datagram.get_packets());
    }
  }
}

OutgoingStream::Loss OutgoingStream::expire_datagram(BootTime now) {
  Loss loss{datagrams_.front()};
  loss.is_reported = !is_silent() && datagrams_.get_begin_position() >= reported_start_;
  if (loss.datagram.is_size_probe) {
    record_size_probe(datagrams_.get_begin_position(), now);
  } else {
    loss.is_unexpected = analyze_loss(loss.datagram, now);
  }
  datagrams_.pop_front();
  remove_acknowledged_datagrams();
  return loss;
}

bool OutgoingStream::analyze_loss(const SentDatagram& lost, BootTime now) {
  const StreamPosition position = datagrams_.get_begin_position();
  if (position < state_position_) return false;
  if (is_down_) {
    lost_probe_count_ += lost.packet_count == 0;
    return false;
  }
  const PathMask path = 1U << lost.path_index;
  if (position >= acknowledged_end_) {
    is_down_ = true;
    lost_probe_count_ = 0;
    timeout_position_ = position;
    timeout_send_time_ = lost.send_time;
    state_position_ = get_next_position();
    // Only the paths that answer a probe are used afterwards.
    failed_paths_ = kAllPaths;
    restart_mtu_search(now);
    return true;
  }
  if ((failed_paths_ & path) != 0 || lost.size > mtu_search_.get_limit()) return false;
  // One search of the later datagrams is enough for a burst of losses.
  if (std::exchange(last_analysis_time_, now) == now) return true;
  const std::size_t carried_size = find_carried_size(lost);
  if (carried_size == 0) failed_paths_ |= path;
  if (position >= search_position_ &&
      mtu_search_.record_loss(lost.path_index, lost.size, carried_size, now)) {
    restart_mtu_search(now);
  }
  return true;
}

std::size_t OutgoingStream::find_carried_size(const SentDatagram& lost) const noexcept {
  std::size_t size = 0;
  for (StreamPosition position = datagrams_.get_begin_position() + 1;
       position < acknowledged_end_ && size < lost.size; ++position) {
    const SentDatagram& later = datagrams_.get_item(position);
    if (later.is_acknowledged && later.path_index == lost.path_index) {
      size = std::max<std::size_t>(size, later.size);
    }
  }
  return size;
}

void OutgoingStream::record_size_probe(StreamPosition position, BootTime now) noexcept {
  if (position < search_position_) return;
  const SentDatagram& datagram = datagrams_.get_item(position);
  mtu_search_.record_result(datagram.path_index, datagram.is_acknowledged, now);
}

void OutgoingStream::restart_mtu_search(BootTime now) noexcept {
  mtu_search_.restart_search(now);
  search_position_ = get_next_position();
}

void OutgoingStream::remove_acknowledged_datagrams() noexcept {
  while (!datagrams_.empty() && datagrams_.front().is_acknowledged) datagrams_.pop_front();
}

}  // namespace zanmere
